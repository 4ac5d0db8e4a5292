package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// The queue is full at maxStalledQueueBytes if the writer has finished no block for writerStallTimeout. A writer that
	// makes progress is allowed maxQueueBytes, because a long solo chain becomes final at once.
	maxStalledQueueBytes = 128 << 20
	writerStallTimeout   = 5 * time.Second
	maxQueueBytes        = 2 << 30
)

// queueSummary describes the queued blocks to readers that take no lock. It is immutable.
type queueSummary struct {
	// firstBlock is the oldest queued block, or 0 if there is none.
	firstBlock uint64
	// byteCount is the estimated memory of the blocks.
	byteCount int
	// progressAt is when firstBlock became the oldest.
	progressAt time.Time
}

func (q *queueSummary) isFull(now time.Time) bool {
	return q.byteCount >= maxQueueBytes || q.byteCount >= maxStalledQueueBytes && now.Sub(q.progressAt) >= writerStallTimeout
}

// Append queues the final block that follows the previous one, or the result of Restore. It does not block.
// The caller bounds the queue by watching IsFull.
func (s *Store) Append(block *chain.Block) {
	byteCount := block.EstimateMemory()
	s.mu.Lock()
	s.mu.blocks = append(s.mu.blocks, block)
	s.summarizeQueue(byteCount)
	s.mu.Unlock()
	s.recordFinal(block.SealEntry())
	s.queued.Notify()
}

// summarizeQueue must follow each change of mu.blocks, under the same lock. addedBytes is negative for a removal.
func (s *Store) summarizeQueue(addedBytes int) {
	var summary queueSummary
	if len(s.mu.blocks) > 0 {
		summary = *s.queueSummary.Load()
		summary.byteCount += addedBytes
		if firstBlock := s.mu.blocks[0].Number(); firstBlock != summary.firstBlock {
			summary.firstBlock, summary.progressAt = firstBlock, time.Now()
		}
	}
	s.queueSummary.Store(&summary)
}

// IsFull reports whether the producer must take no more blocks until the disk has caught up. It does not block.
func (s *Store) IsFull() bool { return s.queueSummary.Load().isFull(time.Now()) }

// DurableHeight returns the height up to which the producer may drop its other copies of final blocks: Restore would
// reach it from the local disk, and no block up to it is still queued. It does not block.
func (s *Store) DurableHeight() uint64 { return s.limitToWritten(s.state.DurableHeight()) }

// limitToWritten lowers height to the block before the oldest queued one.
func (s *Store) limitToWritten(height uint64) uint64 {
	if firstBlock := s.queueSummary.Load().firstBlock; firstBlock != 0 {
		return min(height, firstBlock-1)
	}
	return height
}

// selectBlocks returns the part of blocks, which ascend, from first to last.
func selectBlocks(blocks []*chain.Block, first, last uint64) []*chain.Block {
	compare := func(block *chain.Block, number uint64) int { return cmp.Compare(block.Number(), number) }
	start, _ := slices.BinarySearchFunc(blocks, first, compare)
	count, isLastFound := slices.BinarySearchFunc(blocks[start:], last, compare)
	if isLastFound {
		count++
	}
	return blocks[start : start+count]
}

// StoredEntries is the part of a producer's entry store that the archive needs at a start. Until the block
// files hold a final block, that store has its only local copy, also if a snapshot is already past it.
type StoredEntries struct {
	Entries []*chain.Entry
	// Final is the newest seal that the producer knew to be final, or zero.
	Final chain.Position
	// IsReplaced is set on a disk that is empty or restored, unless it is the first of a new chain.
	IsReplaced bool
}

// findFinalSeal returns the entry at Final, or nil.
func (e StoredEntries) findFinalSeal() *chain.Entry {
	if index := slices.IndexFunc(e.Entries, func(entry *chain.Entry) bool { return entry.Hash == e.Final.Hash }); index >= 0 {
		return e.Entries[index]
	}
	return nil
}

// reachesBackTo reports whether the entries include seal or a child of it.
func (e StoredEntries) reachesBackTo(seal *chain.Entry) bool {
	return slices.ContainsFunc(e.Entries, func(entry *chain.Entry) bool {
		return entry.Hash == seal.Hash || entry.Parent == seal.Hash
	})
}

// findTip returns the position of highest rank among the quorum entries after Final, or zero.
func (e StoredEntries) findTip() (tip chain.Position) {
	for _, entry := range e.Entries {
		if !entry.Solo && entry.Block > e.Final.Block {
			tip = chain.MaxPosition(tip, entry.Position())
		}
	}
	return tip
}

// listFinalBlocks returns, in ascending order, the whole blocks of the entries in the chains of Final and of seal.
func (e StoredEntries) listFinalBlocks(seal *chain.Entry) (blocks []*chain.Block) {
	unvisited := make(map[common.Hash]*chain.Entry, len(e.Entries)+1)
	for _, entry := range e.Entries {
		unvisited[entry.Hash] = entry
	}
	if unvisited[seal.Parent] != nil {
		unvisited[seal.Hash] = seal
	}
	for _, hash := range []common.Hash{seal.Hash, e.Final.Hash} {
		var entries []*chain.Entry
		for entry := unvisited[hash]; entry != nil; entry = unvisited[entry.Parent] {
			delete(unvisited, entry.Hash)
			if entries = append(entries, entry); entry.Offset == 0 {
				slices.Reverse(entries)
				blocks, entries = append(blocks, &chain.Block{Entries: entries}), nil
			}
		}
	}
	slices.SortFunc(blocks, func(a, b *chain.Block) int { return cmp.Compare(a.Number(), b.Number()) })
	return blocks
}

// queueStoredBlocks queues the final blocks of stored up to seal that the block files lack, unless the retention
// has deleted them. The state machines start after seal, so nothing else would archive them.
func (s *Store) queueStoredBlocks(stored StoredEntries, seal *chain.Entry) {
	deleted := s.getIndexableCoverage().Merge(s.cold.listOffloadedBlocks()).Intersect(history.Coverage{{Last: s.getGapFloor() - 1}})
	archived := s.blocks.GetCoverage().Merge(deleted)
	for _, block := range selectBlocks(stored.listFinalBlocks(seal), 1, seal.Block) {
		if !archived.Covers(block.Number(), block.Number()) {
			s.Append(block)
		}
	}
}
