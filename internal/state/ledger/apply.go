package ledger

import (
	"fmt"
	"math/bits"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Check returns the error that Apply would return, and changes nothing.
func (l *Ledger) Check(payment *chain.Payment) error {
	defer runtime.KeepAlive(l)
	var fee uint256.Int
	_, err := l.checkPayment(payment, 0, &fee)
	return err
}

// Apply executes a payment whose Sender is set. It charges the base fee for GasUsed, and pays it to the
// fee account, both of the block of the last SelectBlock. A refusal is a *RefusalError and changes nothing.
func (l *Ledger) Apply(payment *chain.Payment) error {
	defer runtime.KeepAlive(l)
	return l.applyPayment(payment, 0, 0)
}

// applyPayment is Apply with arguments for findHintedAccount.
func (l *Ledger) applyPayment(payment *chain.Payment, senderHint, receiverHint uint32) error {
	var fee uint256.Int
	senderIndex, err := l.checkPayment(payment, senderHint, &fee)
	if err != nil {
		return err
	}
	sender := l.beginChange(senderIndex, false)
	sender.Nonce++
	sender.Balance.Sub(sender.Balance.Sub(&sender.Balance, &fee), &payment.Value)
	l.creditAccount(&payment.To, receiverHint, &payment.Value)
	l.feeAccountHint = l.creditAccount(&l.fees.account, l.feeAccountHint, &fee)
	return nil
}

// checkPayment sets fee, and returns the index of the sender if the payment can be executed.
func (l *Ledger) checkPayment(payment *chain.Payment, senderHint uint32, fee *uint256.Int) (uint32, error) {
	fee[1], fee[0] = bits.Mul64(l.fees.baseFee, payment.GasUsed)
	sender := &Account{}
	index, exists := l.accounts.findHintedAccount(&payment.Sender, senderHint)
	if exists {
		sender = &l.accounts.getRecord(index).Account
	}
	var cost uint256.Int
	_, overflow := cost.AddOverflow(fee, &payment.Value)
	rejection := l.notices.getRejection(&payment.Hash)

	var reason error
	switch {
	case rejection != "":
		reason = ErrRejected
	case payment.Nonce < sender.Nonce:
		reason = ErrNonceTooLow
	case payment.FeeCap < l.fees.baseFee:
		reason = chain.NewFeeCapError(payment.FeeCap, l.fees.baseFee)
	case payment.Nonce > sender.Nonce:
		reason = ErrNonceTooHigh
	case !exists || overflow || sender.Balance.Lt(&cost):
		reason = ErrInsufficientFunds
	default:
		return index, nil
	}
	return 0, &RefusalError{
		Reason: reason, Rejection: rejection, Nonce: payment.Nonce, ExpectedNonce: sender.Nonce,
		Balance: sender.Balance, Value: payment.Value, Fee: *fee,
	}
}

// creditAccount creates no account for a zero amount. It returns a hint for the next call with address.
func (l *Ledger) creditAccount(address *common.Address, hint uint32, amount *uint256.Int) uint32 {
	if amount.IsZero() {
		return hint
	}
	index, exists := l.accounts.findHintedAccount(address, hint)
	if !exists {
		index = l.accounts.createAccount(address, forLatency)
	}
	account := l.beginChange(index, !exists)
	account.Balance.Add(&account.Balance, amount)
	return index
}

// ApplyEntry applies the payments or notices of an entry of any kind, and returns the checkpoint after
// them. On error nothing has changed.
func (l *Ledger) ApplyEntry(entry *chain.Entry) (Version, error) {
	defer runtime.KeepAlive(l)
	if err := entry.DecodeBody(); err != nil {
		return 0, err
	}
	if change := entry.ConfigChange(); change != nil {
		return l.applyConfigChange(entry.Block, change)
	}
	l.SelectBlock(entry.Block)
	previousCheckpoint := l.checkpoint
	start := l.Checkpoint()
	payments := entry.Payments()
	var hints accountHints
	for index := range payments {
		if index%PrefetchPaymentCount == 0 {
			next := make([]*chain.Payment, 0, PrefetchPaymentCount)
			for offset := range min(cap(next), len(payments)-index) {
				next = append(next, &payments[index+offset])
			}
			l.prefetchAccounts(next, &hints)
		}
		hint := hints[index%PrefetchPaymentCount]
		if err := l.applyPayment(&payments[index], hint[0], hint[1]); err != nil {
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
