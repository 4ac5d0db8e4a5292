package walletapi

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// This file encodes the receipts and logs of payments that have explicit effects.

// Typical sizes of the encodings, for the capacity of buffers.
const (
	transferBytes = 160
	logBytes      = 704
)

var bloomBuilders = sync.Pool{New: func() any { return new(chain.BloomBuilder) }}

func estimateReceiptBytes(payment *chain.Payment) int {
	if payment.Effects == nil {
		return receiptBytes
	}
	return receiptBytes + (1+len(payment.Effects.Transfers))*transferBytes + payment.Effects.CountLogs()*logBytes
}

// appendVisibleReceipt is appendReceipt for a payment of any type.
func appendVisibleReceipt(buffer []byte, record *chainview.PaymentRecord, baseFee uint64, shown visibility) []byte {
	payment := record.Payment
	if payment.Effects == nil {
		return appendReceipt(buffer, record, baseFee)
	}
	target := selectTarget(payment, shown)
	buffer = appendData(buffer, `{"transactionHash":`, payment.Hash[:])
	buffer = append(append(buffer, `,"confirmation":"`...), record.Status...)
	buffer = appendSlot(append(buffer, `",`...), record.Slot)
	buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
	buffer = appendData(buffer, `,"from":`, payment.Sender[:])
	buffer = appendData(buffer, `,"to":`, target.To[:])
	buffer = appendQuantity(buffer, `,"type":`, uint64(payment.Type()))
	buffer = appendQuantity(buffer, `,"gasUsed":`, payment.GasUsed)
	buffer = appendQuantity(buffer, `,"cumulativeGasUsed":`, payment.CumulativeGasUsed)
	buffer = appendQuantity(buffer, `,"effectiveGasPrice":`, baseFee)
	buffer = appendData(buffer, `,"feePayer":`, payment.Effects.FeePayer[:])
	buffer = append(buffer, `,"transfers":`...)
	buffer = payment.Effects.AppendTransfersJSON(buffer, payment.Raw, shown.showsAddress)
	buffer = append(buffer, `,"status":"0x1","contractAddress":null,"logs":[`...)
	if payment.Effects.CountLogs() == 0 {
		return append(append(append(buffer, `],"logsBloom":`...), emptyBloom...), '}')
	}
	builder := bloomBuilders.Get().(*chain.BloomBuilder)
	defer bloomBuilders.Put(builder)
	for logIndex, log := range iterateVisibleLogs(payment, shown) {
		buffer = appendLog(appendSeparator(buffer), record, logIndex, log)
		builder.AddLog(&log)
	}
	bloom := builder.TakeBloom()
	return append(appendData(buffer, `],"logsBloom":`, bloom[:]), '}')
}

// selectTarget returns what the fields to, value and input show of a payment with explicit effects: its first call,
// or for a caller who may not read that, what the sender pays it, or else the first log that it may read.
func selectTarget(payment *chain.Payment, shown visibility) envelope.Call {
	if shown.showsAll {
		return payment.GetFirstCall()
	}
	if transfer := findPaymentToCaller(payment, shown); transfer != nil {
		return envelope.Call{To: transfer.To, Value: transfer.Value, Input: transfer.Memo.GetBytes(payment.Raw)}
	}
	for _, log := range iterateVisibleLogs(payment, shown) {
		return envelope.Call{To: log.Address}
	}
	return envelope.Call{To: payment.Sender}
}

func appendLog(buffer []byte, record *chainview.PaymentRecord, logIndex uint32, log effects.Log) []byte {
	buffer = appendData(buffer, `{"address":`, log.Address[:])
	buffer = append(buffer, `,"topics":[`...)
	for index := range log.Topics {
		buffer = appendData(appendSeparator(buffer), "", log.Topics[index][:])
	}
	buffer = appendData(buffer, `],"data":`, log.Data)
	buffer = appendSlot(append(buffer, ','), record.Slot)
	buffer = appendData(buffer, `,"blockHash":`, record.BlockHash[:])
	if record.BlockHash != (common.Hash{}) {
		buffer = appendQuantity(buffer, `,"blockTimestamp":`, record.BlockTime)
	}
	buffer = appendData(buffer, `,"transactionHash":`, record.Payment.Hash[:])
	buffer = appendQuantity(buffer, `,"logIndex":`, uint64(logIndex))
	return append(buffer, `,"removed":false}`...)
}
