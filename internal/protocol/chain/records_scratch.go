package chain

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// decodeInto is Decode for a row with that hash. Any Effects of payment are in the memory of buffer, unless that is nil.
func (t *RecordTable) decodeInto(row int, hash *common.Hash, payment *Payment, buffer *effects.Effects) {
	record := batchRecord{buffer: buffer}
	t.decodeRecord(row, &record)
	record.fillPayment(payment)
	payment.Hash = *hash
	payment.CumulativeGasUsed = t.rows[row].cumulativeGasUsed
	payment.Origin = t.GetOrigin(row)
}
