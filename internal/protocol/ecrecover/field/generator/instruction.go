package main

type opcode int

const (
	opConstant opcode = iota
	opLoad
	opStore
	opAdd
	opSubtract
	opMultiply
	// opMultiplyAdd is x*y + z with one rounding.
	opMultiplyAdd
	// opBarrier has no effect on values. It keeps the compiler from merging the loads before and after it.
	opBarrier
)

// These arrays exist beside the inputs of a formula.
const (
	resultArray = "result"
	spillArray  = "spills"
)

// address is one vector in memory.
type address struct {
	array string
	index int
}

// value is the index of the instruction that computes it.
type value int

// instruction is one operation on float64 values, which all lanes perform alike.
type instruction struct {
	opcode   opcode
	operands [3]value
	address  address
	constant float64
}

func (i *instruction) getOperands() []value {
	switch i.opcode {
	case opStore:
		return i.operands[:1]
	case opAdd, opSubtract, opMultiply:
		return i.operands[:2]
	case opMultiplyAdd:
		return i.operands[:3]
	default:
		return nil
	}
}

// kernel is the proved code of a formula.
type kernel struct {
	formula
	instructions []instruction
}
