package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/startup"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// newRunningCluster returns three producers in block 2, which producer 0 leads.
func newRunningCluster() *testCluster {
	c := newTestCluster(3, 1)
	c.run(1500 * time.Millisecond)
	return c
}

// receiveSoloChain gives p a solo open of producer 1 and sealCount seals, and returns their tip.
func (p *testProducer) receiveSoloChain(sealCount int) *chain.Entry {
	tip := newOpen(p.Head(), 1, p.Head().Epoch, true)
	p.receive(tip)
	for range sealCount {
		tip = p.newSeal(tip, startUnixTime)
		p.receive(tip)
	}
	return tip
}

func TestRecentAckConfirmsNoBarrier(t *testing.T) {
	c := newRunningCluster()
	leader := c.producers[0]
	round := leader.RequestBarrier()
	require.True(t, leader.IsLive(c.now))
	require.False(t, leader.IsConfirmed(c.now, round))
	c.run(3 * tickDuration)
	require.True(t, leader.IsConfirmed(c.now, round))
}

func TestEchoWithALaterPromiseConfirmsNoBarrier(t *testing.T) {
	c := newRunningCluster()
	leader := c.producers[0]
	c.corruptStatus = func(status *wire.PeerStatus) {
		if status.LeadingEpoch == 0 {
			status.Promised++
		}
	}
	round := leader.RequestBarrier()
	c.run(3 * tickDuration)
	require.True(t, leader.IsLive(c.now))
	require.False(t, leader.IsConfirmed(c.now, round))
}

// With five members, producer 1 can acknowledge, lose its disk, and recover without an answer of the leader.
func TestAckOfADiskThatWasReplacedSinceCommitsNothing(t *testing.T) {
	c := newTestCluster(5, 1)
	c.run(1500 * time.Millisecond)
	leader := c.producers[0]
	for _, p := range c.producers[2:] {
		p.isDiskHung = true
	}
	c.run(600 * time.Millisecond)
	require.EqualValues(t, 2, leader.GetSealedHeight())

	c.producers[1].Machine = nil
	c.corruptStatus = func(status *wire.PeerStatus) { status.DiskVersions[1] = 9 }
	c.producers[2].isDiskHung = false
	c.run(10 * tickDuration)
	require.EqualValues(t, 1, leader.Finality.Final().Block)
	c.producers[3].isDiskHung = false
	c.run(10 * tickDuration)
	require.EqualValues(t, 2, leader.Finality.Final().Block)
}

func TestFollowerKeepsASoloChainUntilItHasTheLeadersOpen(t *testing.T) {
	c := newRunningCluster()
	p := c.producers[2]
	open := newOpen(p.Head(), 1, 7, false)
	solo := p.receiveSoloChain(3)
	p.HandleStatus(c.now, 1, &wire.PeerStatus{Clock: uint64(c.now), Leader: 1, LeadingEpoch: open.Epoch})
	p.followHead(c.now, true)
	require.Equal(t, solo.Position(), p.Head().Position())
	p.receive(open)
	p.followHead(c.now, true)
	require.Equal(t, open.Position(), p.Head().Position())
}

type statusRecorder struct{ last *wire.PeerStatus }

func (r *statusRecorder) Send(_ wire.Address, message wire.Message) {
	r.last = message.(*wire.PeerStatus)
}

func TestStatusOmitsAnAbandonedSoloTip(t *testing.T) {
	c := newTestCluster(3, 1)
	p := c.producers[0]
	p.HandleDurable(Checkpoint{Solo: chain.Position{Block: 4, Sequence: 31, Hash: [32]byte{9}}})
	var recorder statusRecorder
	p.SendStatuses(c.now, &recorder)
	require.Zero(t, recorder.last.Solo)
}

// The new generation opens without the block, so it would fork the producers if it became final on one of them.
func TestLostBlockDoesNotBecomeFinalInANewGeneration(t *testing.T) {
	epoch := chain.GetNextGenerationEpoch(0, 0)
	for name, enterGeneration := range map[string]func(*testCluster){
		"the disk begins it": func(c *testCluster) {
			c.producers[2].state.Promised = epoch
			c.producers[2].start()
		},
		"the producer promises one of its epochs": func(c *testCluster) {
			handover := c.genesis.Members().GetNextEpoch(1, epoch)
			c.producers[2].HandleStatus(c.now, 0, &wire.PeerStatus{Clock: uint64(c.now), Handover: handover})
			c.producers[2].step(c.now)
		},
	} {
		c := newRunningCluster()
		enterGeneration(c)
		p := c.producers[2]
		lost := p.receiveSoloChain(2).Position()
		p.ObservePositions(lost, lost)
		p.Finality.ObserveGatewayFinal(lost)
		require.Nil(t, p.Finality.FindNewFinal(), name)
	}
}

func TestLeaderUnlocksAFollowerWithAGreaterPromise(t *testing.T) {
	c := newTestCluster(5, 1)
	c.run(1500 * time.Millisecond)
	leader, follower := c.producers[0], c.producers[3]
	follower.acceptor.Promise(12)
	c.run(10 * tickDuration)
	require.True(t, leader.IsLive(c.now))
	require.EqualValues(t, 15, follower.State().Accepted.Epoch)
}

func TestCandidateWaitsForTheSoloTipOfAPromiserUntilATimeout(t *testing.T) {
	c := newTestCluster(5, 1)
	c.run(1100 * time.Millisecond)
	c.producers[0].Machine = nil
	c.corruptStatus = func(status *wire.PeerStatus) {
		if status.Promise == 6 {
			status.Solo = chain.Position{Block: 2, Sequence: 9, Hash: [32]byte{9}}
		}
	}
	candidate := c.producers[1]
	c.run(candidate.timeouts.TakeoverTimeout + candidate.timeouts.CopyTimeout/2)
	require.EqualValues(t, 6, candidate.State().Promised)
	require.Equal(t, RoleFollower, candidate.Role())
	c.run(candidate.timeouts.CopyTimeout)
	require.Equal(t, RoleLeader, candidate.Role())
}

// Both have missed the time of their first seal, so neither waits for a takeover timeout.
func TestMinorityThatStartsLateHasOneSoloLeader(t *testing.T) {
	c := newTestCluster(5, 1)
	c.run(1500 * time.Millisecond)
	for _, p := range c.producers {
		p.Machine = nil
	}
	minority := c.producers[:2]
	for _, p := range minority {
		p.start()
		// The load took 1 s, and the wait for the peers still lasts an interval.
		timeouts := *p.timeouts
		timeouts.MinListenDuration = timeouts.Interval
		p.startup = startup.New(c.now, p.peers, &timeouts, time.Second)
	}
	c.run(1500 * time.Millisecond)
	require.ElementsMatch(t, []Role{RoleSolo, RoleFollower}, []Role{minority[0].Role(), minority[1].Role()})
	require.Less(t, minority[0].Head().Sequence, uint64(10), "the two have taken turns to open solo epochs")
}

func TestOnlyAQuorumOfVotersHoldsAllCommittedEntries(t *testing.T) {
	for expected, group := range map[bool][]uint8{false: {3, 4}, true: {2, 3, 4}} {
		c := newTestCluster(5, 1)
		c.run(1100 * time.Millisecond)
		c.connect(group)
		// No producer can open an epoch, so none knows a leader.
		c.corruptStatus = func(status *wire.PeerStatus) { status.Proposal = 0 }
		c.run(500 * time.Millisecond)
		require.Equal(t, expected, c.producers[4].holdsAllCommitted(c.now), "producers %v", group)
	}
}
