package main

import (
	"errors"
	"fmt"
	"math/big"
)

const (
	significandBits = 53
	// maxExponent keeps all values clear of overflow and of subnormal numbers.
	maxExponent = 1000
)

// prime is 2^256 - 2^32 - 977.
var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(1<<32+977))

// fact is what holds for a value whatever the inputs are.
type fact struct {
	// exact equals the value, as a polynomial in the input limbs and in the errors of the roundings so far.
	exact polynomial
	// The value is an integer multiple of 2^granularity.
	granularity int
}

// prover interprets instructions on facts. It knows the rules of IEEE 754 binary64 with rounding to nearest, and
// nothing of how the code was built.
type prover struct {
	symbolBounds []*big.Rat
	facts        []fact
	memory       map[address]fact
	// hasStoredResult forbids further loads of inputs, because the result may be one of them.
	hasStoredResult bool
}

func (p *prover) newSymbol(bound *big.Rat) polynomial {
	p.symbolBounds = append(p.symbolBounds, bound)
	return polynomial{{symbol(len(p.symbolBounds) - 1)}: big.NewRat(1, 1)}
}

// roundProduct returns the fact for x*y + z after one rounding to float64.
func (p *prover) roundProduct(x, y, z fact) (fact, error) {
	result := fact{z.exact.addProduct(x.exact, y.exact), min(x.granularity+y.granularity, z.granularity)}
	lower, upper := result.exact.computeMagnitudes(p.symbolBounds)
	if upper.Cmp(newPowerOfTwo(maxExponent)) > 0 || result.granularity < -maxExponent {
		return fact{}, errors.New("the exponent may leave its range")
	}
	if upper.Cmp(newPowerOfTwo(result.granularity+significandBits)) <= 0 {
		// The significand holds every such multiple, so nothing is rounded.
		return result, nil
	}
	// The error is at most half of the last place of the greatest value. The rounded value is a multiple of the
	// last place of the least value, and rounding never makes a granularity finer.
	roundingError := p.newSymbol(newPowerOfTwo(computeFloorLog2(upper) - significandBits))
	result.exact = result.exact.addProduct(roundingError, newInteger(1))
	if lower.Sign() > 0 {
		result.granularity = max(result.granularity, computeFloorLog2(lower)-significandBits+1)
	}
	return result, nil
}

func newConstantFact(constant float64) fact {
	if constant == 0 {
		return fact{polynomial{}, maxExponent}
	}
	exact := new(big.Rat).SetFloat64(constant)
	return fact{newConstant(exact), int(exact.Num().TrailingZeroBits()) - int(exact.Denom().TrailingZeroBits())}
}

func (p *prover) interpretInstruction(next instruction) (fact, error) {
	var operands []fact
	for _, operand := range next.getOperands() {
		operands = append(operands, p.facts[operand])
	}
	switch next.opcode {
	case opConstant:
		return newConstantFact(next.constant), nil
	case opLoad:
		loaded, exists := p.memory[next.address]
		if !exists || p.hasStoredResult && next.address.array != spillArray {
			return fact{}, fmt.Errorf("%v is not initialized, or may be overwritten", next.address)
		}
		return loaded, nil
	case opStore:
		p.memory[next.address] = operands[0]
		p.hasStoredResult = p.hasStoredResult || next.address.array != spillArray
		return fact{}, nil
	case opAdd:
		return p.roundProduct(operands[1], newConstantFact(1), operands[0])
	case opSubtract:
		return p.roundProduct(operands[1], newConstantFact(-1), operands[0])
	case opMultiply:
		return p.roundProduct(operands[0], operands[1], newConstantFact(0))
	case opMultiplyAdd:
		return p.roundProduct(operands[0], operands[1], operands[2])
	default:
		return fact{}, nil
	}
}

// sumTerms returns the number that terms stand for, from the limbs in memory.
func (p *prover) sumTerms(terms []term) (sum polynomial) {
	for _, term := range terms {
		for index := range limbCount {
			weight := newPowerOfTwo(limbBits * index)
			weight.Mul(weight, big.NewRat(int64(term.coefficient), 1))
			sum = sum.addProduct(p.memory[address{term.input, index}].exact, newConstant(weight))
		}
	}
	return sum
}

func (p *prover) evaluateFormula(f formula) polynomial {
	sum := p.sumTerms(f.addends)
	for _, product := range f.products {
		left := p.sumTerms(product.left)
		right := left
		if product.right != nil {
			right = p.sumTerms(product.right)
		}
		sum = sum.addProduct(polynomial{}.addProduct(left, newInteger(product.coefficient)), right)
	}
	return sum
}

// proveKernel proves this of instructions: if all limbs of the inputs are integers of at most limbBound in absolute
// value, then so are the limbs of the result, and the result is congruent to f modulo the prime.
func proveKernel(f formula, instructions []instruction, limbBound int64) error {
	bound := big.NewRat(limbBound, 1)
	p := &prover{symbolBounds: []*big.Rat{big.NewRat(1, 1)}, memory: map[address]fact{}}
	for _, input := range f.inputs {
		for index := range limbCount {
			p.memory[address{input, index}] = fact{exact: p.newSymbol(bound)}
		}
	}
	expected := p.evaluateFormula(f)
	for index, next := range instructions {
		result, err := p.interpretInstruction(next)
		if err != nil {
			return fmt.Errorf("instruction %d: %w", index, err)
		}
		p.facts = append(p.facts, result)
	}
	for index := range limbCount {
		limb, exists := p.memory[address{resultArray, index}]
		if !exists || limb.granularity < 0 {
			return fmt.Errorf("limb %d of the result may not be an integer", index)
		}
		if _, upper := limb.exact.computeMagnitudes(p.symbolBounds); upper.Cmp(bound) > 0 {
			return fmt.Errorf("limb %d of the result may reach %s, above %d", index, upper.FloatString(0), limbBound)
		}
	}
	// Every symbol and coefficient is an integer divided by a power of two, and 2 is invertible modulo the prime.
	// So the difference is a multiple of the prime if each coefficient's numerator is.
	for _, coefficient := range expected.addProduct(p.sumTerms([]term{{1, resultArray}}), newInteger(-1)) {
		if new(big.Int).Mod(coefficient.Num(), prime).Sign() != 0 {
			return fmt.Errorf("the result may differ from %s modulo the prime", f.text)
		}
	}
	return nil
}
