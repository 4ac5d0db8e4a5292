package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

func newMonitor() (Monitor, *trackertest.Peers) {
	peers := trackertest.New(3)
	return New(entrytree.NewRooted(chain.NewDefaultGenesis().BuildSeal()), peers.Tracker, peers.Timeouts), peers
}

func newLackedPosition(block uint64) chain.Position {
	return chain.Position{Epoch: 1, Block: block, Sequence: block, Hash: [32]byte{1}}
}

func TestUnauthenticatedEntryCountsAsADeliveryByTheLog(t *testing.T) {
	m, peers := newMonitor()
	m.RecordUnauthenticatedEntry(peers.Now, 0)
	require.False(t, m.IsCopyingLog(peers.Now), "block 0 is final")
	m.RecordUnauthenticatedEntry(peers.Now, 1)
	require.True(t, m.IsCopyingLog(peers.Now+peers.Timeouts.LogCopyTimeout-1))
	require.False(t, m.IsCopyingLog(peers.Now+peers.Timeouts.LogCopyTimeout))
}

func TestGapToTheLogIsAwaitedOnlyWhileEntriesArrive(t *testing.T) {
	m, peers := newMonitor()
	m.ObserveLogTip(peers.Now, newLackedPosition(1))
	require.True(t, m.IsCopyingLog(peers.Now))
	peers.Now += peers.Timeouts.LogCopyTimeout
	m.ObserveLogTip(peers.Now, newLackedPosition(2))
	require.False(t, m.IsCopyingLog(peers.Now), "a moving tip delivers nothing")
	m.RecordEntry(peers.Now)
	require.True(t, m.IsCopyingLog(peers.Now))
}

func TestGapToTheLogOutlastsStaleViews(t *testing.T) {
	m, peers := newMonitor()
	m.ObserveLogTip(peers.Now, newLackedPosition(1))
	for range 3 {
		peers.Now += peers.Timeouts.LogCopyTimeout - 1
		m.RecordEntry(peers.Now)
		m.ObserveLogTip(peers.Now, chain.Position{})
		require.True(t, m.IsCopyingLog(peers.Now))
	}
	peers.Now += peers.Timeouts.LogCopyTimeout
	m.ObserveLogTip(peers.Now, chain.Position{})
	m.RecordEntry(peers.Now)
	require.False(t, m.IsCopyingLog(peers.Now), "the log has stopped delivering")
}

func TestFinalBlocksAreAwaitedFromAGapOfTwo(t *testing.T) {
	m, peers := newMonitor()
	m.RecordEntry(peers.Now)
	require.False(t, m.IsCopying(peers.Now, 0, newLackedPosition(1)))
	require.True(t, m.IsCopying(peers.Now, 0, newLackedPosition(2)))
	require.False(t, m.IsCopying(peers.Now+peers.Timeouts.CopyTimeout, 0, newLackedPosition(2)))
}

func TestLongerSoloChainOfAPeerIsAwaitedForAnInterval(t *testing.T) {
	m, peers := newMonitor()
	peers.Answer(1, func(status *wire.PeerStatus) { status.Solo = newLackedPosition(5) })
	almostOver := peers.Now + peers.Timeouts.Interval - 1
	require.True(t, m.IsCopying(almostOver, 3, chain.Position{}))
	require.False(t, m.IsCopying(almostOver, 4, chain.Position{}), "that chain is only one block ahead")
	require.False(t, m.IsCopying(almostOver+1, 3, chain.Position{}))
}

func TestOnlyTheLiveLeaderSuppliesItsEntries(t *testing.T) {
	m, peers := newMonitor()
	lacked := newLackedPosition(1)
	peers.Answer(1, func(status *wire.PeerStatus) { status.Head = lacked })
	missing, isMissing := m.FindMissing(peers.Now, peers.Get(1), nil, chain.Position{})
	require.True(t, isMissing)
	require.Equal(t, lacked, missing)
	_, isMissing = m.FindMissing(peers.Now, peers.Get(1), peers.Get(2), chain.Position{})
	require.False(t, isMissing)
}

func TestOnlyACandidateOfFiveWaitsForTheSoloTipOfAPromiser(t *testing.T) {
	for memberCount, expected := range map[int]bool{3: false, 5: true} {
		peers := trackertest.New(memberCount)
		m := New(entrytree.NewRooted(chain.NewDefaultGenesis().BuildSeal()), peers.Tracker, peers.Timeouts)
		proposal := election.Proposal{Epoch: 7, At: peers.Now}
		peers.Answer(1, func(status *wire.PeerStatus) {
			status.Promise = proposal.Epoch
			status.Solo = newLackedPosition(1)
		})
		require.Equal(t, expected, m.IsFetchingSoloTips(peers.Now, proposal), "%d members", memberCount)
		proposal.At -= peers.Timeouts.CopyTimeout
		require.False(t, m.IsFetchingSoloTips(peers.Now, proposal), "%d members", memberCount)
	}
}
