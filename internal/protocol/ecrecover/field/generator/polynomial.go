package main

import (
	"maps"
	"math/big"
)

// symbol is an unknown with a bounded absolute value: an input limb or a rounding error. Symbol 0 is the number 1.
type symbol int

// monomial is the product of two symbols, the greater one first.
type monomial [2]symbol

// polynomial maps monomials to exact coefficients, whose denominators are powers of two. It is immutable.
type polynomial map[monomial]*big.Rat

func newConstant(constant *big.Rat) polynomial { return polynomial{{}: constant} }

func newInteger(integer int) polynomial { return newConstant(big.NewRat(int64(integer), 1)) }

func newPowerOfTwo(exponent int) *big.Rat {
	power, _ := new(big.Float).SetMantExp(big.NewFloat(1), exponent).Rat(nil)
	return power
}

func (p polynomial) addMonomial(m monomial, coefficient *big.Rat) {
	if previous, exists := p[m]; exists {
		coefficient = new(big.Rat).Add(previous, coefficient)
	}
	p[m] = coefficient
	if coefficient.Sign() == 0 {
		delete(p, m)
	}
}

// addProduct returns p + x*y. The degrees of x and y must add up to at most 2.
func (p polynomial) addProduct(x, y polynomial) polynomial {
	sum := polynomial{}
	maps.Copy(sum, p)
	for left, leftCoefficient := range x {
		for right, rightCoefficient := range y {
			sum.addMonomial(multiplyMonomials(left, right), new(big.Rat).Mul(leftCoefficient, rightCoefficient))
		}
	}
	return sum
}

func multiplyMonomials(x, y monomial) monomial {
	switch {
	case x == monomial{}:
		return y
	case y == monomial{}:
		return x
	case x[1] == 0 && y[1] == 0:
		return monomial{max(x[0], y[0]), min(x[0], y[0])}
	default:
		panic("a product has a degree above 2")
	}
}

// computeMagnitudes returns a lower and an upper bound of the absolute value of p, given those of the symbols.
// The lower bound is not positive if p may be 0.
func (p polynomial) computeMagnitudes(symbolBounds []*big.Rat) (lower, upper *big.Rat) {
	center, radius := new(big.Rat), new(big.Rat)
	for m, coefficient := range p {
		bound := new(big.Rat).Abs(coefficient)
		if m == (monomial{}) {
			center = bound
			continue
		}
		bound.Mul(bound, symbolBounds[m[0]])
		radius.Add(radius, bound.Mul(bound, symbolBounds[m[1]]))
	}
	return new(big.Rat).Sub(center, radius), new(big.Rat).Add(center, radius)
}

// computeFloorLog2 returns the exponent of the highest bit of x, a positive number with a power of two as denominator.
func computeFloorLog2(x *big.Rat) int { return x.Num().BitLen() - x.Denom().BitLen() }
