package history

import (
	"slices"
	"sort"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

var pageBuffers = sync.Pool{New: func() any { return new([diskio.PageBytes]byte) }}

// search returns the index of the first item of p that is not before start.
func (p page) search(start item) int {
	return sort.Search(p.getCount(), func(index int) bool { return !p.getItem(index).isBefore(start) })
}

// findLeaf returns the index of the first leaf whose last item is not before start, or the leaf count.
func (r *run) findLeaf(start item, buffer page) (int64, error) {
	groupIndex, _ := slices.BinarySearchFunc(r.directory, start, compareItems)
	if groupIndex == len(r.directory) {
		return r.getLeafCount(), nil
	}
	fences, err := r.readFences(int64(groupIndex), buffer)
	if err != nil {
		return 0, err
	}
	return int64(groupIndex*leavesPerGroup + fences.search(start)), nil
}

func (r *run) readFences(groupIndex int64, buffer page) (page, error) {
	if r.fencePages == nil {
		return buffer, r.readPage(buffer, groupIndex, r.countLeaves(groupIndex))
	}
	if cached := r.fencePages[groupIndex].Load(); cached != nil {
		return *cached, nil
	}
	fences := make(page, diskio.PageBytes)
	if err := r.readPage(fences, groupIndex, r.countLeaves(groupIndex)); err != nil {
		return nil, err
	}
	r.fencePages[groupIndex].Store(&fences)
	return fences, nil
}

func (r *run) readLeaf(buffer page, leafIndex int64) error {
	return r.readPage(buffer, leafIndex/leavesPerGroup, leafIndex%leavesPerGroup)
}

// searchItems returns the index of the first of items that is not before start.
func searchItems(items []item, start item) int {
	low, high := 0, len(items)
	for low < high {
		middle := (low + high) / 2
		if items[middle].isBefore(start) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// scan calls visit with the items from start on, until it returns false.
func (r *run) scan(start item, visit func(item) bool) error {
	if r.file == nil {
		index := searchItems(r.items, start)
		for index < len(r.items) && visit(r.items[index]) {
			index++
		}
		return nil
	}
	buffer := pageBuffers.Get().(*[diskio.PageBytes]byte)
	defer pageBuffers.Put(buffer)
	leaf := page(buffer[:])
	leafIndex, err := r.findLeaf(start, leaf)
	for ; err == nil && leafIndex < r.getLeafCount(); leafIndex++ {
		if err := r.readLeaf(leaf, leafIndex); err != nil {
			return err
		}
		for index := leaf.search(start); index < leaf.getCount(); index++ {
			if !visit(leaf.getItem(index)) {
				return nil
			}
		}
	}
	return err
}

// scanBackward calls visit with the items before end, last first, until it returns false.
func (r *run) scanBackward(end item, visit func(item) bool) error {
	if r.file == nil {
		index := searchItems(r.items, end) - 1
		for index >= 0 && visit(r.items[index]) {
			index--
		}
		return nil
	}
	buffer := pageBuffers.Get().(*[diskio.PageBytes]byte)
	defer pageBuffers.Put(buffer)
	leaf := page(buffer[:])
	leafIndex, err := r.findLeaf(end, leaf)
	for leafIndex = min(leafIndex, r.getLeafCount()-1); err == nil && leafIndex >= 0; leafIndex-- {
		if err := r.readLeaf(leaf, leafIndex); err != nil {
			return err
		}
		for index := leaf.search(end) - 1; index >= 0; index-- {
			if !visit(leaf.getItem(index)) {
				return nil
			}
		}
	}
	return err
}

func (r *run) contains(expected item) (isFound bool, _ error) {
	err := r.scan(expected, func(next item) bool {
		isFound = next == expected
		return false
	})
	return isFound, err
}
