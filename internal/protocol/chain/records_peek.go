package chain

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// PaymentPeeker reads the payments of batches for the tries and the index, which keep none and need few fields. It
// leaves no decoded batch in memory. The zero value is ready, and serves one goroutine.
type PaymentPeeker struct {
	payment Payment
	effects effects.Effects
}

// CountRows returns the number of payments that a PaymentPeeker can read. It is 0 for any entry but a valid batch.
func (e *Entry) CountRows() int {
	if e.hasPayments.Load() {
		return len(e.payments)
	}
	return e.Records().Len()
}

// Peek returns the payment of a row, which is valid until the next call. If it has no Effects, only Raw, Hash, Sender,
// To and CumulativeGasUsed are sure to be right.
func (p *PaymentPeeker) Peek(batch *Entry, row int) *Payment {
	if batch.hasPayments.Load() {
		return &batch.payments[row]
	}
	table := batch.Records()
	location, hash := &table.rows[row], &table.Hashes()[row]
	if location.receiverOffset == 0 {
		table.decodeInto(row, hash, &p.payment, &p.effects)
		return &p.payment
	}
	record := table.encoded[location.offset:]
	p.payment.Raw = table.GetRaw(row)
	p.payment.Hash = *hash
	p.payment.Sender = common.Address(record)
	p.payment.To = common.Address(record[location.receiverOffset:])
	p.payment.CumulativeGasUsed = location.cumulativeGasUsed
	p.payment.Effects = nil
	return &p.payment
}
