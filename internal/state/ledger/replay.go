package ledger

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// minParallelPaymentCount is the number of payments that is worth a task of its own.
const minParallelPaymentCount = 1024

// Replayer applies final blocks to a ledger that nothing else uses, several times faster than ApplyEntry.
//
// A block takes two steps. First all cores parse its batches and look up their addresses, which only reads the
// table. Then one core applies the effects in order. A final block is never reverted, so nothing is journaled, and
// no payment is hashed. The zero value is ready, and keeps its buffers between blocks.
type Replayer struct {
	// payments and hints have an element for each payment of the block.
	payments []effects.Effects
	hints    []AccountHints
	// transfers is the memory of the first transfer of each payment.
	transfers []effects.Transfer
}

// ReplayBlock applies the block that follows the ledger's newest state, and releases all earlier versions. The
// bodies of its batches need not be decoded. After an error the ledger must be closed.
func (r *Replayer) ReplayBlock(l *Ledger, block *chain.Block) error {
	defer runtime.KeepAlive(l)
	if err := r.resolveBatches(&l.accounts, block); err != nil {
		return err
	}
	for _, entry := range block.Entries {
		// Changes outside the journal are valid only while it is empty.
		l.Release(l.Checkpoint())
		var err error
		if entry.Kind == chain.KindBatch {
			err = r.replayBatch(l, entry)
		} else {
			_, err = l.ApplyEntry(entry)
		}
		if err != nil {
			return fmt.Errorf("replay %s: %w", entry.Position(), err)
		}
	}
	return nil
}

func (r *Replayer) resolveBatches(table *accountTable, block *chain.Block) error {
	paymentCount := 0
	for _, entry := range block.Entries {
		if int(entry.FirstIndex) != paymentCount {
			return fmt.Errorf("%w: %s has first index %d, expected %d", chain.ErrMalformedEntry, entry.Position(), entry.FirstIndex, paymentCount)
		}
		paymentCount = int(entry.Count)
	}
	r.payments = slices.Grow(r.payments[:0], paymentCount)[:paymentCount]
	r.hints = slices.Grow(r.hints[:0], paymentCount)[:paymentCount]
	r.transfers = slices.Grow(r.transfers[:0], paymentCount)[:paymentCount]
	var failure atomic.Pointer[error]
	entriesPerTask := max(1, len(block.Entries)*minParallelPaymentCount/max(1, paymentCount))
	runInParallel(len(block.Entries), entriesPerTask, func(first, end int) {
		for _, entry := range block.Entries[first:end] {
			if err := r.decodeEffects(entry); err != nil {
				failure.Store(&err)
			}
		}
		stop := int(block.Entries[end-1].Count)
		for start := int(block.Entries[first].FirstIndex); start < stop; start += PrefetchPaymentCount {
			r.findHints(table, start, min(start+PrefetchPaymentCount, stop))
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (r *Replayer) decodeEffects(entry *chain.Entry) error {
	if entry.Kind != chain.KindBatch {
		return nil
	}
	for index := entry.FirstIndex; index < entry.Count; index++ {
		r.payments[index].Transfers = r.transfers[index : index : index+1]
	}
	return entry.DecodeEffects(r.payments[entry.FirstIndex:entry.Count])
}

// findHints sets the hints of at most PrefetchPaymentCount payments, from first up to end.
func (r *Replayer) findHints(table *accountTable, first, end int) {
	if table.count == 0 {
		clear(r.hints[first:end])
		return
	}
	hashes := make([]uint64, 0, prefetchCount)
	for index := first; index < end; index++ {
		hashes = append(hashes, hashAddress(&r.payments[index].Sender), hashAddress(&r.transfers[index].To))
	}
	table.findHints(hashes, r.hints[first:end])
}

func (r *Replayer) replayBatch(l *Ledger, batch *chain.Entry) error {
	l.SelectBlock(&batch.EntryHeader)
	l.isReplaying = true
	defer func() { l.isReplaying = false }()
	for index := batch.FirstIndex; index < batch.Count; index++ {
		if (index-batch.FirstIndex)%PrefetchPaymentCount == 0 && l.accounts.count > 0 {
			l.accounts.loadRecords(r.hints[index:min(index+PrefetchPaymentCount, batch.Count)])
		}
		if err := l.applyEffects(&r.payments[index], r.hints[index]); err != nil {
			return fmt.Errorf("payment %d: %w", index, err)
		}
	}
	l.finishReplayedBatch()
	return nil
}

// finishReplayedBatch gives the state after the batch a version of its own, which a delta relies on.
func (l *Ledger) finishReplayedBatch() {
	l.creditCollectedFees()
	l.appendNoticeUndo()
	l.Release(l.Checkpoint())
}
