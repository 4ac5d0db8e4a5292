package rule

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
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
