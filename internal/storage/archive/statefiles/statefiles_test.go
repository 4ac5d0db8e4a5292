package statefiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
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
