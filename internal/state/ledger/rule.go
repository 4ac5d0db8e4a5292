package ledger

import (
	"errors"
	"fmt"
	"reflect"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// This file runs package rule on the newest state. Only a leader and an audit do that.

// maxDroppedTimerCount bounds the timers of ended holds that ExpireHolds skips to find one open hold.
const maxDroppedTimerCount = 64

// ErrWrongEffects reports a payment of a batch whose effects are not those of the rule.
var ErrWrongEffects = errors.New("the recorded effects are not those of the rule")

// newestState implements rule.State.
type newestState struct{ ledger *Ledger }

func (s newestState) GetAccount(address common.Address) (uint256.Int, uint64) {
	var account Account
	if index, exists := s.ledger.accounts.findAccount(&address); exists {
		s.ledger.readNewestAccount(index, &account)
	}
	return account.Balance, account.Nonce
}

func (s newestState) GetRecord(key effects.Key) effects.Record {
	return s.ledger.records.getNewest(&key)
}

// Check returns the error that Execute would return, and changes nothing.
func (l *Ledger) Check(payment *chain.Payment) error {
	defer runtime.KeepAlive(l)
	_, err := l.runRule(new(rule.Executor), payment)
	return err
}

// Execute validates a parsed payment whose signers are set, and applies its effects in the block of the last
// SelectBlock. It sets payment.Effects unless the payment is a plain transfer. A refusal is a *RefusalError and changes
// nothing.
func (l *Ledger) Execute(payment *chain.Payment) error {
	return l.ExecuteWithHints(payment, AccountHints{})
}

// ExecuteWithHints is Execute, and is faster if hints is the result of a Prefetch for payment.
func (l *Ledger) ExecuteWithHints(payment *chain.Payment, hints AccountHints) error {
	defer runtime.KeepAlive(l)
	if l.isValidPlainTransfer(payment, &hints) {
		fee := l.block.ComputeFee(payment.GasUsed)
		if l.tryApplyTransfer(&plainTransfer{&payment.Sender, &payment.To, payment.Nonce, &payment.Value, &fee}, hints) {
			return nil
		}
	} else {
		computed, err := l.runRule(&l.executor, payment)
		if err != nil {
			return err
		}
		payment.Effects = computed
	}
	if err := l.applyEffects(payment.GetEffects(&l.effectsBuffer), hints); err != nil {
		panic(err)
	}
	return nil
}

// isValidPlainTransfer spares nearly every plain transfer the rule, which accepts all that it accepts. It corrects
// hints.sender.
func (l *Ledger) isValidPlainTransfer(payment *chain.Payment, hints *AccountHints) bool {
	if payment.Effects != nil || !l.block.IsPlainTransfer(payment) {
		return false
	}
	index, exists := l.accounts.findHintedAccount(&payment.Sender, hints.sender)
	if !exists {
		return false
	}
	hints.sender = index
	var sender Account
	l.readNewestAccount(index, &sender)
	cost := l.block.ComputeFee(payment.GasUsed)
	_, isOverflow := cost.AddOverflow(&cost, &payment.Value)
	isFunded := !isOverflow && !sender.Balance.Lt(&cost) && !l.block.LacksMinimumBalance(&sender.Balance)
	return isFunded && payment.Nonce == sender.Nonce && payment.FeeCap >= l.block.BaseFee &&
		!l.records.mayBeFrozen(&payment.Sender) && !l.records.mayBeFrozen(&payment.To) &&
		l.notices.getRejection(&payment.Hash) == ""
}

// IsAheadOfNonce reports whether Execute is sure to return rule.ErrNonceTooHigh, for a sender that has a nonce or a
// balance. It runs no rule and allocates nothing, and is false for every envelope.
func (l *Ledger) IsAheadOfNonce(payment *chain.Payment, hints AccountHints) bool {
	defer runtime.KeepAlive(l)
	index, exists := l.accounts.findHintedAccount(&payment.Sender, hints.sender)
	if !exists || payment.Envelope != nil {
		return false
	}
	sender := &l.accounts.getRecord(index).Account
	if payment.Nonce <= sender.Nonce || sender.Nonce == 0 && sender.Balance.IsZero() {
		return false
	}
	return payment.FeeCap >= l.block.BaseFee && !isSameAddress(&payment.Sender, &contract.HoldsAddress) &&
		l.notices.getRejection(&payment.Hash) == ""
}

func (l *Ledger) prepareExecutor(executor *rule.Executor) {
	executor.State = newestState{l}
	executor.Block = l.block
	executor.HasNoFrozenAccount = l.records.frozenFilter == nil
}

func (l *Ledger) runRule(executor *rule.Executor, payment *chain.Payment) (*effects.Effects, error) {
	if payment.Effects != nil && l.block.IsPlainTransfer(payment) {
		// A batch keeps no receiver or value of such a payment, so the rule would take it for another one.
		panic(fmt.Sprintf("payment %s is from a batch, expected a parsed one", payment.Hash))
	}
	l.prepareExecutor(executor)
	computed, err := executor.ComputeEffects(payment)
	rejection := l.notices.getRejection(&payment.Hash)
	isIntentRejected := payment.Envelope != nil && len(l.notices.rejectedHashes[payment.Envelope.IntentID]) > 0
	if rejection == "" && !isIntentRejected {
		return computed, err
	}
	if cause, isRefusal := errors.AsType[*RefusalError](err); isRefusal && payment.Envelope != nil && cause.IsSpent() {
		// The intent may have executed with any hash. This reason makes the gateway look for it.
		cause.Rejection = rejection
		return nil, cause
	}
	refusal := &RefusalError{Reason: ErrRejected, Rejection: rejection, Nonce: payment.Nonce, Value: payment.Value}
	if rejection == "" {
		refusal.Reason = fmt.Errorf("%w: the intent %s has a rejection notice",
			rule.ErrIntentRejected, payment.Envelope.IntentID)
	}
	refusal.Balance, refusal.ExpectedNonce = executor.State.GetAccount(payment.Sender)
	return nil, refusal
}

// BoundRecordBytes returns at least chain.GetBatchRecordBytes of a parsed payment after its Execute.
func (l *Ledger) BoundRecordBytes(payment *chain.Payment) int {
	if l.block.IsPlainTransfer(payment) {
		return chain.GetBatchRecordBytes(payment)
	}
	return chain.MaxBatchRecordOverheadBytes + l.block.BoundRecordBytes(payment)
}

// HasDueHolds reports whether ExpireHold may have work to do in a block with that timestamp.
func (l *Ledger) HasDueHolds(timestamp uint64) bool {
	_, _, isDue := l.records.timers.getFirst(timestamp)
	return isDue
}

// ExpireHold executes and returns the payment that ends the first hold whose expiresAt the selected block has reached.
// It returns nil if there is none, or if it has only skipped some that have ended. Only a quorum's leader may call it.
func (l *Ledger) ExpireHold() *chain.Payment {
	defer runtime.KeepAlive(l)
	key, isDue := l.findDueTimer(maxDroppedTimerCount)
	if !isDue {
		return nil
	}
	l.prepareExecutor(&l.executor)
	payment := l.executor.NewExpiry(key)
	if err := l.Execute(payment); err != nil {
		panic(fmt.Errorf("expire the hold of the timer %x: %w", key, err))
	}
	return payment
}

// ExecuteEntry is ApplyEntry for an audit: it trusts no effects, and executes each payment. It takes the signers from
// the batch.
func (l *Ledger) ExecuteEntry(entry *chain.Entry) (Version, error) {
	return l.processEntry(entry, func(recorded *chain.Payment, hints AccountHints) error {
		if entry.Solo && rule.IsExpiry(recorded) {
			return fmt.Errorf("%w: a solo epoch expires a hold", ErrWrongEffects)
		}
		return l.executeRecorded(recorded, hints)
	})
}

func (l *Ledger) executeRecorded(recorded *chain.Payment, hints AccountHints) error {
	parsed := *recorded
	if recorded.Effects != nil {
		if err := parsed.Decode(recorded.Raw); err != nil {
			return fmt.Errorf("%w: %w", ErrWrongEffects, err)
		}
		parsed.SetSigners(recorded.Sender, recorded.Effects.FeePayer)
	}
	if err := l.ExecuteWithHints(&parsed, hints); err != nil {
		return err
	}
	if parsed.Effects != recorded.Effects && !reflect.DeepEqual(parsed.Effects, recorded.Effects) {
		return fmt.Errorf("%w: %+v, expected %+v", ErrWrongEffects, recorded.Effects, parsed.Effects)
	}
	return nil
}
