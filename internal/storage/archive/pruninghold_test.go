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
func backUpDuringPruning(t *testing.T, options BackupOptions) (producer *testProducer, stream string, _ error) {
	producer = startProducer(t, archivetest.NewChain(t, 61), Options{RetentionBlocks: 20}).advance(20).restart(nil)
	passRetention := sync.OnceFunc(func() {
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
	require.Contains(t, stream, ".blocks")
	require.Equal(t, history.Coverage{{First: 1, Last: 61}}, producer.blocks.GetCoverage())
	require.NoError(t, producer.pruneFiles(t.Context()))
	require.Equal(t, history.Coverage{{First: 21, Last: 61}}, producer.blocks.GetCoverage())
}

func TestStalledBackupFailsInsteadOfStoppingTheRetention(t *testing.T) {
	t.Parallel()
	producer, _, err := backUpDuringPruning(t, BackupOptions{pruningDelayBlockCount: 10})
	require.ErrorContains(t, err, "the retention has deleted")
	require.Equal(t, history.Coverage{{First: 21, Last: 61}}, producer.blocks.GetCoverage())
}
