package bench

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

var testTerms = &feeTerms{chainID: big.NewInt(1337), feeCap: big.NewInt(1e9), tipCap: new(big.Int)}

func buildSignedPlan(tb testing.TB, paymentCount, memoBytes int) *plan {
	tb.Helper()
	workload := NewWorkload()
	workload.Seed, workload.Rate, workload.Duration, workload.WalletCount = 1, float64(paymentCount), time.Second, 1000
	workload.MemoBytes, workload.DuplicateShare = memoBytes, 0.1
	signed, keyring := buildPlan(workload, []uint8{0}), allocation.NewDevnetKeyring(paymentCount)
	addresses, err := signed.deriveAddresses(tb.Context(), keyring)
	require.NoError(tb, err)
	firstNonces := make([]uint32, len(signed.wallets))
	require.NoError(tb, signed.sign(tb.Context(), keyring, testTerms, addresses, firstNonces, func(int) {}))
	return signed
}

func TestGoEthereumRecoversTheSendersOfAPlan(t *testing.T) {
	for _, memoBytes := range []int{0, 300} {
		signed := buildSignedPlan(t, 1200, memoBytes)
		for index, payment := range signed.payments {
			var transaction types.Transaction
			require.NoError(t, transaction.UnmarshalBinary(signed.getSigned(uint32(index))))
			sender, err := types.Sender(types.NewLondonSigner(testTerms.chainID), &transaction)
			require.NoError(t, err)
			require.Equal(t, allocation.DeriveDevnetAddress(uint64(payment.Sender)), sender)
			receiver := signed.wallets[signed.transfers[index].receiver]
			require.Equal(t, allocation.DeriveDevnetAddress(uint64(receiver)), *transaction.To())
			require.Equal(t, payment.Hash, transaction.Hash())
			require.Len(t, transaction.Data(), memoBytes)
			if signed.transfers[index].isDuplicate {
				require.Equal(t, signed.payments[index-1].Hash, payment.Hash)
			}
		}
	}
}

func TestNodesParseThePaymentsOfAssetAndCalls(t *testing.T) {
	genesis := chain.NewDefaultGenesis()
	asset := effects.GetAssetAddress(1)
	for _, terms := range []feeTerms{{asset: asset}, {callCount: 1}, {callCount: 256}, {asset: asset, callCount: 256}} {
		terms.chainID, terms.feeCap, terms.tipCap = new(big.Int).SetUint64(genesis.ChainID), testTerms.feeCap, testTerms.tipCap
		workload := NewWorkload()
		workload.Seed, workload.Rate, workload.Duration, workload.WalletCount = 1, 100, time.Second, 1000
		workload.CallCount, workload.DuplicateShare, workload.UnfundedShare = terms.callCount, 0.1, 0.1
		signed, keyring := buildPlan(workload, []uint8{0}), allocation.NewDevnetKeyring(100)
		addresses, err := signed.deriveAddresses(t.Context(), keyring)
		require.NoError(t, err)
		require.NoError(t, signed.sign(t.Context(), keyring, &terms, addresses, make([]uint32, len(addresses)), func(int) {}))
		for index, planned := range signed.payments {
			payment, err := chain.ParsePayment(genesis, signed.getSigned(uint32(index)))
			require.NoError(t, err)
			require.NoError(t, payment.RecoverSender(genesis.ChainID))
			require.Equal(t, allocation.DeriveDevnetAddress(uint64(planned.Sender)), payment.Sender)
			require.Equal(t, planned.Hash, payment.Hash)
			require.Equal(t, terms.asset == asset, payment.To == asset)
			if terms.callCount > 0 {
				require.Len(t, payment.Envelope.Calls, terms.callCount)
			}
			if signed.transfers[index].isDuplicate {
				require.Equal(t, signed.payments[index-1].Hash, planned.Hash)
			}
		}
	}
}

func BenchmarkSignPlan(b *testing.B) {
	const paymentCount = 200_000
	for b.Loop() {
		buildSignedPlan(b, paymentCount, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
}
