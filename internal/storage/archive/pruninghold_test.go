package archive

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// backUpDuringPruning starts a backup at block 20, whose first write lasts until the retention has passed the file of the blocks 1 to 20.
// It first corrupts corruptBlocks.
func backUpDuringPruning(t *testing.T, options BackupOptions, corruptBlocks ...uint64) (producer *testProducer, stream string, _ error) {
	producer = startProducer(t, archivetest.NewChain(t, 61), Options{RetentionBlocks: 20}).advance(20).restart(nil)
	producer.waitUntilComplete()
	passRetention := sync.OnceFunc(func() {
		for _, number := range corruptBlocks {
			producer.corruptBlock(number)
		}
		producer.advance(60).takeSnapshot().advance(61).takeSnapshot()
		archivetest.WaitUntil(t, func() bool { return producer.index.GetCoverage().Covers(61, 61) })
		require.NoError(t, producer.index.FlushAll(t.Context()))
		require.NoError(t, producer.pruneFiles(t.Context()))
	})
	var output bytes.Buffer
	err := producer.WriteBackup(t.Context(), diskio.WriterFunc(func(data []byte) (int, error) {
		// The snapshot's file is open from its header on, and the new snapshots delete it.
		if bytes.Contains(output.Bytes(), []byte(".snapshot")) {
			passRetention()
		}
		return output.Write(data)
	}), producer, options)
	return producer, output.String(), err
}

func TestRetentionDeletesNothingThatABackupStillNeeds(t *testing.T) {
	t.Parallel()
	producer, stream, err := backUpDuringPruning(t, BackupOptions{})
	require.NoError(t, err)
	require.Contains(t, stream, "blocks/000000000001-000000000020.segment")
	require.NoError(t, producer.pruneFiles(t.Context()))
	require.Equal(t, history.Coverage{{First: 21, Last: 61}}, producer.blocks.GetCoverage())
}

func TestStalledBackupFailsInsteadOfStoppingTheRetention(t *testing.T) {
	t.Parallel()
	producer, _, err := backUpDuringPruning(t, BackupOptions{pruningDelayBlockCount: 10})
	require.ErrorContains(t, err, "the retention has deleted")
	require.Equal(t, history.Coverage{{First: 21, Last: 61}}, producer.blocks.GetCoverage())
}

func TestBackupFailsForACorruptBlockThatExpiresMeanwhile(t *testing.T) {
	t.Parallel()
	_, _, err := backUpDuringPruning(t, BackupOptions{}, 5)
	require.ErrorContains(t, err, "corrupt")
}

// openPrunableStore returns a store with the blocks 1 to 20 in one file, which writes no later block, as on a full disk.
func openPrunableStore(t *testing.T) (store *Store, appendThrough func(height uint64)) {
	final := archivetest.NewChain(t, 50)
	store = openStore(t, final, Options{})
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	store.storeTestBlocks(t, final.Blocks[1:21])
	store.state.Height.Store(20)
	return store, func(height uint64) {
		for _, block := range final.Blocks[store.getFinalHeight()+1 : height+1] {
			store.Append(block)
		}
	}
}

func TestHoldEndsOnAFullDisk(t *testing.T) {
	t.Parallel()
	store, appendThrough := openPrunableStore(t)
	checkHold, _ := store.holdPruning(10)
	appendThrough(31)
	require.NoError(t, store.pruneUnheldBlocks(21))
	require.Empty(t, store.blocks.GetCoverage())
	require.Error(t, checkHold())
}

func TestOverlappingBackupsDoNotExtendAHold(t *testing.T) {
	t.Parallel()
	store, _ := openPrunableStore(t)
	store.holdPruning(10)
	store.state.Height.Store(28)
	checkHold, _ := store.holdPruning(10)
	store.state.Height.Store(31)
	require.NoError(t, store.pruneUnheldBlocks(21))
	require.Empty(t, store.blocks.GetCoverage())
	require.Error(t, checkHold())

	// The two stalled backups do not shorten the hold of a later one.
	store.holdPruning(10)
	require.EqualValues(t, 41, store.pruningHolds.lastHeight)
}
