package proof

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// sparseLeaves holds the leaves of the subtrees that proofs have needed. It does not retain a block.
type sparseLeaves struct {
	// entries is the start of the block between attachEntries and detachEntries, and otherwise nil.
	entries []*chain.Entry
	// entryHashes identifies the entries from which the tree was computed. Those of entries are its start.
	entryHashes []common.Hash
	// bySubtree holds the first leaves of subtrees.
	bySubtree map[uint32][]common.Hash
}

// attachEntries makes the sparse tree t that of entries, which are the start of a block, until detachEntries.
func (t *tree) attachEntries(entries []*chain.Entry) {
	s := &t.sparse
	// The hash of an entry covers all earlier ones.
	sharedCount := min(len(entries), len(s.entryHashes))
	if sharedCount > 0 && entries[sharedCount-1].Hash != s.entryHashes[sharedCount-1] {
		t.clear()
		sharedCount = 0
	}
	s.entries = entries
	for _, entry := range entries[sharedCount:] {
		s.entryHashes = append(s.entryHashes, entry.Hash)
		for _, root := range entry.GetSubtreeRoots() {
			t.addSubtree(root)
		}
		for len(t.levels[0]) < int(entry.Count/chain.SubtreeLeafCount) {
			t.addSubtree(computeSubtreeRoot(s.getSubtree(uint32(len(t.levels[0])+1)*chain.SubtreeLeafCount - 1)))
		}
	}
}

func (t *tree) detachEntries() { t.sparse.entries = nil }

// getSubtree returns the first leaves of the subtree that has the leaf with that index, at least up to that one.
func (s *sparseLeaves) getSubtree(index uint32) []common.Hash {
	number := index / chain.SubtreeLeafCount
	leaves := s.bySubtree[number]
	start, end := number*chain.SubtreeLeafCount+uint32(len(leaves)), (number+1)*chain.SubtreeLeafCount
	if index < start {
		return leaves
	}
	firstOffset := sort.Search(len(s.entries), func(offset int) bool { return s.entries[offset].Count > start })
	for _, entry := range s.entries[firstOffset:] {
		if entry.FirstIndex >= end {
			break
		}
		firstRow, endRow := max(start, entry.FirstIndex)-entry.FirstIndex, min(end, entry.Count)-entry.FirstIndex
		leaves = entry.Records().AppendLeaves(leaves, int(firstRow), int(endRow))
	}
	if s.bySubtree == nil {
		s.bySubtree = map[uint32][]common.Hash{}
	}
	s.bySubtree[number] = leaves
	return leaves
}
