package history

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// LookupBackward is Lookup for the last slots of key before the slot end, from the block first on, newest first.
func (x *Index) LookupBackward(key Key, first uint64, end chain.Slot, limit int) ([]chain.Slot, Coverage, error) {
	slots, coverage, err := x.searchRunsBackward(item{key, packSlot(end)}, first, limit)
	return slots, coverage, x.handleLookupError(err)
}

func (x *Index) searchRunsBackward(end item, first uint64, limit int) (slots []chain.Slot, _ Coverage, _ error) {
	visit := func(next item) bool {
		if next.key != end.key || next.getSlot().Block < first {
			return false
		}
		slots = append(slots, next.getSlot())
		return len(slots) < limit
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, current := range slices.Backward(x.mu.runs) {
		if len(slots) >= limit || current.blocks.Last < first {
			break
		}
		if current.blocks.First <= end.getSlot().Block {
			if err := current.scanBackward(end, visit); err != nil {
				return nil, nil, err
			}
		}
	}
	return slots, x.GetCoverage(), nil
}
