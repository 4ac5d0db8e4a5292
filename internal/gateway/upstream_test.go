package gateway

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func newGateway(network *chainfixture.Network) *Machine {
	return New(Options{
		Genesis: network.Genesis, ID: wire.Gateway(0), Environment: new(leaderInbox), Logger: slog.New(slog.DiscardHandler),
		Ledger: network.CloneAccounts(), Final: network.Genesis.BuildSeal(), Limits: replica.DefaultLimits,
	})
}

func TestGatewayLeavesASoloProducerOnlyOnceItHasSteppedBack(t *testing.T) {
	network, now := chainfixture.NewNetwork(1), monotime.Origin
	machine := newGateway(network)
	var seals [2]*chain.Entry
	for producer := range seals {
		branch := network.NewBranch()
		branch.OpenSoloEpoch()
		branch.AddTransfers(chainfixture.Transfer{Sender: uint64(producer)})
		seals[producer] = branch.Seal()
		for _, entry := range branch.Entries[1:] {
			machine.HandleMessage(now, getClientAddress(wire.Producer(0)), &wire.Append{Entry: entry})
		}
	}
	deliverReport := func(producer, leader uint8) *chain.Entry {
		now += time.Millisecond
		report := &wire.ProducerReport{Nonce: uint64(now), Producer: producer, Leader: leader}
		if producer == leader {
			report.Heartbeat = &wire.Heartbeat{Producer: producer, Counter: uint64(now), Solo: true, Sealed: seals[producer].Position()}
		}
		machine.HandleMessage(now, getClientAddress(wire.Producer(producer)), report)
		machine.Step(now)
		return machine.Replica().View().Sealed()
	}

	require.Same(t, seals[0], deliverReport(0, 0))
	require.Same(t, seals[0], deliverReport(1, 1), "two solo producers must not alternate")
	deliverReport(0, 1)
	require.Same(t, seals[1], deliverReport(1, 1))
}

// The gateway is catching up. It holds the leader's position only as part of a provisional block, and lacks the newer positions.
func TestViewIsFreshOnlyOnceItHasFinalizedTheLeadersFinalBlock(t *testing.T) {
	network, now := chainfixture.NewNetwork(1), monotime.Origin
	machine, leader := newGateway(network), getClientAddress(wire.Producer(1))
	branch := network.NewBranch()
	branch.OpenEpoch(4)
	final, committed, provisional := branch.Seal(), branch.AddTransfers(chainfixture.Transfer{Sender: 1}), branch.Seal()
	held := branch.Entries[1:]
	branch.OpenEpoch(5)
	newest := branch.Seal()
	heartbeat := &wire.Heartbeat{Producer: 1, Epoch: 4, Live: true, Committed: committed.Position(), Final: final.Position(), Sealed: final.Position()}
	machine.HandleMessage(now, leader, &wire.ProducerReport{Nonce: uint64(now), Producer: 1, Leader: 1, Confirmed: true, Heartbeat: heartbeat, Provisional: provisional.Position()})
	machine.HandleMessage(now, getClientAddress(wire.Producer(2)), &wire.Heartbeat{Producer: 2, Committed: newest.Position(), Final: newest.Position()})
	isFreshWith := func(entries []*chain.Entry) bool {
		for _, entry := range entries {
			machine.HandleMessage(now, leader, &wire.Append{Entry: entry})
		}
		machine.Step(now)
		return machine.GetProofs().Evaluate(now).Final
	}

	require.False(t, isFreshWith(held))
	require.Same(t, provisional, machine.Replica().View().Sealed())
	require.True(t, isFreshWith(branch.Entries[1:]))
}

