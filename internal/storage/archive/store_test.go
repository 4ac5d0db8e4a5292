package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/statefiles"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestStoreAndClientAnswerAcrossARestart(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(12).takeSnapshot().advance(20)
	require.Equal(t, uint64(20), producer.DurableHeight())
	final.CheckReader(t, producer, 0, 20)
	producer.stop()

	producer = startProducer(t, final, Options{Directory: producer.options.Directory})
	require.Equal(t, uint64(20), producer.finalHeight.Load())
	producer.advance(30).waitUntilComplete()
	final.CheckReader(t, producer, 0, 30)
	client := newClient(final, producer.endpoint)
	final.CheckReader(t, client, 0, 30)

	best, err := client.GetBestStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, uint64(30), best.Height)
	final.CheckSnapshot(t, client.ReadSnapshot, 30)
}

// checkUnavailable checks that reader gives no negative answer that depends on block number.
func checkUnavailable(t *testing.T, reader archiveapi.Reader, number uint64) {
	ctx := t.Context()
	for name, read := range map[string]func() (any, error){
		"block":       func() (any, error) { return reader.GetBlock(ctx, number) },
		"seal":        func() (any, error) { return reader.GetSeal(ctx, number) },
		"payment at":  func() (any, error) { return reader.GetPaymentAt(ctx, chain.Slot{Block: number}) },
		"certificate": func() (any, error) { return reader.FindCertificate(ctx, chain.Slot{Block: number}, common.Hash{1}) },
		"payment":     func() (any, error) { return reader.FindPayment(ctx, common.Hash{1}, number) },
		"voids":       func() (any, error) { return reader.GetVoids(ctx, 1, number) },
		"payments":    func() (any, error) { return reader.ListPayments(ctx, common.Address{1}, chain.Slot{}, number, 10) },
		"block hash": func() (any, error) {
			_, isFound, err := reader.FindBlock(ctx, common.Hash{1}, number)
			return isFound, err
		},
	} {
		_, err := read()
		require.ErrorIs(t, err, chainview.ErrUnavailable, name)
	}
}

func TestLaggingStoreReportsNoFalseAbsence(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 20)
	lagging, current := startProducer(t, final, Options{}).advance(10), startProducer(t, final, Options{}).advance(20)
	checkUnavailable(t, lagging, 11)
	checkUnavailable(t, newClient(final, lagging.endpoint), 11)

	payment := getFirstPayment(final, 11)
	location, err := newClient(final, lagging.endpoint, current.endpoint).FindPayment(t.Context(), payment.Hash, 20)
	require.NoError(t, err)
	require.Equal(t, payment, location.Payment)
}

// getFirstPayment returns the first payment in block number or later.
func getFirstPayment(final *archivetest.Chain, number uint64) *chain.Payment {
	for _, block := range final.Blocks[number:] {
		for _, payment := range block.Payments() {
			return payment
		}
	}
	panic("the chain has no such payment")
}

func TestEmptyProducerDownloadsAndBackfills(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 600)
	peer := startProducer(t, final, Options{}).advance(590)
	producer := startProducer(t, final, Options{Remote: newClient(final, peer.endpoint)})
	require.Equal(t, uint64(590), producer.finalHeight.Load())
	require.Equal(t, uint64(590), producer.DurableHeight())
	final.CheckReader(t, producer, 0, 10)

	producer.advance(600).waitUntilComplete()
	producer.waitForHistory()
	peer.stop()
	producer.stop()
	producer = startProducer(t, final, Options{Directory: producer.options.Directory})
	require.Equal(t, uint64(600), producer.finalHeight.Load())
	producer.waitUntilComplete()
	final.CheckReader(t, producer, 0, 600)
}

func TestProducerCloseBehindDoesNotDownload(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 10)
	peer := startProducer(t, final, Options{}).advance(10)
	require.Zero(t, startProducer(t, final, Options{Remote: newClient(final, peer.endpoint)}).finalHeight.Load())
}

func TestJumpInAppendTriggersASnapshot(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 12)
	producer := startProducer(t, final, Options{}).advance(3)
	producer.finalHeight.Store(10)
	producer.advance(12)
	archivetest.WaitUntil(t, func() bool { return producer.DurableHeight() == 12 })
	checkUnavailable(t, producer, 5)
	require.Equal(t, uint64(7), producer.CountMissingBlocks(), "blocks 4 to 10")
}

type fixedSource struct {
	seal     *chain.Entry
	snapshot []byte
	onWrite  func()
}

func (s fixedSource) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	defer s.onWrite()
	_, err := writer.Write(s.snapshot)
	return s.seal, err
}

func TestSnapshotWaitsForItsBlocks(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 5)
	producer := startProducer(t, final, Options{}).advance(3)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, producer.state.SaveSnapshot(ctx, fixedSource{final.Blocks[5].SealEntry(), final.EncodeSnapshot(t, 5), cancel}), context.Canceled)
	require.Equal(t, uint64(3), producer.DurableHeight())
}

