package gateway

import (
	"fmt"
	"log/slog"
	"slices"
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
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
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

func TestOverloadIsRefusedAtTheGateway(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded [membership.DefaultSize]bool
		reportAge    time.Duration
		isRefused    bool
	}{
		"the leader":     {isOverloaded: [3]bool{0: true}, isRefused: true},
		"both followers": {isOverloaded: [3]bool{1: true, 2: true}, isRefused: true},
		"one follower":   {isOverloaded: [3]bool{1: true}},
		"an old report":  {isOverloaded: [3]bool{0: true}, reportAge: silenceTimeout},
	} {
		machine, now := newProbedMachine(test.isOverloaded), monotime.Origin
		machine.Submit(now+test.reportAge, &chainview.Submission{Payment: &chain.Payment{Hash: common.Hash{1}}, Timeout: time.Second})
		if completions := machine.TakeCompletions(); test.isRefused {
			require.Len(t, completions, 1, name)
			require.ErrorIs(t, completions[0].Error, chainview.ErrUnavailable, name)
		} else {
			require.Empty(t, completions, name)
		}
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
		require.ErrorIs(t, completion.Error, errOverloaded)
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

	for g.tracker.heldCount > 0 {
		g.pass(1)
	}
	require.Equal(t, listNonces(0, 101), g.listQueuedNonces())
}

func TestLastingOverloadRefusesSuffixesInPhases(t *testing.T) {
	const keptCount = limitedWindowCount / sheddingHoldDivisor
	g := newLimitedGateway()
	g.submit(t, 20)
	g.advance(maxHoldTime)
	require.Equal(t, listNonces(limitedWindowCount+keptCount, 20), g.submit(t, 0))

	g.advance(successorWindow)
	g.nextNonce = 100
	g.pass(keptCount - 1)
	require.Equal(t, []uint64{100}, g.submit(t, 1), "one payment is still held")

	g.pass(1)
	g.nextNonce = 200
	require.Equal(t, listNonces(200+keptCount, 210), g.submit(t, 10))

	g.pass(keptCount)
	g.advance(limitDuration)
	require.Empty(t, g.submit(t, 20), "the shedding has ended")
}

func TestPaymentsOfOneResponseAreAdmittedOrRefusedTogether(t *testing.T) {
	g := newLimitedGateway()
	g.submit(t, limitedWindowCount)
	g.admission.sheddingUntil = g.now + limitDuration

	admitted, refused := newGroup(0, 10, 11, 12, 13, 14, 15), newGroup(1, 20, 30)
	g.Submit(g.now, slices.Concat(admitted, refused)...)
	require.Equal(t, []uint64{20, 30}, g.submit(t, 0))

	g.pass(limitedWindowCount)
	g.Submit(g.now, newGroup(2, 50, 21)...)
	require.Empty(t, g.TakeCompletions(), "nonce 21 continues a refused one, but shares its response")
}

func TestSuccessorsOfARefusedPaymentAreRefusedUntilItReturns(t *testing.T) {
	machine, now := newProbedMachine([3]bool{0: true}), monotime.Origin
	require.False(t, machine.admission.admitGroup(now, newGroup(0, 70)))
	machine.upstream.producers[0].isOverloaded = false
	require.False(t, machine.admission.admitGroup(now, newGroup(0, 71)))
	require.True(t, machine.admission.admitGroup(now, newGroup(0, 5)))
	require.True(t, machine.admission.admitGroup(now+successorWindow, newGroup(0, 72)))
	for nonce := uint64(70); nonce <= 72; nonce++ {
		require.True(t, machine.admission.admitGroup(now, newGroup(0, nonce)))
	}
}

func TestRepeatedPaymentUnderOverloadStartsNoRunOfRefusals(t *testing.T) {
	machine, now := newProbedMachine([3]bool{}), monotime.Origin
	for index, nonce := range []uint64{70, 70, 71} {
		machine.upstream.producers[0].isOverloaded = index == 1
		machine.Submit(now, newGroup(0, nonce)...)
	}
	require.Empty(t, machine.TakeCompletions())
}

func TestRunOfRefusalsEndsOneWindowAfterTheOverload(t *testing.T) {
	machine, start := newProbedMachine([3]bool{0: true}), monotime.Origin
	require.False(t, machine.admission.admitGroup(start, newGroup(0, 0)))
	machine.upstream.producers[0].isOverloaded = false
	for nonce := range uint64(10) {
		elapsed := time.Duration(nonce) * successorWindow / 4
		require.Equal(t, elapsed >= successorWindow, machine.admission.admitGroup(start+elapsed, newGroup(0, nonce+1)), "after %s", elapsed)
	}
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

// countAdmittedBehindAGap sends one sender's nonces to gatewayCount gateways in turn, which have room for two of each five.
// It returns the number of admitted payments that follow a refused one. Each costs a signature check, and cannot execute.
func countAdmittedBehindAGap(gatewayCount int) (admittedCount int) {
	var machines []*Machine
	for range gatewayCount {
		machines = append(machines, newProbedMachine([3]bool{}))
	}
	hasGap := false
	for nonce := range 50 {
		machine := machines[nonce%gatewayCount]
		machine.upstream.producers[0].isOverloaded = nonce%5 >= 2
		if !machine.admission.admitGroup(monotime.Origin+time.Duration(nonce)*time.Millisecond, newGroup(0, uint64(nonce))) {
			hasGap = true
		} else if hasGap {
			admittedCount++
		}
	}
	return admittedCount
}

func TestOverloadAdmitsNoPaymentBehindARefusedNonce(t *testing.T) {
	require.Zero(t, countAdmittedBehindAGap(1))
	knownbug.ExpectFailure(t, "crash-18", func() error {
		if admittedCount := countAdmittedBehindAGap(12); admittedCount > 0 {
			return fmt.Errorf("12 gateways admitted %d of 50 payments behind a refused nonce", admittedCount)
		}
		return nil
	})
}
