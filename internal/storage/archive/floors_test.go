package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func TestPrunedBlocksStayPrunedWithoutTheRetention(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	startWithoutRetention := func(options Options) *testProducer {
		producer := startPrunedProducer(t, final)
		producer.stop()
		options.Directory = producer.options.Directory
		// The entry store is trimmed in whole segments, so it may still hold the deleted blocks.
		return restoreProducer(t, final, options, buildStoredEntries(final, 1, 30)).run()
	}
	peer := startWithoutRetention(Options{})
	require.Zero(t, peer.queueSummary.Load().firstBlock)
	archivetest.WaitUntil(t, func() bool { return peer.index.GetCoverage().Covers(21, 30) })
	checkPrunedAnswers(t, final, peer, 21, 30)
	startWithoutRetention(Options{Remote: newClient(final, peer.endpoint)}).waitForHistory()

	// A peer that has kept the blocks supplies them again.
	refilled := startWithoutRetention(Options{Remote: newClient(final, startProducer(t, final, Options{}).advance(30).endpoint)})
	refilled.waitForHistory()
	require.EqualValues(t, 1, refilled.GetStatus().Floor)
	refilled = refilled.restart(nil)
	refilled.waitUntilComplete()
	final.CheckReader(t, refilled, 0, 30)
}

func TestPeersAnswerForWhatOnlyThisProducerHasPruned(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer, producer := startProducer(t, final, Options{}).advance(30), startPrunedProducer(t, final)
	producer.stop()
	producer.options.inventoryPeriod = time.Millisecond
	producer = producer.restart(newClient(final, peer.endpoint))
	archivetest.WaitUntil(t, producer.isPeerRetentionLonger.Load)
	final.CheckReader(t, producer, 0, 30)

	peer.stop()
	pruned := getFirstPayment(final, 1)
	_, err := producer.FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "the stopped peer retains the block")

	producer = producer.restart(newClient(final, startPrunedProducer(t, final).endpoint, serveNothing(t)))
	_, err = producer.FindPayment(t.Context(), pruned.Hash, 30)
	require.ErrorIs(t, err, chainview.ErrPaymentPruned)
	_, err = producer.FindCertificate(t.Context(), chain.Slot{Block: 1}, common.Hash{1})
	require.ErrorIs(t, err, chainview.ErrPruned)
}

// startWithOneIndexFile returns a producer at height 140 with block files from 1 and from 21, and an index file that spans both.
func startWithOneIndexFile(t *testing.T, c *archivetest.Chain) *testProducer {
	producer := startProducer(t, c, Options{}).advance(20).takeSnapshot().restart(nil)
	producer.waitUntilComplete()
	producer.advance(139).takeSnapshot().advance(140).takeSnapshot()
	archivetest.WaitUntil(t, func() bool { return producer.index.GetDurableCoverage().Covers(1, 128) })
	return producer
}

// restartWithoutOldestBlockFile starts the producer without peers, which keeps the blocks missing.
func (p *testProducer) restartWithoutOldestBlockFile() *testProducer {
	p.stop()
	paths, err := filepath.Glob(filepath.Join(p.getPath(datadir.BlocksName), "*"))
	require.NoError(p.t, err)
	require.NoError(p.t, os.Remove(paths[0]))
	return p.restart(nil)
}

func (p *testProducer) waitForRecordedFloor(expected uint64) {
	archivetest.WaitUntil(p.t, func() bool {
		stored, err := history.OpenManifest(p.options.Directory, diskio.Disk{}, history.Manifest{})
		return err == nil && stored.Get().Floor == expected
	})
}

func TestLostOldestBlockFileIsNotPruned(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	producer := startWithOneIndexFile(t, final)
	producer.waitForRecordedFloor(1)
	producer = producer.restartWithoutOldestBlockFile()
	_, err := producer.FindPayment(t.Context(), getFirstPayment(final, 1).Hash, 140)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	require.EqualValues(t, 1, producer.GetStatus().Floor)
}

func TestBlockFileThatAnEarlierReleaseLostIsNotPruned(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	producer := startWithOneIndexFile(t, final).restartWithoutOldestBlockFile()
	producer.stop()
	require.NoError(t, os.RemoveAll(producer.getPath(history.ManifestName)))
	producer = startProducer(t, final, producer.options)
	knownbug.ExpectFailure(t, "loss-21", func() error {
		if _, err := producer.FindPayment(t.Context(), getFirstPayment(final, 1).Hash, 140); errors.Is(err, chainview.ErrPruned) {
			return err
		}
		return nil
	})
}

func TestBackupIsRefusedWithoutTheOldestBlockFile(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	producer := startWithOneIndexFile(t, final).restartWithoutOldestBlockFile()
	producer.stop()
	// As on the disk of an earlier release.
	require.NoError(t, os.RemoveAll(producer.getPath(history.ManifestName)))
	producer.options.Remote = newClient(final, serveNothing(t))
	producer = startProducer(t, final, producer.options)
	requireRefusal(t, producer.Store, producer, BackupOptions{}, "20 retained blocks are corrupt or missing, first the blocks 1 to 20, and not copied")
}

func TestFloorOutlastsTheRetentionWithoutAPrunedIndex(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	producer := startWithOneIndexFile(t, final)
	producer.stop()
	restart := func(retentionBlocks uint64, peers *archiveclient.Client) {
		producer = startProducer(t, final, Options{Directory: producer.options.Directory, RetentionBlocks: retentionBlocks, Remote: peers})
	}
	restart(100, nil)
	producer.waitForRecordedFloor(21)
	require.Empty(t, producer.prunedIndex.GetCoverage())
	for _, hasFloorFile := range []bool{true, false} {
		producer.stop()
		if !hasFloorFile {
			require.NoError(t, os.Remove(producer.getPath(history.ManifestName)))
		}
		restart(0, nil)
		producer.waitUntilComplete()
		checkPrunedAnswers(t, final, producer, 21, 140)
		producer.waitForRecordedFloor(21)
	}

	// Blocks that were fetched again are retained, so their loss is a gap.
	producer.stop()
	restart(0, newClient(final, startProducer(t, final, Options{}).advance(140).endpoint))
	producer.waitForRecordedFloor(1)
	require.EqualValues(t, 1, producer.restartWithoutOldestBlockFile().GetStatus().Floor)
}
