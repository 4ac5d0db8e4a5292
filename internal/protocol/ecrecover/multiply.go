package ecrecover

import "github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"

// Each multiple has x, x*beta, x*beta^2 and y.
const (
	multipleNumberCount = rotationCount + 1
	laneNumberCount     = len(multipleFactors) * multipleNumberCount
)

// multipleTable holds a point times each of multipleFactors, in affine coordinates, one lane after another.
type multipleTable [BatchCount * laneNumberCount]field.Number

func getXIndex(multipleIndex, rotation int) uint8 {
	return uint8(multipleIndex*multipleNumberCount + rotation)
}

func getYIndex(multipleIndex int) uint8 { return getXIndex(multipleIndex, rotationCount) }

func (w *workspace) storeMultiple(index int, point *affinePoint) {
	u, rotated := &w.unit, &w.temporaries[0]
	u.Scatter(w.multiples[getYIndex(index):], laneNumberCount, &point.y)
	u.Scatter(w.multiples[getXIndex(index, 0):], laneNumberCount, &point.x)
	u.Multiply(rotated, &point.x, &w.beta)
	u.Scatter(w.multiples[getXIndex(index, 1):], laneNumberCount, rotated)
	// The three cube roots of 1 add up to 0.
	u.NegateSum(rotated, rotated, &point.x)
	u.Scatter(w.multiples[getXIndex(index, 2):], laneNumberCount, rotated)
}

// selectTerm sets term to the multiples for the digits of window. It returns the lanes whose digit is zero, in which
// term is arbitrary.
func (w *workspace) selectTerm(term *affinePoint, window *pointWindow) (zeroLanes laneSet) {
	selection := &w.selection
	for lane, state := range window[:w.unit.LaneCount] {
		digit := &digitsByResidue[state&residueMask]
		selection.xIndexes[lane] = uint32(lane*laneNumberCount) + uint32(digit.xIndex)
		selection.yIndexes[lane] = uint32(lane*laneNumberCount) + uint32(digit.yIndex)
		selection.signs.Set(lane, digit.sign)
		if state&residueMask == 0 {
			zeroLanes |= 1 << lane
		}
	}
	w.gatherPoint(term, w.multiples[:], selection)
	return zeroLanes
}

// selectUniformTerm is selectTerm for the same digit in all lanes.
func (w *workspace) selectUniformTerm(term *affinePoint, digit eisenstein) {
	var window pointWindow
	for lane := range window {
		window[lane] = recodingState(getResidue(int64(digit.a), int64(digit.b)))
	}
	w.selectTerm(term, &window)
}

func (w *workspace) setSum(point *affinePoint) {
	w.unit.Copy(&w.sum.x, &point.x)
	w.unit.Copy(&w.sum.y, &point.y)
	w.unit.Copy(&w.sum.z, &w.one)
}

// multiplyPoint sets w.sum to w.point times the number in w.pointWindows, which is not zero.
func (w *workspace) multiplyPoint() {
	// Until a lane's first nonzero digit, its sum stands for the point at infinity and has no meaning.
	infiniteLanes := w.selectTerm(&w.term, &w.pointWindows[pointWindowCount-1])
	w.setSum(&w.term)
	for index := pointWindowCount - 2; index >= 0; index-- {
		zeroLanes := w.selectTerm(&w.term, &w.pointWindows[index])
		for range pointWindowBits {
			w.doubleSum()
		}
		w.saved.copyLanes(zeroLanes, &w.sum.affinePoint, &w.sum.z)
		w.addToSum(&w.term)
		w.sum.copyLanes(zeroLanes, &w.saved.affinePoint, &w.saved.z)
		w.sum.copyLanes(infiniteLanes, &w.term, &w.one)
		infiniteLanes &= zeroLanes
	}
}
