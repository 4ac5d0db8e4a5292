//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

type (
	lanes8 = [8]float64
	lanes4 = [4]float64
)

// ListInstructionSets returns the usable instruction sets, the fastest first.
func ListInstructionSets() (sets []*InstructionSet) {
	if archsimd.X86.AVX512() {
		sets = append(sets, &InstructionSet{"AVX-512", kernelsAVX512})
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		sets = append(sets, &InstructionSet{"AVX2", kernelsAVX2})
	}
	return sets
}

func (e *Element) getGroup(index uint) *group { return &e.groups[index] }

// halfGroup is four lanes of a group, with limb i at index 2*i. The lanes in between belong to the other half.
type halfGroup [2*limbCount - 1]lanes4

func (e *Element) getHalfGroup(index uint) *halfGroup {
	return (*halfGroup)(unsafe.Pointer(&e.groups[index/2][0][index%2*4]))
}
