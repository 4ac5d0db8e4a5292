package postgres

import (
	"encoding/binary"
	"flag"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
)

var benchmarkWalletCount = flag.Int("wallets", 2_000_000, "wallets of BenchmarkOpeningBalances")

// BenchmarkOpeningBalances times the first start of an export, without reading the file, and then get_balances.
func BenchmarkOpeningBalances(b *testing.B) {
	network := chainfixture.NewNetwork(1)
	accounts, random := ledger.New(network.Genesis), rand.NewChaCha8([32]byte{})
	network.Genesis.TotalSupply.Clear()
	for range *benchmarkWalletCount {
		var address common.Address
		binary.BigEndian.PutUint64(address[:], random.Uint64())
		binary.BigEndian.PutUint64(address[8:], random.Uint64())
		if err := accounts.Fund(address, allocation.GetDevnetBalance()); err != nil {
			b.Fatal(err)
		}
		network.Genesis.TotalSupply.Add(network.Genesis.TotalSupply, allocation.GetDevnetBalance())
	}
	network.Genesis.State = new(commitment.ComputeLattice(accounts))[:]
	node := fakenode.Start(b, network, fakenode.Chain{Blocks: make([]*chain.Block, 1)})
	url := pgtest.Start(b).CreateDatabase(b)
	b.ResetTimer()
	require.NoError(b, Run(b.Context(), Options{
		DatabaseURL: url, Source: fakenode.OpenSource(b, 0, node), Logger: fakenode.NewLogger(b),
		LastBlock:    new(uint64),
		ReadAccounts: func() (*ledger.Ledger, error) { return accounts, nil },
	}))
	b.StopTimer()
	b.Log("loaded in", b.Elapsed())
	connection, startTime := pgtest.Connect(b, url), time.Now()
	require.Equal(b, []int{*benchmarkWalletCount},
		pgtest.QueryColumn[int](b, connection, "SELECT count(*) FROM zanzibar.get_balances(0)"))
	b.ReportMetric(time.Since(startTime).Seconds(), "s/query")
	size := pgtest.QueryColumn[float64](b, connection, "SELECT pg_database_size(current_database())")[0]
	b.ReportMetric(size/float64(*benchmarkWalletCount), "B/wallet")
}

// BenchmarkLargeBlocks times the export of blocks of 100,000 payments, whose node runs in the same process.
func BenchmarkLargeBlocks(b *testing.B) {
	const blockCount, batchesPerBlock, batchLength = 8, 100, 1000
	network := chainfixture.NewNetwork(1)
	batches := make([][]*chain.Payment, blockCount*batchesPerBlock)
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	for index := range uint64(len(batches)) {
		signing.Go(func() error {
			sender, firstNonce := index%chainfixture.WalletCount, index/chainfixture.WalletCount*batchLength
			for nonce := firstNonce; nonce < firstNonce+batchLength; nonce++ {
				receiver := common.BigToAddress(new(big.Int).SetUint64(rand.Uint64()))
				batches[index] = append(batches[index], network.SignPayment(sender, nonce, receiver, 1, nil))
			}
			return nil
		})
	}
	require.NoError(b, signing.Wait())
	branch := network.NewBranch()
	for block := range slices.Chunk(batches, batchesPerBlock) {
		for _, batch := range block {
			branch.AddPayments(batch...)
		}
		branch.Seal()
	}
	node := fakenode.Start(b, network, fakenode.Chain{Blocks: branch.Blocks})
	url := pgtest.Start(b).CreateDatabase(b)
	b.ResetTimer()
	require.NoError(b, Run(b.Context(), Options{
		DatabaseURL: url, Source: fakenode.OpenSource(b, 0, node), Logger: fakenode.NewLogger(b),
		LastBlock:    new(uint64(blockCount)),
		ReadAccounts: func() (*ledger.Ledger, error) { return network.CloneAccounts(), nil },
	}))
	b.StopTimer()
	const paymentCount = blockCount * batchesPerBlock * batchLength
	require.Equal(b, []int{paymentCount},
		pgtest.QueryColumn[int](b, pgtest.Connect(b, url), "SELECT count(*) FROM zanzibar.transfers"))
	b.ReportMetric(paymentCount/b.Elapsed().Seconds(), "payments/s")
}
