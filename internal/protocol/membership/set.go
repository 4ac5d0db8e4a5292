package membership

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// IndexLimit bounds the index of a producer, so an array of this length has an element for each possible member.
// It leaves room for a change that replaces all members of the largest configuration.
const IndexLimit = 16

// Set is a set of producer indexes. It is a value that needs no allocation, and the zero value is empty.
// No set holds an index of IndexLimit or more, so an index from a message needs no check before With or Contains.
type Set uint16

// NewSet returns the set of indexes.
func NewSet(indexes ...uint8) Set {
	var set Set
	for _, index := range indexes {
		set = set.With(index)
	}
	return set
}

// With returns s and index.
func (s Set) With(index uint8) Set { return s | 1<<index }

// Without returns s except index.
func (s Set) Without(index uint8) Set { return s &^ (1 << index) }

// Contains reports whether index is in s.
func (s Set) Contains(index uint8) bool { return s&(1<<index) != 0 }

// ContainsAll reports whether other is a subset of s.
func (s Set) ContainsAll(other Set) bool { return s&other == other }

// Len returns the number of indexes in s.
func (s Set) Len() int { return bits.OnesCount16(uint16(s)) }

// All yields the indexes in ascending order.
func (s Set) All() iter.Seq[uint8] { return s.AllFrom(0) }

// AllFrom yields the indexes from first on in ascending order, and then those below first.
func (s Set) AllFrom(first uint8) iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for rest := bits.RotateLeft16(uint16(s), -int(first)); rest != 0; rest &= rest - 1 {
			if !yield((first + uint8(bits.TrailingZeros16(rest))) % IndexLimit) {
				return
			}
		}
	}
}

// Filter returns the indexes of s for which matches is true.
func (s Set) Filter(matches func(index uint8) bool) Set {
	var matching Set
	for index := range s.All() {
		if matches(index) {
			matching = matching.With(index)
		}
	}
	return matching
}

func (s Set) String() string { return fmt.Sprintf("%d", slices.Collect(s.All())) }
