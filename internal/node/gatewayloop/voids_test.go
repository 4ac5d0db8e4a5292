package gatewayloop

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/certupload"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// voidHistory is a history that has pruned the blocks below floor. Its other methods panic.
type voidHistory struct {
	archiveapi.Reader
	marks  history.VoidSet
	floor  uint64
	isDown bool
}

func (h *voidHistory) GetVoids(_ context.Context, from, to uint64) ([]chain.VoidMark, error) {
	if h.isDown {
		return nil, chainview.ErrUnavailable
	} else if from < h.floor {
		return nil, chainview.ErrPruned
	}
	return h.marks.Select(history.Range{First: from, Last: to}).Marks, nil
}

func TestRecentVoidsNeedNoHistory(t *testing.T) {
	const floor, snapshotHeight, height = 23, 200, 220
	branch := chainfixture.NewNetwork(1).NewBranch()
	branch.OpenQuorumEpoch()
	for number := 1; number <= height; number++ {
		if number%7 == 0 {
			branch.OpenSoloEpoch()
			branch.OpenQuorumEpoch()
		}
		branch.Seal()
	}
	source := &voidHistory{marks: history.NewVoidSet(branch.Blocks[1:]), floor: floor}
	f := &Loop{History: source, voids: newVoidCache()}
	for _, block := range branch.Blocks[snapshotHeight+1:] {
		voidRecorder{certupload.NewFilter(chain.NewDefaultGenesis(), nil), f.voids}.Append(block)
	}
	requireVoids := func(from uint64, expectedError error) {
		t.Helper()
		view := &chainview.View{Final: branch.Head(), Blocks: branch.Blocks[height-1:]}
		voids, err := (&backend{follower: f}).GetVoids(t.Context(), view, from, height)
		require.ErrorIs(t, err, expectedError)
		var expected []chainview.Void
		for number := (from + 6) / 7 * 7; number <= height && err == nil; number += 7 {
			expected = append(expected, chainview.Void{Mark: chain.VoidMark{Block: number}, Final: true})
		}
		require.Equal(t, expected, voids)
	}

	requireVoids(floor, nil)
	source.isDown = true
	f.voids.fill(t.Context(), source, height)
	requireVoids(snapshotHeight+1, nil)
	requireVoids(snapshotHeight, chainview.ErrUnavailable)

	source.isDown = false
	f.voids.fill(t.Context(), source, height)
	requireVoids(floor-1, chainview.ErrPruned)
	source.isDown = true
	requireVoids(floor, nil)
}
