// Package hashindex finds the position of a payment hash in an array that its caller keeps.
//
// Every node indexes every payment, and a Go map costs a cache miss for each. An Index takes 6 bytes
// per element, so the one that is being filled stays in the processor's cache, and a search for an absent
// hash reads only a third of that. See journal/gateway-cost.md.
package hashindex

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"
)

const (
	// MaxCapacity is the greatest capacity of an Index.
	MaxCapacity = 1 << 16

	groupSize = 8
	lowBits   = 0x0101010101010101
	highBits  = 0x8080808080808080
)

// seeds keep a sender from choosing hashes that share a group. They affect no result.
var seeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1}

// Key is the scrambled start of a hash. Different hashes may have the same Key.
type Key uint64

// NewKey returns the Key of a cryptographic hash of at least 8 bytes.
func NewKey(hash []byte) Key {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(hash)^seeds[0], seeds[1])
	high, low = bits.Mul64(high^low, seeds[1])
	return Key(high ^ low)
}

// getTag is never zero, which marks a free cell.
func (k Key) getTag() uint64 { return max(uint64(k)>>56, 1) }

// Index is an open-addressing table of fixed capacity, without removal. The elements get the
// positions 0, 1, 2... in the order of Add.
type Index struct {
	// tags holds one byte per cell, and positions[8*group+cell] that cell's element. A group fills from its low byte, and
	// overflows into the next. At most half of all cells are used, so every search reaches a group with a free cell.
	tags      []uint64
	positions []uint16

	count, capacity int
}

// New returns an empty Index. It limits capacity to the range from 1 to MaxCapacity.
func New(capacity int) *Index {
	capacity = min(max(capacity, 1), MaxCapacity)
	groupCount := 1 << bits.Len(uint(2*capacity-1)/groupSize)
	return &Index{tags: make([]uint64, groupCount), positions: make([]uint16, groupCount*groupSize), capacity: capacity}
}

// IsFull reports whether the Index has reached its capacity.
func (x *Index) IsFull() bool { return x.count == x.capacity }

// Clear removes all elements.
func (x *Index) Clear() {
	clear(x.tags)
	x.count = 0
}

// Add appends an element. The Index must not be full.
func (x *Index) Add(key Key) {
	if x.IsFull() {
		panic("hashindex: Add on a full Index")
	}
	mask := uint64(len(x.tags) - 1)
	group := uint64(key) & mask
	for x.tags[group]>>56 != 0 {
		group = (group + 1) & mask
	}
	cell := uint64(bits.Len64(x.tags[group])+7) / 8
	x.tags[group] |= key.getTag() << (8 * cell)
	x.positions[group*groupSize+cell] = uint16(x.count)
	x.count++
}

// LoadTags reads the word at which a search for key begins. A loop of such calls has no branch on
// the data, so its cache misses overlap. The caller must use the result, or the compiler removes the read.
func (x *Index) LoadTags(key Key) uint64 { return x.tags[uint64(key)&uint64(len(x.tags)-1)] }

// LoadGroup is LoadTags for all that Add accesses.
func (x *Index) LoadGroup(key Key) uint64 {
	return x.LoadTags(key) + uint64(x.positions[uint64(key)&uint64(len(x.tags)-1)*groupSize])
}

// IterateCandidates yields the position of each element with key, and of about one other in 50
// searches. The caller must compare the hash at that position.
func (x *Index) IterateCandidates(key Key) iter.Seq[int] {
	return func(yield func(int) bool) {
		mask := uint64(len(x.tags) - 1)
		for group := uint64(key) & mask; ; group = (group + 1) & mask {
			tags := x.tags[group]
			// This sets the high bit of exactly the bytes that equal the tag.
			differences := tags ^ key.getTag()*lowBits
			for matches := ^(differences&^highBits + ^uint64(highBits) | differences) & highBits; matches != 0; matches &= matches - 1 {
				if !yield(int(x.positions[group*groupSize+uint64(bits.TrailingZeros64(matches))/8])) {
					return
				}
			}
			if tags>>56 == 0 {
				return
			}
		}
	}
}
