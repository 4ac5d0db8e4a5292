package statefiles

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestBusyChainPostponesTheSnapshotUpToABound(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 3)
	for name, test := range map[string]struct {
		blockCost, replayCost int64
		isDue                 bool
	}{
		"a light load":          {3000, DefaultMinSnapshotCost, true},
		"too few blocks":        {100_000, 2_999_999, false},
		"enough blocks":         {100_000, 3_000_000, true},
		"a peak":                {500_000, maxPostponedSnapshotCost - 1, false},
		"a peak at the bound":   {500_000, maxPostponedSnapshotCost, true},
		"the load has declined": {BlockReplayCost, 2 * DefaultMinSnapshotCost, true},
	} {
		node := startDeltaNode(t, final, t.TempDir(), 1).advance(3)
		node.snapshotJitter = 0
		node.recentBlockCost.Store(test.blockCost)
		node.replayCost.Store(test.replayCost)
		require.NoError(t, node.SaveSnapshotIfDue(t.Context(), node.source))
		require.Equal(t, test.isDue, node.GetSnapshotHeight() == 3, name)
	}
}

func TestReplayCostCountsEachTransferAndLargeMemos(t *testing.T) {
	const transferCount, memoBytes = 256, 100_000
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.OpenQuorumEpoch()
	branch.Seal()
	measureCost := func(addPayments func()) int64 {
		addPayments()
		branch.Seal()
		return getReplayCost(branch.Blocks[len(branch.Blocks)-1]) - BlockReplayCost - 2*EntryReplayCost
	}
	transfers := slices.Repeat([]chainfixture.Transfer{{Sender: 0, Receiver: 1, Value: 1}}, transferCount)
	require.EqualValues(t, transferCount, measureCost(func() { branch.AddTransfers(transfers...) }))
	require.GreaterOrEqual(t, measureCost(func() { branch.AddSplit(0, 0, transfers...) }), int64(transferCount))
	withMemo := chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1, Memo: make([]byte, memoBytes)}
	require.InEpsilon(t, memoBytes/snapshotBytesPerCost, measureCost(func() { branch.AddTransfers(withMemo) }), 0.02)
}
