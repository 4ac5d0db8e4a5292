package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The counts cover the shortcut for one transfer, more than one group of leaves, and several goroutines.
func TestLeavesOfManyTransfersMatchThoseThatProofsCompute(t *testing.T) {
	var payments []Payment
	var expected, actual Accumulator
	for number, transferCount := range []int{0, 1, 2, 50, 255, 256, leafGroupCount + 3, 700, 700} {
		payment := Payment{Raw: make([]byte, 100*number), Hash: common.Hash{byte(number)}, Effects: new(effects.Effects)}
		for index := range transferCount {
			transfer := effects.Transfer{To: common.Address{byte(index)}, Memo: effects.Span{Length: uint32(index % 3)}}
			payment.Effects.Transfers = append(payment.Effects.Transfers, transfer)
		}
		var transfers Accumulator
		for _, salted := range payment.ListSaltedTransfers() {
			transfers.Add(salted.ComputeLeaf())
		}
		expected.Add(ComputePaymentLeaf(payment.Hash, uint32(transferCount), transfers.Root()))
		payments = append(payments, payment)
	}
	actual.AddPayments(payments)
	require.Equal(t, expected.Root(), actual.Root())
}
