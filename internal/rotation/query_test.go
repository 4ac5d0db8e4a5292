package rotation

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const leaseStart = 10 * time.Second

type discardingSender struct{}

func (discardingSender) Send(wire.Address, wire.Message) {}

// newLeader returns producer 0 as the leader of a committed epoch, with a peer ack at leaseStart.
func newLeader() *Machine {
	genesis := chainfixture.NewNetwork(1).Genesis
	m := New(leaseStart, Options{
		Genesis: genesis, Tree: entrytree.NewRooted(genesis.BuildSeal()), State: State{Promised: 3},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	m.role, m.recovery.isVoter, m.committed.Epoch, m.election.peerAckAt = RoleLeader, true, 3, leaseStart
	for index := range m.peers {
		m.HandleStatus(leaseStart, m.peers[index].index, &wire.PeerStatus{Clock: uint64(leaseStart)})
	}
	return m
}

// receiveEcho delivers a status of sender that echoes the leader's status of echoedAt and takes leader for live.
func receiveEcho(m *Machine, now monotime.Time, sender uint8, echoedAt monotime.Time, leader uint8) {
	m.HandleStatus(now, sender, &wire.PeerStatus{
		Clock: uint64(now), EchoClock: uint64(echoedAt), EchoToken: m.getPeer(sender).token,
		Voter: true, HearsReceiver: true, Promised: 3, Leader: leader,
	})
}

func TestLeaseStartsAtTheEchoOfThePeerThatGrantsIt(t *testing.T) {
	m, now := newLeader(), leaseStart+120*time.Millisecond
	receiveEcho(m, now, 1, now-time.Millisecond, wire.NoProducer)
	receiveEcho(m, now, 2, leaseStart, 0)
	require.False(t, m.IsConfirmed(now, now), "the recent echo is from a peer that may promise at once")

	now += time.Millisecond
	receiveEcho(m, now, 2, now-time.Millisecond, 0)
	require.True(t, m.IsConfirmed(now, now))
}

func TestStatusWithoutALeaderCancelsEarlierLeases(t *testing.T) {
	m, now := newLeader(), leaseStart+110*time.Millisecond
	m.SendStatuses(now, discardingSender{})
	now += time.Millisecond
	receiveEcho(m, now, 1, leaseStart+90*time.Millisecond, 0)
	require.False(t, m.IsConfirmed(now, now), "the peer may promise as soon as it receives the later status")

	now += 2 * time.Millisecond
	receiveEcho(m, now, 1, now-time.Millisecond, 0)
	require.True(t, m.IsConfirmed(now, now))
}

func TestStatusWithASlowDiskCancelsEarlierLeases(t *testing.T) {
	m, now := newLeader(), leaseStart+10*time.Millisecond
	receiveEcho(m, now, 1, now-time.Millisecond, 0)
	m.diskLatency = 2 * m.timing.SlowDisk
	m.SendStatuses(now, discardingSender{})
	m.diskLatency = 0
	receiveEcho(m, now+time.Millisecond, 1, now, 0)
	now += 2 * time.Millisecond
	require.False(t, m.IsConfirmed(now, now), "the peer may promise until it hears of the fast disk")

	receiveEcho(m, now, 1, now-time.Millisecond, 0)
	require.True(t, m.IsConfirmed(now, now))
}
