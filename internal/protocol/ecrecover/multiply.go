package ecrecover

import "github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"

// multipleTable holds a point times each of multipleFactors. All share one z, so they are affine points of an
// isomorphic curve, on which the formulas for doubling and addition are the same.
type multipleTable struct {
	entries [len(multipleFactors)]struct {
		affinePoint
		// rotatedX holds x*beta and x*beta^2.
		rotatedX [rotationCount - 1]field.Element
	}
	z field.Element
}

// selectMultiple sets lane of w.term to the multiple for digit. For a zero digit it selects any.
func (w *workspace) selectMultiple(lane int, digit *pointDigit) {
	entry := &w.multiples.entries[digit.multipleIndex]
	rotations := [rotationCount]*field.Element{&entry.x, &entry.rotatedX[0], &entry.rotatedX[1]}
	w.term.x.CopyLane(lane, rotations[digit.rotation], field.Plus)
	w.term.y.CopyLane(lane, &entry.y, digit.sign)
}

func (w *workspace) computeRotations(index int) {
	entry := &w.multiples.entries[index]
	w.unit.Multiply(&entry.rotatedX[0], &entry.x, &w.beta)
	w.unit.Multiply(&entry.rotatedX[1], &entry.rotatedX[0], &w.beta)
}

// buildMultiples fills w.multiples from w.point.
func (w *workspace) buildMultiples() {
	u, entries := &w.unit, &w.multiples.entries
	u.Copy(&w.sum.x, &w.point.x)
	u.Copy(&w.sum.y, &w.point.y)
	u.Copy(&w.sum.z, &w.one)
	// Until an entry is scaled, its rotatedX[0] holds its z divided by that of the previous entry.
	for index := range entries {
		if index > 0 {
			factor, previous := multipleFactors[index], multipleFactors[index-1]
			unit := &digitsByResidue[getResidue(int64(factor.a-previous.a), int64(factor.b-previous.b))]
			for lane := range u.LaneCount {
				w.selectMultiple(lane, unit)
			}
			u.Copy(&entries[index].rotatedX[0], w.addToSum(&w.term.x, &w.term.y))
		}
		u.Copy(&entries[index].x, &w.sum.x)
		u.Copy(&entries[index].y, &w.sum.y)
		if index == 0 {
			w.computeRotations(0)
		}
	}
	u.Copy(&w.multiples.z, &w.sum.z)
	last, scale := len(entries)-1, &w.sum.z
	u.Copy(scale, &entries[last].rotatedX[0])
	w.computeRotations(last)
	for index := last - 1; index >= 0; index-- {
		w.scalePoint(&entries[index].affinePoint, scale)
		if index > 0 {
			u.Multiply(scale, scale, &entries[index].rotatedX[0])
		}
		w.computeRotations(index)
	}
}

// multiplyPoint sets w.sum to w.point times the number in w.pointDigits.
func (w *workspace) multiplyPoint() {
	// Until a lane's first nonzero digit, its sum stands for the point at infinity and has no meaning.
	var hasStarted [BatchCount]bool
	for window := pointWindowCount - 1; window >= 0; window-- {
		digits := w.pointDigits[window][:w.unit.LaneCount]
		for lane := range digits {
			w.selectMultiple(lane, &digits[lane])
		}
		if window < pointWindowCount-1 {
			w.advanceWindow(digits)
		}
		for lane := range digits {
			if !hasStarted[lane] {
				w.sum.copyLane(lane, &w.term, &w.one)
				hasStarted[lane] = !digits[lane].isZero()
			}
		}
	}
	w.unit.Multiply(&w.sum.z, &w.sum.z, &w.multiples.z)
}

// advanceWindow multiplies w.sum by pointRadix, and adds w.term in the lanes whose digit is not zero.
func (w *workspace) advanceWindow(digits []pointDigit) {
	for range pointWindowBits {
		w.doubleSum()
	}
	for lane := range digits {
		if digits[lane].isZero() {
			w.saved.copyLane(lane, &w.sum.affinePoint, &w.sum.z)
		}
	}
	w.addToSum(&w.term.x, &w.term.y)
	for lane := range digits {
		if digits[lane].isZero() {
			w.sum.copyLane(lane, &w.saved.affinePoint, &w.saved.z)
		}
	}
}
