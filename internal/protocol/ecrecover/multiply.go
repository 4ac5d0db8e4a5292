package ecrecover

import "github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"

const multipleCount = len(multipleFactors)

// multipleTable holds a point times each of multipleFactors. All share one z, so they are affine points of an
// isomorphic curve, on which the formulas for doubling and addition are the same.
type multipleTable struct {
	// x holds x, x*beta and x*beta^2 of each multiple.
	x [multipleCount * rotationCount]field.Element
	y [multipleCount]field.Element
	z field.Element
}

// multipleSteps holds, in all lanes, the unit that leads from each of multipleFactors to the next.
var multipleSteps = func() (steps [multipleCount - 1]pointWindow) {
	for index := range steps {
		from, to := multipleFactors[index], multipleFactors[index+1]
		for lane := range BatchCount {
			steps[index].setDigit(lane, &digitsByResidue[getResidue(int64(to.a-from.a), int64(to.b-from.b))])
		}
	}
	return steps
}()

func (t *multipleTable) getX(index, rotation int) *field.Element {
	return &t.x[index*rotationCount+rotation]
}

// selectTerm sets w.term to the multiples for the digits of window.
func (w *workspace) selectTerm(window *pointWindow) {
	w.unit.Select(&w.term.x, w.multiples.x[:], &window.x)
	w.unit.Select(&w.term.y, w.multiples.y[:], &window.y)
}

func (w *workspace) computeRotations(index int) {
	for rotation := 1; rotation < rotationCount; rotation++ {
		w.unit.Multiply(w.multiples.getX(index, rotation), w.multiples.getX(index, rotation-1), &w.beta)
	}
}

// buildMultiples fills w.multiples from w.point.
func (w *workspace) buildMultiples() {
	u, table := &w.unit, &w.multiples
	// Until a multiple is scaled, the element for its x*beta holds its z divided by that of the previous multiple.
	getRatio := func(index int) *field.Element { return table.getX(index, 1) }
	u.Copy(table.getX(0, 0), &w.point.x)
	u.Copy(&table.y[0], &w.point.y)
	w.computeRotations(0)
	w.setSum(&w.point)
	for index := 1; index < multipleCount; index++ {
		w.selectTerm(&multipleSteps[index-1])
		u.Copy(getRatio(index), w.addToSum(&w.term.x, &w.term.y))
		u.Copy(table.getX(index, 0), &w.sum.x)
		u.Copy(&table.y[index], &w.sum.y)
	}
	u.Copy(&table.z, &w.sum.z)
	scale := &w.sum.z
	u.Copy(scale, getRatio(multipleCount-1))
	w.computeRotations(multipleCount - 1)
	for index := multipleCount - 2; index >= 0; index-- {
		w.scalePoint(table.getX(index, 0), &table.y[index], scale)
		if index > 0 {
			u.Multiply(scale, scale, getRatio(index))
		}
		w.computeRotations(index)
	}
}

func (w *workspace) setSum(point *affinePoint) {
	w.unit.Copy(&w.sum.x, &point.x)
	w.unit.Copy(&w.sum.y, &point.y)
	w.unit.Copy(&w.sum.z, &w.one)
}

// multiplyPoint sets w.sum to w.point times the number in w.pointWindows, which is not zero.
func (w *workspace) multiplyPoint() {
	top := &w.pointWindows[pointWindowCount-1]
	w.selectTerm(top)
	w.setSum(&w.term)
	// Until a lane's first nonzero digit, its sum stands for the point at infinity and has no meaning.
	infiniteLanes := top.zeroLanes
	for index := pointWindowCount - 2; index >= 0; index-- {
		window := &w.pointWindows[index]
		w.selectTerm(window)
		for range pointWindowBits {
			w.doubleSum()
		}
		w.saved.copyLanes(window.zeroLanes, &w.sum.affinePoint, &w.sum.z)
		w.addToSum(&w.term.x, &w.term.y)
		w.sum.copyLanes(window.zeroLanes, &w.saved.affinePoint, &w.saved.z)
		w.sum.copyLanes(infiniteLanes, &w.term, &w.one)
		infiniteLanes &= window.zeroLanes
	}
	w.unit.Multiply(&w.sum.z, &w.sum.z, &w.multiples.z)
}
