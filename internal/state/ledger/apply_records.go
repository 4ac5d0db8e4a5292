package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// extraDeletionCount is the number of expired records that a payment deletes beyond one for each of its writes.
const extraDeletionCount = 2

// applyAssetTransfer changes the balances of a transfer that is not native.
func (l *Ledger) applyAssetTransfer(transfer *effects.Transfer) error {
	asset := effects.GetAssetNumber(&transfer.Asset)
	if asset == 0 {
		return fmt.Errorf("%w: %s is not the address of an asset", ErrInapplicableEffects, transfer.Asset)
	}
	if transfer.Value.IsZero() {
		return nil
	}
	if transfer.From != (common.Address{}) {
		key, index, record := l.findBalance(asset, &transfer.From)
		if record.Value.Lt(&transfer.Value) {
			return fmt.Errorf("%w: %s has insufficient funds: balance %s of asset %s, debit %s",
				ErrInapplicableEffects, transfer.From, record.Value.Dec(), transfer.Asset, transfer.Value.Dec())
		}
		record.Value.Sub(&record.Value, &transfer.Value)
		l.writeRecord(&key, index, record)
	}
	if transfer.To != (common.Address{}) {
		key, index, record := l.findBalance(asset, &transfer.To)
		record.Value.Add(&record.Value, &transfer.Value)
		l.writeRecord(&key, index, record)
	}
	return nil
}

func (l *Ledger) findBalance(
	asset uint32,
	owner *common.Address,
) (key effects.Key, index uint32, record effects.Record) {
	key = effects.NewAccountKey(effects.KindBalance, asset, owner)
	index = l.records.table.findKey(&key)
	if index != noIndex {
		record.Value = l.records.table.getRecord(index).Balance
	}
	return key, index, record
}

// applyWrites applies the writes of a payment, and counts its logs.
//
// A payment with writes also deletes more expired records than it can create. So the state never exceeds the greatest
// number of unexpired records, and neither a seal nor a plain transfer has any work for them.
func (l *Ledger) applyWrites(applied *effects.Effects) {
	if logCount := applied.CountLogs(); logCount > 0 {
		l.setRecord(&effects.LogCountKey, effects.NewLogCount(l.block.Number, applied.FirstLogIndex+uint32(logCount)))
	}
	if len(applied.Writes) == 0 {
		return
	}
	for index := range applied.Writes {
		write := &applied.Writes[index]
		l.setRecord(&write.Key, write.Record)
	}
	l.deleteExpired(len(applied.Writes) + extraDeletionCount)
	// A follower calls no ExpireHold, and would otherwise keep the key of every timer.
	l.findDueTimer(len(applied.Writes) + extraDeletionCount)
}
