package ecrecover

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

var (
	prime = uint256.MustFromBig(fp.Modulus())
	order = uint256.MustFromBig(fr.Modulus())
)

type affinePoint struct{ x, y field.Element }

// jacobianPoint is (x/z^2, y/z^3). An addition that the general formula does not cover makes z zero, and it stays
// zero through all later operations.
type jacobianPoint struct {
	affinePoint
	z field.Element
}

func (p *jacobianPoint) copyLanes(lanes laneSet, source *affinePoint, z *field.Element) {
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(uint64(lanes))
		p.x.CopyLane(lane, &source.x)
		p.y.CopyLane(lane, &source.y)
		p.z.CopyLane(lane, z)
	}
}

// pointSelection names two numbers of a table, and the sign of y, for each lane.
type pointSelection struct {
	signs              field.Signs
	xIndexes, yIndexes field.Indexes
}

func (w *workspace) gatherPoint(result *affinePoint, table []field.Number, selection *pointSelection) {
	w.unit.Gather(&result.x, table, &selection.xIndexes)
	w.unit.Gather(&result.y, table, &selection.yIndexes)
	w.unit.ApplySigns(&result.y, &selection.signs)
}

// doubleSum doubles w.sum. It negates both y and z of the usual formula, which saves a negation.
func (w *workspace) doubleSum() {
	u, p := &w.unit, &w.sum
	twoYY, threeXX, minusFourXYY := &w.temporaries[0], &w.temporaries[1], &w.temporaries[2]
	u.SquareTimes3(threeXX, &p.x)
	u.SquareTimes2(twoYY, &p.y)
	u.MultiplyTimesMinus2(minusFourXYY, &p.x, twoYY)
	u.ComputeDoubleX(&p.x, threeXX, minusFourXYY)
	u.MultiplyTimesMinus2(&p.z, &p.y, &p.z)
	u.ComputeDoubleY(&p.y, threeXX, &p.x, minusFourXYY, twoYY)
}

// addToSum adds term to w.sum.
func (w *workspace) addToSum(term *affinePoint) {
	u, p := &w.unit, &w.sum
	zz, deltaX, deltaY := &w.temporaries[0], &w.temporaries[1], &w.temporaries[2]
	u.Square(zz, &p.z)
	u.Multiply(deltaY, &term.y, &p.z)
	u.MultiplySubtract(deltaX, &term.x, zz, &p.x)
	u.MultiplySubtract(deltaY, deltaY, zz, &p.y)
	squared, cubed, scaledX := zz, &w.temporaries[3], zz
	u.Square(squared, deltaX)
	u.Multiply(&p.z, &p.z, deltaX)
	u.Multiply(cubed, deltaX, squared)
	u.Multiply(scaledX, &p.x, squared)
	u.ComputeSumX(&p.x, deltaY, cubed, scaledX)
	u.ComputeSumY(&p.y, deltaY, scaledX, &p.x, &p.y, cubed)
}

// scalePoint multiplies x by factor^2 and y by factor^3.
func (w *workspace) scalePoint(x, y, factor *field.Element) {
	u, squared := &w.unit, &w.temporaries[0]
	u.Square(squared, factor)
	u.Multiply(y, y, factor)
	u.Multiply(x, x, squared)
	u.Multiply(y, y, squared)
}

// computeYSquared sets result to x^3 + 7.
func (w *workspace) computeYSquared(result, x *field.Element) {
	w.unit.Square(result, x)
	w.unit.MultiplySubtract(result, result, x, &w.minusSeven)
}

// checkSquareRoot leaves the lanes to the library in which root^2 differs from square.
func (w *workspace) checkSquareRoot(root, square *field.Element) {
	difference := &w.temporaries[0]
	w.unit.MultiplySubtract(difference, root, root, square)
	for lane := range w.unit.LaneCount {
		if difference.GetLane(lane) != (uint256.Int{}) {
			w.needsLibrary[lane] = true
		}
	}
}

// computeSquareRoot sets root to a^((prime+1)/4), which is a square root if a has one. In binary that exponent is
// 223 ones, a zero, 22 ones, four zeros, two ones and two zeros. onesN is a to the power of N binary ones.
func (w *workspace) computeSquareRoot(root, a *field.Element) {
	u, t := &w.unit, &w.temporaries
	appendBits := func(result, base *field.Element, bitCount int, low *field.Element) {
		for range bitCount {
			u.Square(result, base)
			base = result
		}
		u.Multiply(result, result, low)
	}
	ones2, ones3, ones11, ones22, ones44, ones88 := &t[0], &t[1], &t[2], &t[3], &t[4], &t[5]
	appendBits(ones2, a, 1, a)
	appendBits(ones3, ones2, 1, a)
	appendBits(ones11, ones3, 3, ones3)
	appendBits(ones11, ones11, 3, ones3)
	appendBits(ones11, ones11, 2, ones2)
	appendBits(ones22, ones11, 11, ones11)
	appendBits(ones44, ones22, 22, ones22)
	appendBits(ones88, ones44, 44, ones44)
	appendBits(root, ones88, 88, ones88)
	appendBits(root, root, 44, ones44)
	appendBits(root, root, 3, ones3)
	appendBits(root, root, 23, ones22)
	appendBits(root, root, 6, ones2)
	u.Square(root, root)
	u.Square(root, root)
}
