package sequencer

import (
	"cmp"
	"encoding/binary"
	"flag"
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

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	benchmarkBlockPaymentCount = 400_000
	// At 500,000 payments/s, each of 12 gateways sends a Submit per submitWindowLength payments of the cluster, or 2 ms.
	// It arrives up to maxSubmitDelayLength payments, or 4 ms, later.
	benchmarkGatewayCount = 12
	submitWindowLength    = 1000
	maxSubmitDelayLength  = 2000
)

var benchmarkAccountCount = flag.Uint64("accounts", 20_000_000, "the number of accounts of BenchmarkLeader")

func makeAddress(index uint64) (address common.Address) {
	binary.BigEndian.PutUint64(address[common.AddressLength-8:], index)
	return address
}

// drawnTransfer is a transfer with the gateway that submits it, and the arrival time of that Submit, in payments.
type drawnTransfer struct {
	sender, receiver, nonce uint64
	gateway, arrivalTime    int
}

// drawRequests returns a block's transfers in the order of arrival. All have a copy of raw. With several gateways, the
// nonces of a busy sender arrive out of order.
func drawRequests(
	random *rand.Rand, raw []byte, drawAccount func() uint64, nonces []uint32, gatewayCount int,
) []Request {
	transfers, arrivalTimes := make([]drawnTransfer, benchmarkBlockPaymentCount), make([]int, gatewayCount)
	for index := range transfers {
		for gateway := 0; index%submitWindowLength == 0 && gateway < gatewayCount; gateway++ {
			arrivalTimes[gateway] = max(arrivalTimes[gateway], index+random.IntN(maxSubmitDelayLength))
		}
		sender, gateway := drawAccount(), random.IntN(gatewayCount)
		transfers[index] = drawnTransfer{sender, drawAccount(), uint64(nonces[sender]), gateway, arrivalTimes[gateway]}
		nonces[sender]++
	}
	slices.SortStableFunc(transfers, func(left, right drawnTransfer) int {
		return cmp.Or(left.arrivalTime-right.arrivalTime, left.gateway-right.gateway)
	})
	requests, payments := make([]Request, len(transfers)), make([]chain.Payment, len(transfers))
	for index, transfer := range transfers {
		origin := wire.NodeID{Role: wire.RoleGateway, Index: uint16(transfer.gateway)}
		payment := &payments[index]
		*payment = chain.Payment{
			Raw: slices.Clone(raw), Sender: makeAddress(transfer.sender), To: makeAddress(transfer.receiver),
			Value: uint256.Int{1}, Nonce: transfer.nonce, GasUsed: 21_000, FeeCap: math.MaxUint64, Origin: origin.NewOrigin(1),
		}
		requests[index].Origin = origin
		requests[index].Submission = wire.Submission{
			Raw: payment.Raw, Sender: payment.Sender, Payment: payment, MaxWait: monotime.ToMicroseconds(wire.MaxWait),
		}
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
		s.TakeBatch()
	}
}

// BenchmarkLeader sequences and seals blocks as fast as the root pipeline allows. It reports the rate, and the time of
// the serial loop. The execution is the part of that which never waits for another goroutine.
func BenchmarkLeader(b *testing.B) {
	accountCount := *benchmarkAccountCount
	network, random, nonces := chainfixture.NewNetwork(1), rand.New(rand.NewPCG(1, 1)), make([]uint32, accountCount)
	accounts, roots := ledger.New(network.Genesis), commitment.NewPipeline()
	defer accounts.Close()
	defer roots.Close()
	for index := range accountCount {
		require.NoError(b, accounts.Fund(makeAddress(index), &uint256.Int{0, 1 << 20}))
	}
	s := New(network.Genesis, 0, network.Producers[0], execution.NewChain(accounts, network.Genesis.BuildSeal()), roots, getFixedUnixTime)
	// The embedded gateway reads the same ledger, and needs the states of the final blocks of its window.
	reader, seals := s.chain.Share(), []*chain.Entry{s.chain.Final()}
	s.Open(3, false, nil)
	raw := network.SignPayment(0, 0, common.Address{1}, 1, nil).Raw
	zipf := rand.NewZipf(random, 1.1, 1, accountCount-1)
	drawZipf := func() uint64 { return zipf.Uint64() * 1_000_003 % accountCount }
	drawUniform := func() uint64 { return random.Uint64N(accountCount) }
	now := monotime.Origin
	for _, traffic := range []struct {
		name                      string
		drawAccount               func() uint64
		batchLength, gatewayCount int
	}{
		{"zipf", drawZipf, 100, 1}, {"zipf", drawZipf, 2000, 1}, {"uniform", drawUniform, 2000, 1},
		{"reordered", drawZipf, 2000, benchmarkGatewayCount},
	} {
		b.Run(fmt.Sprintf("%s/batch=%d", traffic.name, traffic.batchLength), func(b *testing.B) {
			var cutDuration, executionDuration time.Duration
			for b.Loop() {
				b.StopTimer()
				requests := drawRequests(random, raw, traffic.drawAccount, nonces, traffic.gatewayCount)
				b.StartTimer()
				sequencedCount := 0
				for len(requests) > 0 || s.CountQueued() > 0 {
					for roots.GetBacklogCount() >= maxRootBacklogCount {
						runtime.Gosched()
					}
					startedAt := time.Now()
					arrivedCount := min(traffic.batchLength, len(requests))
					now += time.Duration(arrivedCount) * 2 * time.Microsecond
					for index := range arrivedCount {
						requests[index].ArrivedAt = now
						s.Add(&requests[index])
					}
					requests = requests[arrivedCount:]
					sequencedCount += s.ExecuteBatch(now, UnlimitedRoom)
					s.TakeParkingReport()
					executionDuration += time.Since(startedAt)
					takeBatches(s, len(requests) == 0)
					s.CutCheckpoint(execution.DefaultStepPaymentCount)
					cutDuration += time.Since(startedAt)
				}
				require.Equal(b, benchmarkBlockPaymentCount, sequencedCount)
				seal := s.Seal(s.chain.Head().Position())
				seals = append(seals, seal)
				reader.Retain(seals[max(0, len(seals)-1-entrytree.RetainedFinalBlockCount)].Sequence)
				s.chain.Finalize(seal)
				s.chain.Release(seal.Sequence)
			}
			paymentCount := float64(b.N * benchmarkBlockPaymentCount)
			b.ReportMetric(paymentCount/b.Elapsed().Seconds(), "payments/s")
			b.ReportMetric(float64(cutDuration.Nanoseconds())/paymentCount, "loop-ns/payment")
			b.ReportMetric(float64(executionDuration.Nanoseconds())/paymentCount, "execution-ns/payment")
		})
	}
}
