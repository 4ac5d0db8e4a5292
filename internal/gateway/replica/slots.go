package replica

import (
	"iter"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Each generation of a slotTable that fills is followed by a larger one, up to hashindex.MaxCapacity.
const (
	minGenerationCapacity  = 64
	generationGrowthFactor = 4
)

// recentGenerationCount is the number of generations that hold nearly all payments which a search finds. The other searches visit them all.
const recentGenerationCount = 2

type slotRecord struct {
	key  paymentKey
	slot chain.Slot
}

// slotGeneration holds payments that were applied one after the other.
type slotGeneration struct {
	index   *hashindex.Index
	records []slotRecord
	// end follows the last slot that is still applied. The payments from there on are reverted.
	end chain.Slot
	// storedEnd follows the last slot that was known to be on two disks while it was applied.
	storedEnd chain.Slot
	// revertedHeight is the final height at the first revert, if isReverted is set.
	revertedHeight uint64
	isReverted     bool
}

// slotTable maps payments to their slots. It reverts and expires whole generations, because doing so
// payment by payment would stop the node for tens of milliseconds per large block.
type slotTable struct {
	generations []slotGeneration
	// firstBlock is the least block number that has not expired.
	firstBlock uint64
}

// put records a payment at the slot after all those that are applied.
func (t *slotTable) put(key paymentKey, slot chain.Slot) {
	if count := len(t.generations); count == 0 || t.generations[count-1].isReverted {
		t.addGeneration(minGenerationCapacity)
	} else if newest := &t.generations[count-1]; newest.index.IsFull() {
		t.addGeneration(min(generationGrowthFactor*len(newest.records), hashindex.MaxCapacity))
	}
	newest := &t.generations[len(t.generations)-1]
	newest.index.Add(hashindex.NewKey(key[:]))
	newest.records, newest.end = append(newest.records, slotRecord{key, slot}), chain.Slot{Block: slot.Block, Index: slot.Index + 1}
}

func (t *slotTable) addGeneration(capacity int) {
	t.generations = append(t.generations, slotGeneration{index: hashindex.New(capacity), records: make([]slotRecord, 0, capacity)})
}

// markStored records that the applied payments before acceptedEnd are on the disks of two producers.
func (t *slotTable) markStored(acceptedEnd chain.Slot) {
	for index := range t.generations {
		generation := &t.generations[index]
		storedEnd := generation.end
		if storedEnd.Compare(acceptedEnd) > 0 {
			storedEnd = acceptedEnd
		}
		if storedEnd.Compare(generation.storedEnd) > 0 {
			generation.storedEnd = storedEnd
		}
	}
}

// iterateSlots yields each slot at which key was put, with its generation, newest first.
func (t *slotTable) iterateSlots(key paymentKey) iter.Seq2[*slotGeneration, chain.Slot] {
	return func(yield func(*slotGeneration, chain.Slot) bool) {
		indexKey := hashindex.NewKey(key[:])
		for index := len(t.generations) - 1; index >= 0; index-- {
			generation := &t.generations[index]
			if index == len(t.generations)-1-recentGenerationCount {
				prefetchTags(t.generations[:index+1], indexKey)
			}
			for position := range generation.index.IterateCandidates(indexKey) {
				if record := &generation.records[position]; record.key == key && !yield(generation, record.slot) {
					return
				}
			}
		}
	}
}

//go:noinline
func prefetchTags(generations []slotGeneration, key hashindex.Key) (sum uint64) {
	for index := range generations {
		sum += generations[index].index.LoadTags(key)
	}
	return sum
}

// prefetchGroups overlaps the cache misses of the next calls of put, for payments.
//
//go:noinline
func (t *slotTable) prefetchGroups(payments []chain.Payment) (sum uint64) {
	if len(t.generations) == 0 {
		return 0
	}
	newest := t.generations[len(t.generations)-1].index
	for index := range payments {
		sum += newest.LoadGroup(hashindex.NewKey(payments[index].Hash[:]))
	}
	return sum
}

// get returns the slot of a payment that is applied and has not expired.
func (t *slotTable) get(key paymentKey) (chain.Slot, bool) {
	for generation, slot := range t.iterateSlots(key) {
		return slot, slot.Compare(generation.end) < 0 && slot.Block >= t.firstBlock
	}
	return chain.Slot{}, false
}

// getRevertedHeight returns a final height at or before the revert of a payment that is not applied again in an unexpired block.
// It ignores slots that were not accepted, because their payments may be lost with one disk.
func (t *slotTable) getRevertedHeight(key paymentKey) (uint64, bool) {
	for generation, slot := range t.iterateSlots(key) {
		if slot.Compare(generation.end) < 0 {
			break
		}
		if slot.Compare(generation.storedEnd) < 0 {
			return generation.revertedHeight, true
		}
	}
	return 0, false
}

// revert marks the payments from first on as reverted at finalHeight.
func (t *slotTable) revert(first chain.Slot, finalHeight uint64) {
	for index := range t.generations {
		if generation := &t.generations[index]; first.Compare(generation.end) < 0 {
			if generation.end = first; !generation.isReverted {
				generation.isReverted, generation.revertedHeight = true, finalHeight
			}
		}
	}
}

// expire forgets the payments of the blocks below firstBlock, and those that were reverted displacedBlockCount blocks ago.
func (t *slotTable) expire(firstBlock, finalHeight uint64) {
	t.firstBlock = firstBlock
	t.generations = slices.DeleteFunc(t.generations, func(generation slotGeneration) bool {
		return generation.end.Block < firstBlock && (!generation.isReverted || generation.revertedHeight+displacedBlockCount < finalHeight)
	})
}
