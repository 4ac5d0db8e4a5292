package history

import (
	"slices"
	"sort"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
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

// scanBackward calls visit with the items before end, last first, until it returns false.
func (r *run) scanBackward(end item, visit func(item) bool) error {
	visitItems := func(count int, getItem func(int) item) (isStopped bool) {
		for index := sort.Search(count, func(index int) bool { return !getItem(index).isBefore(end) }) - 1; index >= 0; index-- {
			if !visit(getItem(index)) {
				return true
			}
		}
		return false
	}
	if r.file == nil {
		visitItems(len(r.items), func(index int) item { return r.items[index] })
		return nil
	}
	buffer := make(page, diskio.PageBytes)
	pageIndex, err := r.findPage(end, buffer)
	for pageIndex = min(pageIndex, r.getPageCount()-1); err == nil && pageIndex >= 0; pageIndex-- {
		if err = r.readPages(buffer, pageIndex); err == nil && visitItems(buffer.getCount(), buffer.getItem) {
			break
		}
	}
	return err
}
