package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"io/fs"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// The benchmarks run with -benchtime 1x. journal/history-index.md has the results.
const (
	benchmarkAccountCount = 2_000_000
	entriesPerBlock       = 1000
)

// syntheticChain builds blocks of Zipf transfers with random signatures, which the archive does not check.
type syntheticChain struct {
	genesis  *chain.Genesis
	accounts *ledger.Ledger
	options  Options
	random   *rand.Rand
	wallets  *rand.Zipf
	nonces   []uint64
	head     *chain.Entry
}

func getSyntheticAddress(index uint64) common.Address {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
	return common.Address(hash[:])
}

func newSyntheticChain(b *testing.B) *syntheticChain {
	genesis, random := chain.NewDefaultGenesis(), rand.New(rand.NewPCG(1, 0))
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	built := &syntheticChain{
		genesis: genesis, accounts: ledger.New(genesis), head: genesis.BuildSeal(),
		random: random, wallets: rand.NewZipf(random, 1.01, 10, benchmarkAccountCount-1), nonces: make([]uint64, benchmarkAccountCount),
		options: Options{
			Directory: b.TempDir(), Genesis: genesis, GenesisAccountsFile: filepath.Join(b.TempDir(), "accounts"),
			Logger: slog.New(slog.DiscardHandler), minSnapshotCost: 1 << 60,
		},
	}
	for index := range uint64(benchmarkAccountCount) {
		require.NoError(b, built.accounts.Fund(getSyntheticAddress(index), uint256.MustFromDecimal("1000000000000000000000000")))
	}
	built.accounts.Checkpoint()
	require.NoError(b, diskio.WriteFile(built.options.GenesisAccountsFile, func(file io.Writer) error {
		_, err := built.WriteSnapshot(file)
		return err
	}))
	return built
}

// WriteSnapshot writes the genesis accounts.
func (c *syntheticChain) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	seal := c.genesis.BuildSeal()
	return seal, c.accounts.WriteSnapshot(writer, seal, 0)
}

func (c *syntheticChain) buildPayment(b *testing.B) *chain.Payment {
	sender, signature := c.wallets.Uint64(), (&uint256.Int{c.random.Uint64(), c.random.Uint64(), c.random.Uint64(), c.random.Uint64()}).ToBig()
	raw, err := types.NewTx(&types.DynamicFeeTx{
		ChainID: big.NewInt(1234), Nonce: c.nonces[sender], To: new(getSyntheticAddress(c.wallets.Uint64())), Value: big.NewInt(1e9),
		Gas: 21000, GasFeeCap: big.NewInt(1e9), R: signature, S: signature,
	}).MarshalBinary()
	payment := new(chain.Payment)
	if err != nil || payment.Decode(raw) != nil {
		b.Fatal("payment does not decode")
	}
	payment.Sender = getSyntheticAddress(sender)
	c.nonces[sender]++
	return payment
}

func (c *syntheticChain) buildBlock(b *testing.B, paymentCount int) *chain.Block {
	block, parent := new(chain.Block), c.head.Seal()
	var accumulator chain.Accumulator
	for range entriesPerBlock {
		payments := make([]*chain.Payment, paymentCount/entriesPerBlock)
		for index := range payments {
			payments[index] = c.buildPayment(b)
		}
		c.head = chain.NewBatch(chain.NewChildHeader(c.head, chain.KindBatch), payments, &accumulator, chain.NullSigner{})
		block.Entries = append(block.Entries, c.head)
	}
	c.head = chain.NewSeal(chain.NewChildHeader(c.head, chain.KindSeal), &chain.SealParameters{Genesis: c.genesis, Parent: parent}, chain.NullSigner{})
	block.Entries = append(block.Entries, c.head)
	return block
}

// measure returns the wall time and the CPU time of the process during action.
func measure(action func()) (wallSeconds, cpuSeconds float64) {
	getCPUSeconds := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	runtime.GC()
	start, cpuStart := time.Now(), getCPUSeconds()
	action()
	return time.Since(start).Seconds(), getCPUSeconds() - cpuStart
}

// storeBlocks stores new blocks, and returns some of their payments and the time that the archive took.
func (c *syntheticChain) storeBlocks(b *testing.B, store *Store, blockCount, paymentsPerBlock int) (samples []chain.Payment, wallSeconds, cpuSeconds float64) {
	writer := store.blocks.NewWriter()
	defer writer.Close()
	for stored := 0; stored < blockCount; {
		var blocks []*chain.Block
		for ; stored < blockCount && len(blocks)*paymentsPerBlock < 300_000; stored++ {
			blocks = append(blocks, c.buildBlock(b, paymentsPerBlock))
			sample := blocks[len(blocks)-1].Entries[c.random.IntN(entriesPerBlock)].Payments()[0]
			sample.Raw = nil
			samples = append(samples, sample)
		}
		wall, cpu := measure(func() {
			for _, block := range blocks {
				store.Append(block)
				require.NoError(b, store.writeBlocks(b.Context(), writer, []*chain.Block{block}))
				require.NoError(b, store.index.Flush(b.Context()))
			}
		})
		wallSeconds, cpuSeconds = wallSeconds+wall, cpuSeconds+cpu
	}
	return samples, wallSeconds, cpuSeconds
}

