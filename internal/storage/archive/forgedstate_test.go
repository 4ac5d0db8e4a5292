package archive

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// encodeAlteredSnapshot returns a snapshot with valid checksums, the real seal of height, and the opening balances.
func encodeAlteredSnapshot(t *testing.T, c *archivetest.Chain, height uint64) []byte {
	return archivetest.EncodeLedger(t, c.Network.CloneAccounts(), c.Blocks[height].SealEntry())
}

func TestRestoreTakesNoForgedStateFromTheStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 40), newFaultyBucket(t)
	options := bucket.newOptions(final, 5)
	lost := startWithExpiredBlocks(t, final, options).waitUntilOffloaded().waitUntilUploaded()
	archivetest.WaitUntil(t, func() bool { return len(bucket.findPaths(t, "snapshots/*.snapshot")) == 2 })
	lost.stop()
	abandoned := archivetest.NewForkedChain(t, 30, 8)
	for name, snapshot := range map[string][]byte{
		"altered accounts":          encodeAlteredSnapshot(t, final, 30),
		"a block that is not final": abandoned.EncodeSnapshot(t, 30),
	} {
		snapshotPath := filepath.Join(t.TempDir(), "snapshot")
		require.NoError(t, os.WriteFile(snapshotPath, snapshot, diskio.FileMode))
		withoutLimit := func(output io.Writer) io.Writer { return output }
		require.NoError(t, options.Storage.PutSnapshot(t.Context(), snapshotPath, withoutLimit))
		path := t.TempDir()
		height, err := backup.RestoreFromStorage(
			t.Context(), options.Storage, path, wire.Producer(0), final.Network.Genesis, slog.New(slog.DiscardHandler))
		require.NoError(t, err, name)
		require.EqualValues(t, 30, height, name)
		// This compares the state with that of the chain.
		startProducer(t, final, Options{Directory: filepath.Join(path, "archive")}).stop()
	}
}

func TestRestoreRefusesABackupWithAlteredAccounts(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 5)
	producer := startProducer(t, final, Options{}).advance(5)
	source := fixedSource{final.Blocks[5].SealEntry(), encodeAlteredSnapshot(t, final, 5), func() {}}
	var stream bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &stream, source, BackupOptions{}))
	_, err := backup.Restore(t.Context(), &stream, t.TempDir(), wire.Producer(0), final.Network.Genesis)
	require.ErrorIs(t, err, coldstore.ErrForgedState)
}
