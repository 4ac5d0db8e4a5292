package statefiles

import (
	"context"
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

var (
	benchmarkWalletCount = flag.Uint64("wallets", 20_000_000, "`number` of wallets of BenchmarkRestartAfterPeakLoad")
	omitsDeltas          = flag.Bool("no-deltas", false, "make BenchmarkRestartAfterPeakLoad save only snapshots")
)

const (
	benchmarkBatchLength = 1000
	benchmarkBatchPeriod = 2 * time.Millisecond
	batchesPerBlock      = 500
	paymentsPerBlock     = batchesPerBlock * benchmarkBatchLength
)

// peakLoad runs uniform payments on a ledger, and is the source of its files.
type peakLoad struct {
	b        *testing.B
	files    *Files
	writer   *history.BlockWriter
	executed *execution.Chain
	reader   *execution.Reader
	random   *rand.Rand
	nonces   []uint8
	payments []*chain.Payment
	// snapshotBytes counts the bytes of the first snapshot, which is never finished.
	snapshotBytes  atomic.Int64
	isWritingDelta atomic.Bool
}

func makeWalletAddress(index uint64) (address common.Address) {
	binary.LittleEndian.PutUint64(address[:], (index+1)*0x9e3779b97f4a7c15)
	return address
}

// WriteSnapshot keeps the pace of a stored snapshot, but spares the disk its bytes.
func (p *peakLoad) WriteSnapshot(io.Writer) (*chain.Entry, error) {
	writer := diskio.LimitWriter(p.b.Context(), io.Discard, p.files.writeLimiter)
	return p.reader.WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
		if p.snapshotBytes.Add(int64(len(data))) >= p.files.genesisBytes {
			return 0, context.Canceled
		}
		return writer.Write(data)
	}))
}

func (p *peakLoad) WriteDelta(writer io.Writer, previous *ledger.Delta) (*ledger.Delta, error) {
	p.isWritingDelta.Store(true)
	defer p.isWritingDelta.Store(false)
	return p.reader.WriteDelta(writer, previous)
}

// executeBatch draws new payments and executes them.
func (p *peakLoad) executeBatch() {
	for _, payment := range p.payments {
		sender := p.random.Uint64N(*benchmarkWalletCount)
		payment.Sender, payment.Nonce = makeWalletAddress(sender), uint64(p.nonces[sender])
		payment.To = makeWalletAddress(p.random.Uint64N(*benchmarkWalletCount))
		p.nonces[sender]++
	}
	accounts := p.executed.Ledger()
	for group := range slices.Chunk(p.payments, ledger.PrefetchPaymentCount) {
		hints := accounts.Prefetch(group)
		for offset, payment := range group {
			if err := accounts.ExecuteWithHints(payment, hints[offset]); err != nil {
				p.b.Fatal(err)
			}
		}
	}
	accounts.Checkpoint()
}

func (p *peakLoad) sealBlock() *chain.Block {
	parameters := &chain.SealParameters{Genesis: p.files.options.Genesis, Parent: p.executed.Final().Seal()}
	seal := chain.NewSeal(chain.NewChildHeader(p.executed.Head(), chain.KindSeal), parameters, chain.NullSigner{})
	p.executed.Extend(seal)
	block := p.executed.Finalize(seal)[0]
	p.executed.Release(seal.Sequence)
	return block
}

func (p *peakLoad) storeBlock(block *chain.Block) {
	require.NoError(p.b, p.writer.Append(p.b.Context(), block))
	require.NoError(p.b, p.writer.Commit())
	p.files.replayCost.Add(paymentsPerBlock)
	p.files.deltaCost.Add(paymentsPerBlock)
	p.files.Height.Store(block.Number())
	p.files.Progress.Notify()
}

// runUntilSnapshotEnds keeps the rate until the first snapshot would be committed, which is the worst moment for a
// crash. It stores blocks without their payments, to spare the disk. It reports the delays of the batches from their
// schedule, and returns the most blocks that no delta covered at one time.
func (p *peakLoad) runUntilSnapshotEnds() (maxUncoveredCount int64) {
	ctx, cancel := context.WithCancel(p.b.Context())
	blocks := make(chan *chain.Block, 16)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer close(blocks)
	tasks.Go(func() {
		p.files.RepeatTask(ctx, "snapshot", func(ctx context.Context) error { return p.files.SaveSnapshotIfDue(ctx, p) })
	})
	if !*omitsDeltas {
		tasks.Go(func() { p.files.RunDeltas(ctx, p) })
	}
	tasks.Go(func() {
		for block := range blocks {
			p.storeBlock(block)
		}
	})
	delays := map[string][]time.Duration{}
	for due := time.Now(); p.snapshotBytes.Load() < p.files.genesisBytes; blocks <- p.sealBlock() {
		for range batchesPerBlock {
			due = due.Add(benchmarkBatchPeriod)
			// A sleep would add the timer's millisecond.
			for time.Now().Before(due) {
			}
			p.executeBatch()
			phase := "idle"
			if p.snapshotBytes.Load() > 0 {
				phase = "snapshot"
			} else if p.isWritingDelta.Load() {
				phase = "delta"
			}
			delays[phase] = append(delays[phase], time.Since(due))
		}
		maxUncoveredCount = max(maxUncoveredCount, p.files.deltaCost.Load()/paymentsPerBlock+1)
	}
	for phase, sorted := range delays {
		slices.Sort(sorted)
		p.b.ReportMetric(sorted[len(sorted)/2].Seconds()*1000, phase+"-p50-ms")
		p.b.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1000, phase+"-p99-ms")
	}
	return maxUncoveredCount
}

