package replica

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// indexedBatch is one batch of a batchList.
type indexedBatch struct {
	records *chain.RecordTable
	// firstOrdinal is that of the first row in the list's index. The intent IDs follow the last row.
	firstOrdinal uint64
	// height is what the batch expires by: its block, or the final height at its revert.
	height uint64
}

func (b *indexedBatch) getSlot(row int) chain.Slot {
	return chain.Slot{Block: b.records.Block(), Index: b.records.GetIndex(row)}
}

// matchName returns the row of the name at offset from firstOrdinal, and whether that name is hash. An offset past the
// names belongs to a batch that removeFrom has removed.
func (b *indexedBatch) matchName(offset int, hash *common.Hash) (row int, isMatch bool) {
	if offset < b.records.Len() {
		return offset, b.records.HasHash(offset, hash)
	}
	offset -= b.records.Len()
	intentIDs, rows := b.records.ListIntents()
	if offset >= len(intentIDs) {
		return 0, false
	}
	return rows[offset], intentIDs[offset] == *hash
}

func (b *indexedBatch) estimateMemory() int {
	return b.records.EstimateMemory() + b.records.Len()*hashindex.ElementBytes
}

// batchList finds payments by hash in a queue of batches. It removes whole batches, without work for each payment.
type batchList struct {
	index hashindex.Index
	// batches ascend by firstOrdinal and by height. None is empty.
	batches []indexedBatch
}

func (l *batchList) add(records *chain.RecordTable, height uint64) {
	if records.Len() == 0 {
		return
	}
	l.batches = append(l.batches, indexedBatch{records: records, firstOrdinal: l.index.GetNextOrdinal(), height: height})
	l.index.AddPrefixes(records.HashPrefixes())
	intentIDs, _ := records.ListIntents()
	l.index.Add(intentIDs)
}

// find returns the newest batch that has the payment with that hash or intent ID, or nil, and its row there.
func (l *batchList) find(hash *common.Hash) (found *indexedBatch, foundRow int) {
	for ordinal := range l.index.IterateCandidates(hash) {
		next := sort.Search(len(l.batches), func(index int) bool { return l.batches[index].firstOrdinal > ordinal })
		if next == 0 {
			continue
		}
		batch := &l.batches[next-1]
		row, isMatch := batch.matchName(int(ordinal-batch.firstOrdinal), hash)
		if isMatch && (found == nil || batch.firstOrdinal > found.firstOrdinal) {
			found, foundRow = batch, row
		}
	}
	return found, foundRow
}

// countBelow returns the number of batches whose height is below height.
func (l *batchList) countBelow(height uint64) int {
	return sort.Search(len(l.batches), func(index int) bool { return l.batches[index].height >= height })
}

func (l *batchList) removeOldest(count int) {
	clear(l.batches[:count])
	l.batches = l.batches[count:]
	if len(l.batches) > 0 {
		l.index.ExpireBefore(l.batches[0].firstOrdinal)
	} else {
		l.index.ExpireBefore(l.index.GetNextOrdinal())
	}
}

// removeFrom removes the batches from the one with that index on.
func (l *batchList) removeFrom(index int) {
	clear(l.batches[index:])
	l.batches = l.batches[:index]
}

// cachedBlock is a final block that has left the window, and of which slotTable.applied still has batches.
type cachedBlock struct {
	number, time uint64
	hash         common.Hash
}

// slotTable finds the payments of the view, those of the newest blocks before it, and those that it has lost.
type slotTable struct {
	// applied holds the batches of the view, after cachedCount of earlier blocks, which take cachedBytes.
	applied                  batchList
	cachedCount, cachedBytes int
	// cachedBlocks is consecutive, and ends before firstBlock.
	cachedBlocks []cachedBlock
	// firstBlock is the first block of the view.
	firstBlock uint64
	// displaced holds the reverted batches that had been accepted. The others may be lost with one disk.
	displaced batchList
	// acceptedEnd follows the last applied slot that has been known to be accepted.
	acceptedEnd chain.Slot
}

// add records the entry that follows all those that are applied.
func (t *slotTable) add(entry *chain.Entry) { t.applied.add(entry.Records(), entry.Block) }

// markAccepted records that the applied payments before end are on the disks of a quorum.
func (t *slotTable) markAccepted(end chain.Slot) {
	if end.Compare(t.acceptedEnd) > 0 {
		t.acceptedEnd = end
	}
}

// revert removes the batches from the slot first on, at finalHeight.
func (t *slotTable) revert(first chain.Slot, finalHeight uint64) {
	batches := t.applied.batches
	keptCount := sort.Search(len(batches), func(index int) bool { return batches[index].getSlot(0).Compare(first) >= 0 })
	for _, batch := range batches[keptCount:] {
		if batch.getSlot(0).Compare(t.acceptedEnd) < 0 {
			t.displaced.add(batch.records, finalHeight)
		}
	}
	t.applied.removeFrom(keptCount)
	if first.Compare(t.acceptedEnd) < 0 {
		t.acceptedEnd = first
	}
}

// get returns the slot of a payment of the view.
func (t *slotTable) get(hash *common.Hash) (chain.Slot, bool) {
	batch, row := t.applied.find(hash)
	if batch == nil || batch.height < t.firstBlock {
		return chain.Slot{}, false
	}
	return batch.getSlot(row), true
}

// getRevertedHeight returns the final height at the revert of an accepted payment that is not applied again.
func (t *slotTable) getRevertedHeight(hash *common.Hash) (uint64, bool) {
	reverted, _ := t.displaced.find(hash)
	if reverted == nil {
		return 0, false
	}
	if applied, _ := t.applied.find(hash); applied != nil {
		return 0, false
	}
	return reverted.height, true
}

// cache moves the first block of the view, which ends with seal, to the cache, and limits that to maxBytes.
func (t *slotTable) cache(seal *chain.Entry, maxBytes int) {
	t.firstBlock = seal.Block + 1
	t.cachedBlocks = append(t.cachedBlocks,
		cachedBlock{number: seal.Block, time: seal.Seal().Header.Time, hash: seal.Seal().BlockHash})
	batches := t.applied.batches
	for ; t.cachedCount < len(batches) && batches[t.cachedCount].height < t.firstBlock; t.cachedCount++ {
		t.cachedBytes += batches[t.cachedCount].estimateMemory()
	}
	evictedCount := 0
	for evictedCount < t.cachedCount && (t.cachedBytes > maxBytes ||
		batches[evictedCount].height+maxCachedBlockCount < t.firstBlock) {
		t.cachedBytes -= batches[evictedCount].estimateMemory()
		evictedCount++
	}
	t.cachedCount -= evictedCount
	t.applied.removeOldest(evictedCount)
	t.cachedBlocks = t.cachedBlocks[max(0, len(t.cachedBlocks)-maxCachedBlockCount):]
}

// expireDisplaced forgets the payments that were reverted more than displacedBlockCount blocks before finalHeight.
func (t *slotTable) expireDisplaced(finalHeight uint64) {
	t.displaced.removeOldest(t.displaced.countBelow(finalHeight - min(finalHeight, displacedBlockCount)))
}
