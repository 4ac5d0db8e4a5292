// Package field computes modulo the prime of secp256k1, on many numbers at once in vector lanes.
//
// A number is six signed limbs in radix 2^43, each an integer in a float64, because the fused multiply-add is the
// widest exact multiplication that Go offers in lanes. There is one invariant: no limb exceeds maxLimb in absolute
// value. The generator proves that each kernel keeps it and computes its formula, so callers may combine kernels
// freely. Nothing here runs in constant time, so it is only for public values.
package field

//go:generate go run ./generator

import (
	"math"
	"math/bits"

	"github.com/holiman/uint256"
)

const (
	// GroupLaneCount is the number of lanes in the widest vector.
	GroupLaneCount = 8
	halfLaneCount  = GroupLaneCount / 2
	groupCount     = 4
	// MaxLaneCount is the number of lanes in an Element.
	MaxLaneCount = groupCount * GroupLaneCount

	limbMask = 1<<limbBits - 1
	// The top limb of a number below 2^256 has topLimbBits, and 2^256 is congruent to primeComplement.
	topLimbBits     = 256 - (limbCount-1)*limbBits
	primeComplement = 1<<32 + 977
)

// The limbs of NewNumber are within the invariant.
const _ = uint64(maxLimb - limbMask)

// Number is the value of one lane. The zero value is 0.
type Number struct{ limbs [limbCount]float64 }

// Element holds one number in each lane. The zero value is 0 in all of them. It is fastest at an address that is a
// multiple of 64.
type Element struct {
	groups [groupCount]group
}

type group [limbCount][GroupLaneCount]float64

// NewNumber converts an integer.
func NewNumber(integer *uint256.Int) Number {
	return Number{[limbCount]float64{
		float64(int64(integer[0] & limbMask)),
		float64(int64((integer[0]>>43 | integer[1]<<21) & limbMask)),
		float64(int64((integer[1]>>22 | integer[2]<<42) & limbMask)),
		float64(int64(integer[2] >> 1 & limbMask)),
		float64(int64((integer[2]>>44 | integer[3]<<20) & limbMask)),
		float64(int64(integer[3] >> 23)),
	}}
}

// PrefetchPair starts to load numbers into the cache. The caller must keep the result from being optimized away.
func PrefetchPair(numbers *[2]Number) uint64 {
	return math.Float64bits(numbers[0].limbs[0]) + math.Float64bits(numbers[1].limbs[limbCount-1])
}

// Sign is a factor of 1 or -1. The zero value is 1.
type Sign uint8

const (
	Plus Sign = iota
	Minus
)

var signFactors = [2]float64{Plus: 1, Minus: -1}

// Signs holds a factor for each lane, which is 0 until it is set.
type Signs struct{ factors [MaxLaneCount]float64 }

// Set sets the factor of lane from the lowest bit of sign.
func (s *Signs) Set(lane int, sign Sign) { s.factors[lane] = signFactors[sign&1] }

func (e *Element) locateLane(lane int) (*group, uint) {
	return &e.groups[uint(lane)/GroupLaneCount], uint(lane) % GroupLaneCount
}

// SetLane sets lane to number.
func (e *Element) SetLane(lane int, number *Number) {
	group, index := e.locateLane(lane)
	group[0][index] = number.limbs[0]
	group[1][index] = number.limbs[1]
	group[2][index] = number.limbs[2]
	group[3][index] = number.limbs[3]
	group[4][index] = number.limbs[4]
	group[5][index] = number.limbs[5]
}

// SetAllLanes sets every lane to integer.
func (e *Element) SetAllLanes(integer *uint256.Int) {
	number := NewNumber(integer)
	for lane := range MaxLaneCount {
		e.SetLane(lane, &number)
	}
}

// CopyLane sets lane to the same lane of source.
func (e *Element) CopyLane(lane int, source *Element) {
	group, index := e.locateLane(lane)
	sourceGroup, _ := source.locateLane(lane)
	group[0][index] = sourceGroup[0][index]
	group[1][index] = sourceGroup[1][index]
	group[2][index] = sourceGroup[2][index]
	group[3][index] = sourceGroup[3][index]
	group[4][index] = sourceGroup[4][index]
	group[5][index] = sourceGroup[5][index]
}

// CopyGroup sets the GroupLaneCount lanes of group index to those of group sourceIndex of source.
func (e *Element) CopyGroup(index int, source *Element, sourceIndex int) {
	e.groups[index] = source.groups[sourceIndex]
}

// GetLane returns the value of lane, from 0 to the prime minus 1.
func (e *Element) GetLane(lane int) uint256.Int {
	group, index := e.locateLane(lane)
	l0, l1, l2 := int64(group[0][index]), int64(group[1][index]), int64(group[2][index])
	l3, l4, l5 := int64(group[3][index]), int64(group[4][index]), int64(group[5][index])
	// Each pass subtracts the multiple of the prime that the top limb shows, and then carries.
	for {
		l0 += (l5 >> topLimbBits) * primeComplement
		l1 += l0 >> limbBits
		l2 += l1 >> limbBits
		l3 += l2 >> limbBits
		l4 += l3 >> limbBits
		l5 = l5&(1<<topLimbBits-1) + l4>>limbBits
		l0, l1, l2, l3, l4 = l0&limbMask, l1&limbMask, l2&limbMask, l3&limbMask, l4&limbMask
		if l5>>topLimbBits == 0 {
			break
		}
	}
	integer := uint256.Int{
		uint64(l0 | l1<<43), uint64(l1>>21 | l2<<22), uint64(l2>>42 | l3<<1 | l4<<44), uint64(l4>>20 | l5<<23),
	}
	reduced, carry := bits.Add64(integer[0], primeComplement, 0)
	if carry == 1 && integer[1]&integer[2]&integer[3] == 1<<64-1 {
		return uint256.Int{reduced}
	}
	return integer
}
