package main

import (
	"maps"
	"slices"
)

// registerCount is the number of vector registers that the compiler uses, less one for the copy that a
// multiply-add needs of the factor that it overwrites.
const registerCount = 14

// allocator rewrites code so that the compiler never spills. The compiler would spill values that are in memory
// already, and to stack slots that straddle cache lines.
type allocator struct {
	output []instruction
	// uses holds, for each input value, the indexes of the input instructions that have yet to read it.
	uses map[value][]int
	// registers maps each input value that is in a register to its value in output.
	registers map[value]value
	// reloads holds the instruction that restores an input value.
	reloads    map[value]instruction
	spillCount int
	// loadsSinceStore are the loads that the compiler would merge with an equal one.
	loadsSinceStore []instruction
}

func (a *allocator) emit(next instruction) value {
	switch next.opcode {
	case opConstant, opLoad:
		if slices.Contains(a.loadsSinceStore, next) {
			a.emit(instruction{opcode: opBarrier})
		}
		a.loadsSinceStore = append(a.loadsSinceStore, next)
	case opStore, opBarrier:
		a.loadsSinceStore = nil
	}
	a.output = append(a.output, next)
	return value(len(a.output) - 1)
}

// freeRegister makes room for one value. It evicts the one whose next use is farthest from index, and prefers
// those that need no store.
func (a *allocator) freeRegister(index int, pinned []value) {
	if len(a.registers) < registerCount {
		return
	}
	var victim value
	maxDistance := -1
	for _, candidate := range slices.Sorted(maps.Keys(a.registers)) {
		distance := a.uses[candidate][0] - index
		if _, isInMemory := a.reloads[candidate]; isInMemory {
			distance *= 3
		}
		if distance > maxDistance && !slices.Contains(pinned, candidate) {
			victim, maxDistance = candidate, distance
		}
	}
	if _, isInMemory := a.reloads[victim]; !isInMemory {
		slot := address{spillArray, a.spillCount}
		a.spillCount++
		a.emit(instruction{opcode: opStore, operands: [3]value{a.registers[victim]}, address: slot})
		a.reloads[victim] = instruction{opcode: opLoad, address: slot}
	}
	delete(a.registers, victim)
}

func (a *allocator) rewriteInstruction(index int, next instruction) {
	operands := slices.Clone(next.getOperands())
	for position, operand := range operands {
		if _, isLoaded := a.registers[operand]; !isLoaded {
			a.freeRegister(index, operands)
			a.registers[operand] = a.emit(a.reloads[operand])
		}
		next.operands[position] = a.registers[operand]
	}
	for _, operand := range operands {
		a.uses[operand] = a.uses[operand][1:]
		if len(a.uses[operand]) == 0 {
			delete(a.registers, operand)
		}
	}
	if next.opcode == opStore {
		a.emit(next)
		return
	}
	a.freeRegister(index, operands)
	a.registers[value(index)] = a.emit(next)
}

func listUses(instructions []instruction) map[value][]int {
	uses := map[value][]int{}
	for index := range instructions {
		for _, operand := range instructions[index].getOperands() {
			uses[operand] = append(uses[operand], index)
		}
	}
	return uses
}

// allocateRegisters returns equivalent code that has at most registerCount live values.
func allocateRegisters(instructions []instruction) []instruction {
	a := &allocator{uses: listUses(instructions), registers: map[value]value{}, reloads: map[value]instruction{}}
	for index, next := range instructions {
		if next.opcode == opConstant || next.opcode == opLoad {
			a.reloads[value(index)] = next
		} else {
			a.rewriteInstruction(index, next)
		}
	}
	// A multiply-add overwrites its first factor, which costs no copy if this is the factor's last use.
	uses := listUses(a.output)
	for index := range a.output {
		operands := a.output[index].getOperands()
		if a.output[index].opcode == opMultiplyAdd && slices.Max(uses[operands[0]]) > index {
			operands[0], operands[1] = operands[1], operands[0]
		}
	}
	return a.output
}
