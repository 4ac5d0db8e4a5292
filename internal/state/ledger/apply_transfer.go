package ledger

import (
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// tryApplyBareTransfer is applyEffects for the most common payment, without building its effects: a valid bare
// transfer between two existing accounts, neither of which collects the fees. For any other it changes nothing and
// returns false. fee is that of a bare transfer.
func (l *Ledger) tryApplyBareTransfer(records *chain.RecordTable, row int, hints accountHints, fee *uint256.Int) bool {
	var value, debit uint256.Int
	nonce, isBare := records.GetBareTransfer(row, &value)
	feeIndex := l.fees.accountIndex
	isCommon := isBare && !value.IsZero() && max(hints.sender, hints.receiver) < l.accounts.count &&
		hints.sender != hints.receiver && feeIndex != noAccountIndex && hints.sender != feeIndex && hints.receiver != feeIndex
	if !isCommon {
		return false
	}
	senderAddress, receiverAddress := records.GetParties(row)
	senderRecord, receiverRecord := l.accounts.getRecord(hints.sender), l.accounts.getRecord(hints.receiver)
	if !isSameAddress(&senderRecord.address, senderAddress) || !isSameAddress(&receiverRecord.address, receiverAddress) {
		return false
	}
	sender, receiver := Account{Nonce: nonce + 1}, Account{Nonce: receiverRecord.Nonce}
	_, isTooLarge := debit.AddOverflow(&value, fee)
	_, isUnfunded := sender.Balance.SubOverflow(&senderRecord.Balance, &debit)
	if isTooLarge || isUnfunded || senderRecord.Nonce != nonce || sender.Nonce == 0 {
		return false
	}
	receiver.Balance.Add(&receiverRecord.Balance, &value)
	l.writeAccount(hints.receiver, false, &receiver)
	l.writeAccount(hints.sender, false, &sender)
	l.collectFee(fee)
	return true
}
