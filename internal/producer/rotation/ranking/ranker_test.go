package ranking

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const stepPeriod = 10 * time.Millisecond

var leaderTip = Tip{Epoch: 3, Block: 8}

// testRanker is the ranker of producer 0 of three, which leads at leaderTip.
type testRanker struct {
	*Ranker
	*trackertest.Peers
}

func newTestRanker() testRanker {
	peers := trackertest.New(3)
	return testRanker{New(peers.Now, peers.Tracker, peers.Timeouts, slog.New(slog.DiscardHandler)), peers}
}

func (r testRanker) follow(peer uint8, ackedBlock uint64, verdict wire.Fitness, priority uint8) {
	r.Answer(peer, func(status *wire.PeerStatus) {
		status.Leader = 0
		status.Ack = chain.Position{Epoch: leaderTip.Epoch, Block: ackedBlock}
		status.Fitness = verdict
		status.LeaderPriority = priority
	})
}

// observeFor passes sample for duration, in which both peers are fit followers.
func (r testRanker) observeFor(duration time.Duration, sample Sample) {
	for range duration / stepPeriod {
		r.Now += stepPeriod
		r.follow(1, leaderTip.Block, wire.FitnessFit, 0)
		r.follow(2, leaderTip.Block, wire.FitnessFit, 0)
		r.Observe(r.Now, &sample)
	}
}

func (r testRanker) findSuccessor(first uint8) *tracker.Peer {
	return r.FindSuccessor(r.Now, leaderTip, first)
}

func TestSuccession(t *testing.T) {
	r := newTestRanker()
	findSuccessorOf := func(verdict wire.Fitness) *tracker.Peer {
		return r.findSuccessorBelow(r.Now, leaderTip, 0, tracker.NewRank(false, verdict, 0))
	}
	r.follow(1, 6, wire.FitnessFit, 0)
	r.follow(2, 7, wire.FitnessFit, 0)
	require.Equal(t, r.Get(2), r.findSuccessor(1), "producer 1 is two blocks behind")
	require.Nil(t, r.findSuccessor(0), "the turn continues")

	r.follow(2, 7, wire.FitnessProbation, 0)
	require.Nil(t, r.findSuccessor(1))
	require.Nil(t, findSuccessorOf(wire.FitnessProbation), "an unfit leader does not hand over early to an equal peer")
	require.Equal(t, r.Get(2), findSuccessorOf(wire.FitnessSlow), "a slow leader does")

	r.follow(1, 8, wire.FitnessFit, 0)
	r.follow(2, 8, wire.FitnessFit, 1)
	require.Equal(t, r.Get(2), r.findSuccessor(0), "the lead returns to the greatest priority at once")
	r.follow(2, 8, wire.FitnessProbation, chain.MaxLeaderPriority)
	require.Equal(t, r.Get(1), r.findSuccessor(1), "fitness counts before priority")
	r.SetLeaderPriority(2)
	require.Nil(t, r.findSuccessor(1), "a lower priority gets no turn")
}

func TestOnlyAResignedLeaderHandsOverToASlowPeer(t *testing.T) {
	r := newTestRanker()
	r.SetLeaderPriority(9)
	r.follow(2, 7, wire.FitnessSlow, 0)
	require.Nil(t, r.findSuccessorBelow(r.Now, leaderTip, 1, tracker.NewRank(false, wire.FitnessSlow, 0)))
	r.Resign()
	require.Equal(t, r.Get(2), r.findSuccessor(0))
	var status wire.PeerStatus
	r.FillStatus(r.Now, &status)
	require.Equal(t, r.GetRank(r.Now), tracker.GetRank(&status), "the peers compute the same rank")
}

func TestDelayedLeaderHandsOverEarly(t *testing.T) {
	r := newTestRanker()
	r.observeFor(time.Second, Sample{Role: election.RoleLeader, Delay: time.Millisecond})
	require.Nil(t, r.findSuccessor(0))
	r.observeFor(time.Second, Sample{Role: election.RoleLeader, Delay: 100 * time.Millisecond})
	require.Equal(t, wire.FitnessSlow, r.GetFitness())
	require.Equal(t, r.Get(1), r.findSuccessor(0))
}

func TestReplicationLagCountsOnlyForEntriesThatTheProducerMayAccept(t *testing.T) {
	committed := chain.Position{Epoch: membership.MustNew(3).GetNextEpoch(1, 0), Sequence: 5, Hash: [32]byte{1}}
	for _, test := range []struct {
		name          string
		sample        Sample
		isOnProbation bool
	}{
		{"a lagging voter", Sample{IsVoter: true, Committed: committed}, true},
		{"a current voter", Sample{IsVoter: true, Committed: committed, Stored: committed}, false},
		{"a greater promise", Sample{IsVoter: true, Committed: committed, Promised: committed.Epoch + 1}, false},
		{"a recovery", Sample{Committed: committed}, false},
	} {
		r := newTestRanker()
		r.observeFor(time.Second, test.sample)
		require.Equal(t, test.isOnProbation, r.IsOnProbation(), test.name)
	}
}

func TestLeaderThatOnlyRelayedProbesReachHandsOverToTheRelay(t *testing.T) {
	r := newTestRanker()
	probe := &wire.Probe{Origin: wire.NodeID{Role: wire.RoleGateway}}
	for range 2 * r.Timeouts.TakeoverTimeout / stepPeriod {
		r.ObserveProbe(r.Now, wire.Address{Node: wire.Producer(2), Lane: wire.LanePeer}, probe)
		r.observeFor(stepPeriod, Sample{Role: election.RoleLeader})
	}
	require.Equal(t, r.Get(2), r.findSuccessor(0))
	require.False(t, r.IsOnProbation())

	r.ObserveProbe(r.Now, wire.Address{Node: probe.Origin}, probe)
	require.Equal(t, wire.FitnessSlow, r.GetFitness(), "that gateway has just needed a relay")
	r.ObserveProbe(r.Now+r.Timeouts.TakeoverTimeout, wire.Address{Node: probe.Origin}, probe)
	require.Equal(t, wire.FitnessFit, r.GetFitness())
}
