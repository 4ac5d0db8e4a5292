package main

import "slices"

const (
	// A float64 near roundingBias has a last place of 2^limbBits, so adding to it rounds the low limb away.
	roundingBias = 0x1.8p52 * (1 << limbBits)
	inverseRadix = 1.0 / (1 << limbBits)
	// carryBias is what remains of roundingBias in the next column.
	carryBias = roundingBias * inverseRadix
	// foldFactor is 2^(limbCount*limbBits) modulo the prime.
	foldFactor = 4 * (1<<32 + 977)
)

// builder appends instructions, and reuses the value of an equal one.
type builder struct {
	instructions []instruction
	values       map[instruction]value
}

// operand returns a limb by its index, and computes it at its first use.
type operand func(index int) value

func (b *builder) emit(next instruction) value {
	result, exists := b.values[next]
	if !exists {
		result = value(len(b.instructions))
		b.values[next] = result
		b.instructions = append(b.instructions, next)
	}
	return result
}

func (b *builder) loadConstant(constant float64) value {
	return b.emit(instruction{opcode: opConstant, constant: constant})
}

func (b *builder) loadLimb(input string, index int) value {
	return b.emit(instruction{opcode: opLoad, address: address{input, index}})
}

func (b *builder) add(x, y value) value {
	return b.emit(instruction{opcode: opAdd, operands: [3]value{x, y}})
}

func (b *builder) subtract(x, y value) value {
	return b.emit(instruction{opcode: opSubtract, operands: [3]value{x, y}})
}

func (b *builder) multiplyAdd(x, y, z value) value {
	return b.emit(instruction{opcode: opMultiplyAdd, operands: [3]value{x, y, z}})
}

func (b *builder) scale(x value, coefficient int) value {
	switch coefficient {
	case 1:
		return x
	case 2:
		return b.add(x, x)
	default:
		return b.emit(instruction{opcode: opMultiply, operands: [3]value{x, b.loadConstant(float64(coefficient))}})
	}
}

// addTerms returns total plus the limbs at index of terms.
func (b *builder) addTerms(total value, terms []term, index int) value {
	for _, term := range terms {
		limb := b.loadLimb(term.input, index)
		switch term.coefficient {
		case 1:
			total = b.add(total, limb)
		case -1:
			total = b.subtract(total, limb)
		default:
			total = b.multiplyAdd(limb, b.loadConstant(float64(term.coefficient)), total)
		}
	}
	return total
}

func (b *builder) newOperand(coefficient int, terms []term) operand {
	return func(index int) value {
		first := b.scale(b.loadLimb(terms[0].input, index), terms[0].coefficient)
		return b.scale(b.addTerms(first, terms[1:], index), coefficient)
	}
}

// factors are the operands of a product. In a square, right is left without its coefficient.
type factors struct {
	left, right operand
	isSquare    bool
}

// listPairs returns the pairs of limbs whose products make up column.
func (b *builder) listPairs(products []factors, operandLimbCount, column int) (pairs [][2]value) {
	for _, product := range products {
		for i := max(0, column-operandLimbCount+1); i <= min(column, operandLimbCount-1); i++ {
			j := column - i
			switch {
			case !product.isSquare || i == j:
				pairs = append(pairs, [2]value{product.left(i), product.right(j)})
			case i < j:
				pairs = append(pairs, [2]value{product.left(i), b.scale(product.right(j), 2)})
			}
		}
	}
	return pairs
}

// multiplySchoolbook returns the 2*operandLimbCount limbs of the sum of products.
//
// A limb product has 86 bits, and takes four operations. One multiply-add adds it to the column's high part, which
// drops its low bits. A subtraction finds what was really added, a second multiply-add yields the exact remainder,
// and an addition collects that. The high part keeps its bias, which the next column's first remainder cancels.
func (b *builder) multiplySchoolbook(products []factors, operandLimbCount int) (limbs []value) {
	var carry value
	for column := range 2*operandLimbCount - 1 {
		high := b.loadConstant(roundingBias)
		var low value
		for index, pair := range b.listPairs(products, operandLimbCount, column) {
			previous := high
			high = b.multiplyAdd(pair[0], pair[1], previous)
			if index == 0 && column > 0 {
				previous = b.loadConstant(roundingBias - carryBias)
			}
			remainder := b.multiplyAdd(pair[0], pair[1], b.subtract(previous, high))
			if index == 0 {
				low = remainder
			} else {
				low = b.add(low, remainder)
			}
		}
		if column > 0 {
			low = b.multiplyAdd(carry, b.loadConstant(inverseRadix), low)
		}
		limbs = append(limbs, low)
		carry = high
	}
	return append(limbs, b.multiplyAdd(carry, b.loadConstant(inverseRadix), b.loadConstant(-carryBias)))
}