// storeWholeBlock stores a block with its payments.
func (p *peakLoad) storeWholeBlock() {
	signature := new(big.Int).Lsh(big.NewInt(1), 255)
	var accumulator chain.Accumulator
	for range batchesPerBlock {
		p.executeBatch()
		for _, payment := range p.payments {
			payment.Raw = chain.MustEncodeRLP([]any{
				payment.Nonce, payment.FeeCap, payment.GasUsed, payment.To, &payment.Value, "", uint64(1), signature, signature,
			})
		}
		header := chain.NewChildHeader(p.executed.Head(), chain.KindBatch)
		p.executed.Extend(chain.NewBatch(header, p.payments, &accumulator, chain.NullSigner{}))
	}
	p.storeBlock(p.sealBlock())
}

func writeBenchmarkGenesis(b *testing.B, options Options) {
	accounts := ledger.New(options.Genesis)
	defer accounts.Close()
	balance := uint256.MustFromDecimal("1000000000000000000000")
	for index := range *benchmarkWalletCount {
		if err := accounts.Fund(makeWalletAddress(index), balance); err != nil {
			b.Fatal(err)
		}
	}
	file, err := diskio.CreateUncachedPendingFile(filepath.Dir(options.GenesisAccountsFile), diskio.BulkChunkBytes)
	require.NoError(b, err)
	defer file.Discard()
	require.NoError(b, accounts.WriteSnapshot(file, options.Genesis.BuildSeal(), accounts.Checkpoint()))
	require.NoError(b, file.Commit(filepath.Base(options.GenesisAccountsFile)))
}

func restoreFiles(b *testing.B, options Options) (*Files, *execution.Chain) {
	files, err := Open(options)
	require.NoError(b, err)
	accounts, seal, err := files.Restore(b.Context())
	require.NoError(b, err)
	return files, execution.NewChain(accounts, seal)
}

// checksumAndClose returns the checksum of all accounts, and frees the memory.
func checksumAndClose(executed *execution.Chain) uint32 {
	checksum := diskio.NewChecksum()
	for index := range executed.Ledger().AccountCount() {
		address, account := executed.Ledger().GetAccountByIndex(index)
		_, _ = checksum.Write(ledger.AppendAccount(nil, &address, &account))
	}
	executed.Ledger().Close()
	debug.FreeOSMemory()
	return checksum.Sum32()
}

// BenchmarkRestartAfterPeakLoad runs 500,000 payments a second, and times three starts from the files of the worst
// moment, none of which is in the page cache. Run it with -benchtime 1x. journal/snapshot-deltas.md has the results.
func BenchmarkRestartAfterPeakLoad(b *testing.B) {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	options := Options{
		Directory: b.TempDir(), Genesis: genesis, GenesisAccountsFile: filepath.Join(b.TempDir(), "accounts"),
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	writeBenchmarkGenesis(b, options)
	load := &peakLoad{b: b, random: rand.New(rand.NewPCG(1, 0)), nonces: make([]uint8, *benchmarkWalletCount)}
	for range benchmarkBatchLength {
		load.payments = append(load.payments, &chain.Payment{Value: uint256.Int{1e9}, GasUsed: 21000, FeeCap: math.MaxUint64})
	}
	load.files, load.executed = restoreFiles(b, options)
	load.reader, load.writer = load.executed.Share(), load.files.Blocks.NewBulkWriter()
	uncoveredCount := load.runUntilSnapshotEnds()
	b.ReportMetric(float64(load.files.Height.Load()), "blocks")
	b.ReportMetric(float64(uncoveredCount), "replayed-blocks")
	if *omitsDeltas {
		return
	}
	require.NoError(b, load.files.saveDelta(b.Context(), load))
	for range uncoveredCount {
		load.storeWholeBlock()
	}
	require.NoError(b, load.writer.Finish(b.Context()))
	b.ReportMetric(float64(load.files.deltaBytes.Load())/1e6, "deltas-MB")
	expected := checksumAndClose(load.executed)
	var longest time.Duration
	for range 3 {
		start := time.Now()
		_, restored := restoreFiles(b, options)
		longest = max(longest, time.Since(start))
		require.Equal(b, expected, checksumAndClose(restored))
	}
	b.ReportMetric(longest.Seconds(), "longest-start-s")
	b.ReportMetric(0, "ns/op")
}
