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

func TestPaymentsOfOneResponseAreAdmittedOrRefusedTogether(t *testing.T) {
	machine, now := newProbedMachine([3]bool{}), monotime.Origin
	routes := machine.admission.routes
	routes.extendProbing(now, time.Second)
	routes.startRound(now)
	routes.observeAnswer(now, &wire.RouteProbe{Checker: wire.Producer(0), Round: routes.round})
	routes.window.windowCount, routes.window.limitedUntil = 2, now+limitDuration

	admitted, refused := newGroup(0, 10, 11, 12), newGroup(1, 20, 30)
	machine.Submit(now, slices.Concat(admitted, refused)...)
	require.Equal(t, []Completion{{Submission: refused[0], Error: errOverloaded}, {Submission: refused[1], Error: errOverloaded}}, machine.TakeCompletions())

	routes.window.windowCount = 100
	machine.Submit(now, newGroup(2, 5, 21)...)
	require.Empty(t, machine.TakeCompletions(), "nonce 21 continues a refused one, but shares its response")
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
