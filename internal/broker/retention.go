package broker

import (
	"maps"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// minRetainedBlockCount is the number of blocks that are kept whatever their size.
	minRetainedBlockCount = 3
	// maxSparedBlockCount bounds the blocks beyond the retention that are kept for a leader whose chain is behind
	// another's. A gateway can imitate such a leader for ever, by replaying old appends.
	maxSparedBlockCount = 8
	// diskPercent is the size of the retained records on the disk, relative to Options.RetentionBytes.
	diskPercent = 150
	// recordOverheadBytes is at least the size of a record without entries.
	recordOverheadBytes = 512
)

// diskUsage estimates the size of the retained records. Each takes whole pages, so at a low rate they are much larger than their entries.
type diskUsage struct {
	pageBytes  int
	byBlock    map[uint64]int
	totalBytes int
	// writtenBytes is the size of the retained records that this process has written. It never decreases.
	writtenBytes int
	// pendingBytes is the size of the entries that wait for the next write, which counts toward block.
	pendingBytes int
	block        uint64
}

func (d *diskUsage) addEntry(entry *chain.Entry) {
	if d.pendingBytes == 0 || entry.Block > d.block {
		d.block = entry.Block
	}
	d.pendingBytes += len(entry.Encoded)
}

// estimateRecordBytes returns the size of a record with entryBytes of entries, or 0 if the disk does not count.
func (d *diskUsage) estimateRecordBytes(entryBytes int) int {
	if d.pageBytes == 0 {
		return 0
	}
	return ((entryBytes+recordOverheadBytes)/d.pageBytes + 1) * d.pageBytes
}

// estimateRetainedBytes returns the share of a budget that entry takes, in memory or as a record of its own.
func (d *diskUsage) estimateRetainedBytes(entry *chain.Entry) int {
	return max(entry.EstimateMemory(), d.estimateRecordBytes(len(entry.Encoded))*100/diskPercent)
}

func (d *diskUsage) countRecord(block uint64, entryBytes int) {
	recordBytes := d.estimateRecordBytes(entryBytes)
	d.byBlock[block] += recordBytes
	d.totalBytes += recordBytes
}

// addRecord counts the write that starts now, unless it has no argument of addEntry.
func (d *diskUsage) addRecord() {
	if d.pendingBytes > 0 {
		d.countRecord(d.block, d.pendingBytes)
		d.writtenBytes += max(d.pendingBytes, d.estimateRecordBytes(d.pendingBytes))
	}
	d.pendingBytes = 0
}

// addStored counts an entry that is on the disk already as a record of its own.
func (d *diskUsage) addStored(entry *chain.Entry) { d.countRecord(entry.Block, len(entry.Encoded)) }

func (d *diskUsage) trim(belowBlock uint64) {
	maps.DeleteFunc(d.byBlock, func(block uint64, byteCount int) bool {
		if block < belowBlock {
			d.totalBytes -= byteCount
		}
		return block < belowBlock
	})
}

// getRetainedBytes returns what counts toward Options.RetentionBytes.
func (m *Machine) getRetainedBytes() int {
	return max(m.tree.ByteCount()-m.solo.memoryBytes, m.diskUsage.totalBytes*100/diskPercent)
}

// listRetainedBlocks returns the blocks with an entry that counts toward Options.RetentionBytes, in ascending order.
func (m *Machine) listRetainedBlocks() []uint64 {
	isRetained := func(entry *chain.Entry) bool { return !m.solo.contains(entry) }
	return slices.DeleteFunc(m.tree.ListBlocks(), func(block uint64) bool {
		return !slices.ContainsFunc(m.tree.ListEntries(block), isRetained)
	})
}

// mayTrim reports whether the chain has gone on since the start. A start can overestimate the stored records, and
// after the loss of two producers they may be the only copy of final blocks. So the disk keeps them until a quorum
// leader is heard, or until appends without one have written half of the retention.
func (m *Machine) mayTrim() bool {
	return m.hasHeardQuorumLeader || m.diskUsage.writtenBytes > m.RetentionBytes/2
}

// prune drops the oldest blocks beyond the retention. It spares the blocks that any leader is appending to,
// up to twice the retention or maxSparedBlockCount blocks, whichever is more.
func (m *Machine) prune(now monotime.Time) {
	if m.getRetainedBytes() <= m.RetentionBytes {
		return
	}
	blocks := m.listRetainedBlocks()
	for ; m.getRetainedBytes() > m.RetentionBytes && len(blocks) > minRetainedBlockCount; blocks = blocks[1:] {
		maySpare := m.getRetainedBytes() <= 2*m.RetentionBytes || len(blocks) <= maxSparedBlockCount
		for index := range m.Genesis.Members().All() {
			if source := &m.authors[index]; maySpare && m.isAppending(now, source) && blocks[0]+1 >= source.appendedBlock {
				return
			}
		}
		m.retainedFrom, m.loading.trimmedBelow = blocks[1], max(m.loading.trimmedBelow, blocks[1])
		m.tree.Prune(m.retainedFrom)
		m.forgetSoloEntries(m.retainedFrom)
		m.diskUsage.trim(m.retainedFrom)
		if m.mayTrim() {
			m.Environment.Trim(m.retainedFrom)
		}
	}
}
