package main

import "slices"

// The schedule is for a CPU that starts issueWidth operations in a cycle. A greater lookaheadCount interleaves more
// columns, which helps a CPU with a small reorder window, but costs spills.
const (
	issueWidth     = 4
	lookaheadCount = 8
)

var latencyCycles = map[opcode]int{opAdd: 3, opSubtract: 3, opMultiply: 3, opMultiplyAdd: 4}

type scheduler struct {
	input, output []instruction
	// renamed maps each scheduled value of input to its value in output.
	renamed     map[value]value
	readyCycles map[value]int
}

func (s *scheduler) emit(index value, cycle int) {
	next := s.input[index]
	for position, operand := range next.getOperands() {
		next.operands[position] = s.renamed[operand]
	}
	s.renamed[index] = value(len(s.output))
	s.readyCycles[index] = cycle + latencyCycles[next.opcode]
	s.output = append(s.output, next)
}

func (s *scheduler) isReady(index value, cycle int) bool {
	return !slices.ContainsFunc(s.input[index].getOperands(), func(operand value) bool {
		readyCycle, isScheduled := s.readyCycles[operand]
		return !isScheduled || readyCycle > cycle
	})
}

// scheduleInstructions moves independent operations in between those that wait for each other. The stores stay last.
func scheduleInstructions(instructions []instruction) []instruction {
	s := &scheduler{input: instructions, renamed: map[value]value{}, readyCycles: map[value]int{}}
	var waiting, stores []value
	for index, next := range instructions {
		switch next.opcode {
		case opConstant, opLoad:
			s.emit(value(index), 0)
		case opStore:
			stores = append(stores, value(index))
		default:
			waiting = append(waiting, value(index))
		}
	}
	for cycle := 0; len(waiting) > 0; cycle++ {
		var issued []value
		for _, index := range waiting[:min(len(waiting), lookaheadCount)] {
			if len(issued) < issueWidth && s.isReady(index, cycle) {
				s.emit(index, cycle)
				issued = append(issued, index)
			}
		}
		waiting = slices.DeleteFunc(waiting, func(index value) bool { return slices.Contains(issued, index) })
	}
	for _, index := range stores {
		s.emit(index, 0)
	}
	return s.output
}
