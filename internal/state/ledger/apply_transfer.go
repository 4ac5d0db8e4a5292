package ledger

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// plainTransfer is what the ledger reads of a payment without effects.
type plainTransfer struct {
	sender, receiver *common.Address
	nonce            uint64
	value, fee       *uint256.Int
}

// tryApplyBareTransfer is tryApplyTransfer for a row of a batch. fee is that of a bare transfer.
func (l *Ledger) tryApplyBareTransfer(records *chain.RecordTable, row int, hints AccountHints, fee *uint256.Int) bool {
	var value uint256.Int
	nonce, isBare := records.GetBareTransfer(row, &value)
	sender, receiver := records.GetParties(row)
	return isBare && l.tryApplyTransfer(&plainTransfer{sender, receiver, nonce, &value, fee}, hints)
}

// tryApplyTransfer is applyEffects for the most common payment, without building its effects: a valid transfer between
// two existing accounts, neither of which collects the fees. For any other it changes nothing and returns false.
func (l *Ledger) tryApplyTransfer(transfer *plainTransfer, hints AccountHints) bool {
	nonce, value, fee := transfer.nonce, transfer.value, transfer.fee
	feeIndex := l.fees.accountIndex
	isCommon := !value.IsZero() && max(hints.sender, hints.receiver) < l.accounts.count &&
		hints.sender != hints.receiver &&
		feeIndex != noAccountIndex && hints.sender != feeIndex && hints.receiver != feeIndex
	if !isCommon {
		return false
	}
	var debit uint256.Int
	senderAddress, receiverAddress := transfer.sender, transfer.receiver
	senderRecord, receiverRecord := l.accounts.getRecord(hints.sender), l.accounts.getRecord(hints.receiver)
	if !isSameAddress(&senderRecord.address, senderAddress) ||
		!isSameAddress(&receiverRecord.address, receiverAddress) {
		return false
	}
	sender, receiver := Account{Nonce: nonce + 1}, Account{Nonce: receiverRecord.Nonce}
	_, isTooLarge := debit.AddOverflow(value, fee)
	_, isUnfunded := sender.Balance.SubOverflow(&senderRecord.Balance, &debit)
	if isTooLarge || isUnfunded || senderRecord.Nonce != nonce || sender.Nonce == 0 {
		return false
	}
	receiver.Balance.Add(&receiverRecord.Balance, value)
	l.writeAccount(hints.receiver, false, &receiver)
	l.writeAccount(hints.sender, false, &sender)
	l.collectFee(fee)
	return true
}
