package ledger

import (
	"fmt"
	"runtime"

	"github.com/ethereum/go-ethereum/params"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// applyBatch is ApplyEntry for a batch. It reads the effects from the batch's bytes, and decodes no payment.
func (l *Ledger) applyBatch(batch *chain.Entry) (Version, error) {
	defer runtime.KeepAlive(l)
	err := batch.ScanBody()
	if err != nil {
		return 0, err
	}
	l.SelectBlock(&batch.EntryHeader)
	previousCheckpoint := l.checkpoint
	start := l.Checkpoint()
	if l.omitsAccounts {
		return start, nil
	}
	records := batch.Records()
	effectRows := records.ListEffectRows()
	bareFee := l.block.ComputeFee(params.TxGas)
	var hints [PrefetchPaymentCount]AccountHints
	for first := 0; first < records.Len(); first += len(hints) {
		count := min(len(hints), records.Len()-first)
		l.prefetchRows(records, first, hints[:count])
		var decoded []effects.Effects
		for len(effectRows) > 0 && effectRows[0] < first+count {
			effectRows = effectRows[1:]
			if decoded == nil {
				decoded = l.decodeRows(records, first, count)
			}
		}
		for offset, hint := range hints[:count] {
			if decoded != nil {
				err = l.applyEffects(&decoded[offset], hint)
			} else if !l.tryApplyBareTransfer(records, first+offset, hint, &bareFee) {
				err = l.applyEffects(records.GetEffects(first+offset, &l.effectsBuffer), hint)
			}
			if err != nil {
				l.Revert(start)
				l.checkpoint = previousCheckpoint
				return 0, fmt.Errorf("payment %d of block %d: %w", records.GetIndex(first+offset), batch.Block, err)
			}
		}
	}
	return l.Checkpoint(), nil
}

// prefetchRows is Prefetch for the rows from first on, and sets one of hints for each.
func (l *Ledger) prefetchRows(records *chain.RecordTable, first int, hints []AccountHints) {
	if l.accounts.count < recordsPerPage {
		return
	}
	hashes := make([]uint64, 0, prefetchCount)
	for offset := range hints {
		sender, receiver := records.GetParties(first + offset)
		hashes = append(hashes, hashAddress(sender), hashAddress(receiver))
	}
	l.loadAccounts(hashes, hints)
}
