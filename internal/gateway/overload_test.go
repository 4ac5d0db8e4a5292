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
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// newProbedMachine returns a gateway that has a report of each producer, with producer 0 as the leader.
func newProbedMachine(isOverloaded [chain.ProducerCount]bool) *Machine {
	genesis, now := chain.NewDefaultGenesis(), monotime.Origin
	machine := New(Options{
		Genesis: genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler),
		Ledger: ledger.New(genesis), Final: genesis.BuildSeal(),
	})
	for index := range uint8(chain.ProducerCount) {
		report := &wire.ProducerReport{Nonce: uint64(now), Producer: index, Overloaded: isOverloaded[index]}
		machine.HandleMessage(now, getClientAddress(wire.Producer(index)), report)
	}
	return machine
}

func TestOverloadIsRefusedAtTheGateway(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded [chain.ProducerCount]bool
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

func TestSuccessorsOfARefusedPaymentAreRefusedUntilItReturns(t *testing.T) {
	machine, now := newProbedMachine([3]bool{0: true}), monotime.Origin
	require.False(t, machine.admission.admitPayment(now, &chain.Payment{Nonce: 70}))
	machine.upstream.producers[0].isOverloaded = false
	require.False(t, machine.admission.admitPayment(now, &chain.Payment{Nonce: 71}))
	require.True(t, machine.admission.admitPayment(now, &chain.Payment{Nonce: 5}))
	require.True(t, machine.admission.admitPayment(now+successorWindow, &chain.Payment{Nonce: 72}))
	for nonce := uint64(70); nonce <= 72; nonce++ {
		require.True(t, machine.admission.admitPayment(now, &chain.Payment{Nonce: nonce}))
	}
}

func TestRunOfRefusalsEndsOneWindowAfterTheOverload(t *testing.T) {
	machine, start := newProbedMachine([3]bool{0: true}), monotime.Origin
	require.False(t, machine.admission.admitPayment(start, &chain.Payment{Nonce: 0}))
	machine.upstream.producers[0].isOverloaded = false
	for nonce := range uint64(10) {
		elapsed := time.Duration(nonce) * successorWindow / 4
		require.Equal(t, elapsed >= successorWindow, machine.admission.admitPayment(start+elapsed, &chain.Payment{Nonce: nonce + 1}), "after %s", elapsed)
	}
}
