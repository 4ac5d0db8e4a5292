package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// Each test follows a trace in which a weaker rule lets five producers replace a final block, and requires that the
// producers stop at the step that the rule forbids.

// newClusterBeforeSeal returns five producers two ticks before producer 0 seals block 2.
func newClusterBeforeSeal() *testCluster {
	c := newTestCluster(5, 1)
	c.run(1500 * time.Millisecond)
	c.run(c.producers[0].SealTimer.GetSealTime() - c.now - 2*tickDuration)
	return c
}

// connect lets messages pass only between two producers that share one of groups.
func (c *testCluster) connect(groups ...[]uint8) {
	for _, p := range c.producers {
		p.reachable = 0
		for _, group := range groups {
			if members := membership.NewSet(group...); members.Contains(p.index) {
				p.reachable |= members
			}
		}
	}
}

func (c *testCluster) runUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := c.now + 3*time.Second; !isDone(); c.run(tickDuration) {
		require.Less(t, c.now, deadline, "timeout while waiting until %s", description)
	}
}

// storeSeal puts the seal of block 2 on the disks of holders alone, and lets their acks reach the leader.
func (c *testCluster) storeSeal(t *testing.T, holders ...uint8) *chain.Entry {
	t.Helper()
	c.connect(holders)
	c.run(8 * tickDuration)
	seal := c.producers[0].Head()
	require.EqualValues(t, 2, seal.Block)
	for _, holder := range holders {
		require.Equal(t, seal.Position(), c.producers[holder].state.Accepted)
	}
	return seal
}

// requireRecovery heals all links, and requires that every producer then votes and finalizes new blocks. It returns
// the seal of block 2, which must be the same everywhere.
func (c *testCluster) requireRecovery(t *testing.T) *chain.Entry {
	t.Helper()
	c.connect([]uint8{0, 1, 2, 3, 4})
	c.run(3 * time.Second)
	var seals []*chain.Entry
	for _, p := range c.producers {
		require.True(t, p.IsVoter(), "producer %d", p.index)
		require.Greater(t, p.entries.Final().Block, uint64(3), "producer %d", p.index)
		seal := p.entries.Final()
		for seal.Block > 2 {
			seal = p.entries.Get(seal.Parent)
		}
		seals = append(seals, seal)
		require.Equal(t, seals[0].Position(), seal.Position(), "producer %d", p.index)
	}
	return seals[0]
}

func TestOneAckCommitsNothing(t *testing.T) {
	c := newClusterBeforeSeal()
	seal := c.storeSeal(t, 0, 1)
	leader := c.producers[0]
	c.connect([]uint8{0, 1}, []uint8{2, 3, 4})
	c.run(leader.timeouts.PeerAckTimeout)
	require.False(t, leader.IsLive(c.now))
	c.run(time.Second)
	require.EqualValues(t, 1, leader.Finality.Final().Block)
	require.NotEqual(t, seal.Position(), c.requireRecovery(t).Position(), "the other three have replaced the seal")
}

func TestTwoAnswersEndNoRecovery(t *testing.T) {
	c := newClusterBeforeSeal()
	seal := c.storeSeal(t, 0, 1, 4)
	require.Equal(t, seal.Position(), c.producers[0].Finality.Final())
	c.connect([]uint8{1, 2, 3})
	c.producers[1].wipe()
	c.run(2 * time.Second)
	require.False(t, c.producers[1].IsVoter())
	require.Equal(t, seal.Position(), c.requireRecovery(t).Position())
}

// The leader never hears the new incarnation of producer 1, so its token does not fence the ack of the lost disk.
func TestAckOfALostDiskDoesNotCountAfterARecoveryWithoutTheLeader(t *testing.T) {
	c := newClusterBeforeSeal()
	seal := c.storeSeal(t, 0, 1)
	c.connect([]uint8{1, 2, 3, 4})
	c.run(tickDuration)
	c.producers[1].wipe()
	c.runUntil(t, "producer 1 votes", c.producers[1].IsVoter)
	c.connect([]uint8{0, 2})
	c.producers[2].receive(seal)
	leader := c.producers[0]
	c.runUntil(t, "the leader has the ack of producer 2", func() bool {
		return leader.peers.Get(2).Status.Ack == seal.Position()
	})
	require.EqualValues(t, 1, leader.Finality.Final().Block)
	c.requireRecovery(t)
}

func TestAnswerOfARolledBackDiskWithoutTheFlagEndsNoRecovery(t *testing.T) {
	c := newClusterBeforeSeal()
	leader := c.producers[0]
	oldState, oldFinal := leader.state, leader.entries.Final()
	seal := c.storeSeal(t, 0, 1, 4)
	require.Equal(t, seal.Position(), leader.Finality.Final())
	c.connect()
	c.run(tickDuration)
	c.producers[1].wipe()
	leader.Machine = nil
	oldEntries := entrytree.NewRooted(c.genesis.BuildSeal())
	for _, entry := range leader.entries.GetPath(0, oldFinal) {
		oldEntries.Insert(entry)
	}
	oldEntries.Finalize(oldFinal)
	leader.entries = oldEntries
	leader.state = oldState
	leader.note = nil
	leader.start()
	c.connect([]uint8{0, 1, 2, 3})
	c.run(2 * time.Second)
	require.False(t, leader.State().NeedsRecovery, "nobody has exposed the rollback")
	require.False(t, c.producers[1].IsVoter())
	require.Equal(t, seal.Position(), c.requireRecovery(t).Position())
}

func TestAnswerOfADiskThatWasReplacedSinceEndsNoRecovery(t *testing.T) {
	c := newTestCluster(5, 1)
	c.run(1100 * time.Millisecond)
	first, second := c.producers[1], c.producers[2]
	c.connect([]uint8{0, 2, 3, 4}, []uint8{1, 2, 3, 4})
	first.wipe()
	c.runUntil(t, "producer 1 takes a version", func() bool { return first.State().DiskVersions[1] > 0 })
	c.connect([]uint8{0, 2, 3, 4}, []uint8{1, 2})
	c.runUntil(t, "producer 2 answers with that version", func() bool {
		return first.peers.Get(2).Status.StoredDiskVersion > 0
	})

	c.connect([]uint8{0, 2, 3, 4})
	c.run(tickDuration)
	second.wipe()
	c.runUntil(t, "producer 2 votes", second.IsVoter)
	c.connect([]uint8{0, 2, 3, 4}, []uint8{1, 3, 4})
	c.run(500 * time.Millisecond)
	require.False(t, first.IsVoter())
	c.requireRecovery(t)
}
