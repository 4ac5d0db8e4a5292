package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// VoidSet holds all void marks of the final blocks of Coverage, in order. It is immutable.
type VoidSet struct {
	Coverage Coverage
	Marks    []chain.VoidMark
}

// NewVoidSet returns the marks of blocks, which ascend.
func NewVoidSet(blocks []*chain.Block) (set VoidSet) {
	for _, block := range blocks {
		if mark, isMarked := chain.GetVoidMark(block.SealEntry().Seal().Header); isMarked {
			set.Marks = append(set.Marks, mark)
		}
		set.Coverage = append(set.Coverage, Range{block.Number(), block.Number()})
	}
	set.Coverage = buildCoverage(set.Coverage)
	return set
}

func compareMarkToBlock(mark chain.VoidMark, number uint64) int {
	return cmp.Compare(mark.Block, number)
}

// Merge returns the union of s and other.
func (s VoidSet) Merge(other VoidSet) VoidSet {
	marks := slices.Concat(s.Marks, other.Marks)
	// Each new final block is merged in, so the usual case must not sort all earlier marks.
	if len(s.Marks) > 0 && len(other.Marks) > 0 && other.Marks[0].Block <= s.Marks[len(s.Marks)-1].Block {
		slices.SortFunc(marks, func(a, b chain.VoidMark) int { return compareMarkToBlock(a, b.Block) })
		marks = slices.Compact(marks)
	}
	return VoidSet{buildCoverage(slices.Concat(s.Coverage, other.Coverage)), marks}
}

// Select returns the part of s that lies in blocks.
func (s VoidSet) Select(blocks Range) (selected VoidSet) {
	selected.Coverage = s.Coverage.Intersect(Coverage{blocks})
	start, _ := slices.BinarySearchFunc(s.Marks, blocks.First, compareMarkToBlock)
	end := sort.Search(len(s.Marks), func(index int) bool { return s.Marks[index].Block > blocks.Last })
	if start < end {
		selected.Marks = s.Marks[start:end:end]
	}
	return selected
}
