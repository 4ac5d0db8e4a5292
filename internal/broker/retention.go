package broker

import (
	"maps"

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
	// recordOverheadBytes is at least the size of a record without entries and a heartbeat.
	recordOverheadBytes = 128
)

// diskUsage estimates the size of the retained records. Each takes whole pages, so at a low rate they are much larger than their entries.
type diskUsage struct {
	pageBytes  int
	byBlock    map[uint64]int
	totalBytes int
	// pendingBytes is the size of the entries that wait for the next write, which counts toward block.
	pendingBytes int
	block        uint64
	// heartbeatBytes is the size of the heartbeat that each record repeats.
	heartbeatBytes int
}

func (d *diskUsage) addEntry(entry *chain.Entry) {
	if d.pendingBytes == 0 || entry.Block > d.block {
		d.block = entry.Block
	}
	d.pendingBytes += len(entry.Encoded)
}

func (d *diskUsage) addRecord() {
	if d.pageBytes > 0 {
		recordBytes := ((d.pendingBytes+d.heartbeatBytes+recordOverheadBytes)/d.pageBytes + 1) * d.pageBytes
		d.byBlock[d.block] += recordBytes
		d.totalBytes += recordBytes
	}
	d.pendingBytes = 0
}

// addStored counts an entry that the store held at the start as a record of its own.
func (d *diskUsage) addStored(entry *chain.Entry) {
	pendingBytes, block := d.pendingBytes, d.block
	d.pendingBytes, d.block = len(entry.Encoded), entry.Block
	d.addRecord()
	d.pendingBytes, d.block = pendingBytes, max(block, entry.Block)
}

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
	return max(m.tree.ByteCount(), m.diskUsage.totalBytes*100/diskPercent)
}

// prune drops the oldest blocks beyond the retention. It spares the blocks that any leader is appending to,
// up to twice the retention or maxSparedBlockCount blocks, whichever is more.
func (m *Machine) prune(now monotime.Time) {
	blocks := m.tree.ListBlocks()
	for ; m.getRetainedBytes() > m.RetentionBytes && len(blocks) > minRetainedBlockCount; blocks = blocks[1:] {
		maySpare := m.getRetainedBytes() <= 2*m.RetentionBytes || len(blocks) <= maxSparedBlockCount
		for index := range m.authors {
			if source := &m.authors[index]; maySpare && m.isAppending(now, source) && blocks[0]+1 >= source.appendedBlock {
				return
			}
		}
		m.retainedFrom, m.loading.trimmedBelow = blocks[1], max(m.loading.trimmedBelow, blocks[1])
		m.tree.Prune(m.retainedFrom)
		m.diskUsage.trim(m.retainedFrom)
		m.Environment.Trim(m.retainedFrom)
	}
}
