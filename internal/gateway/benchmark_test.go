package gateway

import (
	"log/slog"
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The chain of BenchmarkOwnPayments has 100,000 payments/s.
const (
	benchmarkBlockCount     = 6
	benchmarkBatchCount     = 200
	benchmarkBatchSize      = 500
	benchmarkPaymentCount   = benchmarkBlockCount * benchmarkBatchCount * benchmarkBatchSize
	benchmarkBatchSpacing   = time.Second / benchmarkBatchCount
	benchmarkSignatureBytes = 32
)

// buildUnsignedTransfer returns a well-formed payment from gateway 0, whose signature is not valid.
func buildUnsignedTransfer(genesis *chain.Genesis, sender common.Address, nonce uint64) *chain.Payment {
	const protectedVOffset, transferGas = 35, 21000
	scalar := make([]byte, benchmarkSignatureBytes)
	scalar[0] = 1
	copy(scalar[1:], sender[:])
	content, err := chain.ParsePayment(genesis, chain.MustEncodeRLP([]any{
		nonce, genesis.BaseFee, uint64(transferGas), common.Address{1}, uint64(1), []byte{},
		protectedVOffset + 2*genesis.ChainID, scalar, scalar,
	}))
	if err != nil {
		panic(err)
	}
	content.Sender, content.Origin = sender, wire.Gateway(0).NewOrigin(0)
	return content
}

// followChain runs a new gateway through entries, and returns the time in its methods. If hasCalls is set, it gets a
// call for each payment before that payment's batch.
func followChain(b *testing.B, network *chainfixture.Network, entries []*chain.Entry, hasCalls bool) time.Duration {
	inbox, now, final := new(leaderInbox), monotime.Origin, network.Genesis.BuildSeal()
	machine := New(Options{
		Genesis: network.Genesis, ID: wire.Gateway(0), Environment: inbox, Logger: slog.New(slog.DiscardHandler),
		Ledger: network.CloneAccounts(), Final: final, Limits: replica.DefaultLimits,
	})
	leader, successCount, total := getClientAddress(wire.Producer(0)), 0, time.Duration(0)
	for _, entry := range entries {
		now += benchmarkBatchSpacing
		var submissions []*chainview.Submission
		for index := 0; hasCalls && index < len(entry.Payments()); index++ {
			submissions = append(submissions, &chainview.Submission{
				Payment: new(entry.Payments()[index]), Timeout: time.Second, ResponseIndex: index,
			})
		}
		answerProbe(machine, now, &wire.Probe{Nonce: uint64(now)}, final)
		if entry.Kind == chain.KindSeal {
			final = entry
		}
		inbox.messages = nil

		startedAt := time.Now()
		machine.Submit(now, submissions...)
		machine.Step(now)
		machine.HandleMessage(now, leader, &wire.Append{Entry: entry})
		machine.Replica().ObservePositions(entry.Position(), final.Position())
		machine.Step(now)
		total += time.Since(startedAt)

		for _, completion := range machine.TakeCompletions() {
			if completion.Error == nil && !completion.Record.IsRepeat {
				successCount++
			}
		}
	}
	if hasCalls {
		require.Equal(b, benchmarkPaymentCount, successCount)
	}
	return total
}

// BenchmarkOwnPayments reports what a call adds to the serial work of following the chain.
func BenchmarkOwnPayments(b *testing.B) {
	network := chainfixture.NewNetwork(1)
	branch, nonce := network.NewBranch(), uint64(0)
	sender := network.SignPayment(0, 0, common.Address{1}, 1, nil).Sender
	for range benchmarkBlockCount {
		for range benchmarkBatchCount {
			batch := make([]*chain.Payment, benchmarkBatchSize)
			for index := range batch {
				batch[index] = buildUnsignedTransfer(network.Genesis, sender, nonce)
				nonce++
			}
			branch.AddPayments(batch...)
		}
		branch.Seal()
	}
	var withCalls, withoutCalls time.Duration
	for b.Loop() {
		runtime.GC()
		withoutCalls += followChain(b, network, branch.Entries[1:], false)
		runtime.GC()
		withCalls += followChain(b, network, branch.Entries[1:], true)
	}
	b.ReportMetric(float64(withCalls-withoutCalls)/float64(b.N*benchmarkPaymentCount), "serial-ns/call")
	b.ReportMetric(float64(withoutCalls)/float64(b.N*benchmarkPaymentCount), "follow-ns/payment")
}

// BenchmarkScanOfABacklog scans the timers of sent payments, none of which is due. Their calls are scattered in memory.
func BenchmarkScanOfABacklog(b *testing.B) {
	const paymentCount = 150_000
	g := newLimitedGateway()
	submissions := make([]*chainview.Submission, paymentCount)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(paymentCount) {
		content := &chain.Payment{Raw: make([]byte, 110), Hash: common.BigToHash(big.NewInt(int64(index)))}
		submissions[index] = &chainview.Submission{Payment: content, Timeout: time.Minute}
	}
	for _, submission := range submissions {
		g.tracker.addCall(nil, waiter{submission, g.now, submission.Timeout, nil}, stageQueued)
	}
	g.takeQueuedIDs()
	for b.Loop() {
		g.tracker.scan = timerScan{endIndex: paymentCount}
		for g.tracker.scan.nextIndex < paymentCount {
			g.tracker.scanTimers(g.now)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
}
