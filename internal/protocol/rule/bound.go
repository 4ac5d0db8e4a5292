package rule

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// These bound the parts of the encoded effects. A transfer takes at most 100 bytes, and a write 62.
const (
	// maxBaseBytes covers the fixed fields, and the three writes of a nonce.
	maxBaseBytes     = 320
	maxTransferBytes = 100
	// maxAssetCallBytes covers two writes, and a transfer or an approval's event.
	maxAssetCallBytes = 320
	// maxOtherCallBytes covers the largest of the others, authorize, which has six writes, a transfer and an event.
	maxOtherCallBytes = 768
)

var moveFrozenFundsSelector = contract.Authority.Methods["moveFrozenFunds"].ID

// BoundRecordBytes returns at least the size of a parsed payment's transaction and its encoded effects together, on any
// state. A leader reserves that much of a block before it executes the payment.
func (b *Block) BoundRecordBytes(payment *chain.Payment) int {
	effectBytes := maxBaseBytes
	if payment.Envelope == nil {
		effectBytes += b.boundCallBytes(payment, &payment.To, payment.GetMemo())
	} else {
		for index := range payment.Envelope.Calls {
			call := &payment.Envelope.Calls[index]
			effectBytes += b.boundCallBytes(payment, &call.To, call.Input)
		}
	}
	return min(MaxRecordBytes, len(payment.Raw)+min(effectBytes, effects.MaxEncodedBytes))
}

func (b *Block) boundCallBytes(payment *chain.Payment, to *common.Address, input []byte) int {
	switch {
	case !b.IsReserved(to):
		return maxTransferBytes
	case effects.GetAssetNumber(to) != 0:
		return maxAssetCallBytes
	case payment.Sender == b.Authority && bytes.HasPrefix(input, moveFrozenFundsSelector):
		// It releases the holds of the frozen account.
		return effects.MaxEncodedBytes
	default:
		return maxOtherCallBytes
	}
}
