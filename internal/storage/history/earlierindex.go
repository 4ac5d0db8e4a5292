package history

import (
	"sort"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// GetEarlierFormatHeight returns the last block that has index items of format version 1, or 0. A merge
// keeps those items as they are, so the answer also holds for a copy of the index and for a backup.
func (x *Index) GetEarlierFormatHeight() (uint64, error) {
	height, err := x.findEarlierFormatHeight()
	return height, x.handleLookupError(err)
}

func (x *Index) findEarlierFormatHeight() (uint64, error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	height := uint64(0)
	for _, current := range x.mu.runs {
		// Only this program adds a run in memory.
		if current.file == nil {
			continue
		}
		cached := current.earlierFormatHeight.Load()
		if cached == nil {
			computed, err := current.computeEarlierFormatHeight()
			if err != nil {
				return 0, err
			}
			cached = &computed
			current.earlierFormatHeight.Store(cached)
		}
		height = max(height, *cached)
	}
	return height, nil
}

// computeEarlierFormatHeight counts items: version 2 has one suffix item for each payment item, and version 1 none.
func (r *run) computeEarlierFormatHeight() (uint64, error) {
	buffer := make(page, diskio.PageBytes)
	paymentCount, err := r.countItemsBefore(addressKind, buffer)
	if err != nil {
		return 0, err
	}
	otherCount, err := r.countItemsBefore(hasSuffixesKey+1, buffer)
	if err != nil || paymentCount <= r.itemCount-otherCount {
		return 0, err
	}
	// The blocks of version 1 precede those of version 2, unless one was indexed again.
	height := r.blocks.Last
	err = r.scan(item{key: hasSuffixesKey}, buffer, func(first item) bool {
		if first.key == hasSuffixesKey && first.getSlot().Block > r.blocks.First {
			height = first.getSlot().Block - 1
		}
		return false
	})
	return height, err
}

// countItemsBefore returns the number of items of a run in a file whose key is less than key.
func (r *run) countItemsBefore(key Key, buffer page) (int64, error) {
	pageIndex, err := r.findPage(item{key: key}, buffer)
	if err != nil || pageIndex == r.getPageCount() {
		return r.itemCount, err
	}
	if err := r.readPages(buffer, pageIndex); err != nil {
		return 0, err
	}
	index := sort.Search(buffer.getCount(), func(index int) bool { return buffer.getItem(index).key >= key })
	return pageIndex*itemsPerPage + int64(index), nil
}
