package chain

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

func TestEffectsOfPlainTransferFollowFromItsRecord(t *testing.T) {
	sender, receiver, one := common.Address{1}, common.Address{2}, uint64(1)
	payment := new(Payment)
	raw := MustEncodeRLP([]any{uint64(4), one, uint64(50_000), receiver, uint64(9), []byte("order 7"), one, one, one})
	require.NoError(t, payment.Decode(raw))
	payment.Sender = sender

	var buffer effects.Effects
	expected := effects.Effects{
		Sender: sender, NextNonce: 5, FeePayer: sender, GasUsed: payment.GasUsed,
		Transfers: []effects.Transfer{{From: sender, To: receiver, Value: uint256.Int{9}, Memo: payment.Memo}},
	}
	require.Equal(t, &expected, payment.GetEffects(&buffer))
	require.Equal(t, "order 7", string(buffer.Transfers[0].Memo.GetBytes(raw)))

	decoded := make([]effects.Effects, 1)
	batch := NewBatch(EntryHeader{Kind: KindBatch}, []*Payment{payment}, new(Accumulator), NullSigner{})
	require.NoError(t, batch.DecodeEffects(decoded))
	require.Equal(t, expected, decoded[0])

	require.Zero(t, testing.AllocsPerRun(10, func() {
		payment.GetEffects(&buffer)
		payment.HasParty(receiver)
	}))
}

func TestPartiesFollowExplicitEffects(t *testing.T) {
	payment := &Payment{Sender: common.Address{1}, To: common.Address{9}, Effects: &effects.Effects{
		Sender: common.Address{1}, FeePayer: common.Address{2},
		Transfers: []effects.Transfer{
			{From: common.Address{1}, To: common.Address{3}},
			{From: common.Address{4}, To: common.Address{5}},
		},
	}}
	require.Equal(t, []common.Address{{1}, {2}, {3}, {4}, {5}}, slices.Collect(payment.Parties()))
	require.False(t, payment.HasParty(payment.To))
}
