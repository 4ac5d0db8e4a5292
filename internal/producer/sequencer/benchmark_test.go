package sequencer

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	benchmarkAccountCount      = 20_000_000
	benchmarkBlockPaymentCount = 400_000
)

func makeAddress(index uint64) (address common.Address) {
	binary.BigEndian.PutUint64(address[common.AddressLength-8:], index)
	return address
}

// drawRequests returns a block's transfers, which all have a copy of raw.
func drawRequests(raw []byte, drawAccount func() uint64, nonces []uint32) []Request {
	requests := make([]Request, benchmarkBlockPaymentCount)
	for index := range requests {
		sender := drawAccount()
		payment := &chain.Payment{
			Raw: slices.Clone(raw), Sender: makeAddress(sender), To: makeAddress(drawAccount()), Value: uint256.Int{1},
			Nonce: uint64(nonces[sender]), GasUsed: 21_000, FeeCap: math.MaxUint64,
		}
		nonces[sender]++
		requests[index].Submission = wire.Submission{Raw: payment.Raw, Sender: payment.Sender, Payment: payment}
	}
	return requests
}

// takeBatches leaves the newest draft to a goroutine, as a producer does, unless it is short or ends the block.
func takeBatches(s *Sequencer, isLast bool) {
	const longBatchLength = 1024
	for s.HasDraft() {
		if len(s.drafts) == 1 && !isLast {
			if task := s.TakeBuildTask(longBatchLength); task != nil {
				go task()
				return
			}
		}
		s.TakeBatch(0)
	}
}

// BenchmarkLeader sequences and seals blocks as fast as the root pipeline allows. It reports the rate, and the time of
// the serial loop.
func BenchmarkLeader(b *testing.B) {
	network, random, nonces := chainfixture.NewNetwork(1), rand.New(rand.NewPCG(1, 1)), make([]uint32, benchmarkAccountCount)
	accounts, roots := ledger.New(network.Genesis), commitment.NewPipeline()
	defer accounts.Close()
	defer roots.Close()
	for index := range uint64(benchmarkAccountCount) {
		require.NoError(b, accounts.Fund(makeAddress(index), &uint256.Int{0, 1 << 20}))
	}
	s := New(network.Genesis, 0, network.Producers[0], execution.NewChain(accounts, network.Genesis.BuildSeal()), roots, getFixedUnixTime)
	// The embedded gateway reads the same ledger, and needs the states of the final blocks of its window.
	reader, seals := s.chain.Share(), []*chain.Entry{s.chain.Final()}
	s.Open(3, false, nil)
	raw := network.SignPayment(0, 0, common.Address{1}, 1, nil).Raw
	zipf := rand.NewZipf(random, 1.1, 1, benchmarkAccountCount-1)
	drawZipf := func() uint64 { return zipf.Uint64() * 1_000_003 % benchmarkAccountCount }
	drawUniform := func() uint64 { return random.Uint64N(benchmarkAccountCount) }
	for _, traffic := range []struct {
		name        string
		drawAccount func() uint64
		batchLength int
	}{{"zipf", drawZipf, 100}, {"zipf", drawZipf, 2000}, {"uniform", drawUniform, 2000}} {
		b.Run(fmt.Sprintf("%s/batch=%d", traffic.name, traffic.batchLength), func(b *testing.B) {
			var cutDuration time.Duration
			batchLength := traffic.batchLength
			for b.Loop() {
				b.StopTimer()
				requests := drawRequests(raw, traffic.drawAccount, nonces)
				b.StartTimer()
				for ; len(requests) > 0; requests = requests[batchLength:] {
					for roots.GetBacklogCount() >= maxRootBacklogCount {
						runtime.Gosched()
					}
					startedAt := time.Now()
					for index := range batchLength {
						s.Add(&requests[index])
					}
					sequencedCount := s.ExecuteBatch(0)
					takeBatches(s, len(requests) == batchLength)
					s.CutCheckpoint(execution.DefaultStepPaymentCount)
					cutDuration += time.Since(startedAt)
					require.Equal(b, batchLength, sequencedCount)
				}
				seal := s.Seal(s.chain.Head().Position())
				seals = append(seals, seal)
				reader.Retain(seals[max(0, len(seals)-1-entrytree.RetainedFinalBlockCount)].Sequence)
				s.chain.Finalize(seal)
				s.chain.Release(seal.Sequence)
			}
			paymentCount := float64(b.N * benchmarkBlockPaymentCount)
			b.ReportMetric(paymentCount/b.Elapsed().Seconds(), "payments/s")
			b.ReportMetric(float64(cutDuration.Nanoseconds())/paymentCount, "loop-ns/payment")
		})
	}
}
