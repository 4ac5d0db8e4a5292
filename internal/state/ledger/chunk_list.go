package ledger

import "sync"

// chunkLength is small so that a small ledger is cheap to create and to clone.
const chunkLength = 64

// chunkList is a sequence that grows at the end and shrinks at both ends without moving an element.
// It holds the positions from start up to, and excluding, end. The zero value is empty.
type chunkList[T any] struct {
	// chunks[0] holds the position start.
	chunks     []*[chunkLength]T
	start, end uint64
	// dropped holds the chunks that dropBefore has freed, or is nil. A journal reuses them instead of growing the heap.
	dropped *sync.Pool
}

func (c *chunkList[T]) getElement(position uint64) *T {
	return &c.chunks[position/chunkLength-c.start/chunkLength][position%chunkLength]
}

// appendElement adds a zero element and returns it.
func (c *chunkList[T]) appendElement() *T {
	if c.end/chunkLength-c.start/chunkLength == uint64(len(c.chunks)) {
		c.chunks = append(c.chunks, c.allocateChunk())
	}
	c.end++
	return c.getElement(c.end - 1)
}

func (c *chunkList[T]) allocateChunk() *[chunkLength]T {
	if c.dropped != nil {
		if chunk, isReused := c.dropped.Get().(*[chunkLength]T); isReused {
			clear(chunk[:])
			return chunk
		}
	}
	return new([chunkLength]T)
}

// truncateAt removes the elements from position on.
func (c *chunkList[T]) truncateAt(position uint64) {
	if position == c.end {
		return
	}
	keptCount := position/chunkLength - c.start/chunkLength + 1
	clear(c.chunks[keptCount-1][position%chunkLength:])
	clear(c.chunks[keptCount:])
	c.chunks, c.end = c.chunks[:keptCount], position
}

// dropBefore removes the elements before position, which is at most end.
func (c *chunkList[T]) dropBefore(position uint64) {
	if position <= c.start {
		return
	}
	droppedCount := position/chunkLength - c.start/chunkLength
	if c.dropped == nil {
		c.dropped = new(sync.Pool)
	}
	for _, chunk := range c.chunks[:droppedCount] {
		c.dropped.Put(chunk)
	}
	clear(c.chunks[:droppedCount])
	c.chunks, c.start = c.chunks[droppedCount:], position
}

func (c *chunkList[T]) clone() chunkList[T] {
	clone := chunkList[T]{chunks: make([]*[chunkLength]T, len(c.chunks)), start: c.start, end: c.end}
	for index, chunk := range c.chunks {
		clone.chunks[index] = new(*chunk)
	}
	return clone
}