// multiplyKaratsuba returns the limbs of the sum of products from three such sums of half the size.
func (b *builder) multiplyKaratsuba(products []factors) []value {
	const half = limbCount / 2
	multiplyHalves := func(getHalf func(operand, int) value) []value {
		var halves []factors
		for _, product := range products {
			halves = append(halves, factors{
				left:     func(index int) value { return getHalf(product.left, index) },
				right:    func(index int) value { return getHalf(product.right, index) },
				isSquare: product.isSquare,
			})
		}
		return b.multiplySchoolbook(halves, half)
	}
	low := multiplyHalves(func(o operand, index int) value { return o(index) })
	high := multiplyHalves(func(o operand, index int) value { return o(half + index) })
	var shared [half]value
	for index := range shared {
		shared[index] = b.subtract(low[half+index], high[index])
	}
	middle := multiplyHalves(func(o operand, index int) value { return b.add(o(index), o(half+index)) })
	limbs := make([]value, 2*limbCount)
	for index := range half {
		limbs[index] = low[index]
		limbs[half+index] = b.add(b.subtract(middle[index], low[index]), shared[index])
		limbs[2*half+index] = b.subtract(b.subtract(middle[half+index], high[half+index]), shared[index])
		limbs[3*half+index] = high[half+index]
	}
	return limbs
}

// reduceLimbs folds the upper half of limbs into the lower half. Each column's rounding covers its own limb too,
// so no separate carry pass follows. The top column is first, because its carry is folded into the lowest one.
func (b *builder) reduceLimbs(limbs []value) (result [limbCount]value) {
	const top = limbCount - 1
	var carries [limbCount]value
	foldColumn := func(column int, upper value, bias float64) {
		fold := b.loadConstant(foldFactor)
		carries[column] = b.multiplyAdd(upper, fold, b.add(limbs[column], b.loadConstant(roundingBias)))
		remainder := b.multiplyAdd(upper, fold, b.subtract(b.loadConstant(bias), carries[column]))
		result[column] = b.add(remainder, limbs[column])
	}
	addCarry := func(column int, total value) value {
		return b.multiplyAdd(carries[column], b.loadConstant(inverseRadix), total)
	}
	foldColumn(top, limbs[limbCount+top], roundingBias-carryBias)
	foldColumn(0, addCarry(top, b.add(limbs[limbCount], b.loadConstant(-carryBias))), roundingBias)
	for column := 1; column <= top; column++ {
		if column < top {
			foldColumn(column, limbs[limbCount+column], roundingBias-carryBias)
		}
		result[column] = addCarry(column-1, result[column])
	}
	return result
}

// buildInstructions returns code for f that assumes unlimited registers.
func buildInstructions(f formula) []instruction {
	b := &builder{values: map[instruction]value{}}
	var products []factors
	for _, p := range f.products {
		right := p.right
		if right == nil {
			right = p.left
		}
		left := b.newOperand(p.coefficient, p.left)
		products = append(products, factors{left: left, right: b.newOperand(1, right), isSquare: p.right == nil})
	}
	var limbs []value
	switch {
	case len(products) == 0:
		limbs = slices.Repeat([]value{b.loadConstant(0)}, 2*limbCount)
	case slices.ContainsFunc(products, func(p factors) bool { return !p.isSquare }):
		limbs = b.multiplyKaratsuba(products)
	default:
		limbs = b.multiplySchoolbook(products, limbCount)
	}
	for index := range limbCount {
		limbs[index] = b.addTerms(limbs[index], f.addends, index)
	}
	for index, limb := range b.reduceLimbs(limbs) {
		b.emit(instruction{opcode: opStore, operands: [3]value{limb}, address: address{resultArray, index}})
	}
	return b.instructions
}
