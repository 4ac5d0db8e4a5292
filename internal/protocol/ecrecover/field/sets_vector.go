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
	if !archsimd.X86.AVX2() || !archsimd.X86.FMA() {
		return nil
	}
	if archsimd.X86.AVX512() {
		sets = append(sets, &InstructionSet{"AVX-512", kernelsAVX512, (*Unit).selectLanesAVX2})
	}
	return append(sets, &InstructionSet{"AVX2", kernelsAVX2, (*Unit).selectLanesAVX2})
}

func (e *Element) getGroup(index uint) *group { return &e.groups[index] }

// halfGroup is four lanes of a group, with limb i at index 2*i. The lanes in between belong to the other half.
type halfGroup [2*limbCount - 1]lanes4

func (e *Element) getHalfGroup(index uint) *halfGroup {
	return (*halfGroup)(unsafe.Pointer(&e.groups[index/2][0][index%2*4]))
}

// selectLanesAVX2 serves AVX-512 too, because wider vectors would save no operation.
func (u *Unit) selectLanesAVX2(result *Element, table []Element, selection *Selection) {
	for half := range u.countParts(halfLaneCount) {
		var sum0, sum1, sum2, sum3, sum4, sum5 archsimd.Float64x4
		for offset := range uint(halfLaneCount) {
			lane := half*halfLaneCount + offset
			source := table[selection.Indexes[lane]].getHalfGroup(half)
			selector := archsimd.LoadFloat64x4(&u.selectors[selection.Signs[lane]&1][offset])
			sum0 = archsimd.LoadFloat64x4(&source[0]).MulAdd(selector, sum0)
			sum1 = archsimd.LoadFloat64x4(&source[2]).MulAdd(selector, sum1)
			sum2 = archsimd.LoadFloat64x4(&source[4]).MulAdd(selector, sum2)
			sum3 = archsimd.LoadFloat64x4(&source[6]).MulAdd(selector, sum3)
			sum4 = archsimd.LoadFloat64x4(&source[8]).MulAdd(selector, sum4)
			sum5 = archsimd.LoadFloat64x4(&source[10]).MulAdd(selector, sum5)
		}
		target := result.getHalfGroup(half)
		sum0.Store(&target[0])
		sum1.Store(&target[2])
		sum2.Store(&target[4])
		sum3.Store(&target[6])
		sum4.Store(&target[8])
		sum5.Store(&target[10])
	}
	archsimd.ClearAVXUpperBits()
}
