package senderkey

import (
	"math/big"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/holiman/uint256"
)

// foldFactor is 2^256 modulo the field's prime.
const foldFactor = 1<<32 + 977

var fieldPrime = fp.Modulus()

// element is a member of the field of secp256k1, as any 256-bit number that is congruent to it, least significant limb first.
// The Go libraries take over twice as long for a product, because they do not use the form of the prime or have limbs of 26 bits.
// It is a struct, not an array, so that it is passed in registers. Nothing here is constant-time: all inputs are public.
type element struct{ l0, l1, l2, l3 uint64 }

var one = element{l0: 1}

func newElement(limbs [4]uint64) element { return element{limbs[0], limbs[1], limbs[2], limbs[3]} }

// normalize returns the representation that is below the prime.
func normalize(a element) element {
	var reduced element
	var carry uint64
	reduced.l0, carry = bits.Add64(a.l0, foldFactor, 0)
	reduced.l1, carry = bits.Add64(a.l1, 0, carry)
	reduced.l2, carry = bits.Add64(a.l2, 0, carry)
	if reduced.l3, carry = bits.Add64(a.l3, 0, carry); carry != 0 {
		return reduced
	}
	return a
}

func isZero(a element) bool { return normalize(a) == element{} }

func subtract(a, b element) element {
	var borrow uint64
	a.l0, borrow = bits.Sub64(a.l0, b.l0, 0)
	a.l1, borrow = bits.Sub64(a.l1, b.l1, borrow)
	a.l2, borrow = bits.Sub64(a.l2, b.l2, borrow)
	a.l3, borrow = bits.Sub64(a.l3, b.l3, borrow)
	a.l0, borrow = bits.Sub64(a.l0, -borrow&foldFactor, 0)
	a.l1, borrow = bits.Sub64(a.l1, 0, borrow)
	a.l2, borrow = bits.Sub64(a.l2, 0, borrow)
	a.l3, borrow = bits.Sub64(a.l3, 0, borrow)
	// After a second borrow, l0 is within foldFactor of 2^64.
	a.l0 -= -borrow & foldFactor
	return a
}

func multiply(a, b element) element {
	h0, t0 := bits.Mul64(a.l0, b.l0)
	h1, l1 := bits.Mul64(a.l0, b.l1)
	h2, l2 := bits.Mul64(a.l0, b.l2)
	h3, l3 := bits.Mul64(a.l0, b.l3)
	t1, carry := bits.Add64(l1, h0, 0)
	t2, carry := bits.Add64(l2, h1, carry)
	t3, carry := bits.Add64(l3, h2, carry)
	t4, _ := bits.Add64(h3, 0, carry)

	h0, l0 := bits.Mul64(a.l1, b.l0)
	h1, l1 = bits.Mul64(a.l1, b.l1)
	h2, l2 = bits.Mul64(a.l1, b.l2)
	h3, l3 = bits.Mul64(a.l1, b.l3)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t1, carry = bits.Add64(t1, l0, 0)
	t2, carry = bits.Add64(t2, l1, carry)
	t3, carry = bits.Add64(t3, l2, carry)
	t4, carry = bits.Add64(t4, l3, carry)
	t5, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a.l2, b.l0)
	h1, l1 = bits.Mul64(a.l2, b.l1)
	h2, l2 = bits.Mul64(a.l2, b.l2)
	h3, l3 = bits.Mul64(a.l2, b.l3)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t2, carry = bits.Add64(t2, l0, 0)
	t3, carry = bits.Add64(t3, l1, carry)
	t4, carry = bits.Add64(t4, l2, carry)
	t5, carry = bits.Add64(t5, l3, carry)
	t6, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a.l3, b.l0)
	h1, l1 = bits.Mul64(a.l3, b.l1)
	h2, l2 = bits.Mul64(a.l3, b.l2)
	h3, l3 = bits.Mul64(a.l3, b.l3)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t3, carry = bits.Add64(t3, l0, 0)
	t4, carry = bits.Add64(t4, l1, carry)
	t5, carry = bits.Add64(t5, l2, carry)
	t6, carry = bits.Add64(t6, l3, carry)
	t7, _ := bits.Add64(h3, 0, carry)

	// The upper half is folded into the lower, and then the 34 bits that remain.
	h0, l0 = bits.Mul64(t4, foldFactor)
	h1, l1 = bits.Mul64(t5, foldFactor)
	h2, l2 = bits.Mul64(t6, foldFactor)
	h3, l3 = bits.Mul64(t7, foldFactor)
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, l1, carry)
	t2, carry = bits.Add64(t2, l2, carry)
	t3, carry = bits.Add64(t3, l3, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	h0, l0 = bits.Mul64(h3, foldFactor)
	t0, carry = bits.Add64(t0, l0, 0)
	t1, carry = bits.Add64(t1, h0, carry)
	t2, carry = bits.Add64(t2, 0, carry)
	t3, carry = bits.Add64(t3, 0, carry)
	if carry != 0 {
		// The sum has wrapped, so it is below 2^67.
		t0, carry = bits.Add64(t0, foldFactor, 0)
		t1 += carry
	}
	return element{t0, t1, t2, t3}
}

// invertAll replaces each of values, none of which may be zero, by its inverse. It inverts once, by Montgomery's trick.
// prefixes is scratch space of the same length.
func invertAll(values, prefixes []element) {
	product := one
	for index, value := range values {
		prefixes[index], product = product, multiply(product, value)
	}
	number := (&uint256.Int{product.l0, product.l1, product.l2, product.l3}).ToBig()
	inverse := newElement(*uint256.MustFromBig(new(big.Int).ModInverse(number, fieldPrime)))
	for index := len(values) - 1; index >= 0; index-- {
		values[index], inverse = multiply(inverse, prefixes[index]), multiply(inverse, values[index])
	}
}
