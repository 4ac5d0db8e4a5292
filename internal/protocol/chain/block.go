package chain

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/zamora-pay/zanzibar/internal/base/rlplist"
)

// Block is the run of entries from the one after the previous seal through its own seal. It is immutable.
type Block struct {
	Entries []*Entry
}

// DecodeBlock is SplitBlock, and also decodes all bodies.
func DecodeBlock(encoded []byte) (*Block, error) {
	block, err := SplitBlock(encoded)
	if err == nil {
		err = DecodeBodies(block.Entries)
	}
	if err != nil {
		return nil, err
	}
	return block, nil
}

// SplitBlock parses the RLP encoding of a Block and checks the hash links. It decodes only the body of the seal. The
// batches keep references to encoded. The other entries do not, because a seal outlives its block.
func SplitBlock(encoded []byte) (*Block, error) {
	outer := rlplist.NewReader(encoded)
	fields := outer.ReadList()
	entries := fields.ReadList()
	block := new(Block)
	for entries.HasMore() {
		encodedEntry := slices.Clip(entries.ReadString())
		entry, err := DecodeEntry(encodedEntry)
		if entries.RecordError(err); err == nil {
			if entry.Kind != KindBatch {
				entry.Encoded = slices.Clone(encodedEntry)
			}
			block.Entries = append(block.Entries, entry)
		}
	}
	if err := cmp.Or(outer.CheckEnd(), fields.CheckEnd(), entries.CheckEnd()); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if len(block.Entries) == 0 || block.Entries[0].Offset != 0 || block.SealEntry().Kind != KindSeal {
		return nil, fmt.Errorf("%w: %d entries do not form a whole block", ErrMalformedEntry, len(block.Entries))
	}
	for index, entry := range block.Entries {
		if index > 0 && entry.Parent != block.Entries[index-1].Hash {
			return nil, fmt.Errorf("%w: %s does not follow the entry before it", ErrMalformedEntry, entry.Position())
		}
	}
	if err := block.SealEntry().DecodeBody(); err != nil {
		return nil, err
	}
	return block, nil
}

// SealEntry returns the last entry.
func (b *Block) SealEntry() *Entry { return b.Entries[len(b.Entries)-1] }

// Number returns the block number.
func (b *Block) Number() uint64 { return b.SealEntry().Block }

// Payments yields the index and the payment of every payment in the block, in order.
func (b *Block) Payments() iter.Seq2[uint32, *Payment] { return IteratePayments(b.Entries) }

// EstimateMemory returns the sum of Entry.EstimateMemory over the block.
func (b *Block) EstimateMemory() int {
	byteCount := 0
	for _, entry := range b.Entries {
		byteCount += entry.EstimateMemory()
	}
	return byteCount
}

// IteratePayments yields each payment of entries with its index in its block.
func IteratePayments(entries []*Entry) iter.Seq2[uint32, *Payment] {
	return func(yield func(uint32, *Payment) bool) {
		for _, entry := range entries {
			payments := entry.Payments()
			for offset := range payments {
				if !yield(entry.FirstIndex+uint32(offset), &payments[offset]) {
					return
				}
			}
		}
	}
}

// ScanPayments is Payments with a PaymentPeeker, so each payment is incomplete, and valid only until the next.
func (b *Block) ScanPayments() iter.Seq2[uint32, *Payment] {
	return func(yield func(uint32, *Payment) bool) {
		var peeker PaymentPeeker
		for _, entry := range b.Entries {
			for row := range entry.CountRows() {
				if !yield(entry.FirstIndex+uint32(row), peeker.Peek(entry, row)) {
					return
				}
			}
		}
	}
}

// FindPayment returns the payment at slot in a run of consecutive entries, or nil.
func FindPayment(entries []*Entry, slot Slot) *Payment {
	index := sort.Search(len(entries), func(index int) bool {
		entry := entries[index]
		return entry.Block > slot.Block || entry.Block == slot.Block && entry.Count > slot.Index
	})
	if index == len(entries) || entries[index].Block != slot.Block || entries[index].FirstIndex > slot.Index {
		return nil
	}
	entry := entries[index]
	if entry.hasPayments.Load() {
		return &entry.payments[slot.Index-entry.FirstIndex]
	}
	row, isHeld := entry.Records().FindRow(slot.Index)
	if !isHeld {
		return nil
	}
	payment := new(Payment)
	entry.Records().Decode(row, payment)
	return payment
}

// GetGreatestHeight returns the greatest block number of a seal in entries, which may be of several chains, or 0.
func GetGreatestHeight(entries []*Entry) (height uint64) {
	for _, entry := range entries {
		if entry.Kind == KindSeal {
			height = max(height, entry.Block)
		}
	}
	return height
}
