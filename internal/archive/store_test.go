package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
)

func TestStoreAndClientAnswerAcrossARestart(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	producer := final.startProducer(t, Options{}).advance(12).takeSnapshot().advance(20)
	require.Equal(t, uint64(20), producer.DurableHeight())
	final.checkReader(t, producer, 0, 20)
	producer.stop()

	producer = final.startProducer(t, Options{Directory: producer.options.Directory})
	require.Equal(t, uint64(20), producer.finalHeight.Load())
	producer.advance(30).waitUntilComplete()
	final.checkReader(t, producer, 0, 30)
	client := final.newClient(producer.endpoint)
	final.checkReader(t, client, 0, 30)

	best, err := client.getBestStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, uint64(30), best.Height)
	accounts, seal, err := client.DownloadSnapshot(t.Context(), producer.options.Logger)
	require.NoError(t, err)
	require.Equal(t, final.encodeSnapshot(t, 30), encodeLedger(t, accounts, seal))
}

// checkUnavailable checks that reader gives no negative answer that depends on block number.
func checkUnavailable(t *testing.T, reader Reader, number uint64) {
	ctx := t.Context()
	for name, read := range map[string]func() (any, error){
		"block":       func() (any, error) { return reader.GetBlock(ctx, number) },
		"seal":        func() (any, error) { return reader.GetSeal(ctx, number) },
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
	final := newTestChain(t, 20)
	lagging, current := final.startProducer(t, Options{}).advance(10), final.startProducer(t, Options{}).advance(20)
	checkUnavailable(t, lagging, 11)
	checkUnavailable(t, final.newClient(lagging.endpoint), 11)

	payment := getFirstPayment(final, 11)
	location, err := final.newClient(lagging.endpoint, current.endpoint).FindPayment(t.Context(), payment.Hash, 20)
	require.NoError(t, err)
	require.Equal(t, payment, location.Payment)
}

// getFirstPayment returns the first payment in block number or later.
func getFirstPayment(final *testChain, number uint64) *chain.Payment {
	for _, block := range final.blocks[number:] {
		for _, payment := range block.Payments() {
			return payment
		}
	}
	panic("the chain has no such payment")
}

func TestEmptyProducerDownloadsAndBackfills(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 600)
	peer := final.startProducer(t, Options{}).advance(590)
	producer := final.startProducer(t, Options{Remote: final.newClient(peer.endpoint)})
	require.Equal(t, uint64(590), producer.finalHeight.Load())
	require.Equal(t, uint64(590), producer.DurableHeight())
	final.checkReader(t, producer, 0, 10)

	producer.advance(600).waitUntilComplete()
	require.Zero(t, producer.CountMissingBlocks())
	peer.stop()
	producer.stop()
	producer = final.startProducer(t, Options{Directory: producer.options.Directory})
	require.Equal(t, uint64(600), producer.finalHeight.Load())
	producer.waitUntilComplete()
	final.checkReader(t, producer, 0, 600)
}

func TestProducerCloseBehindDoesNotDownload(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 10)
	peer := final.startProducer(t, Options{}).advance(10)
	require.Zero(t, final.startProducer(t, Options{Remote: final.newClient(peer.endpoint)}).finalHeight.Load())
}

func TestJumpInAppendTriggersASnapshot(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 12)
	producer := final.startProducer(t, Options{}).advance(3)
	producer.finalHeight.Store(10)
	producer.advance(12)
	waitUntil(t, func() bool { return producer.DurableHeight() == 12 })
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
	final := newTestChain(t, 5)
	producer := final.startProducer(t, Options{}).advance(3)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, producer.saveSnapshot(ctx, fixedSource{final.blocks[5].SealEntry(), final.encodeSnapshot(t, 5), cancel}), context.Canceled)
	require.Equal(t, uint64(3), producer.DurableHeight())
}

func TestRetention(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	options := Options{Directory: t.TempDir(), RetentionBlocks: 5, minSnapshotCost: 1}
	var producer *testProducer
	for _, height := range []uint64{10, 20, 30} {
		if producer != nil {
			producer.stop()
		}
		producer = final.startProducer(t, options).advance(height)
		waitUntil(t, func() bool { return producer.snapshots.getNewest().height >= height-5 })
		producer.takeSnapshot()
	}
	waitUntil(t, func() bool { return producer.blocks.GetCoverage()[0].First == 21 })
	snapshots, err := filepath.Glob(producer.getPath(snapshotsName) + "/*.snapshot")
	require.NoError(t, err)
	require.Len(t, snapshots, keptSnapshotCount)

	// A new producer cannot get the next block, so it downloads, and gives up the blocks that nobody has.
	joined := final.startProducer(t, Options{Remote: final.newClient(producer.endpoint)})
	require.Equal(t, uint64(30), joined.finalHeight.Load())
	joined.waitUntilComplete()
	producer.waitUntilComplete()
	for _, reader := range []Reader{producer, joined, final.newClient(producer.endpoint, joined.endpoint)} {
		final.checkReader(t, reader, 26, 30)
		_, err := reader.GetBlock(t.Context(), 25)
		require.ErrorIs(t, err, chainview.ErrPruned)
		_, err = reader.GetVoids(t.Context(), 25, 30)
		require.ErrorIs(t, err, chainview.ErrPruned)
		final.checkPrunedAnswers(t, reader, 26, 30)
	}
}

