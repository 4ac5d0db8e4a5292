package commitment

import (
	"encoding/binary"
	"math"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	wordCount = chain.LatticeBytes / 8
	// evenLaneMask selects lanes 0 and 2 of the four 16-bit lanes in a word.
	evenLaneMask = 0x0000_ffff_0000_ffff
	// maxUnreducedCount keeps the signed sum of each lane within 32 bits.
	maxUnreducedCount = math.MaxInt16
)

// laneSum adds and subtracts lattices, lane by lane and modulo 2^16. The zero value is the sum 0.
//
// It adds whole words, and lets carries cross the lanes. With S0 to S3 the exact sums of a word's four lanes,
// whole is S0 + S1<<16 + S2<<32 + S3<<48, and even is S0 + S2<<32, both modulo 2^64. While each sum fits in
// 32 signed bits, reduce can recover the low 16 bits of all four from these two.
type laneSum struct {
	whole, even    [wordCount]uint64
	unreducedCount int
}

// addDifference adds added and subtracts removed.
func (s *laneSum) addDifference(added, removed *chain.Lattice) {
	if s.unreducedCount == maxUnreducedCount {
		s.reduce()
	}
	s.unreducedCount++
	s.addWords(added, removed)
}

func (s *laneSum) addWordsPortably(added, removed *chain.Lattice) {
	for index := range wordCount {
		plus := binary.LittleEndian.Uint64(added[8*index : 8*index+8])
		minus := binary.LittleEndian.Uint64(removed[8*index : 8*index+8])
		s.whole[index] += plus - minus
		s.even[index] += plus&evenLaneMask - minus&evenLaneMask
	}
}

// reduce replaces the sum of each lane with its low 16 bits.
func (s *laneSum) reduce() {
	for index := range wordCount {
		odd := reduceLanePair((s.whole[index] - s.even[index]) >> 16)
		s.even[index] = reduceLanePair(s.even[index])
		s.whole[index] = odd<<16 | s.even[index]
	}
	s.unreducedCount = 1
}

// reduceLanePair returns the low 16 bits of low and high at the bits 0 and 32, given low + high<<32 for a signed 32-bit low.
func reduceLanePair(pair uint64) uint64 {
	borrow := pair >> 31 & 1
	return (pair + borrow<<32) & evenLaneMask
}

// computeLattice returns the sum.
func (s *laneSum) computeLattice() (lattice chain.Lattice) {
	s.reduce()
	for index := range wordCount {
		binary.LittleEndian.PutUint64(lattice[8*index:], s.whole[index])
	}
	return lattice
}
