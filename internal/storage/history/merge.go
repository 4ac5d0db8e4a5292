package history

import (
	"io"
	"slices"
)

// cursorPageCount is the number of leaves that a cursor decodes at a time, so that a batch fits the CPU's cache.
const cursorPageCount = 8

// cursor reads a run from start to end.
type cursor struct {
	run *run
	// items are read and not yet merged.
	items []item
	// readCount is the number of items that have entered items.
	readCount int64
	group     []byte
	decoded   []item
}

// refill reads more items if none are left. At the end of the run, items stays empty.
func (c *cursor) refill() error {
	if len(c.items) > 0 || c.readCount == c.run.itemCount {
		return nil
	}
	if c.run.file == nil {
		c.items = c.run.items[c.readCount:min(c.run.itemCount, c.readCount+cursorPageCount*itemsPerPage)]
		c.readCount += int64(len(c.items))
		return nil
	}
	groupIndex := c.readCount / itemsPerGroup
	firstLeaf := c.readCount % itemsPerGroup / itemsPerPage
	if firstLeaf == 0 {
		if c.group == nil {
			c.group = make([]byte, min(groupBytes, c.run.getDirectoryOffset()))
		}
		if _, err := c.run.readGroup(c.run.file, c.group, groupIndex); err != nil {
			return err
		}
	}
	decoded := c.decoded[:0]
	for leafIndex := firstLeaf; leafIndex < min(firstLeaf+cursorPageCount, c.run.countLeaves(groupIndex)); leafIndex++ {
		leaf := getPage(c.group, leafIndex)
		for index := range leaf.getCount() {
			decoded = append(decoded, leaf.getItem(index))
		}
	}
	c.decoded = decoded
	c.items = decoded
	c.readCount += int64(len(decoded))
	return nil
}

// mergeRuns writes the run file of blocks, with the items of inputs.
func mergeRuns(output io.Writer, inputs []*run, blocks Range) error {
	writer := newRunWriter(output, blocks, inputs)
	if err := mergeItems(inputs, writer.add); err != nil {
		return err
	}
	return writer.finish()
}

// mergeItems calls visit with the items of inputs, in order and in batches, which visit must not keep or modify.
//
// A batch is all items up to the least of the cursors' last items, and is sorted by radix. Unlike that of a heap, the
// cost per item does not grow with the number of inputs.
func mergeItems(inputs []*run, visit func([]item) error) error {
	var cursors []*cursor
	for _, input := range inputs {
		cursors = append(cursors, &cursor{run: input})
	}
	var sorter itemSorter
	var unsorted, sorted []item
	for {
		for _, input := range cursors {
			if err := input.refill(); err != nil {
				return err
			}
		}
		cursors = slices.DeleteFunc(cursors, func(input *cursor) bool { return len(input.items) == 0 })
		switch len(cursors) {
		case 0:
			return nil
		case 1:
			if err := visit(cursors[0].items); err != nil {
				return err
			}
			cursors[0].items = nil
			continue
		}
		unsorted = takeBatch(unsorted[:0], cursors)
		sorted = slices.Grow(sorted[:0], len(unsorted))[:len(unsorted)]
		sorter.sortInto(sorted, unsorted)
		if err := visit(sorted); err != nil {
			return err
		}
	}
}

// takeBatch moves to batch the items of cursors that no unread item precedes.
func takeBatch(batch []item, cursors []*cursor) []item {
	bound := cursors[0].items[len(cursors[0].items)-1]
	for _, input := range cursors[1:] {
		if last := input.items[len(input.items)-1]; last.isBefore(bound) {
			bound = last
		}
	}
	for _, input := range cursors {
		count := searchItems(input.items, bound)
		for count < len(input.items) && input.items[count] == bound {
			count++
		}
		batch = append(batch, input.items[:count]...)
		input.items = input.items[count:]
	}
	return batch
}
