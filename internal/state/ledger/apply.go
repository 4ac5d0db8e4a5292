package ledger

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// This file applies effects. It knows no payment type.

// ErrInapplicableEffects reports effects that were not computed on this ledger's state.
var ErrInapplicableEffects = errors.New("effects do not apply to the ledger")

// ApplyEntry applies the effects or the notices of an entry of any kind, and returns the checkpoint after them.
// It runs no rule: see ExecuteEntry. On error nothing has changed.
func (l *Ledger) ApplyEntry(entry *chain.Entry) (Version, error) {
	if entry.Kind == chain.KindBatch {
		return l.applyBatch(entry)
	}
	return l.processEntry(entry, nil)
}

// processEntry is ApplyEntry with processPayment as the step for each payment.
func (l *Ledger) processEntry(
	entry *chain.Entry, processPayment func(*chain.Payment, AccountHints) error,
) (Version, error) {
	defer runtime.KeepAlive(l)
	if err := entry.DecodeBody(); err != nil {
		return 0, err
	}
	if change := entry.ConfigChange(); change != nil {
		return l.applyConfigChange(entry.Block, change)
	}
	l.SelectBlock(&entry.EntryHeader)
	previousCheckpoint := l.checkpoint
	start := l.Checkpoint()
	payments := entry.Payments()
	if l.omitsAccounts {
		payments = nil
	}
	var hints [PrefetchPaymentCount]AccountHints
	for index := range payments {
		if index%PrefetchPaymentCount == 0 {
			next := make([]*chain.Payment, 0, PrefetchPaymentCount)
			for offset := range min(cap(next), len(payments)-index) {
				next = append(next, &payments[index+offset])
			}
			hints = l.Prefetch(next)
		}
		if err := processPayment(&payments[index], hints[index%PrefetchPaymentCount]); err != nil {
			l.Revert(start)
			l.checkpoint = previousCheckpoint
			return 0, fmt.Errorf("payment %d of block %d: %w", int(entry.FirstIndex)+index, entry.Block, err)
		}
	}
	for _, notice := range entry.Notices() {
		l.ApplyNotice(notice)
	}
	return l.Checkpoint(), nil
}

// accountUpdate is an account with changes that are not stored yet.
type accountUpdate struct {
	Account
	address *common.Address
	// index is valid if exists is set.
	index  uint32
	exists bool
}

// applyEffects changes the state for one payment, for the leader, a replica, a replay and an audit alike. It checks
// only what shows that this ledger has diverged: the nonce, and that no balance becomes negative. After an error the
// caller must revert or close the ledger.
func (l *Ledger) applyEffects(applied *effects.Effects, hints AccountHints) error {
	// Most changes are the sender's, so its account is stored once, at the end.
	sender := accountUpdate{address: &applied.Sender}
	l.loadAccount(&sender, hints.sender)
	if applied.NextNonce != 0 {
		if applied.NextNonce-1 != sender.Nonce {
			return fmt.Errorf("%w: %s has nonce %d, expected %d",
				ErrInapplicableEffects, applied.Sender, applied.NextNonce-1, sender.Nonce)
		}
		sender.Nonce = applied.NextNonce
	}
	fee := l.block.ComputeFee(applied.GasUsed)
	if err := l.debitAccount(&sender, &applied.FeePayer, &fee); err != nil {
		return err
	}
	changesRecords := len(applied.Writes)+len(applied.Events) > 0
	for index := range applied.Transfers {
		transfer := &applied.Transfers[index]
		if !isSameAddress(&transfer.Asset, &common.Address{}) {
			if err := l.applyAssetTransfer(transfer); err != nil {
				return err
			}
			changesRecords = true
			continue
		}
		if err := l.debitAccount(&sender, &transfer.From, &transfer.Value); err != nil {
			return err
		}
		if isSameAddress(&transfer.To, &applied.Sender) {
			sender.Balance.Add(&sender.Balance, &transfer.Value)
		} else {
			l.creditAccount(&transfer.To, hints.receiver, &transfer.Value)
		}
	}
	l.storeAccount(&sender)
	l.collectFee(&fee)
	if changesRecords {
		l.applyWrites(applied)
	}
	return nil
}

// debitAccount subtracts amount from the balance of address, which is in sender if that is its update.
func (l *Ledger) debitAccount(sender *accountUpdate, address *common.Address, amount *uint256.Int) error {
	if isSameAddress(address, sender.address) {
		return sender.debit(amount)
	}
	other := accountUpdate{address: address}
	l.loadAccount(&other, 0)
	if err := other.debit(amount); err != nil {
		return err
	}
	l.storeAccount(&other)
	return nil
}

func (u *accountUpdate) debit(amount *uint256.Int) error {
	if u.Balance.Lt(amount) {
		return fmt.Errorf("%w: %s has insufficient funds: balance %s, debit %s",
			ErrInapplicableEffects, u.address.Hex(), u.Balance.Dec(), amount.Dec())
	}
	u.Balance.Sub(&u.Balance, amount)
	return nil
}

// creditAccount cannot overflow, because the amount has been debited and the total supply fits.
func (l *Ledger) creditAccount(address *common.Address, hint uint32, amount *uint256.Int) {
	if amount.IsZero() {
		return
	}
	update := accountUpdate{address: address}
	l.loadAccount(&update, hint)
	update.Balance.Add(&update.Balance, amount)
	l.storeAccount(&update)
}

// loadAccount fills update from the newest state of its address.
func (l *Ledger) loadAccount(update *accountUpdate, hint uint32) {
	update.index, update.exists = l.accounts.findHintedAccount(update.address, hint)
	if !update.exists {
		return
	}
	if update.index == l.fees.accountIndex {
		l.creditCollectedFees()
	}
	update.Account = l.accounts.getRecord(update.index).Account
}

// storeAccount creates no account for the zero value.
func (l *Ledger) storeAccount(update *accountUpdate) {
	if !update.exists {
		if update.Account == (Account{}) {
			return
		}
		update.index = l.accounts.createAccount(update.address, l.getGrowthMode())
	}
	l.writeAccount(update.index, !update.exists, &update.Account)
}
