package ledger

import (
	"flag"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"github.com/holiman/uint256"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

var scaleAccountCount = flag.Uint64("accounts", 20_000_000, "the number of accounts of BenchmarkLargeLedger")

// newLargeLedger is newFundedLedger on all cores, with the memory layout of a loaded snapshot.
func newLargeLedger(b *testing.B, accountCount uint64) *Ledger {
	ledger, pageLength := newFundedLedger(b, 0), int(recordsPerPage)
	table := &ledger.accounts
	table.count = uint32(accountCount)
	table.pages = allocateArrays[accountRecord]((int(accountCount)+pageLength-1)/pageLength, pageLength)
	table.allocateIndex(table.count)
	runInParallel(int(accountCount), pageLength, func(first, end int) {
		for index := first; index < end; index++ {
			record := table.getRecord(uint32(index))
			record.address = makeAddress(uint64(index))
			record.Balance.SetUint64(openingBalance)
		}
		if duplicate := table.indexShared(first, end, 0); duplicate != nil {
			b.Errorf("the address %s is a duplicate", duplicate.address)
		}
	})
	ledger.totalSupply.Mul(uint256.NewInt(openingBalance), uint256.NewInt(accountCount))
	return ledger
}

func measureResidentBytes(b *testing.B) int {
	debug.FreeOSMemory()
	process, err := procfs.Self()
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	return status.ResidentMemory()
}

// BenchmarkLargeLedger reports the memory of a shared ledger, and the time of one goroutine for a new plain transfer:
// to execute it as a leader, to apply it as a follower, and to read its sender's account.
func BenchmarkLargeLedger(b *testing.B) {
	const blockPaymentCount, batchLength = 500_000, 2000
	accountCount, emptyBytes := *scaleAccountCount, measureResidentBytes(b)
	ledger := newLargeLedger(b, accountCount)
	ledgerBytes := measureResidentBytes(b) - emptyBytes
	reader, random, nonces := ledger.Share(), rand.New(rand.NewPCG(1, 1)), map[uint64]uint64{}
	zipf := rand.NewZipf(random, 1.1, 1, accountCount-1)
	executeBatch := func(batch *chain.Entry) {
		payments := batch.Payments()
		for len(payments) > 0 {
			group := make([]*chain.Payment, 0, PrefetchPaymentCount)
			for index := range min(cap(group), len(payments)) {
				group = append(group, &payments[index])
			}
			hints := ledger.Prefetch(group)
			for index, payment := range group {
				if err := ledger.ExecuteWithHints(payment, hints[index]); err != nil {
					b.Fatal(err)
				}
			}
			payments = payments[len(group):]
		}
		ledger.Checkpoint()
	}
	applyBatch := func(batch *chain.Entry) {
		_, err := ledger.ApplyEntry(batch)
		require.NoError(b, err)
	}
	// measureBlock returns the time of process for the batches of a new block, and the time of reading their senders.
	measureBlock := func(drawAccount func() uint64, process func(*chain.Entry)) (writeTime, readTime time.Duration) {
		batches := makeBatches(blockPaymentCount, batchLength, drawAccount, nonces)
		for _, batch := range batches {
			require.NoError(b, batch.ScanBody())
		}
		ledger.Release(ledger.Checkpoint())
		startedAt := time.Now()
		for _, batch := range batches {
			process(batch)
		}
		writeTime = time.Since(startedAt)
		version := ledger.Checkpoint()
		for _, batch := range batches {
			payments := batch.Payments()
			for index := range payments {
				account, _ := reader.GetAccount(payments[index].Sender, version)
				if account.Nonce <= payments[index].Nonce {
					b.Fatalf("the nonce is %d, expected more than %d", account.Nonce, payments[index].Nonce)
				}
			}
		}
		return writeTime, time.Since(startedAt) - writeTime
	}
	for _, traffic := range []struct {
		name        string
		drawAccount func() uint64
	}{
		{"zipf", func() uint64 { return zipf.Uint64() * 1_000_003 % accountCount }},
		{"uniform", func() uint64 { return random.Uint64N(accountCount) }},
	} {
		b.Run(traffic.name, func(b *testing.B) {
			durations := map[string]time.Duration{}
			for b.Loop() {
				executionTime, readTime := measureBlock(traffic.drawAccount, executeBatch)
				applyTime, _ := measureBlock(traffic.drawAccount, applyBatch)
				durations["execute"] += executionTime
				durations["apply"] += applyTime
				durations["read"] += readTime
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(ledgerBytes)/(1<<30), "GiB")
			for name, duration := range durations {
				b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N*blockPaymentCount), name+"-ns")
			}
		})
	}
}
