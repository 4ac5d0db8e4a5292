package ecrecover

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

// An addition of affine points takes 6 multiplications, against 11 with a Jacobian sum, if many share one inversion.
// So the additions that do not depend on the doublings run first, in levels. Each level halves the number of the
// generator's terms, and extends the multipleTable.
const (
	levelCount = len(multipleSums)
	// maxAdditionCount is that of the first level.
	maxAdditionCount = generatorWindowCount/2 + 1
	// generatorTermCount terms remain after the last level.
	generatorTermCount = (generatorWindowCount-1)>>levelCount + 1
)

// addition adds addend to sum.
type addition struct{ sum, addend *affinePoint }

// addAffinePoints fills w.multiples from w.point, and leaves the generator's terms at the start of w.operands.
func (w *workspace) addAffinePoints() {
	w.loadGeneratorTerms()
	w.storeMultiple(0, &w.point)
	termCount := generatorWindowCount
	multipleIndex := 1
	for _, sums := range multipleSums {
		additions := make([]addition, 0, maxAdditionCount)
		for index, digits := range sums {
			operands := w.operands[termCount+2*index:]
			w.selectUniformTerm(&operands[0], digits[0])
			w.selectUniformTerm(&operands[1], digits[1])
			additions = append(additions, addition{&operands[0], &operands[1]})
		}
		for index := range termCount / 2 {
			additions = append(additions, addition{&w.operands[index], &w.operands[termCount-1-index]})
		}
		w.runAdditions(additions)
		for _, finished := range additions[:len(sums)] {
			w.storeMultiple(multipleIndex, finished.sum)
			multipleIndex++
		}
		termCount -= termCount / 2
	}
}

// runAdditions leaves the lanes to the library in which the two points of any addition have the same x.
func (w *workspace) runAdditions(additions []addition) {
	u := &w.unit
	// products[i] is the product of the differences of x before addition i.
	products := w.products[:len(additions)+1]
	u.Copy(&products[0], &w.one)
	for index, next := range additions {
		u.MultiplyDifference(&products[index+1], &products[index], &next.addend.x, &next.sum.x)
	}
	inverse, slope := &products[len(additions)], &w.temporaries[0]
	w.invertLanes(inverse)
	for index := len(additions) - 1; index >= 0; index-- {
		sum, addend := additions[index].sum, additions[index].addend
		u.MultiplyDifference(slope, inverse, &addend.y, &sum.y)
		if index > 0 {
			u.Multiply(slope, slope, &products[index])
			u.MultiplyDifference(inverse, inverse, &addend.x, &sum.x)
		}
		u.ComputeAffineX(&sum.x, slope, &sum.x, &addend.x)
		u.ComputeAffineY(&sum.y, slope, &addend.x, &sum.x, &addend.y)
	}
}

// invertLanes replaces a with 1/a, and leaves the lanes to the library in which a is zero. The groups of a share their
// inversions in lanes, which leaves one group to the scalar code.
func (w *workspace) invertLanes(a *field.Element) {
	u, laneCount := &w.unit, w.unit.LaneCount
	groupCount := (laneCount + field.GroupLaneCount - 1) / field.GroupLaneCount
	for lane := range groupCount * field.GroupLaneCount {
		if lane >= laneCount || a.GetLane(lane) == (uint256.Int{}) {
			w.needsLibrary[lane] = true
			a.CopyLane(lane, &w.one)
		}
	}
	u.LaneCount = min(laneCount, field.GroupLaneCount)
	groups, products := &w.groups, &w.groupProducts
	products[0].CopyGroup(0, a, 0)
	for index := 1; index < groupCount; index++ {
		groups[index].CopyGroup(0, a, index)
		u.Multiply(&products[index], &products[index-1], &groups[index])
	}
	inverse := &products[groupCount-1]
	w.invertEachLane(inverse)
	for index := groupCount - 1; index > 0; index-- {
		u.Multiply(&products[index-1], &products[index-1], inverse)
		a.CopyGroup(index, &products[index-1], 0)
		u.Multiply(inverse, inverse, &groups[index])
	}
	a.CopyGroup(0, inverse, 0)
	u.LaneCount = laneCount
}

// invertEachLane replaces a, which is zero in no lane, with 1/a.
func (w *workspace) invertEachLane(a *field.Element) {
	values := w.coordinateInverter.values[:w.unit.LaneCount]
	for lane := range values {
		values[lane] = fp.Element(a.GetLane(lane))
	}
	w.coordinateInverter.invertValues(len(values))
	for lane := range values {
		a.SetLane(lane, new(field.NewNumber((*uint256.Int)(&values[lane]))))
	}
}
