package archive

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestBackupRestoresAnUninitializedProducer(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	node, genesisHash, path := wire.Producer(2), final.Network.Genesis.ComputeHash(), t.TempDir()
	producer := startProducer(t, final, Options{}).advance(10)
	producer.stop()
	producer = startProducer(t, final, Options{Directory: producer.options.Directory}).advance(30)
	var stream bytes.Buffer
	require.NoError(t, producer.WriteBackup(t.Context(), &stream, producer, BackupOptions{}))
	encoded := stream.Bytes()
	require.NoError(t, datadir.Initialize(path, node, genesisHash))

	corrupt := bytes.Clone(encoded)
	corrupt[len(corrupt)/2]++
	for name, invalid := range map[string][]byte{
		"empty": nil, "cut in a file": encoded[:len(encoded)/2], "no checksum": encoded[:len(encoded)-4*512], "corrupt": corrupt,
	} {
		_, err := backup.Restore(t.Context(), bytes.NewReader(invalid), path, node, final.Network.Genesis)
		require.ErrorIs(t, err, backup.ErrInvalid, name)
	}
	_, err := backup.Restore(t.Context(), bytes.NewReader(encoded), t.TempDir(), node, chainfixture.NewNetwork(2).Genesis)
	require.ErrorIs(t, err, backup.ErrInvalid)

	summary, err := backup.Restore(t.Context(), bytes.NewReader(encoded), path, node, final.Network.Genesis)
	require.NoError(t, err)
	require.Equal(t, backup.Summary{Height: 30}, summary)
	_, err = backup.Restore(t.Context(), bytes.NewReader(encoded), path, node, final.Network.Genesis)
	require.ErrorIs(t, err, datadir.ErrNotEmpty)

	directory, err := datadir.Open(path, node, genesisHash)
	require.NoError(t, err)
	defer directory.Close()
	require.False(t, directory.IsInitialized())
	restored := startProducer(t, final, Options{Directory: directory.ArchivePath()})
	require.Equal(t, uint64(30), restored.finalHeight.Load())
	restored.waitUntilComplete()
	final.CheckReader(t, restored, 0, 30)
}

// requireRefusal expects that a backup fails with expectedText, and that a forced one gives it as its only warning.
func requireRefusal(t *testing.T, store *Store, source *testProducer, options BackupOptions, expectedText string) {
	t.Helper()
	var stream bytes.Buffer
	err := store.WriteBackup(t.Context(), &stream, source, options)
	require.ErrorIs(t, err, ErrBackupRefused)
	require.ErrorContains(t, err, expectedText)
	require.Zero(t, stream.Len())
	options.IsForced = true
	requireWarning(t, store, source, options, expectedText)
}

func requireWarning(t *testing.T, store *Store, source *testProducer, options BackupOptions, expectedText string) {
	t.Helper()
	var warnings []error
	options.HandleWarning = func(warning error) { warnings = append(warnings, warning) }
	require.NoError(t, store.WriteBackup(t.Context(), io.Discard, source, options))
	require.Len(t, warnings, 1)
	require.ErrorContains(t, warnings[0], expectedText)
}

