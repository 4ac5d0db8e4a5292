package proof

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// subtreeLevel is the height of a subtree of chain.SubtreeLeafCount leaves.
var subtreeLevel = bits.TrailingZeros32(chain.SubtreeLeafCount)

// tree has the shape of chain.Accumulator, and gives the root of any prefix, and any path in it, with few hashes.
// Batches supply the roots of their subtrees, so the nodes below those are hashed only for the paths that need them.
//
// A whole tree holds all leaves. A sparse one computes them from entries, a subtree at a time.
type tree struct {
	leaves []common.Hash
	sparse sparseLeaves
	// levels[level][index] is the root of the subtrees from index<<level up to (index+1)<<level.
	levels [32][]common.Hash
	// innerNodes holds the nodes that have been computed inside a subtree, by the subtree's number.
	innerNodes map[uint32]*subtreeNodes
	// prefixRoots holds the roots that hasPrefix has computed, by leaf count. All proofs of a batch check the same ones.
	prefixRoots map[uint32]common.Hash
}

// subtreeNodes is in the order of a binary heap: the children of node n are 2n and 2n+1. An unknown node is zero.
type subtreeNodes [chain.SubtreeLeafCount]common.Hash

func (t *tree) getLeafCount() uint32 {
	if entries := t.sparse.entries; entries != nil {
		return entries[len(entries)-1].Count
	}
	return uint32(len(t.leaves))
}

func (t *tree) getLeaf(index uint32) common.Hash {
	if len(t.leaves) == 0 {
		return t.sparse.getSubtree(index)[index%chain.SubtreeLeafCount]
	}
	return t.leaves[index]
}

// clear removes the leaves and keeps the memory.
func (t *tree) clear() {
	t.leaves = t.leaves[:0]
	for level := range t.levels {
		t.levels[level] = t.levels[level][:0]
	}
	t.sparse.entryHashes = t.sparse.entryHashes[:0]
	clear(t.sparse.bySubtree)
	clear(t.innerNodes)
	clear(t.prefixRoots)
}

func (t *tree) addLeaf(leaf common.Hash) {
	t.leaves = append(t.leaves, leaf)
	t.completeSubtrees(nil)
}

// completeSubtrees adds the roots of the subtrees which the newest leaves complete. Without roots it hashes them.
func (t *tree) completeSubtrees(roots []common.Hash) {
	for _, root := range roots {
		t.addSubtree(root)
	}
	for len(t.levels[0]) < len(t.leaves)/chain.SubtreeLeafCount {
		t.addSubtree(computeSubtreeRoot(t.leaves[len(t.levels[0])*chain.SubtreeLeafCount:][:chain.SubtreeLeafCount]))
	}
}

// computeSubtreeRoot takes a power of two of nodes.
func computeSubtreeRoot(nodes []common.Hash) common.Hash {
	for buffer := make([]common.Hash, len(nodes)); len(nodes) > 1; buffer = buffer[len(nodes):] {
		chain.HashPairs(buffer, nodes)
		nodes = buffer[:len(nodes)/2]
	}
	return nodes[0]
}

func (t *tree) addSubtree(node common.Hash) {
	for level := 0; ; level++ {
		nodes := append(t.levels[level], node)
		t.levels[level] = nodes
		if len(nodes)%2 == 1 {
			return
		}
		node = chain.HashChildren(nodes[len(nodes)-2], node)
	}
}

// update makes t hold the payments of entries, which end at prefix.
func (t *tree) update(entries []*chain.Entry, prefix chain.Prefix) {
	if t.hasPrefix(prefix) {
		return
	}
	keptCount := sort.Search(len(entries), func(index int) bool { return entries[index].Count > t.getLeafCount() })
	if keptCount == 0 || entries[keptCount-1].Count != t.getLeafCount() || !t.hasPrefix(entries[keptCount-1].Prefix()) {
		// Any leaves belong to entries that were abandoned. A new entry's subtree root would hide them from hasPrefix.
		t.clear()
		keptCount = 0
	}
	t.leaves = slices.Grow(t.leaves, int(prefix.Position.Count-t.getLeafCount()))
	for _, entry := range entries[keptCount:] {
		t.leaves = entry.Records().AppendLeaves(t.leaves, 0, entry.Records().Len())
		t.completeSubtrees(entry.GetSubtreeRoots())
	}
}

// hasPrefix reports whether the first leaves of t are the payments that prefix names.
func (t *tree) hasPrefix(prefix chain.Prefix) bool {
	count := prefix.Position.Count
	if count == 0 || count > t.getLeafCount() {
		return false
	}
	root, isKnown := t.prefixRoots[count]
	if !isKnown {
		if t.prefixRoots == nil {
			t.prefixRoots = map[uint32]common.Hash{}
		}
		root = t.computeRoot(0, count)
		t.prefixRoots[count] = root
	}
	return root == prefix.PaymentsRoot
}

// computeRoot returns the root of the subtree with the leaves from start up to end.
func (t *tree) computeRoot(start, end uint32) common.Hash {
	leafCount := end - start
	if leafCount == 1 {
		return t.getLeaf(start)
	}
	if bits.OnesCount32(leafCount) != 1 {
		return t.hashHalves(start, end)
	}
	if level := bits.TrailingZeros32(leafCount); level >= subtreeLevel {
		return t.levels[level-subtreeLevel][start>>level]
	}
	node := &t.getInnerNodes(start)[(chain.SubtreeLeafCount+start%chain.SubtreeLeafCount)/leafCount]
	if *node == (common.Hash{}) {
		*node = t.hashHalves(start, end)
	}
	return *node
}

func (t *tree) hashHalves(start, end uint32) common.Hash {
	middle := findSplit(start, end)
	return chain.HashChildren(t.computeRoot(start, middle), t.computeRoot(middle, end))
}

// getInnerNodes returns those of the subtree that has the leaf with that index.
func (t *tree) getInnerNodes(index uint32) *subtreeNodes {
	nodes := t.innerNodes[index/chain.SubtreeLeafCount]
	if nodes == nil {
		if t.innerNodes == nil {
			t.innerNodes = map[uint32]*subtreeNodes{}
		}
		nodes = new(subtreeNodes)
		t.innerNodes[index/chain.SubtreeLeafCount] = nodes
	}
	return nodes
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
