package archive

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func (p *testProducer) findFile(subdirectory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(p.getPath(subdirectory), pattern))
	require.NoError(p.t, err)
	require.NotEmpty(p.t, paths)
	return paths[len(paths)-1]
}

// waitUntilSealed waits until every finished block file is a segment.
func (p *testProducer) waitUntilSealed() {
	archivetest.WaitUntil(p.t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(p.getPath(datadir.BlocksName), "*.blocks"))
		return len(paths) == 0
	})
}

func getFileSize(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

func waitForContents(t *testing.T, path string, expected []byte) {
	t.Helper()
	archivetest.WaitUntil(t, func() bool {
		actual, _ := os.ReadFile(path)
		return bytes.Equal(expected, actual)
	})
}

func TestScrubRestoresEveryByteWithoutARead(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	peer := startProducer(t, final, Options{}).advance(140)
	for damageName, damage := range map[string]func(*testing.T, string){
		"flipped":   func(t *testing.T, path string) { archivetest.CorruptFile(t, path) },
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, getFileSize(t, path)/2)) },
		"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		for subdirectory, pattern := range map[string]string{datadir.BlocksName: "*.segment", datadir.IndexName: "*.index", datadir.SnapshotsName: "*.snapshot"} {
			t.Run(damageName+" "+subdirectory, func(t *testing.T) {
				t.Parallel()
				producer := startProducer(
					t,
					final,
					Options{scrubPause: time.Millisecond, sealDelay: time.Millisecond},
				).advance(
					140,
				).takeSnapshot()
				archivetest.WaitUntil(t, func() bool { return len(producer.index.GetDurableCoverage()) > 0 })
				producer = producer.restart(newClient(final, peer.endpoint))
				producer.waitUntilComplete()
				producer.waitUntilSealed()
				path := producer.findFile(subdirectory, pattern)
				expected, err := os.ReadFile(path)
				require.NoError(t, err)
				damage(t, path)
				waitForContents(t, path, expected)
				producer.waitUntilComplete()
				if damageName == "flipped" {
					archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
				}
			})
		}
	}
}

func TestScrubRepairsTheActiveBlockFile(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{sealDelay: time.Millisecond}).advance(20).restart(nil).advance(30)
	peer.waitUntilSealed()
	peerPath := peer.findFile(datadir.BlocksName, "*.segment")
	expected, err := os.ReadFile(peerPath)
	require.NoError(t, err)
	for name, damage := range map[string]func(*testing.T, string){
		"flipped": func(t *testing.T, path string) { archivetest.CorruptFile(t, path) },
		"deleted": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			producer := startProducer(t, final, Options{Remote: newClient(final, peer.endpoint), scrubPause: time.Millisecond}).advance(20)
			damage(t, producer.findFile(datadir.BlocksName, "*.active"))
			archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
			producer.advance(30).waitUntilComplete()
			waitForContents(t, filepath.Join(producer.getPath(datadir.BlocksName), filepath.Base(peerPath)), expected)

			producer = producer.restart(nil)
			damagedCount, err := producer.blocks.Scrub(t.Context(), nil, history.AcceptEveryFile)
			require.NoError(t, err)
			require.Zero(t, damagedCount)
			producer.waitUntilComplete()
			final.CheckReader(t, producer, 0, 30)
		})
	}
}

func TestBlocksWithOneGoodCopyAreCounted(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{scrubPause: time.Millisecond}).advance(30)
	producer := startProducer(t, final, Options{Remote: newClient(final, peer.endpoint), inventoryPeriod: time.Millisecond}).advance(30)
	waitForCount := func(expected uint64) {
		t.Helper()
		archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().UnderReplicatedBlockCount == expected })
	}
	archivetest.CorruptFile(t, peer.getPath(datadir.BlocksName), "*")
	waitForCount(1)
	peer.stop()
	waitForCount(30)
}

func TestBackupRefusesACorruptSnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 5)
	producer := startProducer(t, final, Options{}).advance(5)
	snapshot := final.EncodeSnapshot(t, 5)
	snapshot[len(snapshot)-10]++
	require.ErrorIs(t, producer.WriteBackup(t.Context(), io.Discard, fixedSource{final.Blocks[5].SealEntry(), snapshot, func() {}}, BackupOptions{}), ledger.ErrCorruptSnapshot)
	require.NoError(t, producer.WriteBackup(t.Context(), io.Discard, producer, BackupOptions{}))
}

func TestScrubRunsAlthoughEveryProcessEndsBeforeItsPause(t *testing.T) {
	t.Parallel()
	const scrubPause = time.Second
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{scrubPause: scrubPause}).advance(30)
	// A start reads no block before its snapshot.
	producer = producer.takeSnapshot().restart(nil)
	producer.waitUntilComplete()
	require.NoError(t, producer.index.FlushAll(t.Context()))
	archivetest.CorruptFile(t, producer.getPath(datadir.BlocksName), "*")
	for deadline := time.Now().Add(time.Minute); ; producer = producer.restart(nil) {
		time.Sleep(scrubPause / 4)
		if producer.stop(); producer.GetScrubStatus().CorruptFileCount > 0 {
			return
		}
		require.True(t, time.Now().Before(deadline), "no scrub has found the corrupt file")
	}
}

func TestCorruptionIsCountedWithoutAScrub(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	producer := startProducer(t, final, Options{scrubPause: time.Hour}).advance(140).takeSnapshot()
	require.Zero(t, producer.GetScrubStatus().CorruptFileCount)

	// Both blocks are in one file.
	for _, number := range []uint64{2, 3} {
		producer.corruptBlock(number)
		_, err := producer.blocks.ReadBlock(number)
		require.ErrorIs(t, err, history.ErrMissing)
		require.EqualValues(t, 1, producer.GetScrubStatus().CorruptFileCount)
	}
}

func TestIndexFileThatAStartDropsIsCounted(t *testing.T) {
	t.Parallel()
	producer := startProducer(t, archivetest.NewChain(t, 140), Options{scrubPause: time.Hour}).advance(140).takeSnapshot()
	archivetest.WaitUntil(t, func() bool { return len(producer.index.GetDurableCoverage()) > 0 })
	producer.stop()
	require.NoError(t, os.Truncate(producer.findFile(datadir.IndexName, "*.index"), 1))
	require.EqualValues(t, 1, producer.restart(nil).GetScrubStatus().CorruptFileCount)
}

func TestScrubWritesALostManifestAndTailAgain(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{scrubPause: time.Millisecond}).advance(30)
	producer.waitForRecordedFloor(1)
	archivetest.CorruptFile(t, producer.getPath(history.ManifestName))
	require.NoError(t, os.Remove(producer.getPath(history.TailName)))
	archivetest.WaitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 2 })
	producer.waitForRecordedFloor(1)
	producer = producer.restart(nil)
	producer.waitUntilComplete()
	final.CheckReader(t, producer, 0, 30)
}
