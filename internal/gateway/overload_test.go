package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// newProbedMachine returns a gateway that has a report of each producer, with producer 0 as the leader.
func newProbedMachine(isOverloaded [membership.DefaultSize]bool) *Machine {
	genesis, now := chain.NewDefaultGenesis(), monotime.Origin
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	machine := New(Options{
		Genesis: genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler),
		Ledger: ledger.New(genesis), Final: genesis.BuildSeal(),
	})
	for index := range uint8(membership.DefaultSize) {
		report := &wire.ProducerReport{Nonce: uint64(now), Producer: index, Overloaded: isOverloaded[index]}
		machine.HandleMessage(now, getClientAddress(wire.Producer(index)), report)
	}
	return machine
}

func TestReportedOverloadHoldsPaymentsAtTheGateway(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded [membership.DefaultSize]bool
		reportAge    time.Duration
		isHeld       bool
	}{
		"the leader":     {isOverloaded: [3]bool{0: true}, isHeld: true},
		"both followers": {isOverloaded: [3]bool{1: true, 2: true}, isHeld: true},
		"one follower":   {isOverloaded: [3]bool{1: true}},
		"an old report":  {isOverloaded: [3]bool{0: true}, reportAge: silenceTimeout},
	} {
		machine, now := newProbedMachine(test.isOverloaded), monotime.Origin
		machine.Submit(now+test.reportAge, &chainview.Submission{Payment: &chain.Payment{Hash: common.Hash{1}}, Timeout: time.Second})
		require.Equal(t, test.isHeld, len(machine.tracker.held) == 1, name)
	}
}

// newGroup returns submissions that share one response.
func newGroup(responseIndex int, nonces ...uint64) (group []*chainview.Submission) {
	for _, nonce := range nonces {
		payment := &chain.Payment{Hash: common.Hash{byte(responseIndex), byte(nonce)}, Nonce: nonce}
		group = append(group, &chainview.Submission{Payment: payment, Timeout: time.Second, ResponseIndex: responseIndex})
	}
	return group
}

// limitedGateway has a leader, and an admission window of limitedWindowCount that is in force.
type limitedGateway struct {
	*Machine
	now       monotime.Time
	nextNonce uint64
}

const limitedWindowCount = 8

func newLimitedGateway() *limitedGateway {
	g := &limitedGateway{Machine: newProbedMachine([3]bool{}), now: monotime.Origin}
	routes := g.admission.routes
	routes.extendProbing(g.now, time.Minute)
	routes.startRound(g.now)
	routes.observeAnswer(g.now, &wire.RouteProbe{Checker: wire.Producer(0), Round: routes.round})
	routes.window.windowCount, routes.window.limitedUntil = limitedWindowCount, g.now+time.Minute
	return g
}

// submit makes count calls for consecutive nonces, and returns the nonces of all calls that have been refused.
func (g *limitedGateway) submit(t *testing.T, count int) (refused []uint64) {
	for range count {
		g.Submit(g.now, newGroup(0, g.nextNonce)...)
		g.nextNonce++
	}
	g.admission.releaseHeld(g.now)
	for _, completion := range g.TakeCompletions() {
		require.ErrorIs(t, completion.Error, chainview.ErrOverloaded)
		refused = append(refused, completion.Submission.Payment.Nonce)
	}
	return refused
}

func (g *limitedGateway) advance(duration time.Duration) {
	for end := g.now + duration; g.now < end; {
		g.now += stepPeriod
		g.admission.routes.window.limitedUntil = g.now + limitDuration
		g.admission.releaseHeld(g.now)
	}
}

// pass lets count payments leave the window.
func (g *limitedGateway) pass(count uint64) {
	g.admission.routes.window.passedCount += count
	g.admission.releaseHeld(g.now)
}

func (g *limitedGateway) listQueuedNonces() (nonces []uint64) {
	for _, p := range g.tracker.queued {
		nonces = append(nonces, p.Nonce)
	}
	return nonces
}

func listNonces(first, end uint64) (nonces []uint64) {
	for nonce := first; nonce < end; nonce++ {
		nonces = append(nonces, nonce)
	}
	return nonces
}

func TestBacklogIsHeldInOrderAndNotRefused(t *testing.T) {
	g := newLimitedGateway()
	require.Empty(t, g.submit(t, 100))
	require.Equal(t, listNonces(0, limitedWindowCount), g.listQueuedNonces())

	g.advance(maxHoldTime - stepPeriod)
	g.admission.routes.window.passedCount = 5
	require.Empty(t, g.submit(t, 1))
	require.Equal(t, listNonces(0, limitedWindowCount+5), g.listQueuedNonces(), "the new payment overtakes none")

	for len(g.tracker.held) > 0 {
		g.pass(1)
	}
	require.Equal(t, listNonces(0, 101), g.listQueuedNonces())
}

func TestLargePaymentsHaveABudgetOfTheirOwn(t *testing.T) {
	machine, now := newProbedMachine([3]bool{}), monotime.Origin
	raw, admittedBytes := make([]byte, chain.MaxPaymentBytes), 0
	for index := 0; len(machine.TakeCompletions()) == 0; index++ {
		require.LessOrEqual(t, admittedBytes, maxUnsequencedBytes+len(raw))
		machine.Submit(now, &chainview.Submission{Payment: &chain.Payment{Raw: raw, Hash: common.Hash{1, byte(index), byte(index >> 8)}}, Timeout: time.Second})
		admittedBytes += len(raw)
	}
	machine.Submit(now, newGroup(0, 0)...)
	require.Empty(t, machine.TakeCompletions(), "the small payment was refused")
}
