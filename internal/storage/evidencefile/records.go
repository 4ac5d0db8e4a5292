// Package evidencefile reads and writes the evidence of a recovery from lost producers.
//
// An evidence directory holds immutable files whose names follow from their contents, so directories are merged by
// copying:
//
//   - SOURCE.HASH.evidence is magic, FormatVersion (1 byte), and records of a kind (1 byte), a big-endian length (4
//     bytes) and a value: an entry, the RLP of a certificate, or the JSON of the Summary. HASH is the first 12 bytes of
//     the file's SHA-256. A gateway serves its memory in this format, at GET /evidence of its admin port.
//   - BLOCK.HASH.snapshot is a ledger snapshot, named after its seal.
//   - plan.json has the names of the evidence files, the operator's inputs and the result, which each producer computes
//     again.
package evidencefile

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// FormatVersion is the version of an evidence file, and of the stream that a gateway serves. Version 1 lacks the
// optional fields of the Summary.
const FormatVersion = 2

const (
	magic = "ZNZEVIDENCE"
	// recordHeaderBytes holds the kind and the length of a record.
	recordHeaderBytes = 5
	maxRecordBytes    = 2 * chain.MaxRecordByteLimit
)

// The kinds of record. The summary comes last, and only there.
const (
	kindEntry = 1 + iota
	kindCertificate
	kindFinalityCertificate
	kindSummary
)

// ErrInvalid reports bytes that are not whole evidence of this format.
var ErrInvalid = errors.New("invalid evidence")

// Summary describes one collection. planner.Source explains the fields.
type Summary struct {
	GenesisHash common.Hash `json:"genesisHash"`
	// Source is the name of a node, or BackupSource.
	Source      string               `json:"source"`
	Fence       uint64               `json:"fence"`
	FencedAt    uint64               `json:"fencedAt"`
	IsIntact    bool                 `json:"isIntact"`
	Promised    uint64               `json:"promised"`
	Accepted    chain.Position       `json:"accepted"`
	Final       chain.Position       `json:"final"`
	Snapshot    chain.Position       `json:"snapshot"`
	OldestBlock uint64               `json:"oldestBlock"`
	Changes     []chain.ConfigChange `json:"changes"`

	Blocks          history.Coverage `json:"blocks,omitempty"`
	RetentionFloor  uint64           `json:"retentionFloor,omitempty"`
	RetentionBlocks uint64           `json:"retentionBlocks,omitempty"`
	IsStorage       bool             `json:"isStorage,omitempty"`
	HasStorage      bool             `json:"hasStorage,omitempty"`
	HasFailedRead   bool             `json:"hasFailedRead,omitempty"`
}

// BackupSource is the Summary.Source of a backup.
const BackupSource = "backup"

// Writer writes a stream of records. After a failure it writes nothing more, and Finish returns the error.
type Writer struct {
	output *bufio.Writer
}

// NewWriter starts a stream.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{bufio.NewWriter(output)}
	_, _ = w.output.Write(append([]byte(magic), FormatVersion))
	return w
}

func (w *Writer) addRecord(kind byte, payload []byte) {
	// A bufio.Writer keeps its first error.
	_, _ = w.output.Write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(payload))))
	_, _ = w.output.Write(payload)
}

// AddEntry writes entry.
func (w *Writer) AddEntry(entry *chain.Entry) { w.addRecord(kindEntry, entry.Encoded) }

// AddCertificate writes certificate.
func (w *Writer) AddCertificate(certificate *chain.Certificate) {
	w.addRecord(kindCertificate, chain.MustEncodeRLP(certificate))
}

// AddBlockCertificates writes each of certificates. The payment hashes of a detached one are left out.
func (w *Writer) AddBlockCertificates(certificates chain.BlockCertificates) {
	if certificates.Attached != nil {
		w.AddCertificate(certificates.Attached)
	}
	for _, detached := range certificates.Detached {
		w.AddCertificate(detached.Certificate)
	}
}

// AddFinalityCertificate writes certificate, unless it has no signature.
func (w *Writer) AddFinalityCertificate(certificate chain.FinalityCertificate) {
	if len(certificate.Signatures) > 0 {
		w.addRecord(kindFinalityCertificate, chain.MustEncodeRLP(&certificate))
	}
}

// Finish ends the stream.
func (w *Writer) Finish(summary *Summary) error {
	encoded, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	w.addRecord(kindSummary, encoded)
	return w.output.Flush()
}

// Visitor receives the records of a stream. A nil function skips its kind.
type Visitor struct {
	// VisitEntry also gets the offset of the record.
	VisitEntry               func(entry *chain.Entry, offset int64) error
	VisitCertificate         func(*chain.Certificate)
	VisitFinalityCertificate func(chain.FinalityCertificate)
}

// Read passes the records of a whole stream to visitor, and returns its summary.
func Read(input io.Reader, visitor Visitor) (*Summary, error) {
	reader := bufio.NewReader(input)
	var header [len(magic) + 1]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil || string(header[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: it does not start with %s", ErrInvalid, magic)
	}
	if version := header[len(magic)]; version < 1 || version > FormatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected 1 to %d", ErrInvalid, version, FormatVersion)
	}
	for offset := int64(len(header)); ; {
		kind, payload, err := readRecord(reader)
		if err == nil && kind == kindSummary {
			return readSummary(payload, reader)
		}
		if err == nil {
			err = visitor.visitRecord(kind, payload, offset)
		}
		if err != nil {
			return nil, fmt.Errorf("record at offset %d: %w", offset, err)
		}
		offset += int64(recordHeaderBytes + len(payload))
	}
}

func readRecord(reader io.Reader) (kind byte, payload []byte, _ error) {
	var header [recordHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, fmt.Errorf("%w: it ends before its summary: %w", ErrInvalid, err)
	}
	length := binary.BigEndian.Uint32(header[1:])
	if length > maxRecordBytes {
		return 0, nil, fmt.Errorf("%w: a record has %d bytes, the limit is %d", ErrInvalid, length, maxRecordBytes)
	}
	payload = make([]byte, length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return 0, nil, fmt.Errorf("%w: it ends in a record: %w", ErrInvalid, err)
	}
	return header[0], payload, nil
}

func readSummary(payload []byte, rest *bufio.Reader) (*Summary, error) {
	summary := new(Summary)
	if err := strictjson.Unmarshal(payload, summary); err != nil {
		return nil, fmt.Errorf("%w: summary: %w", ErrInvalid, err)
	}
	if _, err := rest.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: it does not end after its summary", ErrInvalid)
	}
	return summary, nil
}

func (v *Visitor) visitRecord(kind byte, payload []byte, offset int64) (err error) {
	switch {
	case kind == kindEntry && v.VisitEntry != nil:
		var entry *chain.Entry
		if entry, err = chain.DecodeEntry(payload); err == nil {
			return v.VisitEntry(entry, offset)
		}
	case kind == kindCertificate && v.VisitCertificate != nil:
		certificate := new(chain.Certificate)
		if err = rlp.DecodeBytes(payload, certificate); err == nil {
			v.VisitCertificate(certificate)
		}
	case kind == kindFinalityCertificate && v.VisitFinalityCertificate != nil:
		var certificate chain.FinalityCertificate
		if err = rlp.DecodeBytes(payload, &certificate); err == nil {
			v.VisitFinalityCertificate(certificate)
		}
	case kind < kindEntry || kind > kindSummary:
		err = fmt.Errorf("unknown kind %d", kind)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}
