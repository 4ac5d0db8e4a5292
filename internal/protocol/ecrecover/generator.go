package ecrecover

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

// A multiple of the generator is a sum of one table entry for each window. All digits are odd, so none is zero.
const (
	generatorWindowBits  = 12
	generatorWindowCount = (256 + generatorWindowBits - 1) / generatorWindowBits
	generatorEntryCount  = 1 << (generatorWindowBits - 1)
)

// generatorDigit is sign * (2*index + 1).
type generatorDigit struct {
	index uint16
	sign  field.Sign
}

// generatorTable holds x and y of (2*index + 1) * 2^(generatorWindowBits*window) times the generator.
type generatorTable [generatorWindowCount][2 * generatorEntryCount]field.Number

var getGeneratorTable = sync.OnceValue(func() *generatorTable {
	table := new(generatorTable)
	base, _ := secp256k1.Generators()
	points := make([]secp256k1.G1Jac, generatorEntryCount)
	for window := range table {
		var step secp256k1.G1Affine
		step.FromJacobian(new(secp256k1.G1Jac).Double(&base))
		points[0] = base
		for index := 1; index < len(points); index++ {
			points[index].Set(&points[index-1]).AddMixed(&step)
		}
		for index, point := range secp256k1.BatchJacobianToAffineG1(points) {
			table[window][2*index] = field.NewNumber(new(uint256.Int(point.X.Bits())))
			table[window][2*index+1] = field.NewNumber(new(uint256.Int(point.Y.Bits())))
		}
		for range generatorWindowBits {
			base.DoubleAssign()
		}
	}
	return table
})

// recodeGeneratorScalar sets lane of w.generatorDigits for a scalar from 1 to the order minus 1.
//
// With n bits in all windows, an odd k is 2*m - (2^n - 1) for m = (k-1)/2 + 2^(n-1). So each window v of m gives the
// odd digit 2*v - (2^generatorWindowBits - 1). An even scalar is the negation of an odd one.
func (w *workspace) recodeGeneratorScalar(lane int, scalar uint256.Int) {
	sign := field.Plus
	if scalar[0]&1 == 0 {
		scalar.Sub(order, &scalar)
		sign = field.Minus
	}
	// This is 2*m + 1.
	const topWord = 1 << (generatorWindowBits*generatorWindowCount - 256)
	words := [...]uint64{scalar[0], scalar[1], scalar[2], scalar[3], topWord}
	for window := range uint(generatorWindowCount) {
		offset := 1 + generatorWindowBits*window
		bits := words[offset/64]>>(offset%64) | words[offset/64+1]<<(64-offset%64)
		isNegative := ^bits >> (generatorWindowBits - 1) & 1
		w.generatorDigits[window][lane] = generatorDigit{
			index: uint16((bits ^ -isNegative) % generatorEntryCount),
			sign:  sign ^ field.Sign(isNegative),
		}
	}
}

// loadGeneratorTerms sets the first of w.operands to the table entries for w.generatorDigits.
func (w *workspace) loadGeneratorTerms() {
	table := getGeneratorTable()
	// The table exceeds the core's cache. This loop is short enough for its misses to overlap.
	var checksum uint64
	for window := range table {
		for _, digit := range w.generatorDigits[window][:w.unit.LaneCount] {
			checksum += field.PrefetchPair((*[2]field.Number)(table[window][2*digit.index:]))
		}
	}
	w.prefetchChecksum = checksum
	selection := &w.selection
	for window := range table {
		for lane, digit := range w.generatorDigits[window][:w.unit.LaneCount] {
			selection.xIndexes[lane] = 2 * uint32(digit.index)
			selection.yIndexes[lane] = 2*uint32(digit.index) + 1
			selection.signs.Set(lane, digit.sign)
		}
		w.gatherPoint(&w.operands[window], table[window][:], selection)
	}
}
