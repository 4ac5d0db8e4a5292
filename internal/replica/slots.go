package replica

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// generationSlotCount is the number of payments in one generation of a slotTable.
const generationSlotCount = 50_000

type slotGeneration struct {
	slots map[paymentKey]chain.Slot
	// newestBlock is the greatest block number that was ever stored.
	newestBlock uint64
}

// slotTable maps payments to their slots. It expires whole generations, because deleting the payments
// of a large block one by one would stop the node for tens of milliseconds at every seal.
type slotTable struct {
	generations []slotGeneration
	// firstBlock is the least block number that has not expired.
	firstBlock uint64
}

func (t *slotTable) put(key paymentKey, slot chain.Slot) {
	if count := len(t.generations); count == 0 || len(t.generations[count-1].slots) >= generationSlotCount {
		// Only a chain that has filled a generation gets the next one at full size.
		t.generations = append(t.generations, slotGeneration{slots: make(map[paymentKey]chain.Slot, min(count, 1)*generationSlotCount)})
	}
	newest := &t.generations[len(t.generations)-1]
	newest.slots[key], newest.newestBlock = slot, max(newest.newestBlock, slot.Block)
}

func (t *slotTable) get(key paymentKey) (chain.Slot, bool) {
	for _, generation := range slices.Backward(t.generations) {
		if slot, isFound := generation.slots[key]; isFound {
			return slot, slot.Block >= t.firstBlock
		}
	}
	return chain.Slot{}, false
}

func (t *slotTable) remove(key paymentKey, block uint64) {
	for _, generation := range t.generations {
		if generation.newestBlock >= block {
			delete(generation.slots, key)
		}
	}
}

// expire forgets the payments of the blocks below firstBlock.
func (t *slotTable) expire(firstBlock uint64) {
	t.firstBlock = firstBlock
	t.generations = slices.DeleteFunc(t.generations, func(generation slotGeneration) bool { return generation.newestBlock < firstBlock })
}
