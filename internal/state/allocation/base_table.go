package allocation

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/holiman/uint256"
)

const (
	scalarBits = 256
	// maxWindowBits bounds a baseTable to 64 MiB.
	maxWindowBits = 16
)

// baseTable multiplies the secp256k1 generator by many scalars, an order of magnitude faster than the
// libraries do (journal/devnet-allocation.md). A product is the sum of one table entry per window of the
// scalar. The sums of a batch advance together in affine coordinates, and share one inversion per window.
//
// Use it only for devnet keys. It is not constant-time, and it omits the special cases of point addition,
// which need a scalar within 2^129 of 2^256.
type baseTable struct {
	windowBits uint
	// windows[w][d] is d * 2^(w*windowBits) times the generator.
	windows [][]secp256k1.G1Affine
}

// newBaseTable returns a table whose construction is a small part of the cost of scalarCount products.
func newBaseTable(scalarCount int) *baseTable {
	table := &baseTable{windowBits: 4}
	for table.windowBits < maxWindowBits && 32<<table.windowBits < scalarCount {
		table.windowBits++
	}
	table.windows = make([][]secp256k1.G1Affine, (scalarBits+table.windowBits-1)/table.windowBits)
	base, _ := secp256k1.Generators()
	var workers sync.WaitGroup
	for window := range table.windows {
		step := new(secp256k1.G1Affine).FromJacobian(&base)
		workers.Go(func() {
			multiples := make([]secp256k1.G1Jac, 1<<table.windowBits)
			for digit := 1; digit < len(multiples); digit++ {
				multiples[digit].Set(&multiples[digit-1]).AddMixed(step)
			}
			table.windows[window] = secp256k1.BatchJacobianToAffineG1(multiples)
		})
		for range table.windowBits {
			base.DoubleAssign()
		}
	}
	workers.Wait()
	return table
}

// multiplyBatch returns the product of each scalar and the generator.
func (t *baseTable) multiplyBatch(scalars []uint256.Int) []secp256k1.G1Affine {
	sums, terms := make([]secp256k1.G1Affine, len(scalars)), make([]secp256k1.G1Affine, len(scalars))
	digits, scratch := make([]uint64, len(scalars)), make([]fp.Element, len(scalars))
	for window, multiples := range t.windows {
		for index := range scalars {
			var shifted uint256.Int
			digits[index] = shifted.Rsh(&scalars[index], uint(window)*t.windowBits).Uint64() & (1<<t.windowBits - 1)
		}
		// A loop that only copies lets the cache misses overlap.
		for index, digit := range digits {
			terms[index] = multiples[digit]
		}
		addPoints(sums, terms, scratch)
	}
	return sums
}

// addPoints adds each of terms to the point with the same index in sums, and overwrites terms and prefixes.
// It inverts all slope denominators at once by Montgomery's trick.
func addPoints(sums, terms []secp256k1.G1Affine, prefixes []fp.Element) {
	product := fp.One()
	for index := range sums {
		sum, term := &sums[index], &terms[index]
		if sum.IsInfinity() {
			*sum, *term = *term, *sum
		}
		if !term.IsInfinity() {
			var denominator fp.Element
			prefixes[index] = product
			product.Mul(&product, denominator.Sub(&term.X, &sum.X))
		}
	}
	inverse := product.Inverse(&product)
	for index := len(sums) - 1; index >= 0; index-- {
		sum, term := &sums[index], &terms[index]
		if term.IsInfinity() {
			continue
		}
		var slope, x, temporary fp.Element
		slope.Mul(inverse, &prefixes[index])
		inverse.Mul(inverse, temporary.Sub(&term.X, &sum.X))
		slope.Mul(&slope, temporary.Sub(&term.Y, &sum.Y))
		x.Square(&slope).Sub(&x, &sum.X).Sub(&x, &term.X)
		sum.Y.Sub(temporary.Sub(&sum.X, &x).Mul(&temporary, &slope), &sum.Y)
		sum.X = x
	}
}
