package ledger

import "sync"

// chunkLength is small so that a small ledger is cheap to create and to clone.
const chunkLength = 64

// maxRecycledChunkCount bounds the time of recycleChunks. The end of a large snapshot frees 20 times as many chunks.
const maxRecycledChunkCount = 1 << 15

// chunkList is a sequence that grows at the end and shrinks at both ends without moving an element.
// It holds the positions from start up to, and excluding, end. The zero value is empty.
type chunkList[T any] struct {
	// chunks[0] holds the position start.
	chunks     []*[chunkLength]T
	start, end uint64
	// dropped holds the chunks that recycleChunks has freed, or is nil. A journal reuses them instead of growing the heap.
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

// truncateCopyAt is truncateAt for a position before end, and changes no memory that a copy of c refers to.
func (c *chunkList[T]) truncateCopyAt(position uint64) {
	lastIndex := position/chunkLength - c.start/chunkLength
	last := c.allocateChunk()
	copy(last[:], c.chunks[lastIndex][:position%chunkLength])
	c.chunks = append(c.chunks[:lastIndex:lastIndex], last)
	c.end = position
}

// dropBefore removes the elements before position, which is from start to end. It changes no memory that a copy of c
// refers to, and returns the chunks that hold no element any more.
func (c *chunkList[T]) dropBefore(position uint64) []*[chunkLength]T {
	dropped := c.chunks[:position/chunkLength-c.start/chunkLength]
	c.chunks = c.chunks[len(dropped):]
	c.start = position
	return dropped
}

// recycleChunks keeps a result of dropBefore for later elements. No earlier copy of c may be in use.
func (c *chunkList[T]) recycleChunks(dropped []*[chunkLength]T) {
	if c.dropped == nil {
		c.dropped = new(sync.Pool)
	}
	for _, chunk := range dropped[:min(len(dropped), maxRecycledChunkCount)] {
		c.dropped.Put(chunk)
	}
	clear(dropped)
}

func (c *chunkList[T]) clone() chunkList[T] {
	clone := chunkList[T]{chunks: make([]*[chunkLength]T, len(c.chunks)), start: c.start, end: c.end}
	for index, chunk := range c.chunks {
		clone.chunks[index] = new(*chunk)
	}
	return clone
}
