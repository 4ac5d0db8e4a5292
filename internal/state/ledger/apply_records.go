package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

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
	if !isSameAddress(&transfer.From, &common.Address{}) {
		index, balance := l.findBalance(asset, &transfer.From)
		if balance.Lt(&transfer.Value) {
			return fmt.Errorf("%w: %s has insufficient funds: balance %s of asset %s, debit %s",
				ErrInapplicableEffects, transfer.From, balance.Dec(), transfer.Asset, transfer.Value.Dec())
		}
		var updated Account
		updated.Balance.Sub(balance, &transfer.Value)
		l.writeBalance(asset, &transfer.From, index, &updated)
	}
	if !isSameAddress(&transfer.To, &common.Address{}) {
		index, balance := l.findBalance(asset, &transfer.To)
		var updated Account
		updated.Balance.Add(balance, &transfer.Value)
		l.writeBalance(asset, &transfer.To, index, &updated)
	}
	return nil
}

// zeroBalance is never written.
var zeroBalance uint256.Int

// findBalance returns the index of a balance's record, or noIndex, and its value, which must not be modified.
func (l *Ledger) findBalance(asset uint32, owner *common.Address) (index uint32, balance *uint256.Int) {
	index = l.records.table.findKeyParts(getBalancePrefix(asset), owner)
	if index == noIndex {
		return index, &zeroBalance
	}
	return index, &l.records.table.getRecord(index).Balance
}

// writeBalance is writeRecord for updated.Balance, at the index of findBalance.
func (l *Ledger) writeBalance(asset uint32, owner *common.Address, index uint32, updated *Account) {
	if index == noIndex || updated.Balance.IsZero() {
		key := effects.NewAccountKey(effects.KindBalance, asset, owner)
		l.writeRecord(&key, index, effects.Record{Value: updated.Balance})
		return
	}
	l.updateRecord(index, updated)
}

// updateRecord sets the record at index, whose kind has no expiry and no index, to updated.Balance, which is not 0.
func (l *Ledger) updateRecord(index uint32, updated *Account) {
	stored := l.records.table.getRecord(index)
	l.journalAccount(index|recordFlag, stored, false)
	updated.Nonce = stored.Nonce
	l.records.table.setAccount(stored, updated)
}

func (l *Ledger) setLogCount(logCount uint32) {
	record, index := effects.NewLogCount(l.block.Number, logCount), l.records.table.findKey(&effects.LogCountKey)
	if index == noIndex {
		l.writeRecord(&effects.LogCountKey, index, record)
	} else {
		l.updateRecord(index, &Account{Balance: record.Value})
	}
}

// applyWrites applies the writes of a payment, and counts its logs.
//
// A payment with writes also deletes more expired records than it can create. So the state never exceeds the greatest
// number of unexpired records, and neither a seal nor a plain transfer has any work for them.
func (l *Ledger) applyWrites(applied *effects.Effects) {
	if logCount := applied.CountLogs(); logCount > 0 {
		l.setLogCount(applied.FirstLogIndex + uint32(logCount))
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
