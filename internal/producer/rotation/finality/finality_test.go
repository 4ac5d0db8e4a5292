package finality

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newTracker returns a tracker whose tree holds the open of block 1, two seals, and the open of block 3.
func newTracker(promised uint64) (_ Tracker, first, second, open *chain.Entry) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	first, second, open = branch.Seal(), branch.Seal(), branch.OpenQuorumEpoch()
	tree := entrytree.NewRooted(branch.Entries[0])
	for _, entry := range branch.Entries {
		tree.Insert(entry)
	}
	return New(tree, chain.Position{}, promised), first, second, open
}

func TestCommitOfAnEntryMakesTheSealsBeforeItFinal(t *testing.T) {
	tracker, first, second, open := newTracker(1)
	require.Nil(t, tracker.FindNewFinal())
	require.Panics(t, func() { tracker.CheckFinalizable(first) })
	tracker.Observe(open.Position(), chain.Position{})
	require.Same(t, second, tracker.FindNewFinal())
	tracker.CheckFinalizable(first)
	require.Panics(t, func() { tracker.CheckFinalizable(tracker.tree.Final()) })
}

func TestEntryThatIsNoSealDoesNotBecomeFinal(t *testing.T) {
	tracker, _, _, open := newTracker(1)
	tracker.Observe(chain.Position{}, open.Position())
	require.Nil(t, tracker.FindNewFinal())
}

func TestSealOfTheGatewayIsFinalizedWhileALaterOneIsMissing(t *testing.T) {
	tracker, first, second, _ := newTracker(1)
	tracker.Observe(chain.Position{}, chain.Position{Block: 9, Hash: [32]byte{1}})
	require.True(t, tracker.IsBehind())
	require.Nil(t, tracker.FindNewFinal())
	tracker.ObserveGatewayFinal(first.Position())
	require.Same(t, first, tracker.FindNewFinal())
	tracker.ObserveGatewayFinal(second.Position())
	require.Same(t, second, tracker.FindNewFinal())
}

func TestBlockOfAnEarlierGenerationDoesNotBecomeFinal(t *testing.T) {
	epoch := chain.GetNextGenerationEpoch(0, 0)
	for promised, voted := range map[uint64]uint64{epoch: 0, 1: epoch + 1} {
		tracker, _, lost, _ := newTracker(promised)
		tracker.RecordVote(voted)
		tracker.Observe(lost.Position(), lost.Position())
		tracker.ObserveGatewayFinal(lost.Position())
		require.Nil(t, tracker.FindNewFinal(), "promised %d, voted %d", promised, voted)
	}
}
