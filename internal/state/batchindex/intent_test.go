package batchindex

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestPaymentIsFoundByItsIntentID(t *testing.T) {
	raw, intentID := []byte{0x7f, 1}, common.Hash{7}
	payment := &chain.Payment{Raw: raw, Hash: chain.ComputeKeccak(raw), Effects: &effects.Effects{IntentID: intentID}}
	list := &List{Batches: []*chain.Entry{chainfixture.NewNetwork(1).NewBranch().AddPayments(payment)}}
	var index Index
	require.Equal(t, payment.Hash, index.FindPayment(list, intentID).Hash)
	require.Nil(t, index.FindPayment(&List{}, intentID))
}
