package senderkey

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

const scalarBits = 256

// point is a point of the curve other than the point at infinity.
type point struct{ x, y element }

// pointSum is a point in extended Jacobian coordinates: it stands for (x/zz, y/zzz).
//
// Addition omits the special cases. Adding a point to itself or to its negation makes zz and zzz zero, and they stay zero.
type pointSum struct{ x, y, zz, zzz element }

func newPointSum(p *point) pointSum { return pointSum{p.x, p.y, one, one} }

// addPoint uses the formulas madd-2008-s of the Explicit-Formulas Database.
func (s *pointSum) addPoint(term *point) {
	p, r := subtract(multiply(term.x, s.zz), s.x), subtract(multiply(term.y, s.zzz), s.y)
	pp := multiply(p, p)
	ppp, q := multiply(p, pp), multiply(s.x, pp)
	s.x = subtract(subtract(subtract(multiply(r, r), ppp), q), q)
	s.y = subtract(multiply(r, subtract(q, s.x)), multiply(s.y, ppp))
	s.zz, s.zzz = multiply(s.zz, pp), multiply(s.zzz, ppp)
}

// convertToPoints sets points[i] to the normalized coordinates of sums[i], whose zzz must not be zero.
func convertToPoints(sums []pointSum, points []point) {
	scratch := make([]element, 2*len(sums))
	inverses := scratch[:len(sums)]
	for index := range sums {
		inverses[index] = sums[index].zzz
	}
	invertAll(inverses, scratch[len(sums):])
	for index := range sums {
		sum := &sums[index]
		inverseZ := multiply(sum.zz, inverses[index])
		points[index] = point{normalize(multiply(sum.x, multiply(inverseZ, inverseZ))), normalize(multiply(sum.y, inverses[index]))}
	}
}

// multipleTable holds multiples of one point, so that its product with a scalar is the sum of one entry per window of the
// scalar's bits, with no doubling. Digits are signed, which halves the table. It is immutable.
type multipleTable struct {
	windowBits uint
	// multiples[w<<(windowBits-1) + d-1] is d * 2^(w*windowBits) times the point, for d from 1 to 2^(windowBits-1).
	multiples []point
}

func newMultipleTable(base *secp256k1.G1Affine, windowBits uint) *multipleTable {
	windowCount, rowLength := (scalarBits+int(windowBits)-1)/int(windowBits), 1<<(windowBits-1)
	// The first two entries of each row need a doubling, which pointSum lacks.
	var power secp256k1.G1Jac
	var firstEntries []secp256k1.G1Jac
	power.FromAffine(base)
	for bit := range uint(windowCount) * windowBits {
		if bit%windowBits < 2 {
			firstEntries = append(firstEntries, power)
		}
		power.DoubleAssign()
	}
	table := &multipleTable{windowBits, make([]point, windowCount*rowLength)}
	sums := make([]pointSum, rowLength)
	window := 0
	for entries := range slices.Chunk(secp256k1.BatchJacobianToAffineG1(firstEntries), 2) {
		step, double := convertPoint(&entries[0]), convertPoint(&entries[1])
		sums[0], sums[1] = newPointSum(&step), newPointSum(&double)
		for index := 2; index < rowLength; index++ {
			sums[index] = sums[index-1]
			sums[index].addPoint(&step)
		}
		convertToPoints(sums, table.multiples[window*rowLength:])
		window++
	}
	return table
}

func convertPoint(p *secp256k1.G1Affine) point {
	return point{newElement(p.X.Bits()), newElement(p.Y.Bits())}
}

// appendTerms appends points whose sum is scalar times the table's point.
func (t *multipleTable) appendTerms(terms []point, scalar fr.Element) []point {
	// A scalar below 2^255 leaves no carry after the last window.
	isNegated := scalar.LexicographicallyLargest()
	if isNegated {
		scalar.Neg(&scalar)
	}
	var limbs [scalarBits/64 + 1]uint64
	*(*[scalarBits / 64]uint64)(limbs[:]) = scalar.Bits()
	// The loops have no branch on a digit's sign, and the first only copies, so that its cache misses overlap.
	var signMasks [scalarBits]uint64
	firstIndex, rowLength, carry := len(terms), uint64(1)<<(t.windowBits-1), uint64(0)
	for bit, rowStart := uint(0), uint64(0); bit < scalarBits; bit, rowStart = bit+t.windowBits, rowStart+rowLength {
		digit := (limbs[bit/64]>>(bit%64)|limbs[bit/64+1]<<(64-bit%64))&(2*rowLength-1) + carry
		carry = (rowLength - digit) >> 63
		if magnitude := digit ^ -carry&(digit^(2*rowLength-digit)); magnitude != 0 {
			signMasks[len(terms)-firstIndex] = -carry
			terms = append(terms, t.multiples[rowStart+magnitude-1])
		}
	}
	for index := range terms[firstIndex:] {
		mask, y := signMasks[index], &terms[firstIndex+index].y
		if isNegated {
			mask = ^mask
		}
		negated := subtract(element{}, *y)
		*y = element{y.l0&^mask | negated.l0&mask, y.l1&^mask | negated.l1&mask, y.l2&^mask | negated.l2&mask, y.l3&^mask | negated.l3&mask}
	}
	return terms
}
