package ecrecover

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

// workspace holds the state of one pass, in which lane i serves request i. Lanes that are unused, or that need the
// library, compute on arbitrary numbers. Only the shared inversions combine lanes, and any number is safe there.
//
// The allocator puts an object of this size at the start of a page, which aligns the unit and the elements.
type workspace struct {
	unit field.Unit
	// temporaries hold nothing between two methods, unless a method says so.
	temporaries           [7]field.Element
	sum, saved            jacobianPoint
	point, term           affinePoint
	one, minusSeven, beta field.Element
	// operands and products belong to the affine additions.
	operands [2 * maxAdditionCount]affinePoint
	products [maxAdditionCount + 1]field.Element
	// groups and groupProducts belong to invertLanes.
	groups, groupProducts [BatchCount / field.GroupLaneCount]field.Element

	selection pointSelection
	multiples multipleTable

	coordinateInverter batchInverter[fp.Element]
	scalarInverter     batchInverter[fr.Element]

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
	w.coordinateInverter = batchInverter[fp.Element]{
		modulus: newModulus(prime), multiply: (*fp.Element).Mul, scale: fp.One(),
	}
	// Its results are in Montgomery form, so their product with a plain integer is a plain integer.
	w.scalarInverter = batchInverter[fr.Element]{modulus: newModulus(order), multiply: (*fr.Element).Mul}
	w.scalarInverter.scale.SetBigInt(new(big.Int).Lsh(big.NewInt(1), 256))
	return w
}

// recoverKeys sets w.keys[lane] or w.needsLibrary[lane] for each of 1 to BatchCount requests.
// A key is (s*R - digest*G) / r, where R is the point with the x coordinate r and the parity of the recovery ID.
func (w *workspace) recoverKeys(requests []Request) {
	w.unit.LaneCount = len(requests)
	w.loadRequests(requests)
	w.decompressPoint(requests)
	w.addAffinePoints()
	w.multiplyPoint()
	for index := range generatorTermCount {
		w.addToSum(&w.operands[index])
	}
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
			r[lane] = fr.Element{1}
			continue
		}
		r[lane] = fr.Element(x)
		w.point.x.SetLane(lane, new(field.NewNumber(&x)))
	}
	w.scalarInverter.values = r
	w.scalarInverter.invertValues(len(requests))
	for lane, inverse := range w.scalarInverter.values[:len(requests)] {
		// A wrong inverse would give a wrong key that is on the curve.
		if *new(fr.Element).Mul(&r[lane], &inverse) != (fr.Element{1}) {
			w.needsLibrary[lane] = true
		}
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
		w.selection.signs.Set(lane, field.Sign(byte(y[0])^requests[lane].Signature[64]))
	}
	w.unit.ApplySigns(&w.point.y, &w.selection.signs)
}

// storeKeys converts w.sum to affine coordinates.
func (w *workspace) storeKeys() {
	u := &w.unit
	w.invertLanes(&w.sum.z)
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
