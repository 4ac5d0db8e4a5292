package readerapi

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const maxOpenPayments = 10_000

// openPayment is a payment that a resuming reader has received and that is not final. A gateway that never saw it
// can name its void only from this.
type openPayment struct {
	hash common.Hash
	slot chain.Slot
}

// openPaymentJSON has those fields of an event that identify an openPayment.
type openPaymentJSON struct {
	Hash             *common.Hash    `json:"hash"`
	BlockNumber      *hexutil.Uint64 `json:"blockNumber"`
	TransactionIndex *hexutil.Uint64 `json:"transactionIndex"`
}

// parseOpenPayments returns the payments in chain order.
func parseOpenPayments(elements []openPaymentJSON) ([]openPayment, error) {
	if len(elements) > maxOpenPayments {
		return nil, newParamsError("openPayments has %d elements, expected at most %d", len(elements), maxOpenPayments)
	}
	payments := make([]openPayment, len(elements))
	for index, element := range elements {
		if element.Hash == nil || element.BlockNumber == nil || element.TransactionIndex == nil ||
			*element.TransactionIndex>>32 != 0 {
			return nil, newParamsError("openPayments[%d] needs the hash, blockNumber and transactionIndex of an event", index)
		}
		slot := chain.Slot{Block: uint64(*element.BlockNumber), Index: uint32(*element.TransactionIndex)}
		payments[index] = openPayment{hash: *element.Hash, slot: slot}
	}
	slices.SortFunc(payments, func(a, b openPayment) int { return a.slot.Compare(b.slot) })
	return payments, nil
}

// voidOpenPayments emits, newest first, a void for each open payment of the reader from start on, unless a notice
// names it. The events keep the position from, so the reader's list is what records their progress.
func (c *paymentCatchUp) voidOpenPayments(from position, start chain.Slot, named []voidedPayment) error {
	isNamed := make(map[common.Hash]bool, len(named))
	for _, voided := range named {
		isNamed[voided.payment.Hash] = true
	}
	for index, open := range slices.Backward(c.reader.openPayments) {
		if open.slot.Compare(start) < 0 {
			break
		}
		if open.slot.Compare(from.Head.getEnd()) < 0 && !isNamed[open.hash] {
			payload := newJSONEvent("payment", 0).addBytes("hash", open.hash[:]).addString("status", statusVoid).
				addQuantity("blockNumber", open.slot.Block).addQuantity("transactionIndex", uint64(open.slot.Index)).
				finish(c.cursors.formatCursor(from))
			if err := c.emit(event{payload: payload, after: from}); err != nil {
				return err
			}
		}
		c.reader.openPayments = c.reader.openPayments[:index]
	}
	return nil
}
