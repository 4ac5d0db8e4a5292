package rule_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The spare capacity of a transaction's memory must change nothing.
func TestRecordedMemoFollowsTheProtocolVersion(t *testing.T) {
	memo, signatureS := common.Hash{'o', 'r', 'd', 'e', 'r'}, common.Hash{0x11, 31: 0x22}
	input := newCall(dollar, "transferWithMemo", bob, 1, memo).Input
	one, r, s := big.NewInt(1), big.NewInt(7), signatureS.Big()
	for version, recorded := range map[chain.ProtocolVersion]common.Hash{2: signatureS, 3: memo} {
		for _, spareBytes := range []int{0, 500} {
			c := newTestChain(t, func(genesis *chain.Genesis) { genesis.SetProtocolVersion(version) })
			c.createDollar(100)
			id := new(big.Int).SetUint64(c.genesis.ChainID)
			legacyV := new(big.Int).SetUint64(35 + 2*c.genesis.ChainID)
			for _, fields := range []types.TxData{
				&types.LegacyTx{Nonce: 1, GasPrice: one, Gas: 1e5, To: &dollar, Data: input, V: legacyV, R: r, S: s},
				&types.AccessListTx{ChainID: id, Nonce: 2, GasPrice: one, Gas: 1e5, To: &dollar, Data: input, R: r, S: s},
				&types.DynamicFeeTx{ChainID: id, Nonce: 3, GasFeeCap: one, Gas: 1e5, To: &dollar, Data: input, R: r, S: s},
			} {
				raw, err := types.NewTx(fields).MarshalBinary()
				require.NoError(t, err)
				payment, err := chain.ParsePayment(c.genesis, slices.Grow(slices.Clip(raw), spareBytes))
				require.NoError(t, err)
				payment.Sender = alice
				require.NoError(t, c.ledger.Execute(payment))

				transfer := &payment.Effects.Transfers[0]
				require.Equal(t, recorded[:], transfer.Memo.GetBytes(raw), "version %d", version)
				require.Equal(t, memo[:], transfer.GetMemo(raw))
				var shown, committed effects.Log
				for log := range payment.Effects.Logs(raw) {
					shown = log
				}
				for log := range payment.Effects.CommittedLogs(raw) {
					committed = log
				}
				require.Equal(t, memo, shown.Topics[3])
				require.Equal(t, recorded, committed.Topics[3])
			}
		}
	}
}
