package history

import (
	"bytes"
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// SingleBlock is a verified segment of one block, in memory. It is immutable.
type SingleBlock struct {
	Seal *chain.Entry
	// Parent is the hash of the seal entry before the block.
	Parent common.Hash
	Proofs BlockProofs
	// Contents is the whole segment.
	Contents []byte
	record   *blockRecord
}

// ParseSingleBlock checks contents with VerifySegment, as the segment of the block with number.
func ParseSingleBlock(contents []byte, number uint64) (*SingleBlock, error) {
	parsed, file := &SingleBlock{Contents: contents}, bytes.NewReader(contents)
	err := VerifySegment(file, file.Size(), Range{number, number}, func(block *chain.Block, proofs BlockProofs) error {
		parsed.Seal, parsed.Parent, parsed.Proofs = block.SealEntry(), block.Entries[0].Parent, proofs
		return nil
	})
	if err != nil {
		return nil, err
	}
	parsed.record, err = readBlockRecord(file, file.Size(), 0, number)
	return parsed, err
}

// GetEncodedBlock returns the input of chain.DecodeBlock. An append to it does not change b.
func (b *SingleBlock) GetEncodedBlock() []byte {
	return b.Contents[b.record.getBodyOffset():b.record.getEnd():b.record.getEnd()]
}

// ReadPayments is Blocks.ReadPayments.
func (b *SingleBlock) ReadPayments(slots []chain.Slot) ([]PaymentLocation, error) {
	return b.record.readPayments(slots)
}

// SegmentBuilder joins consecutive single blocks into one segment.
type SegmentBuilder struct {
	// Blocks is the range of the added blocks.
	Blocks  Range
	records [][]byte
	offsets []int64
	end     int64
	proofs  []BlockProofs
}

// Add appends the block that follows the previous one.
func (s *SegmentBuilder) Add(block *SingleBlock) {
	if len(s.records) == 0 {
		s.Blocks.First = block.Seal.Block
	}
	s.Blocks.Last = block.Seal.Block
	s.records = append(s.records, block.Contents[:block.record.getEnd()])
	s.offsets = append(s.offsets, s.end)
	s.end += block.record.getEnd()
	s.proofs = append(s.proofs, block.Proofs)
}

// IsEmpty reports whether no block has been added.
func (s *SegmentBuilder) IsEmpty() bool { return len(s.records) == 0 }

// IsFull reports whether the segment takes no more blocks.
func (s *SegmentBuilder) IsFull() bool {
	return len(s.records) >= maxFileBlocks || s.end >= maxFileBytes
}

// Write writes the segment, which must not be empty.
func (s *SegmentBuilder) Write(output io.Writer) error {
	trailer := append(encodeTable(s.offsets), encodeProofSection(s.offsets, s.end, s.proofs)...)
	for _, part := range append(s.records[:len(s.records):len(s.records)], trailer) {
		if _, err := output.Write(part); err != nil {
			return fmt.Errorf("write the segment of the blocks %d to %d: %w", s.Blocks.First, s.Blocks.Last, err)
		}
	}
	return nil
}
