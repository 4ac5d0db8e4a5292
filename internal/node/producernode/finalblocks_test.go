package producernode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestSealerAddsFinalBlocksWhileTheArchiveIsBlocked(t *testing.T) {
	const blockCount = 1000
	stored := make(chan *chain.Block)
	queue := newFinalBlockQueue(func(block *chain.Block) { stored <- block })
	go queue.run(t.Context())
	blocks := make([]*chain.Block, blockCount)
	for index := range blocks {
		blocks[index] = new(chain.Block)
		queue.addBlocks(blocks[index : index+1])
	}
	go queue.flush()
	for _, expected := range blocks {
		require.Same(t, expected, <-stored)
	}
}

// Without the goroutine of finalBlockQueue.run, only these two flush the queue.
func TestArchiveHasABlockBeforeASnapshotOrAViewOfIt(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	var storedHeight uint64
	queue := newFinalBlockQueue(func(block *chain.Block) { storedHeight = block.Number() })
	executed := execution.NewChain(network.CloneAccounts(), branch.Entries[0])
	snapshots := snapshotSource{executed.Share(), queue}
	finalizeBlock := func() {
		seal := branch.Seal()
		for _, entry := range branch.Blocks[seal.Block].Entries {
			executed.Extend(entry)
		}
		queue.addBlocks(executed.Finalize(seal))
		require.NotSame(t, seal, snapshots.accounts.GetFinal(), "readers see the seal only after the release")
		executed.Release(seal.Sequence)
	}

	finalizeBlock()
	seal, err := snapshots.WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
		require.EqualValues(t, 1, storedHeight)
		return len(data), nil
	}))
	require.NoError(t, err)
	require.EqualValues(t, 1, seal.Block)

	finalizeBlock()
	gatewayArchiver{finalBlocks: queue}.Append(branch.Blocks[2])
	require.EqualValues(t, 2, storedHeight)
}
