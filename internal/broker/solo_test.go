package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	testPageBytes      = 4096
	testRetentionBytes = 32 * testPageBytes
)

// newFullBroker returns a broker whose retention is full of the quorum blocks of the returned branch.
func newFullBroker() (*testBroker, *chainfixture.Branch) {
	b, _ := newRecoveredBroker(0)
	b.RetentionBytes = testRetentionBytes
	b.PageBytes = testPageBytes
	b.diskUsage.pageBytes = testPageBytes
	b.isTrimming = true
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	b.receiveSeals(branch, 100)
	return b, branch
}

// receiveEntry delivers entry one second after the last, and completes its write.
func (b *testBroker) receiveEntry(entry *chain.Entry) {
	b.now += time.Second
	b.receiveEntries(honestGateway, entry)
	b.stepAndWrite()
}

// receiveSeals extends branch by blockCount empty blocks, and delivers them.
func (b *testBroker) receiveSeals(branch *chainfixture.Branch, blockCount int) {
	for range blockCount {
		b.receiveEntry(branch.Seal())
	}
}

func (b *testBroker) requireHeld(t *testing.T, entries []*chain.Entry) {
	t.Helper()
	for _, entry := range entries {
		require.NotNil(t, b.tree.Get(entry.Hash), "the tree lacks %s", entry.Position())
		require.True(t, slices.Contains(b.written, entry), "the disk lacks %s", entry.Position())
	}
}

func TestSoloEntriesDisplaceNoQuorumEntryAndStayWithinTheirBudgets(t *testing.T) {
	b, branch := newFullBroker()
	quorumEntries := slices.Clone(b.written)
	require.Less(t, len(quorumEntries), 100, "the retention is full")
	b.receiveEntry(branch.OpenSoloEpoch())
	for range 4 {
		b.receiveSeals(branch, 150)
		b.requireHeld(t, quorumEntries)
		require.Greater(t, len(b.written), len(quorumEntries), "the first solo entries are stored")
		require.LessOrEqual(t, len(b.written)*testPageBytes, testRetentionBytes*diskPercent/100*3/2)
		require.LessOrEqual(t, b.tree.ByteCount(), 2*testRetentionBytes)
		require.NotNil(t, b.tree.Get(branch.Head().Hash), "the newest solo entry is served")
		for _, acked := range b.listAcked() {
			require.LessOrEqual(t, acked.Sequence, b.written[len(b.written)-1].Sequence, "an ack without a write")
		}

		b.restart(t, false)
		b.receiveReports(chain.Position{}, 3)
	}
}

func TestSoloBlocksDoNotCountTowardTheLeastNumberOfRetainedBlocks(t *testing.T) {
	b, branch := newFullBroker()
	b.RetentionBytes = 1
	b.receiveSeals(branch, 1)
	quorumEntries := slices.Clone(b.written)
	require.Len(t, quorumEntries, minRetainedBlockCount)
	b.receiveEntry(branch.OpenSoloEpoch())
	b.receiveSeals(branch, 10)
	b.requireHeld(t, quorumEntries)
}

func TestAbandonedSoloChainDisplacesNoLowerQuorumBlockAndDelaysTrimmingBoundedly(t *testing.T) {
	b, branch := newFullBroker()
	b.RetentionBytes = 32 * testRetentionBytes
	tip := branch.Head()
	solo := branch.Fork(tip)
	b.receiveEntry(solo.OpenSoloEpoch())
	b.receiveSeals(solo, 2*maxStoredSoloLeadBlockCount)
	require.Equal(t, tip.Block+maxStoredSoloLeadBlockCount, chain.GetGreatestHeight(b.written))

	b.RetentionBytes = testRetentionBytes
	b.receiveEntry(branch.OpenQuorumEpoch())
	b.receiveSeals(branch, 20)
	b.requireHeld(t, branch.Entries[tip.Sequence:])
	b.receiveSeals(branch, maxStoredSoloLeadBlockCount+100)
	require.False(t, slices.ContainsFunc(b.written, func(entry *chain.Entry) bool { return entry.Solo }))
	require.Empty(t, b.solo.stored)
	require.Zero(t, b.solo.storedBytes)
}

func TestQuorumEntryAdoptsItsSoloAncestors(t *testing.T) {
	b, branch := newFullBroker()
	first := branch.OpenSoloEpoch()
	b.receiveEntry(first)
	b.receiveSeals(branch, 30)
	b.receiveEntry(branch.AddNotices(chain.Notice{}))
	require.False(t, slices.Contains(b.written, branch.Head()), "the solo budget is used up")

	open := branch.OpenQuorumEpoch()
	b.receiveEntry(open)
	adopted := slices.Clone(branch.Entries[first.Sequence:])
	b.requireHeld(t, adopted)
	require.Contains(t, b.listAcked(), open.Position())

	b.receiveEntry(branch.OpenSoloEpoch())
	b.receiveSeals(branch, 400)
	b.requireHeld(t, adopted)
}

// A repair fetches the newest block first.
func TestSoloBlockThatArrivesAfterItsQuorumDescendantIsStored(t *testing.T) {
	b, _ := newRecoveredBroker(0)
	b.RetentionBytes = testRetentionBytes
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	blocks := [][]*chain.Entry{{branch.OpenSoloEpoch(), branch.Seal()}, {branch.Seal()}, {branch.OpenQuorumEpoch()}}
	// Without any budget, only an adoption stores a solo entry.
	b.solo.storedBytes = testRetentionBytes
	for _, block := range slices.Backward(blocks) {
		b.HandleSalvaged(b.now, block)
		b.stepAndWrite()
	}
	b.requireHeld(t, slices.Concat(blocks...))
}

func TestReplayedAppendsAreAcknowledgedWithoutAWrite(t *testing.T) {
	b, _ := newFullBroker()
	quorumEntries := slices.Clone(b.written)
	b.authors[quorumEntries[0].Producer] = author{}
	b.sent = nil
	for _, entry := range quorumEntries {
		b.HandleMessage(b.now, replayingGateway, &wire.Append{Entry: entry})
		b.Step(b.now)
		require.False(t, b.queue.IsWriting())
	}
	require.Len(t, b.listAcked(), len(quorumEntries))
}

// One write holds all the quorum entries, but a start counts a record for each.
func TestRestartTrimsNothingUntilAQuorumLeaderIsHeard(t *testing.T) {
	b, _ := newRecoveredBroker(0)
	b.RetentionBytes = 4 * testRetentionBytes
	b.PageBytes = testPageBytes
	b.isTrimming = true
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.Seal()
	for range 25 {
		for range 9 {
			b.receiveEntries(honestGateway, branch.AddNotices(chain.Notice{}))
		}
		b.receiveEntries(honestGateway, branch.Seal())
	}
	b.stepAndWrite()
	quorumEntries := slices.Clone(b.written)
	require.Equal(t, 250, len(quorumEntries))

	b.restart(t, false)
	b.receiveReports(chain.Position{}, 3)
	b.receiveEntry(branch.OpenSoloEpoch())
	b.receiveSeals(branch, 10)
	require.Equal(t, quorumEntries[0].Position(), b.written[0].Position())

	b.HandleMessage(b.now, honestGateway, &wire.Heartbeat{Live: true})
	b.receiveEntry(branch.OpenQuorumEpoch())
	b.receiveSeals(branch, 1)
	require.Greater(t, b.written[0].Block, quorumEntries[0].Block)
}
