package ecrecover

import (
	"math/big"
	"math/bits"

	"github.com/holiman/uint256"
)

// The inversion is the binary GCD of Bernstein and Yang, in variable time. A pass has five, and the libraries
// call math/big for this curve, which is slower and allocates.
const (
	// stepCount division steps depend only on as many low bits, and divide by one limb of a wideInteger.
	stepCount = 62
	stepMask  = 1<<stepCount - 1
	// maxCancelledBits is the precision of the inverse in computeTransition.
	maxCancelledBits = 6
)

// wideInteger has limbs of stepCount bits. Only the last is signed.
type wideInteger [5]int64

func newWideInteger(x *uint256.Int) wideInteger {
	return wideInteger{
		int64(x[0] & stepMask), int64((x[0]>>62 | x[1]<<2) & stepMask), int64((x[1]>>60 | x[2]<<4) & stepMask),
		int64((x[2]>>58 | x[3]<<6) & stepMask), int64(x[3] >> 56),
	}
}

// convertToUint256 needs a value from 0 to 2^256 - 1.
func (x *wideInteger) convertToUint256() uint256.Int {
	return uint256.Int{
		uint64(x[0] | x[1]<<62), uint64(x[1]>>2 | x[2]<<60), uint64(x[2]>>4 | x[3]<<58), uint64(x[3]>>6 | x[4]<<56),
	}
}

func (x *wideInteger) isNegative() bool { return x[len(x)-1] < 0 }

// add returns x + sign*y, for a sign of 1 or -1.
func (x *wideInteger) add(sign int64, y *wideInteger) (sum wideInteger) {
	var carry int64
	for index := range sum {
		carry += x[index] + sign*y[index]
		sum[index] = carry & stepMask
		carry >>= stepCount
	}
	sum[len(sum)-1] += carry << stepCount
	return sum
}

// int128 is in two's complement.
type int128 struct{ high, low uint64 }

func (sum int128) addProduct(x, y int64) int128 {
	high, low := bits.Mul64(uint64(x), uint64(y))
	low, carry := bits.Add64(low, sum.low, 0)
	high, _ = bits.Add64(high, sum.high, carry)
	return int128{high - uint64(x>>63&y+y>>63&x), low}
}

func (sum int128) dropLimb() int128 {
	return int128{uint64(int64(sum.high) >> stepCount), sum.high<<(64-stepCount) | sum.low>>stepCount}
}

// modulus is an odd prime below 2^256.
type modulus struct {
	value wideInteger
	// negatedInverse is -1/value modulo 2^stepCount.
	negatedInverse int64
}

func newModulus(value *uint256.Int) *modulus {
	inverse := new(big.Int).ModInverse(value.ToBig(), big.NewInt(1<<stepCount))
	return &modulus{newWideInteger(value), -inverse.Int64()}
}

// combine sets result to (a*x + b*y) / 2^stepCount modulo m. The division is that of integers if it is exact, and
// otherwise adds less than m.
func (m *modulus) combine(result *wideInteger, a int64, x *wideInteger, b int64, y *wideInteger) {
	factor := (a*x[0] + b*y[0]) * m.negatedInverse & stepMask
	var sum int128
	for index := range result {
		sum = sum.addProduct(a, x[index]).addProduct(b, y[index])
		if factor != 0 {
			sum = sum.addProduct(factor, m.value[index])
		}
		if index > 0 {
			result[index-1] = int64(sum.low & stepMask)
		}
		sum = sum.dropLimb()
	}
	result[len(result)-1] = int64(sum.low)
}

// transition maps (f, g) to (ff*f + fg*g, gf*f + gg*g) / 2^stepCount.
type transition struct{ ff, fg, gf, gg int64 }

// computeTransition does stepCount division steps on the low limbs of an odd f and of g. balance estimates the length
// of g less that of f.
func computeTransition(balance, f, g int64) (nextBalance int64, _ transition) {
	t := transition{ff: 1, gg: 1}
	for remainingCount := int64(stepCount); ; {
		zeroCount := int64(bits.TrailingZeros64(uint64(g|1<<(remainingCount&63)))) & 63
		g >>= zeroCount
		t.ff <<= zeroCount
		t.fg <<= zeroCount
		balance -= zeroCount
		remainingCount -= zeroCount
		if remainingCount == 0 {
			return balance, t
		}
		if balance < 0 {
			balance = -balance
			f, g = g, -f
			t = transition{t.gf, t.gg, -t.ff, -t.fg}
		}
		// One Newton step gives -1/f in maxCancelledBits, so this multiple of f clears the low bits of g.
		factor := g * f * (f*f - 2) & (1<<(min(balance+1, remainingCount, maxCancelledBits)&63) - 1)
		g += factor * f
		t.gf += factor * t.ff
		t.gg += factor * t.fg
	}
}

// invert returns 1/x for an x from 1 to m - 1.
func (m *modulus) invert(x *uint256.Int) uint256.Int {
	// Modulo m, f is fFactor*x and g is gFactor*x.
	f, g := m.value, newWideInteger(x)
	fFactor, gFactor := wideInteger{}, wideInteger{1}
	for balance := int64(-1); g != (wideInteger{}); {
		var t transition
		balance, t = computeTransition(balance, f[0], g[0])
		previous, previousFactor := f, fFactor
		m.combine(&f, t.ff, &previous, t.fg, &g)
		m.combine(&g, t.gf, &previous, t.gg, &g)
		m.combine(&fFactor, t.ff, &previousFactor, t.fg, &gFactor)
		m.combine(&gFactor, t.gf, &previousFactor, t.gg, &gFactor)
	}
	// f is the greatest common divisor, 1, or its negation.
	if f.isNegative() {
		fFactor = new(wideInteger).add(-1, &fFactor)
	}
	for !fFactor.isNegative() {
		fFactor = fFactor.add(-1, &m.value)
	}
	for fFactor.isNegative() {
		fFactor = fFactor.add(1, &m.value)
	}
	return fFactor.convertToUint256()
}

// batchInverter inverts up to BatchCount integers with one inversion.
type batchInverter[Element ~[4]uint64] struct {
	modulus *modulus
	// multiply is the Montgomery multiplication. It needs no conversions here, because its factors cancel.
	multiply func(result, x, y *Element) *Element
	// scale is in Montgomery form.
	scale Element

	values, products [BatchCount]Element
	inverse          Element
}

// invertValues replaces each of the first count values, none of which is zero, with b.scale divided by it.
func (b *batchInverter[Element]) invertValues(count int) {
	b.products[0] = b.values[0]
	for index := 1; index < count; index++ {
		b.multiply(&b.products[index], &b.products[index-1], &b.values[index])
	}
	b.inverse = Element(b.modulus.invert(new(uint256.Int(b.products[count-1]))))
	b.multiply(&b.inverse, &b.inverse, &b.scale)
	for index := count - 1; index > 0; index-- {
		b.multiply(&b.products[index], &b.inverse, &b.products[index-1])
		b.multiply(&b.inverse, &b.inverse, &b.values[index])
		b.values[index] = b.products[index]
	}
	b.values[0] = b.inverse
}