// openWithoutHistory returns a store with only the snapshot of source. It does not run, so it copies nothing from peers.
func openWithoutHistory(t *testing.T, source *testProducer, retentionBlocks uint64, peers ...archiveapi.Endpoint) *Store {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, datadir.SnapshotsName), os.DirFS(source.takeSnapshot().getPath(datadir.SnapshotsName))))
	store, err := Open(Options{
		Directory: directory, Genesis: source.options.Genesis, Logger: slog.New(slog.DiscardHandler), Remote: newClient(source.chain, peers...), RetentionBlocks: retentionBlocks,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func (s *Store) storeTestBlocks(t *testing.T, blocks []*chain.Block) {
	writer := s.blocks.NewWriter()
	require.NoError(t, s.storeBlocks(t.Context(), writer, blocks))
	require.NoError(t, writer.Finish(t.Context()))
}

func TestBackupIsRefusedWhileAPeerMayHaveBlocksThatItWouldLack(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	source := startProducer(t, final, Options{}).advance(30)
	peer := startProducer(t, final, Options{RetentionBlocks: 10}).advance(30)
	store := openWithoutHistory(t, source, 0, peer.endpoint)
	store.storeTestBlocks(t, final.Blocks[5:25])
	requireRefusal(t, store, source, BackupOptions{}, "10 retained blocks are corrupt or missing, first the blocks 1 to 4, and not copied")

	store.storeTestBlocks(t, final.Blocks[25:])
	requireWarning(t, store, source, BackupOptions{}, "blocks 1 to 4, and no producer has a copy")
	peer.stop()
	requireRefusal(t, store, source, BackupOptions{}, "blocks 1 to 4, and not copied")
}

func TestBackupIsRefusedWhileAPeerMayHaveThePrunedIndexThatItWouldLack(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	source := startProducer(t, final, Options{}).advance(30)
	store := openWithoutHistory(t, source, 5, source.endpoint)
	store.storeTestBlocks(t, final.Blocks[26:])
	requireRefusal(t, store, source, BackupOptions{}, "the index of 25 pruned blocks is missing")

	store = openWithoutHistory(t, source, 5, startProducer(t, final, Options{}).endpoint)
	store.storeTestBlocks(t, final.Blocks[26:])
	requireWarning(t, store, source, BackupOptions{}, "blocks 1 to 25, and no producer has a copy")
}

func TestBackupIsRefusedIfTheProducerFallsBehindDuringTheScrub(t *testing.T) {
	t.Parallel()
	producer := startProducer(t, archivetest.NewChain(t, 5), Options{}).advance(5)
	hasScrubbed := false
	requireRefusal(t, producer.Store, producer, BackupOptions{
		HandleProgress: func() { hasScrubbed = true },
		CheckCurrent: func(context.Context) error {
			if hasScrubbed {
				return errors.New("no quorum")
			}
			return nil
		},
	}, "may lack the newest final blocks: no quorum")
}

func TestBackupFailsWhileTheBlocksOfItsSnapshotAreNotWritten(t *testing.T) {
	t.Parallel()
	producer := startProducer(t, archivetest.NewChain(t, 6), Options{}).advance(5)
	producer.finalHeight.Store(6)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := producer.WriteBackup(ctx, io.Discard, producer, BackupOptions{snapshotStallTimeout: 50 * time.Millisecond})
	require.ErrorContains(t, err, "with the archive at block 5; the disk may be full")
}

// requireArchiveEndsAt expects an archive that has the blocks or the index up to height, and nothing about a later block.
func requireArchiveEndsAt(t *testing.T, final *archivetest.Chain, directory string, height uint64) {
	t.Helper()
	// Otherwise the migration would truncate the index itself.
	manifest, _ := history.OpenManifest(directory, diskio.Disk{}, history.Manifest{})
	require.NoError(t, manifest.Save())
	store, err := Open(Options{Directory: directory, Genesis: final.Network.Genesis, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, history.Coverage{{First: 1, Last: height}}, store.blocks.GetCoverage().Merge(store.index.GetCoverage()).Merge(store.prunedIndex.GetCoverage()))
	for _, block := range final.Blocks[1:] {
		if block.Number() <= height {
			continue
		}
		certificates, err := store.segments.ReadCertificates(block.Number())
		require.NoError(t, err)
		require.True(t, certificates.IsEmpty(), "block %d", block.Number())
		for _, payment := range block.Payments() {
			slots, _, _, err := store.lookUpIndexes(history.GetPaymentKey(payment.Hash))
			require.NoError(t, err)
			require.Empty(t, slots, "block %d", block.Number())
		}
	}
}

func TestBackupOfAGrowingChainEndsAtItsSnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	// The growth writes an index file. With two more snapshots, it also moves that file to the pruned index.
	for _, snapshotCount := range []uint64{0, 2} {
		producer := startProducer(t, final, Options{RetentionBlocks: 5}).advance(20)
		grow := sync.OnceFunc(func() {
			producer.advance(138)
			archivetest.WaitUntil(t, func() bool { return producer.index.GetDurableCoverage().Covers(1, 128) })
			for index := range snapshotCount {
				producer.advance(139 + index).takeSnapshot()
			}
			archivetest.WaitUntil(t, func() bool { return snapshotCount == 0 || producer.prunedIndex.GetCoverage().Covers(1, 128) })
		})
		var stream bytes.Buffer
		require.NoError(t, producer.WriteBackup(t.Context(), diskio.WriterFunc(func(data []byte) (int, error) {
			if bytes.Contains(stream.Bytes(), []byte(".snapshot")) {
				grow()
			}
			return stream.Write(data)
		}), producer, BackupOptions{}))

		directory := t.TempDir()
		for files := tar.NewReader(&stream); ; {
			header, err := files.Next()
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err)
			contents, err := io.ReadAll(files)
			require.NoError(t, err)
			path := filepath.Join(directory, header.Name)
			require.NoError(
				t,
				errors.Join(diskio.CreateDirectory(filepath.Dir(path)), os.WriteFile(path, contents, diskio.FileMode)),
			)
		}
		requireArchiveEndsAt(t, final, directory, 20)
		restored := startProducer(t, final, Options{Directory: directory, RetentionBlocks: 5})
		restored.waitUntilComplete()
		final.CheckReader(t, restored, 16, 20)
	}
}

// Earlier releases copied each directory whole, at a later time than the one before.
func TestRestoreTruncatesABackupOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	for name, scenario := range map[string]struct {
		isIndexPruned, isBlockCorrupt bool
		expectedHeight                uint64
	}{"index": {false, false, 20}, "pruned index": {true, false, 20}, "blocks after a corrupt one": {false, true, 17}} {
		t.Run(name, func(t *testing.T) {
			var stream bytes.Buffer
			writer := newEarlierBackupWriter(t, &stream, final, 15)
			producer := startProducer(t, final, Options{RetentionBlocks: 5}).advance(15).takeSnapshot().advance(20)
			copyDirectories := func(subdirectories ...string) {
				for _, subdirectory := range subdirectories {
					paths, err := filepath.Glob(filepath.Join(producer.getPath(subdirectory), "0*"))
					require.NoError(t, err)
					for _, path := range paths {
						contents, err := os.ReadFile(path)
						require.NoError(t, err)
						if subdirectory == datadir.BlocksName && scenario.isBlockCorrupt {
							contents[bytes.Index(contents, final.Blocks[18].SealEntry().Encoded)+10]++
						}
						writer.addFile(subdirectory+"/"+filepath.Base(path), contents)
					}
				}
			}
			copyDirectories(datadir.SnapshotsName, datadir.BlocksName)
			producer.advance(139)
			archivetest.WaitUntil(t, func() bool { return producer.index.GetDurableCoverage().Covers(1, 128) })
			if scenario.isIndexPruned {
				producer.takeSnapshot().advance(140).takeSnapshot()
				archivetest.WaitUntil(t, func() bool { return producer.prunedIndex.GetCoverage().Covers(1, 128) })
			}
			producer.stop()
			downgradeArchive(t, final, producer.options.Directory)
			copyDirectories(datadir.IndexName, datadir.PrunedIndexName, earlierCertificatesName)
			writer.finish()

			path := t.TempDir()
			summary, err := backup.Restore(t.Context(), &stream, path, wire.Producer(0), final.Network.Genesis)
			require.NoError(t, err)
			require.Equal(t, backup.Summary{Height: scenario.expectedHeight}, summary)
			requireArchiveEndsAt(t, final, filepath.Join(path, "archive"), summary.Height)
			restored := startProducer(t, final, Options{Directory: filepath.Join(path, "archive"), RetentionBlocks: 5})
			restored.waitUntilComplete()
			final.CheckReader(t, restored, summary.Height-4, summary.Height)
		})
	}
}

func TestBackupWaitsForTheRepairOfACorruptBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{}).advance(30)
	producer := startProducer(t, final, Options{Remote: newClient(final, peer.endpoint)}).advance(30)
	producer.waitUntilComplete()
	paths, err := filepath.Glob(filepath.Join(producer.options.Directory, datadir.BlocksName, "*"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	contents[bytes.Index(contents, final.Blocks[7].Entries[0].Encoded)+10]++
	require.NoError(t, os.WriteFile(paths[0], contents, diskio.FileMode))

	var stream bytes.Buffer
	archivetest.WaitUntil(t, func() bool {
		stream.Reset()
		return producer.WriteBackup(t.Context(), &stream, producer, BackupOptions{}) == nil
	})
	path := t.TempDir()
	_, err = backup.Restore(t.Context(), &stream, path, wire.Producer(0), final.Network.Genesis)
	require.NoError(t, err)
	blocks, err := history.InspectBlocks(
		filepath.Join(path, "archive", datadir.BlocksName),
		slog.New(slog.DiscardHandler),
	)
	require.NoError(t, err)
	for number := uint64(1); number <= 30; number++ {
		_, err := blocks.ReadBlock(number)
		require.NoError(t, err)
	}
}