func TestLateProofDoesNotEndABriefOutage(t *testing.T) {
	network, start := chainfixture.NewNetwork(1), monotime.Origin
	machine, genesis := newGateway(network), network.Genesis.BuildSeal().Position()
	deliverReport := func(sentAt, now monotime.Time) {
		heartbeat := &wire.Heartbeat{Producer: 1, Counter: uint64(now), Live: true, Committed: genesis, Final: genesis, Sealed: genesis}
		machine.HandleMessage(now, getClientAddress(wire.Producer(1)), &wire.ProducerReport{Nonce: uint64(sentAt), Producer: 1, Leader: 1, Confirmed: true, Heartbeat: heartbeat})
		machine.Step(now)
	}
	deliverReport(start, start)
	require.True(t, machine.GetProofs().Evaluate(start).Provisional)
	for sentAt := start + 100*time.Millisecond; sentAt < start+4*time.Second; sentAt += 100 * time.Millisecond {
		now := sentAt + 400*time.Millisecond
		deliverReport(sentAt, now)
		freshness := machine.GetProofs().Evaluate(now)
		require.False(t, freshness.Provisional)
		require.Equal(t, now <= start+freshnessBound+chainview.BriefOutageDuration, freshness.Recent, "after %s", now-start)
	}
}

func TestGatewayKeepsAHeartbeatThatProvesTheEntriesThatItHolds(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	machine, branch, source := newGateway(network), network.NewBranch(), getClientAddress(wire.Broker(0))
	var recorder probeRecorder
	machine.upstream.environment = &recorder
	held := branch.AddTransfers(chainfixture.Transfer{})
	for _, entry := range branch.Entries[1:] {
		machine.HandleMessage(monotime.Origin, source, &wire.Append{Entry: entry})
	}
	earlier := &wire.Heartbeat{Committed: held.Position(), Signature: chain.Signature{1}}
	newest := &wire.Heartbeat{Committed: branch.Seal().Position(), Signature: chain.Signature{1}}
	machine.HandleMessage(monotime.Origin, source, earlier)
	machine.HandleMessage(monotime.Origin, source, newest)
	machine.upstream.sendProbes(monotime.Origin+time.Second, source.Node)
	require.Same(t, newest, recorder.probe.Heartbeat)
	require.Same(t, earlier, recorder.probe.EarlierHeartbeat)
}

// probeRecorder keeps the last probe to a producer.
type probeRecorder struct {
	Environment
	probe *wire.Probe
}

func (r *probeRecorder) Send(to wire.Address, message wire.Message) {
	if to.Node.Role == wire.RoleProducer {
		r.probe = message.(*wire.Probe)
	}
}

// A peer's confirmation takes longer than a proof lasts, while the leader answers the other probes at once.
func TestLateBarrierConfirmsOnlyAnUnbrokenSeriesOfClaims(t *testing.T) {
	network, start := chainfixture.NewNetwork(1), monotime.Origin
	for name, isLeaderSuspended := range map[string]bool{"distant peers": false, "suspended leader": true} {
		machine, genesis := newGateway(network), network.Genesis.BuildSeal().Position()
		deliverReport := func(sentAt, now monotime.Time, isConfirmed bool) {
			heartbeat := &wire.Heartbeat{Producer: 1, Counter: uint64(now), Live: true, Committed: genesis, Final: genesis, Sealed: genesis}
			machine.HandleMessage(now, getClientAddress(wire.Producer(1)), &wire.ProducerReport{Nonce: uint64(sentAt), Producer: 1, Leader: 1, Confirmed: isConfirmed, Heartbeat: heartbeat})
			machine.Step(now)
		}
		barrierAt, confirmedAt := start+10*time.Millisecond, start+400*time.Millisecond
		deliverReport(start, start, false)
		for sentAt := start + leaderProbePeriod; sentAt < confirmedAt; sentAt += leaderProbePeriod {
			if isLeaderSuspended {
				deliverReport(sentAt, confirmedAt, false)
			} else {
				deliverReport(sentAt, sentAt, false)
			}
		}
		require.False(t, machine.GetProofs().Evaluate(confirmedAt).Final, name)
		deliverReport(barrierAt, confirmedAt, true)
		now := confirmedAt + leaderProbePeriod
		deliverReport(now, now, false)
		require.Equal(t, !isLeaderSuspended, machine.GetProofs().Evaluate(now).Final, name)
	}
}
