package bench

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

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

func BenchmarkSignPlan(b *testing.B) {
	const paymentCount = 200_000
	for b.Loop() {
		buildSignedPlan(b, paymentCount, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
}
