package wire

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
)

const (
	// FormatVersion is the version of the messages. Links negotiate it in the TLS handshake. It need not rise for a new
	// field or a new type, if a node that ignores it stays correct.
	FormatVersion = 19
	// MinFormatVersion is the oldest version that this release speaks. It is the previous release's FormatVersion,
	// but never below 18, the first that tolerates unknown fields.
	MinFormatVersion = 18
	// MaxMessageBytes bounds one encoded message.
	MaxMessageBytes = 8 << 20
	// smallMessageBytes is the size estimate of a message without entries or payments.
	smallMessageBytes        = 512
	hashFieldBytes           = common.HashLength + 2
	finalityVoteBytes        = 120
	finalityCertificateBytes = 384
)

var (
	// ErrMalformedMessage reports bytes that are not a valid message.
	ErrMalformedMessage = errors.New("malformed message")
	// ErrUnknownMessage reports a message of a later release. The receiver skips it.
	ErrUnknownMessage = errors.New("unknown message")
)

// Message is a pointer to one of the message types of this package.
type Message interface{ isMessage() }

// messageTypes is indexed by the type byte of the encoding. Add new types at the end, and reuse no index.
var messageTypes = []reflect.Type{
	reflect.TypeFor[Append](), reflect.TypeFor[Heartbeat](),
	reflect.TypeFor[Fetch](), reflect.TypeFor[FetchResult](),
	reflect.TypeFor[PeerStatus](),
	reflect.TypeFor[AppendAck](), reflect.TypeFor[AppendRefusal](),
	reflect.TypeFor[LogRead](), reflect.TypeFor[LogView](),
	reflect.TypeFor[Probe](), reflect.TypeFor[ProducerReport](), reflect.TypeFor[BrokerReport](),
	reflect.TypeFor[Submit](), reflect.TypeFor[Refusals](),
	reflect.TypeFor[RootCheckpoint](),
	reflect.TypeFor[RouteProbe](),
	reflect.TypeFor[ConfigProposal](), reflect.TypeFor[KeyChanges](), reflect.TypeFor[KeyAttestation](),
	reflect.TypeFor[VoidNotices](),
	reflect.TypeFor[Excerpts](),
}

var typeBytes = func() map[reflect.Type]byte {
	indexes := make(map[reflect.Type]byte, len(messageTypes))
	for index, messageType := range messageTypes {
		indexes[reflect.PointerTo(messageType)] = byte(index)
	}
	return indexes
}()

func (*Append) isMessage()         {}
func (*Heartbeat) isMessage()      {}
func (*Fetch) isMessage()          {}
func (*FetchResult) isMessage()    {}
func (*PeerStatus) isMessage()     {}
func (*AppendAck) isMessage()      {}
func (*AppendRefusal) isMessage()  {}
func (*LogRead) isMessage()        {}
func (*LogView) isMessage()        {}
func (*Probe) isMessage()          {}
func (*ProducerReport) isMessage() {}
func (*BrokerReport) isMessage()   {}
func (*Submit) isMessage()         {}
func (*Refusals) isMessage()       {}
func (*RouteProbe) isMessage()     {}
func (*ConfigProposal) isMessage() {}
func (*KeyChanges) isMessage()     {}
func (*KeyAttestation) isMessage() {}

// AppendEncoding appends the type byte and the protobuf encoding of message. proto/wire.proto is the schema.
func AppendEncoding(buffer []byte, message Message) []byte {
	return protostruct.Append(append(buffer, typeBytes[reflect.TypeOf(message)]), message)
}

// Decode parses what AppendEncoding wrote, and skips unknown fields. The result holds no reference to encoded.
// An error wraps ErrUnknownMessage or ErrMalformedMessage.
func Decode(encoded []byte) (Message, error) {
	if len(encoded) == 0 {
		return nil, fmt.Errorf("%w: no type byte", ErrMalformedMessage)
	}
	if int(encoded[0]) >= len(messageTypes) {
		return nil, fmt.Errorf("%w: type %d, expected less than %d", ErrUnknownMessage, encoded[0], len(messageTypes))
	}
	message, _ := reflect.TypeAssert[Message](reflect.New(messageTypes[encoded[0]]))
	err := protostruct.Decode(encoded[1:], message)
	switch {
	case errors.Is(err, protostruct.ErrUnknownStatementVersion):
		return nil, fmt.Errorf("%w: %w", ErrUnknownMessage, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformedMessage, err)
	}
	return message, nil
}

// EstimateBytes returns the approximate encoded size of message, for bounding queues.
func EstimateBytes(message Message) int {
	byteCount := smallMessageBytes
	switch message := message.(type) {
	case *Append:
		byteCount += len(message.Entry.Encoded) + 2*len(message.Origins)
	case *FetchResult:
		byteCount += len(message.FinalityCertificates) * finalityCertificateBytes
		for _, entry := range message.Entries {
			byteCount += len(entry.Encoded)
		}
	case *Excerpts:
		for _, excerpt := range message.Entries {
			byteCount += excerpt.EstimateBytes()
		}
		if message.Result != nil {
			byteCount += EstimateBytes(message.Result)
		}
	case *Heartbeat:
		byteCount += len(message.FinalityCertificates) * finalityCertificateBytes
	case *PeerStatus:
		byteCount += len(message.FinalityVotes) * finalityVoteBytes
	case *RootCheckpoint:
		byteCount += len(message.Roots)
	case *VoidNotices:
		byteCount += len(message.Notices) * noticeBytes
	case *Refusals:
		byteCount += len(message.Dequeued) * hashFieldBytes
		byteCount += len(message.Parked) * parkedPaymentBytes
		for index := range message.Refusals {
			byteCount += len(message.Refusals[index].Message) + refusalOverheadBytes
		}
	case *Submit:
		for index := range message.Payments {
			byteCount += len(message.Payments[index].Raw) + submissionOverheadBytes
		}
	}
	return byteCount
}
