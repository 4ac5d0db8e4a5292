// Package entrytree holds the recent entries of the stream in memory, with their forks, and fills
// gaps from other nodes. It is deterministic and not safe for concurrent use.
package entrytree

import (
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxOrphanBytes bounds the entries that wait for their parent. All are dropped at the bound.
	maxOrphanBytes = 32 << 20
	// maxRootedOrphanBytes replaces it in a rooted tree, which cannot resume at the next block. It holds 3 s of a stream of 250,000
	// payments a second. A fetch is slower than such a stream, so a gap closes only if the entries after it are kept.
	maxRootedOrphanBytes = 256 << 20
	// skipBlockCount is the stride, in blocks, of ancestor searches in a long provisional chain.
	skipBlockCount = 64
)

// run is one linear sequence of entries within a block, from offset 0. A fork copies the shared prefix.
type run struct {
	entries []*chain.Entry
	// skip is the newest ancestor seal whose block number is a multiple of skipBlockCount.
	skip common.Hash
}

// Tree is a set of connected entries.
//
// A rooted tree, on a producer or a gateway, holds a few final blocks and only descendants of the
// final seal. An unrooted tree, on a broker, holds any entry whose ancestors it has back to the start
// of the entry's block, so there may be holes between blocks.
type Tree struct {
	runs    map[common.Hash]*run
	entries map[common.Hash]*chain.Entry
	// blocks lists the entries of each block number, parents first.
	blocks    map[uint64][]*chain.Entry
	byteCount int
	// final is nil in an unrooted tree.
	final *chain.Entry
	// best is the quorum entry of highest rank, or final if no quorum entry follows final.
	best *chain.Entry

	orphans     map[common.Hash][]*chain.Entry
	orphanBytes int
	// orphanParents lists the connected entries whose children are still in orphans.
	orphanParents []common.Hash
	quarantine    quarantine
	// finality is indexed by the block number modulo FinalitySlotCount.
	finality map[uint64]chain.FinalityCertificate
}

// NewUnrooted returns an empty unrooted tree.
func NewUnrooted() *Tree {
	return &Tree{
		runs: map[common.Hash]*run{}, entries: map[common.Hash]*chain.Entry{},
		blocks: map[uint64][]*chain.Entry{}, orphans: map[common.Hash][]*chain.Entry{},
		finality: map[uint64]chain.FinalityCertificate{},
	}
}

// NewRooted returns a tree that holds only the final seal.
func NewRooted(final *chain.Entry) *Tree {
	tree := NewUnrooted()
	tree.final, tree.best = final, final
	tree.entries[final.Hash] = final
	tree.blocks[final.Block] = []*chain.Entry{final}
	tree.byteCount = final.EstimateMemory()
	return tree
}

// Final returns the newest final seal of a rooted tree.
func (t *Tree) Final() *chain.Entry { return t.final }

// Best returns the quorum entry of highest rank after Final, or else Final. It is nil in an unrooted tree without one.
func (t *Tree) Best() *chain.Entry { return t.best }

// ByteCount returns the estimated memory of the entries.
func (t *Tree) ByteCount() int { return t.byteCount }

// CountEntries returns the number of connected entries.
func (t *Tree) CountEntries() int { return len(t.entries) }

// Get returns the entry with that hash, or nil.
func (t *Tree) Get(hash common.Hash) *chain.Entry { return t.entries[hash] }

// Lacks reports whether position names an entry that the tree does not hold and could still use.
func (t *Tree) Lacks(position chain.Position) bool {
	return !position.IsZero() && t.entries[position.Hash] == nil && (t.final == nil || position.Block > t.final.Block)
}

// Insert adds entry, or keeps it until its parent arrives. It returns the entries that became
// connected, parents first: entry itself and any descendants that waited for it.
func (t *Tree) Insert(entry *chain.Entry) []*chain.Entry { return t.InsertUpTo(entry, math.MaxInt) }

// InsertUpTo is Insert, but connects only about maxOrphanCount orphans, and leaves the others to ConnectOrphans.
func (t *Tree) InsertUpTo(entry *chain.Entry, maxOrphanCount int) []*chain.Entry {
	if !t.Lacks(entry.Position()) {
		return nil
	}
	if t.entries[entry.Parent] == nil && (t.final != nil || entry.Offset != 0) {
		t.addOrphan(entry)
		return nil
	}
	t.connect(entry)
	return append([]*chain.Entry{entry}, t.ConnectOrphans(maxOrphanCount)...)
}

// HasConnectableOrphans reports whether ConnectOrphans has work.
func (t *Tree) HasConnectableOrphans() bool { return len(t.orphanParents) > 0 }

// ConnectOrphans connects and returns orphans whose parent is connected, parents first. It exceeds maxCount only by the
// siblings of the last.
func (t *Tree) ConnectOrphans(maxCount int) (connected []*chain.Entry) {
	for len(t.orphanParents) > 0 && len(connected) < maxCount {
		parent := t.orphanParents[0]
		t.orphanParents = slices.Delete(t.orphanParents, 0, 1)
		for _, child := range t.takeOrphans(parent) {
			// A finalization may have removed the parent, and a second copy of the child may have arrived.
			if t.entries[parent] != nil && t.Lacks(child.Position()) {
				t.connect(child)
				connected = append(connected, child)
			}
		}
	}
	return connected
}

