package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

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
	// EntryOverheadBytes bounds the encoded size of an entry without the content of its section.
	EntryOverheadBytes = sectionedHeaderBytes + sectionHeaderBytes + len(Signature{})
	// BatchOverheadBytes bounds the encoded size of a batch without its records, runs, subtree roots and hash prefixes.
	BatchOverheadBytes = EntryOverheadBytes + 3*sectionHeaderBytes
	// entryMemoryBytes and paymentMemoryBytes estimate the decoded structures and their index records.
	entryMemoryBytes   = 450
	paymentMemoryBytes = 220
)

// ErrMalformedEntry reports bytes that are not a valid entry.
var ErrMalformedEntry = errors.New("malformed entry")

// Entry is one immutable, signed element of the stream. It is safe for concurrent use.
//
// The encoding is header, body, signature. Hash is that of header and body.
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
	// hasPayments is set once payments is.
	hasPayments atomic.Bool

	// knownHashes holds the hashes of the payments of a batch from BuildBatch that is not decoded.
	knownHashes []common.Hash

	scanOnce  sync.Once
	scanError error
	records   *RecordTable
	// hasRecords is set once ScanBody has set records.
	hasRecords atomic.Bool

	excerptSource excerptSource
}

// NewOpen returns a signed open entry.
func NewOpen(header EntryHeader, signer Signer) *Entry {
	return finishEntry(header, beginEntry(&header, sectionNone, 0), signer)
}

// finishEntry hashes and signs the encoded header and body in unsigned.
func finishEntry(header EntryHeader, unsigned []byte, signer Signer) *Entry {
	return newUnsignedEntry(header, unsigned).appendSignature(signer)
}

func newUnsignedEntry(header EntryHeader, unsigned []byte) *Entry {
	return &Entry{EntryHeader: header, Hash: computeEntryHash(unsigned), Encoded: unsigned}
}

func (e *Entry) appendSignature(signer Signer) *Entry {
	signature := signer.Sign(DomainEntry, e.Block, e.Hash[:])
	e.Encoded = append(e.Encoded, signature[:]...)
	return e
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
	e.Hash = computeEntryHash(encoded[:len(encoded)-len(Signature{})])
	return nil
}

// decodeHeader sets all that decode does but Hash.
func (e *Entry) decodeHeader(encoded []byte) error {
	if err := e.EntryHeader.decode(encoded); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedEntry, err)
	}
	e.Encoded = encoded
	return nil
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
	if e.IsExcerpt() {
		return entryMemoryBytes + e.records.EstimateMemory()
	}
	return len(e.Encoded) + entryMemoryBytes + int(e.Count-e.FirstIndex)*paymentMemoryBytes
}

// DecodeBody parses the body once and caches the result. Call it on entries from the network or the
// disk before Payments, Notices or Seal, which return nil for a malformed body.
func (e *Entry) DecodeBody() error {
	e.decodeOnce.Do(func() {
		if err := e.decodeSection(); err != nil {
			e.decodeError = fmt.Errorf("%w: body of %s: %w", ErrMalformedEntry, e.Position(), err)
		}
		e.hasPayments.Store(e.payments != nil)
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
	if e.Kind != KindNotice {
		return nil
	}
	_ = e.DecodeBody()
	return e.notices
}

// Seal returns the body of a seal entry, and nil for other kinds.
func (e *Entry) Seal() *Seal {
	if e.Kind != KindSeal {
		return nil
	}
	_ = e.DecodeBody()
	return e.seal
}
