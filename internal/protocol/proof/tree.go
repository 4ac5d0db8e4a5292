package proof

import (
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// tree has the shape of chain.Accumulator but keeps every full subtree, so that it gives the root
// of any prefix, and any path in that prefix, with a logarithmic number of hashes.
type tree struct {
	// levels[level][index] is the root of the leaves from index<<level up to (index+1)<<level.
	levels [32][]common.Hash
}

func (t *tree) getLeafCount() uint32 { return uint32(len(t.levels[0])) }

// clear removes the leaves and keeps the memory.
func (t *tree) clear() {
	for level := range t.levels {
		t.levels[level] = t.levels[level][:0]
	}
}

func (t *tree) addLeaf(node common.Hash) {
	for level := 0; ; level++ {
		nodes := t.levels[level]
		if len(nodes) == cap(nodes) {
			// append alone grows a long slice by a quarter, and so would copy each node five times.
			nodes = slices.Grow(nodes, len(nodes))
		}
		nodes = append(nodes, node)
		t.levels[level] = nodes
		if len(nodes)%2 == 1 {
			return
		}
		node = chain.HashChildren(nodes[len(nodes)-2], node)
	}
}

// extend adds the payments of entries that lie beyond the leaves of t.
func (t *tree) extend(entries []*chain.Entry) {
	first, _ := slices.BinarySearchFunc(entries, t.getLeafCount(), func(entry *chain.Entry, leafCount uint32) int {
		return int(entry.Count) - int(leafCount) - 1
	})
	if first < len(entries) && t.getLeafCount() == 0 {
		for level, count := 0, int(entries[len(entries)-1].Count); count > 0; level, count = level+1, count/2 {
			t.levels[level] = slices.Grow(t.levels[level], count)
		}
	}
	for index, payment := range chain.IteratePayments(entries[first:]) {
		if index == t.getLeafCount() {
			t.addLeaf(payment.ComputeLeaf())
		}
	}
}

// update makes t hold the payments of entries, which end at prefix.
func (t *tree) update(entries []*chain.Entry, prefix chain.Prefix) {
	if t.extend(entries); !t.hasPrefix(prefix) {
		// The leaves belong to entries that were abandoned.
		t.clear()
		t.extend(entries)
	}
}

// hasPrefix reports whether the first leaves of t are the payments that prefix names.
func (t *tree) hasPrefix(prefix chain.Prefix) bool {
	count := prefix.Position.Count
	return count > 0 && count <= t.getLeafCount() && t.computeRoot(0, count) == prefix.PaymentsRoot
}

// computeRoot returns the root of the subtree with the leaves from start up to end.
func (t *tree) computeRoot(start, end uint32) common.Hash {
	if bits.OnesCount32(end-start) == 1 {
		level := bits.TrailingZeros32(end - start)
		return t.levels[level][start>>level]
	}
	middle := findSplit(start, end)
	return chain.HashChildren(t.computeRoot(start, middle), t.computeRoot(middle, end))
}

// buildPath returns the siblings of leaf index among the first count leaves, from the leaf upwards.
func (t *tree) buildPath(index, count uint32) []common.Hash {
	siblings := make([]common.Hash, 0, bits.Len32(count))
	for start, end := uint32(0), count; end-start > 1; {
		if middle := findSplit(start, end); index < middle {
			siblings, end = append(siblings, t.computeRoot(middle, end)), middle
		} else {
			siblings, start = append(siblings, t.computeRoot(start, middle)), middle
		}
	}
	slices.Reverse(siblings)
	return siblings
}

// findSplit returns the first leaf of the right child of a subtree with at least two leaves.
func findSplit(start, end uint32) uint32 { return start + 1<<(bits.Len32(end-start-1)-1) }

// foldPath returns the root that siblings give for leaf, at index in the subtree from start up to
// end. It reports false if the number of siblings is not the depth of that leaf.
func foldPath(leaf common.Hash, index, start, end uint32, siblings []common.Hash) (common.Hash, bool) {
	if end-start == 1 || len(siblings) == 0 {
		return leaf, end-start == 1 && len(siblings) == 0
	}
	middle, last := findSplit(start, end), len(siblings)-1
	if index < middle {
		left, isValid := foldPath(leaf, index, start, middle, siblings[:last])
		return chain.HashChildren(left, siblings[last]), isValid
	}
	right, isValid := foldPath(leaf, index, middle, end, siblings[:last])
	return chain.HashChildren(siblings[last], right), isValid
}