func (t *Tree) connect(entry *chain.Entry) {
	entryRun := t.runs[entry.Parent]
	switch {
	case entry.Offset == 0:
		skip := entry.Parent
		if entryRun != nil && (entry.Block-1)%skipBlockCount != 0 {
			skip = entryRun.skip
		}
		entryRun = &run{skip: skip}
	case len(entryRun.entries) != int(entry.Offset):
		entryRun = &run{entries: slices.Clone(entryRun.entries[:entry.Offset]), skip: entryRun.skip}
	}
	entryRun.entries = append(entryRun.entries, entry)
	t.runs[entry.Hash], t.entries[entry.Hash] = entryRun, entry
	t.blocks[entry.Block] = append(t.blocks[entry.Block], entry)
	t.byteCount += entry.EstimateMemory()
	t.updateBest(entry)
	if len(t.orphans[entry.Hash]) > 0 {
		t.orphanParents = append(t.orphanParents, entry.Hash)
	}
}

func (t *Tree) updateBest(entry *chain.Entry) {
	if !entry.Solo && (t.best == nil || t.best == t.final || entry.Position().Outranks(t.best.Position())) {
		t.best = entry
	}
}

func (t *Tree) addOrphan(entry *chain.Entry) {
	if slices.ContainsFunc(t.orphans[entry.Parent], func(other *chain.Entry) bool { return other.Hash == entry.Hash }) {
		return
	}
	if t.orphanBytes >= maxRootedOrphanBytes || t.final == nil && t.orphanBytes >= maxOrphanBytes {
		clear(t.orphans)
		t.orphanBytes = 0
	}
	t.orphans[entry.Parent] = append(t.orphans[entry.Parent], entry)
	t.orphanBytes += entry.EstimateMemory()
}

func (t *Tree) takeOrphans(parent common.Hash) []*chain.Entry {
	children := t.orphans[parent]
	delete(t.orphans, parent)
	for _, child := range children {
		t.orphanBytes -= child.EstimateMemory()
	}
	return children
}

func (t *Tree) dropOrphans(belowBlock uint64) {
	for parent, children := range t.orphans {
		if children[0].Block < belowBlock {
			t.takeOrphans(parent)
		}
	}
}

// Finalize makes seal, a descendant of Final, the final seal. It removes and returns the entries
// that conflict with it, parents first.
func (t *Tree) Finalize(seal *chain.Entry) []*chain.Entry {
	var abandoned []*chain.Entry
	firstBlock := t.final.Block + 1
	path := t.GetPath(t.final.Sequence, seal)
	for block := firstBlock; block <= seal.Block || len(abandoned) > 0 && len(t.blocks[block]) > 0; block++ {
		t.blocks[block] = slices.DeleteFunc(t.blocks[block], func(entry *chain.Entry) bool {
			isKept := t.entries[entry.Parent] != nil
			if block <= seal.Block {
				isKept = entry.Sequence <= seal.Sequence && path[entry.Sequence-t.final.Sequence-1] == entry
			}
			if !isKept {
				t.remove(entry)
				abandoned = append(abandoned, entry)
			}
			return !isKept
		})
	}
	t.final = seal
	if t.entries[t.best.Hash] == nil || t.best.Sequence <= seal.Sequence {
		t.best = seal
		for block := seal.Block + 1; len(t.blocks[block]) > 0; block++ {
			for _, entry := range t.blocks[block] {
				t.updateBest(entry)
			}
		}
	}
	t.dropOrphans(seal.Block + 1)
	return abandoned
}

func (t *Tree) remove(entry *chain.Entry) {
	delete(t.entries, entry.Hash)
	delete(t.runs, entry.Hash)
	t.byteCount -= entry.EstimateMemory()
}

func (t *Tree) removeBlock(block uint64) {
	for _, entry := range t.blocks[block] {
		t.remove(entry)
	}
	delete(t.blocks, block)
}

// Prune removes the blocks below belowBlock. In a rooted tree, belowBlock is at most Final().Block.
func (t *Tree) Prune(belowBlock uint64) {
	if t.final != nil {
		// The final blocks are consecutive, so this need not visit a long provisional chain.
		for block := belowBlock; block > 0 && t.blocks[block-1] != nil; block-- {
			t.removeBlock(block - 1)
		}
	} else {
		for block := range t.blocks {
			if block < belowBlock {
				t.removeBlock(block)
			}
		}
	}
	if t.best != nil && t.best.Block < belowBlock {
		// Higher blocks of a lower rank have displaced it. A broker must not report a tip that nobody can fetch from it.
		t.best = nil
		for _, block := range t.ListBlocks() {
			for _, entry := range t.blocks[block] {
				t.updateBest(entry)
			}
		}
	}
	t.dropOrphans(belowBlock)
}

// RemoveEntries removes and returns the entries of block that satisfy isRemoved, from an unrooted tree. They must be
// solo entries, and include all their descendants in block.
func (t *Tree) RemoveEntries(block uint64, isRemoved func(*chain.Entry) bool) (removed []*chain.Entry) {
	t.blocks[block] = slices.DeleteFunc(t.blocks[block], func(entry *chain.Entry) bool {
		if !isRemoved(entry) {
			return false
		}
		t.remove(entry)
		removed = append(removed, entry)
		return true
	})
	if len(t.blocks[block]) == 0 {
		delete(t.blocks, block)
	}
	return removed
}

// ListEntries returns the entries of block on all forks, parents first. The caller must not modify the result.
func (t *Tree) ListEntries(block uint64) []*chain.Entry { return t.blocks[block] }

// ListBlocks returns the block numbers that have entries, in ascending order.
func (t *Tree) ListBlocks() []uint64 { return slices.Sorted(maps.Keys(t.blocks)) }

// GetNewestInBlock returns the entry of block that was connected last, or nil.
func (t *Tree) GetNewestInBlock(block uint64) *chain.Entry {
	if entries := t.blocks[block]; len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return nil
}
