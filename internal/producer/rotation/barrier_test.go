package rotation

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const startTime = 10 * time.Second

type discardingSender struct{}

func (discardingSender) Send(wire.Address, wire.Message) {}

// newLeader returns producer 0 as the leader of a committed epoch, with a peer ack at startTime.
func newLeader() *Machine {
	genesis := chainfixture.NewNetwork(1).Genesis
	m := New(startTime, Options{
		Genesis: genesis, Tree: entrytree.NewRooted(genesis.BuildSeal()), State: State{Promised: 3},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	m.role, m.recovery.isVoter, m.known.Committed.Epoch, m.election.peerAckAt = RoleLeader, true, 3, startTime
	for index := range m.peers {
		m.HandleStatus(startTime, m.peers[index].index, &wire.PeerStatus{Clock: uint64(startTime)})
	}
	return m
}

// receiveEcho delivers a status of producer 1 that echoes round and has promised that epoch.
func receiveEcho(m *Machine, round, promised uint64) {
	p := m.getPeer(1)
	m.HandleStatus(startTime, 1, &wire.PeerStatus{
		Clock: p.status.Clock + 1, EchoClock: uint64(startTime), EchoToken: p.token, EchoBarrierRound: round,
		Voter: true, HearsReceiver: true, Promised: promised,
	})
}

func TestBarrierNeedsAnEchoOfALaterStatus(t *testing.T) {
	m := newLeader()
	first := m.RequestBarrier()
	m.SendStatuses(startTime, discardingSender{})
	second := m.RequestBarrier()
	m.SendStatuses(startTime, discardingSender{})
	require.False(t, m.IsConfirmed(startTime, first), "a recent peer ack is no proof")

	receiveEcho(m, m.getPeer(1).lastSent.BarrierRound, 3)
	require.True(t, m.IsConfirmed(startTime, first))
	require.False(t, m.IsConfirmed(startTime, second), "the echoed status was sent before this request")

	m.SendStatuses(startTime, discardingSender{})
	receiveEcho(m, m.getPeer(1).lastSent.BarrierRound, 3)
	require.True(t, m.IsConfirmed(startTime, second))
}

func TestEchoWithALaterPromiseConfirmsNoBarrier(t *testing.T) {
	m := newLeader()
	round := m.RequestBarrier()
	m.SendStatuses(startTime, discardingSender{})
	receiveEcho(m, round, 4)
	require.False(t, m.IsConfirmed(startTime, round))
}
