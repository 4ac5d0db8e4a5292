package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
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
		// Even a producer's signature vouches for neither.
		require.NoError(t, options.Storage.SignSnapshot(t.Context(), snapshotPath, 0, final.Network.Producers[0], withoutLimit))
		require.NoError(t, options.Storage.PutSnapshot(t.Context(), snapshotPath, withoutLimit))
		summaries, err := options.Storage.ReadSnapshotSummaries(t.Context(), 30)
		require.Equal(t, name == "altered accounts", errors.Is(err, coldstore.ErrCorrupt), err)
		require.Equal(t, name == "altered accounts", len(summaries) == 0)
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

// restoreSnapshotWithForgedNotice reports whether a restore takes the real state with a rejection that no block has.
func restoreSnapshotWithForgedNotice(t *testing.T, final *archivetest.Chain) (isTaken bool) {
	bucket := uploadChain(t, final, true)
	accounts, seal, err := ledger.ReadSnapshot(bytes.NewReader(final.EncodeSnapshot(t, 30)), final.Network.Genesis)
	require.NoError(t, err)
	defer accounts.Close()
	accounts.ApplyNotice(chain.Notice{Hash: common.Hash{1}, Rejection: "forged"})
	accounts.Checkpoint()
	forged := archivetest.EncodeLedger(t, accounts, seal)
	require.NotEqual(t, final.EncodeSnapshot(t, 30), forged)
	require.NoError(t, os.WriteFile(filepath.Join(bucket.findPaths(t, "snapshots")[0], "0-30.snapshot"), forged, diskio.FileMode))
	directory := t.TempDir()
	extraction, err := coldstore.New(bucket, final.Network.Genesis).ExtractNewest(t.Context(), directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.EqualValues(t, 30, extraction.Height)
	_, err = os.Stat(filepath.Join(directory, datadir.SnapshotsName, fmt.Sprintf(datadir.SnapshotNameFormat, 30)))
	return err == nil
}

func TestRestoreTakesNoForgedNoticeFromTheStorage(t *testing.T) {
	t.Parallel()
	require.False(t, restoreSnapshotWithForgedNotice(t, archivetest.NewChain(t, 30)))
}

// The previous release signs no snapshot, and can run until protocol version 3 is active.
func TestKnownIssueForgedNoticeIsRestoredBeforeProtocolVersion3(t *testing.T) {
	t.Parallel()
	isTaken := restoreSnapshotWithForgedNotice(t, archivetest.NewVersion1Chain(t, 30))
	knownbug.ExpectFailure(t, "security-43", func() error {
		if isTaken {
			return errors.New("the restored state has a rejection that no block has")
		}
		return nil
	})
}

// A restore by v0.1.0 or d2651fa began no generation, so its chain differs from the replaced one in no epoch.
func TestKnownIssueBackupOfAChainThatAnEarlyReleaseReplacedIsConfirmed(t *testing.T) {
	t.Parallel()
	replaced := archivetest.NewChain(t, 30)
	peer := startWithoutIndex(t, archivetest.NewForkedChain(t, 30, 18), 25)
	store := openStore(t, replaced, Options{Directory: writeArchive(t, replaced, 20), Remote: newClient(replaced, peer, peer)})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := store.ConfirmChain(ctx)
	knownbug.ExpectFailure(t, "crash-50", func() error {
		if err == nil {
			return errors.New("the peers confirm block 20 of the replaced chain")
		}
		return nil
	})
}

func TestUnsignedSnapshotIsReplacedByASignedOne(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, true)
	options := bucket.newOptions(final, 0)
	path := filepath.Join(bucket.findPaths(t, "snapshots")[0], "0-20.snapshot")
	require.NoError(t, os.WriteFile(path, final.EncodeSnapshot(t, 20), diskio.FileMode))
	producer := startProducer(t, final, options).advance(20).takeSnapshot()
	for _, expectedCount := range []int{0, 1} {
		directory := t.TempDir()
		_, err := options.Storage.ExtractNewest(t.Context(), directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		paths, err := filepath.Glob(filepath.Join(directory, datadir.SnapshotsName, fmt.Sprintf(datadir.SnapshotNameFormat, 20)))
		require.NoError(t, err)
		require.Len(t, paths, expectedCount)
		require.NoError(t, producer.waitUntilUploaded().cold.scrubSnapshots(t.Context()))
	}
}

func TestSnapshotIsSignedAtOnceIfNoStoredOneIs(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, true)
	path := filepath.Join(bucket.findPaths(t, "snapshots")[0], "0-25.snapshot")
	require.NoError(t, os.WriteFile(path, final.EncodeSnapshot(t, 25), diskio.FileMode))
	producer := startProducer(t, final, bucket.newOptions(final, 0)).advance(20).takeSnapshot().waitUntilUploaded()
	require.NoError(t, producer.cold.uploadSnapshot(t.Context()))
	require.Len(t, bucket.findPaths(t, "digests/snapshots/0-20.*"), 1)
}

func TestUnsignedSnapshotOutlastsTheActivationOfProtocolVersion3(t *testing.T) {
	t.Parallel()
	final := archivetest.NewVersion1Chain(t, 30)
	bucket := uploadChain(t, final, true)
	path := filepath.Join(bucket.findPaths(t, "snapshots")[0], "0-20.snapshot")
	require.NoError(t, os.WriteFile(path, final.EncodeSnapshot(t, 20), diskio.FileMode))
	// Only the version of the newest object matters here.
	later := uploadChain(t, archivetest.NewChain(t, 30), true)
	require.NoError(t, os.Rename(later.findBlockPath(t, 30), bucket.findBlockPath(t, 30)))
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 5))
	height, err := backup.RestoreFromStorage(t.Context(), coldstore.New(bucket, final.Network.Genesis), t.TempDir(),
		wire.Producer(0), final.Network.Genesis, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.EqualValues(t, 29, height)
}

func TestRestoreFailsIfNoStoredBlockConnects(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, true)
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 1))
	_, err := backup.RestoreFromStorage(t.Context(), coldstore.New(bucket, final.Network.Genesis), t.TempDir(),
		wire.Producer(0), final.Network.Genesis, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "no block")
}

func TestSnapshotOfAReplacedChainHidesNoBlockOfTheRecoveredOne(t *testing.T) {
	t.Parallel()
	const forkBlock, height = 11, 15
	replaced, final := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, forkBlock)
	bucket := uploadChain(t, replaced, true)
	options := bucket.newOptions(final, 0)
	path := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, os.WriteFile(path, replaced.EncodeSnapshot(t, 25), diskio.FileMode))
	withoutLimit := func(output io.Writer) io.Writer { return output }
	require.NoError(t, options.Storage.SignSnapshot(t.Context(), path, 0, options.Signer, withoutLimit))
	require.NoError(t, options.Storage.PutSnapshot(t.Context(), path, withoutLimit))
	recovered := openStoppedProducer(t, final, options)
	for number := uint64(forkBlock); number <= height; number++ {
		require.NoError(t, recovered.cold.ensureStored(t.Context(), number, true))
	}
	extraction, err := options.Storage.ExtractNewest(t.Context(), t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.EqualValues(t, height, extraction.Height)
}
