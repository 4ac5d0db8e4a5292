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
		sets = append(sets, &InstructionSet{"AVX-512", kernelsAVX512})
	}
	return append(sets, &InstructionSet{"AVX2", kernelsAVX2})
}

func (e *Element) getGroup(index uint) *group { return &e.groups[index] }

// halfGroup is four lanes of a group, with limb i at index 2*i. The lanes in between belong to the other half.
type halfGroup [2*limbCount - 1]lanes4

func (e *Element) getHalfGroup(index uint) *halfGroup {
	return (*halfGroup)(unsafe.Pointer(&e.groups[index/2][0][index%2*4]))
}

// The functions below use AVX2 with either instruction set, because wider vectors would save few operations.

// transpose swaps the rows and the columns of a matrix.
func transpose(a, b, c, d archsimd.Uint64x4) (_, _, _, _ archsimd.Uint64x4) {
	evenAB, oddAB := a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
	evenCD, oddCD := c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return evenAB.Select128FromPair(0, 2, evenCD), oddAB.Select128FromPair(0, 2, oddCD),
		evenAB.Select128FromPair(1, 3, evenCD), oddAB.Select128FromPair(1, 3, oddCD)
}

func loadBits(source *lanes4) archsimd.Uint64x4 { return archsimd.LoadFloat64x4(source).AsUint64x4() }

func storeBits(target *lanes4, bits archsimd.Uint64x4) { bits.AsFloat64x4().Store(target) }

// getLow and getHigh return the first and the last four limbs, which overlap.
func (n *Number) getLow() *lanes4  { return (*lanes4)(n.limbs[:]) }
func (n *Number) getHigh() *lanes4 { return (*lanes4)(n.limbs[limbCount-halfLaneCount:]) }

// Gather sets each lane of result to the number of table at its index. A lane from u.LaneCount on gets any number.
func (u *Unit) Gather(result *Element, table []Number, indexes *Indexes) {
	clear(indexes[u.LaneCount : halfLaneCount*u.countParts(halfLaneCount)])
	for half := range u.countParts(halfLaneCount) {
		selected := (*[halfLaneCount]uint32)(indexes[half*halfLaneCount:])
		a, b, c, d := &table[selected[0]], &table[selected[1]], &table[selected[2]], &table[selected[3]]
		l0, l1, l2, l3 := transpose(loadBits(a.getLow()), loadBits(b.getLow()), loadBits(c.getLow()), loadBits(d.getLow()))
		_, _, l4, l5 := transpose(loadBits(a.getHigh()), loadBits(b.getHigh()), loadBits(c.getHigh()), loadBits(d.getHigh()))
		target := result.getHalfGroup(half)
		storeBits(&target[0], l0)
		storeBits(&target[2], l1)
		storeBits(&target[4], l2)
		storeBits(&target[6], l3)
		storeBits(&target[8], l4)
		storeBits(&target[10], l5)
	}
	archsimd.ClearAVXUpperBits()
}

// Scatter sets table[lane*stride] to each lane of source. table must have room for all MaxLaneCount lanes.
func (u *Unit) Scatter(table []Number, stride int, source *Element) {
	for half := range u.countParts(halfLaneCount) {
		limbs, rest := source.getHalfGroup(half), table[int(half)*halfLaneCount*stride:]
		a, b, c, d := &rest[0], &rest[stride], &rest[2*stride], &rest[3*stride]
		l2, l3 := loadBits(&limbs[4]), loadBits(&limbs[6])
		lowA, lowB, lowC, lowD := transpose(loadBits(&limbs[0]), loadBits(&limbs[2]), l2, l3)
		highA, highB, highC, highD := transpose(l2, l3, loadBits(&limbs[8]), loadBits(&limbs[10]))
		storeBits(a.getLow(), lowA)
		storeBits(a.getHigh(), highA)
		storeBits(b.getLow(), lowB)
		storeBits(b.getHigh(), highB)
		storeBits(c.getLow(), lowC)
		storeBits(c.getHigh(), highC)
		storeBits(d.getLow(), lowD)
		storeBits(d.getHigh(), highD)
	}
	archsimd.ClearAVXUpperBits()
}

// ApplySigns multiplies each lane of result by its factor.
func (u *Unit) ApplySigns(result *Element, signs *Signs) {
	for half := range u.countParts(halfLaneCount) {
		limbs := result.getHalfGroup(half)
		factors := archsimd.LoadFloat64x4((*lanes4)(signs.factors[half*halfLaneCount:]))
		archsimd.LoadFloat64x4(&limbs[0]).Mul(factors).Store(&limbs[0])
		archsimd.LoadFloat64x4(&limbs[2]).Mul(factors).Store(&limbs[2])
		archsimd.LoadFloat64x4(&limbs[4]).Mul(factors).Store(&limbs[4])
		archsimd.LoadFloat64x4(&limbs[6]).Mul(factors).Store(&limbs[6])
		archsimd.LoadFloat64x4(&limbs[8]).Mul(factors).Store(&limbs[8])
		archsimd.LoadFloat64x4(&limbs[10]).Mul(factors).Store(&limbs[10])
	}
	archsimd.ClearAVXUpperBits()
}
