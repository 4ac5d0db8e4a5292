package ledger

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const benchmarkAccountCount = 2_000_000

// makeBatches returns batches that are valid in order on a ledger from newFundedLedger with those nonces, which
// it advances.
func makeBatches(paymentCount, batchLength int, drawAccount func() uint64, nonces map[uint64]uint64) []*chain.Entry {
	batches := make([]*chain.Entry, paymentCount/batchLength)
	for batchIndex := range batches {
		payments := make([]*chain.Payment, batchLength)
		for index := range payments {
			sender := drawAccount()
			payments[index] = makePayment(sender, drawAccount(), nonces[sender], 1)
			nonces[sender]++
		}
		batches[batchIndex] = makeBatch(payments...)
	}
	return batches
}

func BenchmarkApplyEntry(b *testing.B) {
	benchmarkApplyEntry(b, newFundedLedger(b, benchmarkAccountCount))
}

func BenchmarkApplyEntryToSharedLedger(b *testing.B) {
	ledger := newFundedLedger(b, benchmarkAccountCount)
	ledger.Share()
	benchmarkApplyEntry(b, ledger)
}

func benchmarkApplyEntry(b *testing.B, ledger *Ledger) {
	const paymentCount = 500_000
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 1, benchmarkAccountCount-1)
	for _, traffic := range []struct {
		name        string
		drawAccount func() uint64
	}{
		{"uniform", func() uint64 { return random.Uint64N(benchmarkAccountCount) }},
		{"zipf", func() uint64 { return zipf.Uint64() * 1_000_003 % benchmarkAccountCount }},
	} {
		for _, batchLength := range []int{1, 100, 1000} {
			b.Run(fmt.Sprintf("%s/batch=%d", traffic.name, batchLength), func(b *testing.B) {
				batches := makeBatches(paymentCount, batchLength, traffic.drawAccount, map[uint64]uint64{})
				for b.Loop() {
					for _, batch := range batches {
						if _, err := ledger.ApplyEntry(batch); err != nil {
							b.Fatal(err)
						}
					}
					b.StopTimer()
					ledger.Revert(0)
					b.StartTimer()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
			})
		}
	}
}

func BenchmarkReadOldVersionOfHotAccount(b *testing.B) {
	ledger := newFundedLedger(b, 2)
	for nonce := range uint64(1_000_000) {
		mustApply(b, ledger, makePayment(0, 1, nonce, 1))
		ledger.Checkpoint()
	}
	for b.Loop() {
		ledger.GetAccount(makeAddress(1), 0)
	}
}

// BenchmarkGrowth reports the longest time that 100 consecutive payments to new accounts take.
func BenchmarkGrowth(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		ledger := newFundedLedger(b, 1)
		for payment := makePayment(0, 0, 0, 1); payment.Nonce < 10*benchmarkAccountCount; {
			start := time.Now()
			for range 100 {
				payment.To = makeAddress(1 + payment.Nonce)
				mustApply(b, ledger, payment)
				payment.Nonce++
			}
			ledger.Release(ledger.Checkpoint())
			longest = max(longest, time.Since(start))
		}
		ledger.Close()
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}

func BenchmarkSnapshot(b *testing.B) {
	ledger := newFundedLedger(b, benchmarkAccountCount)
	file := encodeSnapshot(b, ledger, 0)
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, ledger.WriteSnapshot(io.Discard, ledger.genesis.BuildSeal(), 0))
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			loaded, _, err := ReadSnapshot(bytes.NewReader(file), ledger.genesis)
			require.NoError(b, err)
			loaded.Close()
		}
	})
}

// BenchmarkLoad keeps each ledger mapped, so that each page is touched for the first time, as at a node's start.
func BenchmarkLoad(b *testing.B) {
	funded := newFundedLedger(b, benchmarkAccountCount)
	file := encodeSnapshot(b, funded, 0)
	for b.Loop() {
		loaded, _, err := ReadSnapshot(bytes.NewReader(file), funded.genesis)
		require.NoError(b, err)
		b.Cleanup(loaded.Close)
	}
}

func BenchmarkCloneSmallLedger(b *testing.B) {
	ledger := newFundedLedger(b, 8)
	mustApply(b, ledger, makePayment(0, 1, 0, 1))
	b.ReportAllocs()
	for b.Loop() {
		ledger.Clone()
	}
}