func TestRetention(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	options := Options{Directory: t.TempDir(), RetentionBlocks: 5, minSnapshotCost: 1}
	var producer *testProducer
	for _, height := range []uint64{10, 20, 30} {
		if producer != nil {
			producer.stop()
		}
		producer = startProducer(t, final, options).advance(height)
		archivetest.WaitUntil(t, func() bool { return producer.state.GetSnapshotHeight() >= height-5 })
		producer.takeSnapshot()
	}
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage()[0].First == 21 })
	snapshots, err := filepath.Glob(producer.getPath(datadir.SnapshotsName) + "/*.snapshot")
	require.NoError(t, err)
	require.Len(t, snapshots, statefiles.KeptSnapshotCount)

	// A new producer cannot get the next block, so it downloads, and gives up the blocks that nobody has.
	joined := startProducer(t, final, Options{Remote: newClient(final, producer.endpoint)})
	require.Equal(t, uint64(30), joined.finalHeight.Load())
	joined.waitUntilComplete()
	producer.waitUntilComplete()
	for _, reader := range []archiveapi.Reader{producer, joined, newClient(final, producer.endpoint, joined.endpoint)} {
		final.CheckReader(t, reader, 26, 30)
		_, err := reader.GetBlock(t.Context(), 25)
		require.ErrorIs(t, err, chainview.ErrPruned)
		_, err = reader.GetVoids(t.Context(), 25, 30)
		require.ErrorIs(t, err, chainview.ErrPruned)
		checkPrunedAnswers(t, final, reader, 26, 30)
	}
}

func TestCorruptSnapshotsFallBack(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(10).takeSnapshot().advance(20).takeSnapshot().advance(30)
	directory := producer.options.Directory
	for _, expectedBase := range []uint64{10, 0} {
		producer.stop()
		archivetest.CorruptFile(t, directory, datadir.SnapshotsName, "*.snapshot")
		producer = startProducer(t, final, Options{Directory: directory})
		require.Equal(t, uint64(30), producer.finalHeight.Load())
		require.Equal(t, expectedBase, producer.state.GetSnapshotHeight())
	}

	options := Options{GenesisAccountsFile: filepath.Join(directory, "missing"), Remote: newClient(final, producer.endpoint)}
	require.Equal(t, uint64(30), startProducer(t, final, options).finalHeight.Load())
}

func TestCorruptBlockWithoutPeersEndsTheReplay(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startProducer(t, final, Options{}).advance(30)
	producer.stop()
	archivetest.CorruptFile(t, producer.getPath(datadir.BlocksName), "*")

	producer = startProducer(t, final, Options{Directory: producer.options.Directory})
	height := producer.finalHeight.Load()
	require.Less(t, height, uint64(30))
	require.Equal(t, height, producer.DurableHeight())
	producer.advance(30).waitUntilComplete()
	require.Equal(t, uint64(30), producer.DurableHeight())
	final.CheckReader(t, producer, 0, 30)
}

func TestCorruptFilesAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 140)
	peer := startProducer(t, final, Options{}).advance(140)
	for name, damage := range map[string]func(*testing.T, *testProducer){
		"block":     func(t *testing.T, p *testProducer) { archivetest.CorruptFile(t, p.getPath(datadir.BlocksName), "*") },
		"index":     func(t *testing.T, p *testProducer) { archivetest.CorruptFile(t, p.getPath(datadir.IndexName), "*") },
		"no blocks": func(t *testing.T, p *testProducer) { require.NoError(t, os.RemoveAll(p.getPath(datadir.BlocksName))) },
		"certificates": func(t *testing.T, p *testProducer) {
			require.NoError(t, os.RemoveAll(p.getPath(history.TailName)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			producer := startProducer(t, final, Options{}).advance(140).takeSnapshot()
			// The index is flushed in the background, and a stop does not wait for that.
			archivetest.WaitUntil(t, func() bool {
				paths, _ := filepath.Glob(filepath.Join(producer.getPath(datadir.IndexName), "*.index"))
				return len(paths) > 0
			})
			producer.stop()
			damage(t, producer)
			producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, peer.endpoint)})
			require.Equal(t, uint64(140), producer.finalHeight.Load())
			final.CheckReader(t, producer, 0, 140)
			producer.waitUntilComplete()
		})
	}
}

func TestTwoEmptyProducersCopyWhatTheSurvivorRetains(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	survivor := startProducer(t, final, Options{RetentionBlocks: 10}).advance(30)
	// The other replacement neither holds block 1 nor calls it pruned.
	other := startProducer(t, final, Options{})
	other.finalHeight.Store(29)
	other.advance(30)
	producer := startProducer(t, final, Options{})
	producer.finalHeight.Store(29)
	producer.advance(30).takeSnapshot().stop()

	producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, survivor.endpoint, other.endpoint)})
	archivetest.WaitUntil(t, func() bool { return producer.blocks.GetCoverage().Covers(21, 30) })
}

func TestPermanentGapHidesNoStoredBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	peer := startProducer(t, final, Options{RetentionBlocks: 3}).advance(30)
	producer := startProducer(t, final, Options{}).advance(10)
	producer.finalHeight.Store(15)
	producer.advance(30).takeSnapshot().stop()

	producer = startProducer(t, final, Options{Directory: producer.options.Directory, Remote: newClient(final, peer.endpoint)})
	producer.waitUntilComplete()
	peer.stop()
	final.CheckReader(t, producer, 1, 10)
	final.CheckReader(t, producer, 16, 30)
	_, err := producer.GetBlock(t.Context(), 12)
	require.ErrorIs(t, err, chainview.ErrPruned)
	_, err = producer.GetVoids(t.Context(), 1, 30)
	require.ErrorIs(t, err, chainview.ErrPruned)
}
