package wire

import (
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// FormatVersion is the version of the messages. Links negotiate it in the TLS handshake.
	FormatVersion = 17
	// MaxMessageBytes bounds one encoded message.
	MaxMessageBytes = 8 << 20
	// smallMessageBytes is the size estimate of a message without entries or payments.
	smallMessageBytes = 512
	finalityVoteBytes = 120
	// transferSubmissionBytes is a little below the encoded size of the Submission of a plain transfer.
	transferSubmissionBytes = 130
)

// ErrMalformedMessage reports bytes that are not a valid message.
var ErrMalformedMessage = errors.New("malformed message")

// Message is a pointer to one of the message types of this package.
type Message interface{ isMessage() }

// messageTypes is indexed by the type byte of the encoding. Add new types at the end.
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

// Encode writes the type byte and the RLP encoding of message.
func Encode(writer io.Writer, message Message) error {
	if _, err := writer.Write([]byte{typeBytes[reflect.TypeOf(message)]}); err != nil {
		return err
	}
	return rlp.Encode(writer, message)
}

// Decode parses what Encode wrote. The result holds no reference to encoded.
func Decode(encoded []byte) (Message, error) {
	if len(encoded) == 0 || int(encoded[0]) >= len(messageTypes) {
		return nil, fmt.Errorf("%w: unknown type", ErrMalformedMessage)
	}
	message, _ := reflect.TypeAssert[Message](reflect.New(messageTypes[encoded[0]]))
	if submit, isSubmit := message.(*Submit); isSubmit {
		// The decoder fills spare capacity. From none, it would grow and copy the slice many times.
		submit.Payments = make([]Submission, 0, len(encoded)/transferSubmissionBytes)
	}
	if err := rlp.DecodeBytes(encoded[1:], message); err != nil {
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
		for _, entry := range message.Entries {
			byteCount += len(entry.Encoded)
		}
	case *PeerStatus:
		byteCount += len(message.FinalityVotes) * finalityVoteBytes
	case *RootCheckpoint:
		byteCount += len(message.Roots)
	case *VoidNotices:
		byteCount += len(message.Notices) * noticeBytes
	case *Refusals:
		byteCount += len(message.Dequeued)*(common.HashLength+1) + len(message.Parked)*parkedPaymentBytes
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
