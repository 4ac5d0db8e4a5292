package checker

import (
	"maps"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	partitionCount = 256
	// ordinalBits is the width of a payment's position in the concatenation of the blocks.
	ordinalBits = 32
)

// chainIndex finds the slots of a hash in the final chain, for 8 bytes a payment. A map takes about
// 50, and the chain of a long run holds hundreds of millions of payments.
type chainIndex struct {
	blocks []*Block
	// blockEnds holds the ordinal that follows each of blocks.
	blockEnds []uint32
	// Each partition holds sorted records: a fingerprint of the hash above the payment's ordinal.
	partitions [partitionCount][]uint64
}

func computeFingerprint(hash *common.Hash) (partition, fingerprint uint64) {
	digest := xxhash.Sum64(hash[:])
	return digest % partitionCount, digest >> ordinalBits
}

func newChainIndex(blocks blocksByNumber) *chainIndex {
	c, paymentCount := new(chainIndex), 0
	for _, number := range slices.Sorted(maps.Keys(blocks)) {
		paymentCount += len(blocks[number].Payments)
		c.blocks, c.blockEnds = append(c.blocks, blocks[number]), append(c.blockEnds, uint32(paymentCount))
	}
	for partition := range c.partitions {
		meanCount := paymentCount / partitionCount
		c.partitions[partition] = make([]uint64, 0, meanCount+meanCount/32)
	}
	var ordinal uint64
	for _, block := range c.blocks {
		for index := range block.Payments {
			partition, fingerprint := computeFingerprint(&block.Payments[index])
			c.partitions[partition] = append(c.partitions[partition], fingerprint<<ordinalBits|ordinal)
			ordinal++
		}
	}
	var sorts errgroup.Group
	sorts.SetLimit(runtime.GOMAXPROCS(0))
	for _, records := range c.partitions {
		sorts.Go(func() error {
			slices.Sort(records)
			return nil
		})
	}
	_ = sorts.Wait()
	return c
}

func (c *chainIndex) resolveRecord(record uint64) (chain.Slot, common.Hash) {
	ordinal := uint32(record)
	offset, _ := slices.BinarySearch(c.blockEnds, ordinal+1)
	block := c.blocks[offset]
	index := ordinal - (c.blockEnds[offset] - uint32(len(block.Payments)))
	return chain.Slot{Block: block.Number, Index: index}, block.Payments[index]
}

// findFirstSlot returns the first position of hash in the final chain.
func (c *chainIndex) findFirstSlot(hash common.Hash) (chain.Slot, bool) {
	partition, fingerprint := computeFingerprint(&hash)
	records := c.partitions[partition]
	for index, _ := slices.BinarySearch(records, fingerprint<<ordinalBits); index < len(records) && records[index]>>ordinalBits == fingerprint; index++ {
		if slot, found := c.resolveRecord(records[index]); found == hash {
			return slot, true
		}
	}
	return chain.Slot{}, false
}

// listRepeatedSlots returns, in order, the positions whose hash also has an earlier position.
func (c *chainIndex) listRepeatedSlots() []chain.Slot {
	var repeated []chain.Slot
	for _, records := range c.partitions {
		for index := 1; index < len(records); index++ {
			if records[index]>>ordinalBits != records[index-1]>>ordinalBits {
				continue
			}
			slot, hash := c.resolveRecord(records[index])
			if first, _ := c.findFirstSlot(hash); first != slot {
				repeated = append(repeated, slot)
			}
		}
	}
	slices.SortFunc(repeated, chain.Slot.Compare)
	return repeated
}
