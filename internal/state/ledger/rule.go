package ledger

import (
	"runtime"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// This file is the rule of payments: whether one is valid, and which effects it has. Only a leader and an audit run it.

// Check returns the error that Execute would return, and changes nothing.
func (l *Ledger) Check(payment *chain.Payment) error {
	defer runtime.KeepAlive(l)
	_, err := l.computeEffects(payment, new(accountHints), new(effects.Effects))
	return err
}

// Execute validates a payment whose Sender is set, and applies its effects. The base fee and the fee account are those
// of the block of the last SelectBlock. A refusal is a *RefusalError and changes nothing.
func (l *Ledger) Execute(payment *chain.Payment) error {
	defer runtime.KeepAlive(l)
	hints := l.prefetched.takeHints()
	computed, err := l.computeEffects(payment, &hints, &l.effectsBuffer)
	if err != nil {
		return err
	}
	if err := l.applyEffects(computed, hints); err != nil {
		panic(err)
	}
	return nil
}

// ExecuteEntry is ApplyEntry for an audit: it trusts no effects, and executes each payment.
func (l *Ledger) ExecuteEntry(entry *chain.Entry) (Version, error) {
	return l.processEntry(entry, l.Execute)
}

// computeEffects returns the effects of a payment on the newest state, which may be buffer, or a *RefusalError.
// applyEffects accepts every result. It corrects hints.sender.
func (l *Ledger) computeEffects(
	payment *chain.Payment, hints *accountHints, buffer *effects.Effects,
) (*effects.Effects, error) {
	var sender Account
	index, exists := l.accounts.findHintedAccount(&payment.Sender, hints.sender)
	if exists {
		hints.sender = index
		l.readNewestAccount(index, &sender)
	}
	fee := l.fees.computeFee(payment.GasUsed)
	var cost uint256.Int
	_, isOverflow := cost.AddOverflow(&fee, &payment.Value)
	rejection := l.notices.getRejection(&payment.Hash)

	var reason error
	switch {
	case payment.Effects != nil:
		reason = ErrUnknownPaymentType
	case rejection != "":
		reason = ErrRejected
	case payment.Nonce < sender.Nonce:
		reason = ErrNonceTooLow
	case payment.FeeCap < l.fees.baseFee:
		reason = chain.NewFeeCapError(payment.FeeCap, l.fees.baseFee)
	case payment.Nonce > sender.Nonce:
		reason = ErrNonceTooHigh
	case !exists || isOverflow || sender.Balance.Lt(&cost):
		reason = ErrInsufficientFunds
	default:
		return payment.GetEffects(buffer), nil
	}
	return nil, &RefusalError{
		Reason: reason, Rejection: rejection, Nonce: payment.Nonce, ExpectedNonce: sender.Nonce,
		Balance: sender.Balance, Value: payment.Value, Fee: fee,
	}
}
