package archive

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/history"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

func (p *testProducer) findFile(subdirectory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(p.getPath(subdirectory), pattern))
	require.NoError(p.t, err)
	require.NotEmpty(p.t, paths)
	return paths[len(paths)-1]
}

func getFileSize(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

func waitForContents(t *testing.T, path string, expected []byte) {
	t.Helper()
	waitUntil(t, func() bool {
		actual, _ := os.ReadFile(path)
		return bytes.Equal(expected, actual)
	})
}

func TestScrubRestoresEveryByteWithoutARead(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 140)
	peer := final.startProducer(t, Options{}).advance(140)
	for damageName, damage := range map[string]func(*testing.T, string){
		"flipped":   func(t *testing.T, path string) { corruptFile(t, path) },
		"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, getFileSize(t, path)/2)) },
		"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		for subdirectory, pattern := range map[string]string{blocksName: "*.blocks", indexName: "*.index", certificatesName: "*.certificates", snapshotsName: "*.snapshot"} {
			t.Run(damageName+" "+subdirectory, func(t *testing.T) {
				t.Parallel()
				producer := final.startProducer(t, Options{scrubPause: time.Millisecond}).advance(140).takeSnapshot()
				waitUntil(t, func() bool { return len(producer.index.GetDurableCoverage()) > 0 })
				producer = producer.restart(final.newClient(peer.endpoint))
				producer.waitUntilComplete()
				path := producer.findFile(subdirectory, pattern)
				expected, err := os.ReadFile(path)
				require.NoError(t, err)
				damage(t, path)
				waitForContents(t, path, expected)
				producer.waitUntilComplete()
				if damageName == "flipped" {
					waitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
				}
			})
		}
	}
}

func TestScrubRepairsTheActiveBlockFile(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	peer := final.startProducer(t, Options{}).advance(20).restart(nil).advance(30)
	peerPath := peer.findFile(blocksName, "*.blocks")
	expected, err := os.ReadFile(peerPath)
	require.NoError(t, err)
	for name, damage := range map[string]func(*testing.T, string){
		"flipped": func(t *testing.T, path string) { corruptFile(t, path) },
		"deleted": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			producer := final.startProducer(t, Options{Remote: final.newClient(peer.endpoint), scrubPause: time.Millisecond}).advance(20)
			damage(t, producer.findFile(blocksName, "*.active"))
			waitUntil(t, func() bool { return producer.GetScrubStatus().CorruptFileCount == 1 })
			producer.advance(30).waitUntilComplete()
			waitForContents(t, filepath.Join(producer.getPath(blocksName), filepath.Base(peerPath)), expected)

			producer = producer.restart(nil)
			damagedCount, err := producer.blocks.Scrub(t.Context(), nil)
			require.NoError(t, err)
			require.Zero(t, damagedCount)
			producer.waitUntilComplete()
			final.checkReader(t, producer, 0, 30)
		})
	}
}

func TestBlocksWithOneGoodCopyAreCounted(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	peer := final.startProducer(t, Options{scrubPause: time.Millisecond}).advance(30)
	producer := final.startProducer(t, Options{Remote: final.newClient(peer.endpoint), inventoryPeriod: time.Millisecond}).advance(30)
	waitForCount := func(expected uint64) {
		t.Helper()
		waitUntil(t, func() bool { return producer.GetScrubStatus().UnderReplicatedBlockCount == expected })
	}
	corruptFile(t, peer.getPath(blocksName), "*")
	waitForCount(1)
	peer.stop()
	waitForCount(30)

	all, recent := history.Coverage{{First: 1, Last: 30}}, history.Coverage{{First: 21, Last: 30}}
	require.Zero(t, countUnderReplicated([]*inventory{{1, all}, {21, recent}, {21, recent}}, 1, 30), "only one producer retains the older blocks")
	require.Equal(t, uint64(20), countUnderReplicated([]*inventory{{1, all}, {1, recent}, {21, recent}}, 1, 30))
}

func TestBackupRefusesACorruptSnapshot(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 5)
	producer := final.startProducer(t, Options{}).advance(5)
	snapshot := final.encodeSnapshot(t, 5)
	snapshot[len(snapshot)-10]++
	require.ErrorIs(t, producer.WriteBackup(t.Context(), io.Discard, fixedSource{final.blocks[5].SealEntry(), snapshot, func() {}}), ledger.ErrCorruptSnapshot)
	require.NoError(t, producer.WriteBackup(t.Context(), io.Discard, producer))
}
