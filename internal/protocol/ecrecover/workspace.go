package ecrecover

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

// workspace holds the state of one pass, in which lane i serves request i. Lanes that are unused, or that need the
// library, compute on arbitrary numbers. Only the two shared inversions combine lanes, and any number is safe there.
//
// The allocator puts an object of this size at the start of a page, which aligns the unit and the elements.
type workspace struct {
	unit field.Unit
	// temporaries hold nothing between two methods, unless a method says so.
	temporaries           [7]field.Element
	sum, saved            jacobianPoint
	point, term           affinePoint
	multiples             multipleTable
	one, minusSeven, beta field.Element

	pointWindows    [pointWindowCount]pointWindow
	generatorDigits [generatorWindowCount][BatchCount]generatorDigit
	needsLibrary    [BatchCount]bool
	keys            [BatchCount]publicKey
	// prefetchChecksum is never read. Storing it keeps the loads that prefetch the generator table.
	prefetchChecksum uint64
}

func newWorkspace(set *field.InstructionSet) *workspace {
	w := new(workspace)
	w.unit.Initialize(set)
	w.one.SetAllLanes(uint256.NewInt(1))
	w.minusSeven.SetAllLanes(new(uint256.Int).SubUint64(prime, 7))
	w.beta.SetAllLanes(beta)
	return w
}

// recoverKeys sets w.keys[lane] or w.needsLibrary[lane] for each of 1 to BatchCount requests.
// A key is (s*R - digest*G) / r, where R is the point with the x coordinate r and the parity of the recovery ID.
func (w *workspace) recoverKeys(requests []Request) {
	w.unit.LaneCount = len(requests)
	w.loadRequests(requests)
	w.decompressPoint(requests)
	w.buildMultiples()
	w.multiplyPoint()
	w.addGeneratorMultiple()
	w.storeKeys()
}

// readScalar sets scalar to a big-endian integer, and reports whether that is from 1 to the curve's order minus 1.
func readScalar(scalar *uint256.Int, encoded []byte) bool {
	scalar.SetBytes32(encoded)
	return !scalar.IsZero() && scalar.Lt(order)
}

// loadRequests sets w.point.x to r, and the digits to those of s/r and -digest/r.
func (w *workspace) loadRequests(requests []Request) {
	var s, digests [BatchCount]uint256.Int
	var r [BatchCount]fr.Element
	for lane := range requests {
		request := &requests[lane]
		var x uint256.Int
		isUsual := request.Signature[64] <= 1 &&
			readScalar(&x, request.Signature[:32]) &&
			readScalar(&s[lane], request.Signature[32:64]) &&
			readScalar(&digests[lane], request.Digest[:])
		w.needsLibrary[lane] = !isUsual
		if !isUsual {
			s[lane].SetOne()
			digests[lane].SetOne()
			r[lane].SetOne()
			continue
		}
		r[lane].SetBytes(request.Signature[:32])
		w.point.x.SetLane(lane, new(field.NewNumber(&x)), field.Plus)
	}
	clear(w.pointWindows[:])
	for lane, inverse := range fr.BatchInvert(r[:len(requests)]) {
		// An element is in Montgomery form, so its product with a plain integer is a plain integer.
		var pointScalar, generatorScalar fr.Element
		pointScalar.Mul((*fr.Element)(&s[lane]), &inverse)
		generatorScalar.Mul((*fr.Element)(&digests[lane]), &inverse)
		generatorScalar.Neg(&generatorScalar)
		if !w.recodePointScalar(lane, (*uint256.Int)(&pointScalar)) {
			w.needsLibrary[lane] = true
		}
		w.recodeGeneratorScalar(lane, uint256.Int(generatorScalar))
	}
}

// decompressPoint sets w.point.y from w.point.x and the recovery IDs.
func (w *workspace) decompressPoint(requests []Request) {
	ySquared := &w.term.y
	w.computeYSquared(ySquared, &w.point.x)
	w.computeSquareRoot(&w.point.y, ySquared)
	w.checkSquareRoot(&w.point.y, ySquared)
	for lane := range requests {
		y := w.point.y.GetLane(lane)
		if byte(y[0]&1) != requests[lane].Signature[64] {
			w.point.y.CopyLane(lane, &w.point.y, field.Minus)
		}
	}
}

// storeKeys converts w.sum to affine coordinates.
func (w *workspace) storeKeys() {
	u := &w.unit
	var z [BatchCount]fp.Element
	for lane := range u.LaneCount {
		integer := w.sum.z.GetLane(lane)
		if integer.IsZero() {
			w.needsLibrary[lane] = true
		}
		encoded := integer.Bytes32()
		z[lane].SetBytes(encoded[:])
	}
	// BatchInvert leaves out zeros.
	for lane, inverse := range fp.BatchInvert(z[:u.LaneCount]) {
		integer := uint256.Int(inverse.Bits())
		w.sum.z.SetLane(lane, new(field.NewNumber(&integer)), field.Plus)
	}
	key := &w.sum.affinePoint
	w.scalePoint(&key.x, &key.y, &w.sum.z)
	// No input fails this check. It keeps a fault of the compiler or the CPU from naming a wrong sender.
	w.computeYSquared(&w.term.y, &key.x)
	w.checkSquareRoot(&key.y, &w.term.y)
	for lane := range u.LaneCount {
		x, y := key.x.GetLane(lane), key.y.GetLane(lane)
		x.PutUint256(w.keys[lane][:32])
		y.PutUint256(w.keys[lane][32:])
	}
}
