package ecrecover

import (
	"math/big"
	"math/bits"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

// Multiplying a point's x by beta, a cube root of 1 modulo the prime, multiplies the point by lambda, a cube root of
// 1 modulo the order. So a scalar can be written as a + b*lambda, with a and b of 128 bits, and that number in radix 8
// with digits of the same form. The six units, which are 1, lambda, lambda^2 and their negations, need no addition.
// So 11 multiples of a point cover all 63 nonzero digits, and one addition serves three bits of both a and b.
const (
	pointWindowBits  = 3
	pointRadix       = 1 << pointWindowBits
	pointWindowCount = 43
	// wordWindowCount is the number of windows that are read from one int64.
	wordWindowCount = 21
	rotationCount   = 3
)

// eisenstein is the number a + b*lambda, where lambda^2 = -1 - lambda.
type eisenstein struct{ a, b int8 }

// multipleFactors are the factors of the multiples in a multipleTable, in the order of multipleSums.
var multipleFactors = [...]eisenstein{
	{1, 0}, {2, 1}, {2, 0}, {3, 1}, {3, 2}, {3, 3}, {4, 1}, {4, 2}, {4, 3}, {4, 4}, {5, 2},
}

// multipleSums holds, for each level of affine additions, the two digits that add up to each of its multipleFactors.
var multipleSums = [...][][2]eisenstein{
	{{{1, 0}, {1, 1}}},
	{{{2, 1}, {0, -1}}, {{2, 1}, {1, 0}}, {{2, 1}, {1, 1}}, {{2, 1}, {1, 2}}},
	{{{3, 1}, {1, 0}}, {{3, 1}, {1, 1}}, {{3, 2}, {1, 1}}, {{3, 3}, {1, 1}}, {{3, 1}, {2, 1}}},
}

// pointDigit is a unit times one of multipleFactors, unless its value is zero.
type pointDigit struct {
	value eisenstein
	// xIndex and yIndex select from a lane's part of the multipleTable.
	xIndex, yIndex uint8
	sign           field.Sign
}

// laneSet has bit i set for lane i.
type laneSet uint64

// pointWindow holds a recodingState for each lane.
type pointWindow [BatchCount]recodingState

// recodingState holds the residue of a digit, and above it the carries out of a and of b, which are 0 or 1.
type recodingState uint8

const (
	residueCount = pointRadix * pointRadix
	residueMask  = residueCount - 1
	carryAShift  = 2*pointWindowBits + 1
	carryBShift  = 2 * pointWindowBits
)

var (
	beta = uint256.MustFromHex("0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")
	// Both basisA1 - basisMinusB1*lambda and basisA2 + basisA1*lambda are multiples of the order.
	basisA1      = uint256.MustFromHex("0x3086d221a7d46bcde86c90e49284eb15")
	basisMinusB1 = uint256.MustFromHex("0xe4437ed6010e88286f547fa90abfe4c3")
	basisA2      = new(uint256.Int).Add(basisA1, basisMinusB1)

	reciprocalA1      = divideByOrder(basisA1)
	reciprocalMinusB1 = divideByOrder(basisMinusB1)

	digitsByResidue = buildDigits()
	recodingSteps   = buildRecodingSteps()
)

func getResidue(a, b int64) int { return int(a&(pointRadix-1))*pointRadix + int(b&(pointRadix-1)) }

// buildDigits returns the digit for each residue modulo pointRadix.
func buildDigits() (digits [residueCount]pointDigit) {
	for index, factor := range multipleFactors {
		for rotation := range rotationCount {
			for sign, value := range []eisenstein{field.Plus: factor, field.Minus: {-factor.a, -factor.b}} {
				residue := getResidue(int64(value.a), int64(value.b))
				digits[residue] = pointDigit{value, getXIndex(index, rotation), getYIndex(index), field.Sign(sign)}
			}
			factor = eisenstein{-factor.b, factor.a - factor.b}
		}
	}
	return digits
}

// buildRecodingSteps returns the state after a window, by the carries of the state before it and the window's bits.
func buildRecodingSteps() (steps [1 << 8]recodingState) {
	for index := range int64(len(steps)) {
		a := index>>carryAShift + index>>pointWindowBits%pointRadix
		b := index>>carryBShift%2 + index%pointRadix
		residue := getResidue(a, b)
		digit := digitsByResidue[residue].value
		carryA, carryB := (a-int64(digit.a))/pointRadix, (b-int64(digit.b))/pointRadix
		steps[index] = recodingState(carryA<<carryAShift | carryB<<carryBShift | int64(residue))
	}
	return steps
}

// divideByOrder returns 2^384 * numerator / order, rounded down.
func divideByOrder(numerator *uint256.Int) *uint256.Int {
	shifted := new(big.Int).Lsh(numerator.ToBig(), 384)
	return uint256.MustFromBig(shifted.Div(shifted, order.ToBig()))
}

// multiplyAndRound returns x*y / 2^384, rounded to the nearest integer.
func multiplyAndRound(x, y *uint256.Int) (quotient uint256.Int) {
	var product [8]uint64
	for i := range x {
		var carry uint64
		for j := range y {
			high, low := bits.Mul64(x[i], y[j])
			low, lowCarry := bits.Add64(low, carry, 0)
			sum, sumCarry := bits.Add64(low, product[i+j], 0)
			product[i+j], carry = sum, high+lowCarry+sumCarry
		}
		product[i+len(y)] = carry
	}
	quotient.AddUint64(&uint256.Int{product[6], product[7]}, product[5]>>63)
	return quotient
}

// splitScalar returns a and b in two's complement, with scalar = a + b*lambda modulo the order. It subtracts the
// nearest combination of the two basis vectors, which leaves both below 2^128 in absolute value.
func splitScalar(scalar *uint256.Int) (a, b uint256.Int) {
	count1, count2 := multiplyAndRound(scalar, reciprocalA1), multiplyAndRound(scalar, reciprocalMinusB1)
	var product uint256.Int
	a.Sub(scalar, product.Mul(&count1, basisA1))
	a.Sub(&a, product.Mul(&count2, basisA2))
	b.Mul(&count1, basisMinusB1)
	b.Sub(&b, product.Mul(&count2, basisA1))
	return a, b
}

// splitWords returns the two words of wordWindowCount windows, and the signed rest, of a result of splitScalar.
func splitWords(integer *uint256.Int) [3]int64 {
	const mask = 1<<(pointWindowBits*wordWindowCount) - 1
	return [3]int64{
		int64(integer[0] & mask), int64((integer[0]>>63 | integer[1]<<1) & mask), int64(integer[1]>>62 | integer[2]<<2),
	}
}

// recodePointScalar sets lane of w.pointWindows, and reports whether the digits suffice for scalar.
func (w *workspace) recodePointScalar(lane int, scalar *uint256.Int) bool {
	a, b := splitScalar(scalar)
	wordsA, wordsB := splitWords(&a), splitWords(&b)
	var state recodingState
	for word := range 2 {
		bitsA, bitsB := wordsA[word], wordsB[word]
		windows := w.pointWindows[word*wordWindowCount:][:wordWindowCount]
		for index := range windows {
			state = recodingSteps[state&^residueMask|recodingState(getResidue(bitsA, bitsB))]
			windows[index][lane] = state
			bitsA >>= pointWindowBits
			bitsB >>= pointWindowBits
		}
	}
	topA, topB := wordsA[2]+int64(state>>carryAShift), wordsB[2]+int64(state>>carryBShift%2)
	w.pointWindows[pointWindowCount-1][lane] = recodingState(getResidue(topA, topB))
	top := &digitsByResidue[getResidue(topA, topB)]
	return topA == int64(top.value.a) && topB == int64(top.value.b)
}
