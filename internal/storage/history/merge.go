package history

import (
	"io"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const (
	// mergeGrowth is the least ratio of the output of a merge to its largest input. It bounds how often
	// an item is rewritten: once per factor of mergeGrowth in the size of its run.
	mergeGrowth = 8
	// maxMergeInputs bounds the read buffers of a merge.
	maxMergeInputs = 64
	// maxRunItems bounds a file at 8 GiB, and so the free space that a merge needs.
	maxRunItems = 1 << 29
)

// chooseMerge returns the adjacent file runs that are cheapest to merge, or nil if none are worth it.
func chooseMerge(runs []*run) []*run {
	var chosen []*run
	chosenCount := int64(maxRunItems)
	for first := range runs {
		var total, largest int64
		for last := first; last < min(len(runs), first+maxMergeInputs) && runs[last].file != nil; last++ {
			if last > first && runs[last].blocks.First != runs[last-1].blocks.Last+1 {
				break
			}
			total, largest = total+runs[last].itemCount, max(largest, runs[last].itemCount)
			if last > first && total >= mergeGrowth*largest && total < chosenCount {
				chosen, chosenCount = runs[first:last+1], total
			}
		}
	}
	return chosen
}

// cursor reads a run from start to end.
type cursor struct {
	run *run
	// items are read and not yet merged.
	items    []item
	nextPage int64
	decoded  []item
}

// refill reads more items if none are left. At the end of the run, items stays empty.
func (c *cursor) refill(buffer []byte) error {
	if len(c.items) > 0 || c.run.file == nil {
		return nil
	}
	pageCount := min(mergeReadPages, c.run.getPageCount()-c.nextPage)
	buffer = buffer[:pageCount*diskio.PageBytes]
	if err := c.run.readPages(buffer, c.nextPage); err != nil {
		return err
	}
	c.decoded = c.decoded[:0]
	for ; len(buffer) > 0; buffer = buffer[diskio.PageBytes:] {
		for index := range page(buffer).getCount() {
			c.decoded = append(c.decoded, page(buffer).getItem(index))
		}
	}
	c.items, c.nextPage = c.decoded, c.nextPage+pageCount
	return nil
}

// cursorHeap is a binary heap of cursors, each with a copy of its next item. The interface calls of
// container/heap would be most of a merge.
type cursorHeap []heapElement

type heapElement struct {
	next   item
	cursor *cursor
}

// replaceLeast replaces element 0 of a heap that is not empty.
func (h cursorHeap) replaceLeast(added heapElement) {
	index := 0
	for child := 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) {
			child += int(h[child+1].next.computeBorrow(h[child].next))
		}
		if !h[child].next.isBefore(added.next) {
			break
		}
		h[index], index = h[child], child
	}
	h[index] = added
}

// mergeRuns writes the run file of blocks, with the items of inputs.
func mergeRuns(output io.Writer, inputs []*run, blocks Range) error {
	writer := &runWriter{output: output}
	if err := mergeItems(inputs, writer.add); err != nil {
		return err
	}
	return writer.finish(blocks)
}

// mergeItems calls visit with the items of inputs, in order.
func mergeItems(inputs []*run, visit func(item) error) error {
	buffer := make([]byte, mergeReadPages*diskio.PageBytes)
	var cursors cursorHeap
	for _, input := range inputs {
		next := &cursor{run: input, items: input.items}
		if err := next.refill(buffer); err != nil {
			return err
		}
		if len(next.items) > 0 {
			cursors = append(cursors, heapElement{next.items[0], next})
		}
	}
	slices.SortFunc(cursors, func(a, b heapElement) int { return compareItems(a.next, b.next) })
	for len(cursors) > 0 {
		least := cursors[0].cursor
		if err := visit(least.items[0]); err != nil {
			return err
		}
		if least.items = least.items[1:]; len(least.items) == 0 {
			if err := least.refill(buffer); err != nil {
				return err
			}
		}
		if len(least.items) > 0 {
			cursors.replaceLeast(heapElement{least.items[0], least})
		} else {
			last := cursors[len(cursors)-1]
			if cursors = cursors[:len(cursors)-1]; len(cursors) > 0 {
				cursors.replaceLeast(last)
			}
		}
	}
	return nil
}
