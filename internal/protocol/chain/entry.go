package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// Kind is the type of an entry.
type Kind uint8

// The entry kinds. The values are part of the entry format.
const (
	// KindOpen starts an epoch. Entries that followed its parent in earlier epochs are abandoned.
	KindOpen Kind = 1 + iota
	// KindBatch holds executed payments with their senders.
	KindBatch
	// KindNotice holds rejections and voids of individual payments, or one ConfigChange.
	KindNotice
	// KindSeal holds the block header.
	KindSeal
)

const (
	// EntryFormatVersion is the first byte of every encoded entry, except one that holds a ConfigChange.
	EntryFormatVersion             = 1
	configChangeEntryFormatVersion = 2
	entryHeaderBytes               = 112
	// EntryOverheadBytes is the encoded size of an entry with an empty body.
	EntryOverheadBytes = entryHeaderBytes + len(Signature{})
	// entryMemoryBytes and paymentMemoryBytes estimate the decoded structures and their index records.
	entryMemoryBytes   = 450
	paymentMemoryBytes = 220
)

// ErrMalformedEntry reports bytes that are not a valid entry.
var ErrMalformedEntry = errors.New("malformed entry")

// EntryHeader is the fixed-width part of an entry.
type EntryHeader struct {
	Kind     Kind
	Producer uint8
	// Solo is set on the entries of a solo epoch.
	Solo bool
	// Epoch, Sequence, Block and Count are described at Position.
	Epoch    uint64
	Sequence uint64
	Block    uint64
	// Offset is the number of earlier entries in Block. The parent is a seal if and only if it is 0.
	Offset uint32
	// FirstIndex is the number of payments in Block before this entry.
	FirstIndex uint32
	Count      uint32
	// GasUsed is the gas of the first Count payments of Block.
	GasUsed uint64
	Parent  common.Hash
	// PaymentsRoot is the Accumulator root of the first Count payments of Block.
	PaymentsRoot common.Hash
}

// Entry is one immutable, signed element of the stream. It is safe for concurrent use.
//
// The encoding is header, body, signature. Hash is the SHA-256 of header and body.
type Entry struct {
	EntryHeader
	Hash common.Hash
	// Encoded must not be modified: decoded payments point into it.
	Encoded []byte
	// IsRelayed is set, before the entry is shared, by a producer that got it from a gateway.
	IsRelayed bool

	decodeOnce   sync.Once
	decodeError  error
	payments     []Payment
	notices      []Notice
	configChange *ConfigChange
	seal         *Seal
}

// NewChildHeader returns the header of an entry that follows parent and adds no payment.
func NewChildHeader(parent *Entry, kind Kind) EntryHeader {
	header := parent.EntryHeader
	header.Kind, header.Parent = kind, parent.Hash
	header.Sequence++
	header.Offset++
	header.FirstIndex = header.Count
	if parent.Kind == KindSeal {
		header.Block++
		header.Offset, header.FirstIndex, header.Count, header.GasUsed = 0, 0, 0, 0
		header.PaymentsRoot = common.Hash{}
	}
	return header
}

// NewOpen returns a signed open entry.
func NewOpen(header EntryHeader, signer Signer) *Entry {
	return finishEntry(header, header.encode(0), signer)
}

// encode returns the encoded header in a buffer that has room for the body and the signature.
func (h *EntryHeader) encode(bodyBytes int) []byte {
	var solo byte
	if h.Solo {
		solo = 1
	}
	buffer := make([]byte, 0, EntryOverheadBytes+bodyBytes)
	buffer = append(buffer, EntryFormatVersion, byte(h.Kind), h.Producer, solo)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, h.Block)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Offset)
	buffer = binary.BigEndian.AppendUint32(buffer, h.FirstIndex)
	buffer = binary.BigEndian.AppendUint32(buffer, h.Count)
	buffer = binary.BigEndian.AppendUint64(buffer, h.GasUsed)
	buffer = append(buffer, h.Parent[:]...)
	return append(buffer, h.PaymentsRoot[:]...)
}

// finishEntry hashes and signs the encoded header and body in unsigned.
func finishEntry(header EntryHeader, unsigned []byte, signer Signer) *Entry {
	entry := &Entry{EntryHeader: header, Hash: sha256.Sum256(unsigned)}
	signature := signer.Sign(DomainEntry, header.Block, entry.Hash[:])
	entry.Encoded = append(unsigned, signature[:]...)
	return entry
}

// DecodeEntry parses and hashes an entry, and keeps a reference to encoded. It checks neither the
// signature nor the body: see Verifier.VerifyEntry and DecodeBody.
func DecodeEntry(encoded []byte) (*Entry, error) {
	entry := new(Entry)
	if err := entry.decode(encoded); err != nil {
		return nil, err
	}
	return entry, nil
}

func (e *Entry) decode(encoded []byte) error {
	if err := e.decodeHeader(encoded); err != nil {
		return err
	}
	e.Hash = sha256.Sum256(encoded[:len(encoded)-len(Signature{})])
	return nil
}

