package chain

import (
	"fmt"
	"iter"
	"sort"

	"github.com/ethereum/go-ethereum/rlp"
)

// Block is the run of entries from the one after the previous seal through its own seal. It is immutable.
type Block struct {
	Entries []*Entry
}

// DecodeBlock parses the RLP encoding of a Block, with all bodies, and checks the hash links.
func DecodeBlock(encoded []byte) (*Block, error) {
	block := new(Block)
	if err := rlp.DecodeBytes(encoded, block); err != nil {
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
	if err := DecodeBodies(block.Entries); err != nil {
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

// FindPayment returns the payment at slot in a run of consecutive entries, or nil.
func FindPayment(entries []*Entry, slot Slot) *Payment {
	index := sort.Search(len(entries), func(index int) bool {
		entry := entries[index]
		return entry.Block > slot.Block || entry.Block == slot.Block && entry.Count > slot.Index
	})
	if index == len(entries) || entries[index].Block != slot.Block || entries[index].FirstIndex > slot.Index {
		return nil
	}
	return &entries[index].Payments()[slot.Index-entries[index].FirstIndex]
}
