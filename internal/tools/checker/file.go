package checker

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/zstd"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// A history file is the line "zanzibar-history VERSION" and one checksummed zstd stream of gob
// values: History values whose long slices are concatenated, so that no value is large. A payment
// that is final at its Slot is stored with a zero Hash, because its block holds the hash.
const (
	// FormatVersion is the version of the history file. Version 3 adds the protocol version of the genesis and the
	// members of a proof, which gob would drop for an earlier reader. Version 4 adds WalletCalls and
	// BoundChanges.
	FormatVersion     = 4
	headerFormat      = "zanzibar-history %04d\n"
	recordsPerSegment = 1 << 16
)

// Encode writes history in the file format.
func Encode(writer io.Writer, history *History) error {
	if _, err := fmt.Fprintf(writer, headerFormat, FormatVersion); err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(writer, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	first := *history
	first.Payments, first.Reads, first.Blocks = nil, nil, nil
	first.WalletCalls = nil
	segments := []*History{&first}
	for payments := range slices.Chunk(history.Payments, recordsPerSegment) {
		segments = append(segments, &History{Payments: payments})
	}
	for reads := range slices.Chunk(history.Reads, recordsPerSegment) {
		segments = append(segments, &History{Reads: reads})
	}
	for calls := range slices.Chunk(history.WalletCalls, recordsPerSegment) {
		segments = append(segments, &History{WalletCalls: calls})
	}
	for blocks := range slices.Chunk(history.Blocks, 1) {
		segments = append(segments, &History{Blocks: blocks})
	}
	encoder := gob.NewEncoder(compressor)
	blocks := indexBlocks(history.Blocks)
	for _, segment := range segments {
		payments := slices.Clone(segment.Payments)
		for index := range payments {
			if blocks.isFinalAt(payments[index].Hash, payments[index].Slot) {
				payments[index].Hash = common.Hash{}
			}
		}
		segment.Payments = payments
		if err := encoder.Encode(segment); err != nil {
			return errors.Join(err, compressor.Close())
		}
		segment.Payments = nil
	}
	return compressor.Close()
}

// Decode reads what Encode wrote, and checks that every index in it is in range.
func Decode(reader io.Reader) (*History, error) {
	header := make([]byte, len(fmt.Sprintf(headerFormat, FormatVersion)))
	var version int
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, fmt.Errorf("not a history file: %w", err)
	}
	if _, err := fmt.Sscanf(string(header), headerFormat, &version); err != nil {
		return nil, fmt.Errorf("not a history file: it starts with %q", header)
	}
	if version < 1 || version > FormatVersion {
		return nil, fmt.Errorf("history format version is %d, expected 1 to %d", version, FormatVersion)
	}
	decompressor, err := zstd.NewReader(reader)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	history := new(History)
	if err := decoder.Decode(history); err != nil {
		return nil, fmt.Errorf("history is truncated or corrupt: %w", err)
	}
	for {
		var segment History
		if err := decoder.Decode(&segment); errors.Is(err, io.EOF) {
			history.restoreHashes()
			return history, history.validate()
		} else if err != nil {
			return nil, fmt.Errorf("history is truncated or corrupt: %w", err)
		}
		history.Payments = append(history.Payments, segment.Payments...)
		history.Reads = append(history.Reads, segment.Reads...)
		history.WalletCalls = append(history.WalletCalls, segment.WalletCalls...)
		history.Blocks = append(history.Blocks, segment.Blocks...)
	}
}

func (h *History) restoreHashes() {
	blocks := indexBlocks(h.Blocks)
	for index := range h.Payments {
		if payment := &h.Payments[index]; payment.Hash == (common.Hash{}) {
			payment.Hash, _ = blocks.findHash(payment.Slot)
		}
	}
}

func (h *History) validate() error {
	for index := range h.Payments {
		payment := &h.Payments[index]
		if int(max(payment.PlannedNode, payment.AnsweringNode)) >= len(h.Nodes) ||
			payment.Outcome >= OutcomeCount || int(payment.Merchant) > len(h.Merchants) {
			return fmt.Errorf("payment %d has a node, outcome or merchant out of range", index)
		}
	}
	for index, read := range h.Reads {
		if int(read.Payment) >= len(h.Payments) || int(read.Node) >= len(h.Nodes) {
			return fmt.Errorf("read %d has a payment or node out of range", index)
		}
	}
	for index, calls := range h.WalletCalls {
		if int(calls.Payment) >= len(h.Payments) {
			return fmt.Errorf("wallet calls %d name payment %d of %d", index, calls.Payment, len(h.Payments))
		}
	}
	for index, proof := range h.Proofs {
		if proof.Payment < 0 || proof.Payment >= len(h.Payments) {
			return fmt.Errorf("proof %d names payment %d of %d", index, proof.Payment, len(h.Payments))
		}
	}
	if h.Genesis != nil {
		return h.Genesis.Validate()
	}
	return nil
}

// WriteFile replaces the file at path with history.
func WriteFile(path string, history *History) error {
	if err := diskio.WriteFile(path, func(file io.Writer) error { return Encode(file, history) }); err != nil {
		return fmt.Errorf("write history %s: %w", path, err)
	}
	return nil
}

// ReadFile reads the history at path.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history, err := Decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return history, nil
}