// decodeHeader sets all that decode does but Hash.
func (e *Entry) decodeHeader(encoded []byte) error {
	if len(encoded) < EntryOverheadBytes {
		return fmt.Errorf("%w: %d bytes, expected at least %d", ErrMalformedEntry, len(encoded), EntryOverheadBytes)
	}
	if encoded[0] != EntryFormatVersion && (encoded[0] != configChangeEntryFormatVersion || Kind(encoded[1]) != KindNotice) {
		return fmt.Errorf("%w: format version %d, expected %d", ErrMalformedEntry, encoded[0], EntryFormatVersion)
	}
	e.EntryHeader = EntryHeader{
		Kind: Kind(encoded[1]), Producer: encoded[2], Solo: encoded[3] == 1,
		Epoch:      binary.BigEndian.Uint64(encoded[4:]),
		Sequence:   binary.BigEndian.Uint64(encoded[12:]),
		Block:      binary.BigEndian.Uint64(encoded[20:]),
		Offset:     binary.BigEndian.Uint32(encoded[28:]),
		FirstIndex: binary.BigEndian.Uint32(encoded[32:]),
		Count:      binary.BigEndian.Uint32(encoded[36:]),
		GasUsed:    binary.BigEndian.Uint64(encoded[40:]),
		Parent:     common.Hash(encoded[48:80]), PaymentsRoot: common.Hash(encoded[80:112]),
	}
	isCountValid := e.Count == e.FirstIndex
	if e.Kind == KindBatch {
		isCountValid = e.Count > e.FirstIndex && int(e.Count-e.FirstIndex) <= len(encoded)/batchRecordOverheadBytes
	}
	if e.Kind < KindOpen || e.Kind > KindSeal || e.Producer >= ProducerCount || encoded[3] > 1 || !isCountValid {
		return fmt.Errorf("%w: kind %d, producer %d, solo %d, first index %d, count %d",
			ErrMalformedEntry, e.Kind, e.Producer, encoded[3], e.FirstIndex, e.Count)
	}
	e.Encoded = encoded
	return nil
}

func (e *Entry) getBody() []byte {
	return e.Encoded[entryHeaderBytes : len(e.Encoded)-len(Signature{})]
}

// EncodeRLP writes the entry as one RLP string.
func (e *Entry) EncodeRLP(writer io.Writer) error {
	buffer := rlp.NewEncoderBuffer(writer)
	buffer.WriteBytes(e.Encoded)
	return buffer.Flush()
}

// DecodeRLP reads what EncodeRLP wrote.
func (e *Entry) DecodeRLP(stream *rlp.Stream) error {
	encoded, err := stream.Bytes()
	if err != nil {
		return err
	}
	return e.decode(encoded)
}

// MarshalBinary returns Encoded, without a copy.
func (e *Entry) MarshalBinary() ([]byte, error) { return e.Encoded, nil }

// UnmarshalBinary is DecodeEntry on a copy of encoded.
func (e *Entry) UnmarshalBinary(encoded []byte) error { return e.decode(bytes.Clone(encoded)) }

// Position returns the position of the entry.
func (e *Entry) Position() Position {
	return Position{Hash: e.Hash, Epoch: e.Epoch, Sequence: e.Sequence, Block: e.Block, Count: e.Count}
}

// Signature returns the producer's signature of Hash.
func (e *Entry) Signature() Signature {
	return Signature(e.Encoded[len(e.Encoded)-len(Signature{}):])
}

// EstimateMemory returns the approximate number of bytes that a node uses to hold the decoded entry.
func (e *Entry) EstimateMemory() int {
	return len(e.Encoded) + entryMemoryBytes + int(e.Count-e.FirstIndex)*paymentMemoryBytes
}

// DecodeBody parses the body once and caches the result. Call it on entries from the network or the
// disk before Payments, Notices or Seal, which return nil for a malformed body.
func (e *Entry) DecodeBody() error {
	e.decodeOnce.Do(func() {
		body := e.getBody()
		var err error
		switch e.Kind {
		case KindBatch:
			e.payments, err = decodeBatch(&e.EntryHeader, body)
		case KindNotice:
			err = e.decodeNoticeBody(body)
		case KindSeal:
			e.seal, err = decodeSeal(body)
		case KindOpen:
		}
		if err != nil {
			e.decodeError = fmt.Errorf("%w: body of %s: %w", ErrMalformedEntry, e.Position(), err)
		}
	})
	return e.decodeError
}

// Payments returns the payments of a batch, which the caller must not modify.
func (e *Entry) Payments() []Payment {
	_ = e.DecodeBody()
	return e.payments
}

// Notices returns the records of a notice entry.
func (e *Entry) Notices() []Notice {
	_ = e.DecodeBody()
	return e.notices
}

// Seal returns the body of a seal entry, and nil for other kinds.
func (e *Entry) Seal() *Seal {
	_ = e.DecodeBody()
	return e.seal
}