func TestCorruptSnapshotsFallBack(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	producer := final.startProducer(t, Options{}).advance(10).takeSnapshot().advance(20).takeSnapshot().advance(30)
	directory := producer.options.Directory
	for _, expectedBase := range []uint64{10, 0} {
		producer.stop()
		corruptFile(t, directory, snapshotsName, "*.snapshot")
		producer = final.startProducer(t, Options{Directory: directory})
		require.Equal(t, uint64(30), producer.finalHeight.Load())
		require.Equal(t, expectedBase, producer.snapshots.getNewest().height)
	}

	options := Options{GenesisAccountsFile: filepath.Join(directory, "missing"), Remote: final.newClient(producer.endpoint)}
	require.Equal(t, uint64(30), final.startProducer(t, options).finalHeight.Load())
}

func TestCorruptBlockWithoutPeersEndsTheReplay(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	producer := final.startProducer(t, Options{}).advance(30)
	producer.stop()
	corruptFile(t, producer.getPath(blocksName), "*")

	producer = final.startProducer(t, Options{Directory: producer.options.Directory})
	height := producer.finalHeight.Load()
	require.Less(t, height, uint64(30))
	require.Equal(t, height, producer.DurableHeight())
	producer.advance(30).waitUntilComplete()
	require.Equal(t, uint64(30), producer.DurableHeight())
	final.checkReader(t, producer, 0, 30)
}

func TestCorruptFilesAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 140)
	peer := final.startProducer(t, Options{}).advance(140)
	for name, damage := range map[string]func(*testing.T, *testProducer){
		"block":        func(t *testing.T, p *testProducer) { corruptFile(t, p.getPath(blocksName), "*") },
		"index":        func(t *testing.T, p *testProducer) { corruptFile(t, p.getPath(indexName), "*") },
		"no blocks":    func(t *testing.T, p *testProducer) { require.NoError(t, os.RemoveAll(p.getPath(blocksName))) },
		"certificates": func(t *testing.T, p *testProducer) { require.NoError(t, os.RemoveAll(p.getPath(certificatesName))) },
	} {
		t.Run(name, func(t *testing.T) {
			producer := final.startProducer(t, Options{}).advance(140).takeSnapshot()
			producer.stop()
			damage(t, producer)
			producer = final.startProducer(t, Options{Directory: producer.options.Directory, Remote: final.newClient(peer.endpoint)})
			require.Equal(t, uint64(140), producer.finalHeight.Load())
			final.checkReader(t, producer, 0, 140)
			producer.waitUntilComplete()
		})
	}
}

func TestTwoEmptyProducersCopyWhatTheSurvivorRetains(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	survivor := final.startProducer(t, Options{RetentionBlocks: 10}).advance(30)
	// The other replacement neither holds block 1 nor calls it pruned.
	other := final.startProducer(t, Options{})
	other.finalHeight.Store(29)
	other.advance(30)
	producer := final.startProducer(t, Options{})
	producer.finalHeight.Store(29)
	producer.advance(30).takeSnapshot().stop()

	producer = final.startProducer(t, Options{Directory: producer.options.Directory, Remote: final.newClient(survivor.endpoint, other.endpoint)})
	waitUntil(t, func() bool { return producer.blocks.GetCoverage().Covers(21, 30) })
}

func TestPermanentGapHidesNoStoredBlock(t *testing.T) {
	t.Parallel()
	final := newTestChain(t, 30)
	peer := final.startProducer(t, Options{RetentionBlocks: 3}).advance(30)
	producer := final.startProducer(t, Options{}).advance(10)
	producer.finalHeight.Store(15)
	producer.advance(30).takeSnapshot().stop()

	producer = final.startProducer(t, Options{Directory: producer.options.Directory, Remote: final.newClient(peer.endpoint)})
	producer.waitUntilComplete()
	peer.stop()
	final.checkReader(t, producer, 1, 10)
	final.checkReader(t, producer, 16, 30)
	_, err := producer.GetBlock(t.Context(), 12)
	require.ErrorIs(t, err, chainview.ErrPruned)
	_, err = producer.GetVoids(t.Context(), 1, 30)
	require.ErrorIs(t, err, chainview.ErrPruned)
}