func getDirectoryBytes(b *testing.B, directory string) (byteCount float64) {
	require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += float64(info.Size())
		}
		return err
	}))
	return byteCount
}

func BenchmarkPeakRate(b *testing.B) {
	const blockCount, paymentsPerBlock, lookupCount = 40, 100_000, 2000
	synthetic := newSyntheticChain(b)
	store, err := Open(synthetic.options)
	require.NoError(b, err)
	defer store.Close()
	samples, wallSeconds, cpuSeconds := synthetic.storeBlocks(b, store, blockCount, paymentsPerBlock)
	b.ReportMetric(blockCount*paymentsPerBlock/wallSeconds, "payments/s")
	b.ReportMetric(cpuSeconds*1e6/blockCount/paymentsPerBlock, "write-cpu-µs/payment")

	for name, lookUp := range map[string]func(sample *chain.Payment){
		"hit": func(sample *chain.Payment) {
			location, err := store.FindPayment(b.Context(), sample.Hash, blockCount)
			require.True(b, err == nil && location != nil)
		},
		"miss": func(*chain.Payment) {
			location, err := store.FindPayment(b.Context(), common.Hash(binary.BigEndian.AppendUint64(make([]byte, 0, 32), rand.Uint64())[:32]), blockCount)
			require.True(b, err == nil && location == nil)
		},
	} {
		wallSeconds, _ := measure(func() {
			for index := range lookupCount {
				lookUp(&samples[index%len(samples)])
			}
		})
		b.ReportMetric(wallSeconds*1e6/lookupCount, "µs/"+name)
	}
	_, cpuSeconds = measure(func() { require.NoError(b, store.mergeIndexFiles(b.Context(), history.MergeLane{})) })
	b.ReportMetric(cpuSeconds*1e6/blockCount/paymentsPerBlock, "merge-cpu-µs/payment")
	for _, name := range []string{datadir.BlocksName, datadir.IndexName} {
		b.ReportMetric(getDirectoryBytes(b, store.getPath(name))/blockCount/paymentsPerBlock, name+"-B/payment")
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkRejoin restores 2 million accounts and the longest replay at 3,000 payments per second.
func BenchmarkRejoin(b *testing.B) {
	const paymentsPerBlock, gatewayCount = 3000, 12
	const blockCount = statefiles.DefaultMinSnapshotCost / (paymentsPerBlock + statefiles.EntryReplayCost*entriesPerBlock + statefiles.BlockReplayCost)
	synthetic := newSyntheticChain(b)
	store, err := Open(synthetic.options)
	require.NoError(b, err)
	samples, _, cpuSeconds := synthetic.storeBlocks(b, store, blockCount, paymentsPerBlock)
	b.ReportMetric(cpuSeconds/blockCount, "write-cores")
	b.ReportMetric(getDirectoryBytes(b, store.getPath(datadir.BlocksName))/blockCount/paymentsPerBlock, "blocks-B/payment")
	require.NoError(b, store.Close())

	wallSeconds, cpuSeconds := measure(func() {
		store, err = Open(synthetic.options)
		require.NoError(b, err)
		_, seal, err := store.Restore(b.Context())
		require.NoError(b, err)
		require.Equal(b, synthetic.head.Hash, seal.Hash)
	})
	defer store.Close()
	b.ReportMetric(wallSeconds, "restart-s")
	b.ReportMetric(cpuSeconds, "restart-cpu-s")
	require.NoError(b, store.reindex(b.Context()))

	var endpoints []archiveapi.Endpoint
	for range membership.DefaultSize {
		server := httptest.NewTLSServer(archiveserver.NewHandler(store, synthetic))
		defer server.Close()
		server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = archiveclient.ClientLookupLimits.MaxConcurrent * gatewayCount
		endpoints = append(endpoints, archiveapi.Endpoint{Client: server.Client(), BaseURL: server.URL})
	}
	runGateways := func(producers []archiveapi.Endpoint, run func(*archiveclient.Client) error) {
		var group errgroup.Group
		for range gatewayCount {
			group.Go(func() error {
				return run(archiveclient.New(archiveclient.Options{Genesis: synthetic.genesis, Producers: producers}))
			})
		}
		require.NoError(b, group.Wait())
	}
	wallSeconds, _ = measure(func() {
		runGateways(endpoints, func(client *archiveclient.Client) error {
			return client.ReadSnapshot(b.Context(), 0, func(body io.Reader) error {
				_, _, err := ledger.ReadSnapshot(body, synthetic.genesis)
				return err
			})
		})
	})
	b.ReportMetric(wallSeconds, "12-snapshots-s")

	var servedCount atomic.Int64
	wallSeconds, _ = measure(func() {
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
		defer cancel()
		runGateways(endpoints[:1], func(client *archiveclient.Client) error {
			var group sync.WaitGroup
			for _, sample := range samples[:16] {
				group.Go(func() {
					for ctx.Err() == nil {
						if location, _ := client.FindPayment(ctx, sample.Hash, blockCount); location != nil {
							servedCount.Add(1)
						}
					}
				})
			}
			group.Wait()
			return nil
		})
	})
	b.ReportMetric(float64(servedCount.Load())/wallSeconds, "flood-lookups/s")
	b.ReportMetric(0, "ns/op")
}
