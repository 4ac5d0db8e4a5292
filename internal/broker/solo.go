package broker

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// soloBudgetPercent is the size of the stored solo entries, and also that of the volatile ones, relative to
	// Options.RetentionBytes.
	soloBudgetPercent = 50
	// maxStoredSoloLeadBlockCount bounds the distance of a stored solo entry from the broker's tip. The entry store
	// deletes only its oldest records, so an abandoned entry keeps all later records until the chain passes its block.
	maxStoredSoloLeadBlockCount = 256
)

// soloEntries tracks the solo entries of the tree that no quorum entry descends from.
//
// After the loss of two producers, the quorum entries on the brokers' disks may be the only copy of final blocks, and
// the survivor seals solo for any length of time. So these entries never count toward Options.RetentionBytes:
//
//  1. They are stored, and acknowledged, until they have used up their budget on the disk.
//  2. Later ones are volatile: they are streamed and served from memory, but neither stored nor acknowledged.
//     The oldest volatile blocks make room for the newest.
//  3. A quorum entry adopts its solo ancestors. They are then stored, and count like quorum entries.
//
// Within a block, every descendant of a volatile entry is volatile.
type soloEntries struct {
	stored, volatile map[common.Hash]*chain.Entry
	// volatileCounts holds the number of volatile entries of each block that has any.
	volatileCounts map[uint64]int
	// memoryBytes is the size of all the entries in the tree, and volatileBytes that of the volatile ones.
	memoryBytes, volatileBytes int
	// storedBytes is the sum of diskUsage.estimateRetainedBytes over the stored ones.
	storedBytes int
	// missingAncestors holds the block of each seal that the tree lacks and that a quorum entry descends from.
	missingAncestors map[common.Hash]uint64
}

func newSoloEntries() soloEntries {
	return soloEntries{
		stored:           map[common.Hash]*chain.Entry{},
		volatile:         map[common.Hash]*chain.Entry{},
		volatileCounts:   map[uint64]int{},
		missingAncestors: map[common.Hash]uint64{},
	}
}

func (s *soloEntries) contains(entry *chain.Entry) bool {
	return s.stored[entry.Hash] != nil || s.isVolatile(entry)
}

func (s *soloEntries) isVolatile(entry *chain.Entry) bool { return s.volatile[entry.Hash] != nil }

func (m *Machine) getSoloBudgetBytes() int { return m.RetentionBytes * soloBudgetPercent / 100 }

// retainEntry accounts for an entry that has joined the tree. Unless isOnDisk, it queues the entry for the disk or
// keeps it as a volatile one.
func (m *Machine) retainEntry(entry *chain.Entry, isOnDisk bool) {
	_, hasQuorumDescendant := m.solo.missingAncestors[entry.Hash]
	delete(m.solo.missingAncestors, entry.Hash)
	if entry.Solo && !hasQuorumDescendant {
		m.addSoloEntry(entry, isOnDisk)
		return
	}
	m.adoptAncestors(entry)
	m.countRetainedEntry(entry, isOnDisk)
}

// countRetainedEntry counts entry toward Options.RetentionBytes, and queues it for the disk unless isOnDisk.
func (m *Machine) countRetainedEntry(entry *chain.Entry, isOnDisk bool) {
	if isOnDisk {
		m.diskUsage.addStored(entry)
		return
	}
	m.queue.Add(entry)
	m.diskUsage.addEntry(entry)
}

func (m *Machine) addSoloEntry(entry *chain.Entry, isOnDisk bool) {
	s := &m.solo
	s.memoryBytes += entry.EstimateMemory()
	if !isOnDisk && !m.canStoreSoloEntry(entry) {
		s.volatile[entry.Hash] = entry
		s.volatileCounts[entry.Block]++
		s.volatileBytes += entry.EstimateMemory()
		return
	}
	s.stored[entry.Hash] = entry
	s.storedBytes += m.diskUsage.estimateRetainedBytes(entry)
	if !isOnDisk {
		m.queue.Add(entry)
	}
}

func (m *Machine) canStoreSoloEntry(entry *chain.Entry) bool {
	tip := m.tree.Best()
	// The store may delete the blocks below retainedFrom at any time.
	isNearTip := tip != nil && entry.Block >= m.retainedFrom && entry.Block <= tip.Block+maxStoredSoloLeadBlockCount
	hasVolatileParent := entry.Offset > 0 && m.solo.volatile[entry.Parent] != nil
	isWithinBudget := m.solo.storedBytes+m.diskUsage.estimateRetainedBytes(entry) <= m.getSoloBudgetBytes()
	return isNearTip && !hasVolatileParent && isWithinBudget
}

func (m *Machine) removeSoloEntry(entry *chain.Entry) {
	s := &m.solo
	s.memoryBytes -= entry.EstimateMemory()
	if !s.isVolatile(entry) {
		delete(s.stored, entry.Hash)
		s.storedBytes -= m.diskUsage.estimateRetainedBytes(entry)
		return
	}
	delete(s.volatile, entry.Hash)
	s.volatileBytes -= entry.EstimateMemory()
	s.volatileCounts[entry.Block]--
	if s.volatileCounts[entry.Block] == 0 {
		delete(s.volatileCounts, entry.Block)
	}
}

// adoptAncestors moves the solo ancestors of descendant to the retained entries, oldest first.
func (m *Machine) adoptAncestors(descendant *chain.Entry) {
	var adopted []*chain.Entry
	oldest := descendant
	parent := m.tree.Get(oldest.Parent)
	for parent != nil && m.solo.contains(parent) {
		adopted = append(adopted, parent)
		oldest = parent
		parent = m.tree.Get(oldest.Parent)
	}
	if parent == nil {
		m.solo.missingAncestors[oldest.Parent] = oldest.Block - 1
	}
	for _, entry := range slices.Backward(adopted) {
		isOnDisk := !m.solo.isVolatile(entry)
		m.removeSoloEntry(entry)
		m.countRetainedEntry(entry, isOnDisk)
	}
}

// forgetSoloEntries follows a call of Tree.Prune with belowBlock.
func (m *Machine) forgetSoloEntries(belowBlock uint64) {
	for _, entries := range []map[common.Hash]*chain.Entry{m.solo.stored, m.solo.volatile} {
		for _, entry := range entries {
			if entry.Block < belowBlock {
				m.removeSoloEntry(entry)
			}
		}
	}
	maps.DeleteFunc(m.solo.missingAncestors, func(_ common.Hash, block uint64) bool { return block < belowBlock })
}

// pruneVolatile drops the oldest volatile blocks beyond their budget, except the last two of each appending leader.
func (m *Machine) pruneVolatile(now monotime.Time) {
	s := &m.solo
	if s.volatileBytes <= m.getSoloBudgetBytes() {
		return
	}
	for _, block := range slices.Sorted(maps.Keys(s.volatileCounts)) {
		if s.volatileBytes <= m.getSoloBudgetBytes() {
			return
		}
		if m.isBlockInUse(now, block) {
			continue
		}
		for _, entry := range m.tree.RemoveEntries(block, s.isVolatile) {
			m.removeSoloEntry(entry)
		}
	}
}

// isBlockInUse reports whether a leader is appending to block or to the next one.
func (m *Machine) isBlockInUse(now monotime.Time, block uint64) bool {
	for index := range m.Genesis.Members().All() {
		source := &m.authors[index]
		if m.isAppending(now, source) && (source.appendedBlock == block || source.appendedBlock == block+1) {
			return true
		}
	}
	return false
}
