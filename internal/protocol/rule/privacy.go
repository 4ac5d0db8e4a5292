package rule

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// A refusal is free and leaves no trace, so one that depended on another account's funds would let a spender or the
// authority read them. Such a failure is therefore deferred: the calls continue as if they had the funds, and every
// other failure comes first. A payment that reaches the deferred one would otherwise have executed. A failed debit
// also takes the time of any other.

// errOtherFunds names no call, account or amount, which would show which of several debits has failed.
var errOtherFunds = fmt.Errorf("%w: the calls do not fit the funds of another account", ErrInsufficientFunds)

// deferral is the part of an overlay that depends on the funds of other accounts than the sender.
type deferral struct {
	// debitedAccounts are those other accounts.
	debitedAccounts []common.Address
	// hasMovedFrozenFunds is set once the sender's own balance may include an amount that it has not signed.
	hasMovedFrozenFunds bool
	// deferredError is the first failure that depends on debitedAccounts.
	deferredError error
	// failedDebit is the memory of a deferredError from deferFundsError.
	failedDebit fundsError
}

func (d *deferral) deferError(err error) {
	if d.deferredError == nil {
		d.deferredError = err
	}
}

// deferFundsError is deferError without an allocation.
func (d *deferral) deferFundsError(failure *fundsError) {
	if d.deferredError == nil {
		d.failedDebit = *failure
		d.deferredError = &d.failedDebit
	}
}

// getReadableError returns the deferred failure, or nil unless isReadable is true of all that it depends on.
func (d *deferral) getReadableError(isReadable func(common.Address) bool) error {
	if slices.ContainsFunc(d.debitedAccounts, func(account common.Address) bool { return !isReadable(account) }) {
		return nil
	}
	return d.deferredError
}

// restrictedState is the part of a state that the caller of a query may read. All else reads as absent, so no answer
// can depend on it. A kind of record that GetRecord does not list is hidden from every caller.
type restrictedState struct {
	state      State
	isReadable func(common.Address) bool
}

// newQueryExecutor returns the executor of a call or a dry run of sender.
func newQueryExecutor(state State, block Block, sender common.Address, isReadable func(common.Address) bool) *Executor {
	x := &Executor{State: restrictedState{state, isReadable}, Block: block, isReadable: isReadable}
	x.begin(nil, sender)
	return x
}

// GetAccount implements State.
func (s restrictedState) GetAccount(address common.Address) (balance uint256.Int, nonce uint64) {
	if !s.isReadable(address) {
		return balance, 0
	}
	return s.state.GetAccount(address)
}

// GetRecord implements State.
func (s restrictedState) GetRecord(key effects.Key) effects.Record {
	switch key.GetKind() {
	case kindAssetCount, kindAssetTerms, kindAssetText, kindAssetSupply, effects.KindFrozen:
		return s.state.GetRecord(key)
	case kindKeyedNonce, kindAllowance, kindHoldTerms, kindHoldAmount:
		// These keys are hashes. Each has the sender as a party, unless getNonce, callAllowance or loadHold checks that.
		return s.state.GetRecord(key)
	case effects.KindTimer:
		timer := s.state.GetRecord(key)
		if s.isReadable(timer.Value.Bytes20()) {
			return timer
		}
	case effects.KindBalance, kindAllowanceCount, kindHoldSlot, kindHoldSlotMask, kindHoldIDCount:
		if s.isReadable(*key.GetAccount()) {
			return s.state.GetRecord(key)
		}
	}
	return effects.Record{}
}

// isHidden reports whether the executor serves a query whose caller may not read account.
func (x *Executor) isHidden(account *common.Address) bool {
	return x.isReadable != nil && !x.isReadable(*account)
}
