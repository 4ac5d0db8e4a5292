package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// addBlocks seals blockCount blocks with two payments of sender each.
func addBlocks(branch *chainfixture.Branch, blockCount int, sender uint64) (lastBatch, lastSeal *chain.Entry) {
	for range blockCount {
		lastBatch = branch.AddTransfers(chainfixture.Transfer{Sender: sender}, chainfixture.Transfer{Sender: sender})
		lastSeal = branch.Seal()
	}
	return lastBatch, lastSeal
}

func insertAll(r *Replica, branch *chainfixture.Branch) {
	for _, entry := range branch.Entries {
		r.Tree().Insert(entry)
	}
}

func TestReplacingAChainTakesBoundedSteps(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	solo := quorum.Fork(quorum.Head())
	solo.OpenSoloEpoch()
	_, soloSeal := addBlocks(solo, 5, 1)
	_, finalSeal := addBlocks(quorum, 5, 2)
	r := New(network.CloneAccounts(), quorum.Entries[0], Limits{WindowBytes: 1, StepPaymentCount: 3}, nil)
	listHeights := func() (heights [][2]uint64) {
		for isPartial := true; isPartial; {
			isPartial = r.Advance(nil).IsPartial
			heights = append(heights, [2]uint64{r.View().Final.Block, r.View().Sealed().Block})
		}
		return heights
	}

	insertAll(r, solo)
	r.SetSealed(soloSeal.Position(), soloSeal.Block)
	require.Equal(t, [][2]uint64{{0, 2}, {0, 4}, {0, 5}}, listHeights())
	insertAll(r, quorum)
	r.ObservePositions(finalSeal.Position(), finalSeal.Position())
	require.Equal(t, [][2]uint64{{2, 2}, {4, 4}, {5, 5}}, listHeights())
}

// The index may forget the new slot of a payment before it forgets the revert.
func TestRevertedPaymentNeedsTheHistoryOnceTheWindowHasMoved(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	quorum := network.NewBranch()
	abandoned := quorum.Fork(quorum.Head())
	batch := abandoned.AddTransfers(chainfixture.Transfer{Sender: 1})
	quorum.OpenEpoch(9)
	hash := batch.Payments()[0].Hash
	r := New(network.CloneAccounts(), quorum.Entries[0], Limits{WindowBytes: 1, StepPaymentCount: 100}, nil)
	insertAll(r, abandoned)
	r.ObservePositions(batch.Position(), chain.Position{})
	r.Advance(nil)
	requireAfterBlocks := func(blockCount int, expected chainview.Status, expectsComplete bool) {
		t.Helper()
		_, seal := addBlocks(quorum, blockCount, 2)
		insertAll(r, quorum)
		for r.Advance(seal).IsPartial {
			require.Less(t, r.View().Final.Block, seal.Block)
		}
		record, isComplete := r.GetPayment(hash, false)
		require.Equal(t, expected, record.Status)
		require.Equal(t, expectsComplete, isComplete)
	}

	requireAfterBlocks(1, chainview.StatusAccepted, true)
	requireAfterBlocks(8, chainview.StatusAccepted, false)
	requireAfterBlocks(displacedBlockCount, chainview.StatusUnknown, false)
}

// A solo chain can hold a payment in an earlier block than the quorum chain whose slot it voids.
func TestVoidedPaymentMayBeFinalBeforeTheWindow(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	batch, _ := addBlocks(branch, 1, 1)
	hash := batch.Payments()[0].Hash
	_, seal := addBlocks(branch, 8, 2)
	branch.AddNotices(chain.Notice{Hash: hash, Voided: chain.Slot{Block: seal.Block, Index: 1}})
	seal = branch.Seal()
	r := New(network.CloneAccounts(), branch.Entries[0], Limits{WindowBytes: 1, StepPaymentCount: 100}, nil)
	insertAll(r, branch)
	r.Advance(seal)

	record, isComplete := r.GetPayment(hash, false)
	require.Equal(t, chainview.StatusVoid, record.Status)
	require.False(t, isComplete)
}

// A payment of a solo block may be lost with one disk, so neither its seal nor its revert may promise an outcome.
func TestPaymentIsAcceptedOnlyIfItWasCommitted(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	winner := network.NewBranch()
	loser := winner.Fork(winner.Head())
	committed := loser.AddTransfers(chainfixture.Transfer{Sender: 2})
	loser.OpenSoloEpoch()
	stored, _ := addBlocks(loser, 1, 1)
	unstored, loserSeal := addBlocks(loser, 1, 1)
	r := New(network.CloneAccounts(), winner.Entries[0], DefaultLimits, nil)
	insertAll(r, loser)
	r.ObservePositions(committed.Position(), chain.Position{})
	r.SetSealed(loserSeal.Position(), stored.Block)
	r.Advance(nil)
	batches := []*chain.Entry{committed, stored, unstored}
	for _, batch := range batches {
		require.Equal(t, batch == committed, r.IsAccepted(chain.Slot{Block: batch.Block, Index: batch.FirstIndex}), "%s", batch.Position())
	}
	require.Same(t, committed, r.View().SelectAccepted().Head())
	require.Same(t, r.View().Final, r.View().SelectAccepted().Sealed())

	open := winner.OpenEpoch(9)
	insertAll(r, winner)
	r.ObservePositions(open.Position(), chain.Position{})
	r.SetSealed(winner.Entries[0].Position(), 0)
	r.Advance(nil)
	for index, expected := range []chainview.Status{chainview.StatusAccepted, chainview.StatusUnknown, chainview.StatusUnknown} {
		record, _ := r.GetPayment(batches[index].Payments()[0].Hash, false)
		require.Equal(t, expected, record.Status, "%s", batches[index].Position())
	}
}
