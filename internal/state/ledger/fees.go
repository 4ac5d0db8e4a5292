package ledger

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// noAccountIndex is the index of no account.
const noAccountIndex = math.MaxUint32

// blockFees holds the fee account of the selected block, and the fees of the open group of changes.
//
// The fee account is credited once for each group, or earlier if a payment reads or changes it. So every result, and
// the order in which accounts are created, equals that of a credit after each payment.
type blockFees struct {
	account common.Address
	// accountIndex is that of account, or noAccountIndex until a fee has been credited to it.
	accountIndex uint32
	// collected belongs to the balance of accountIndex, whose record lacks it. It is 0 at each checkpoint.
	collected uint256.Int
}

func (l *Ledger) setFeeAccount(account common.Address) {
	l.creditCollectedFees()
	if account != l.fees.account {
		l.fees.account = account
		l.fees.accountIndex = noAccountIndex
	}
}

func (l *Ledger) collectFee(fee *uint256.Int) {
	if l.fees.accountIndex != noAccountIndex {
		l.fees.collected.Add(&l.fees.collected, fee)
		return
	}
	l.creditAccount(&l.fees.account, 0, fee)
	if index, exists := l.accounts.findAccount(&l.fees.account); exists {
		l.fees.accountIndex = index
	}
}

func (l *Ledger) creditCollectedFees() {
	if l.fees.collected.IsZero() {
		return
	}
	var account Account
	l.readNewestAccount(l.fees.accountIndex, &account)
	l.writeAccount(l.fees.accountIndex, false, &account)
	l.fees.collected.Clear()
}

// discardCollectedFees is the part of a revert, which may also remove the fee account.
func (l *Ledger) discardCollectedFees() {
	l.fees.collected.Clear()
	l.fees.accountIndex = noAccountIndex
}

// readNewestAccount sets result to the value of an account after the open group of changes.
func (l *Ledger) readNewestAccount(index uint32, result *Account) {
	*result = l.accounts.getRecord(index).Account
	if index == l.fees.accountIndex {
		result.Balance.Add(&result.Balance, &l.fees.collected)
	}
}
