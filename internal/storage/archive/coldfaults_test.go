package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// uploadChain returns a storage with the blocks up to 30 and no index. Each object has two finality signatures if
// hasFinality is set, and else that of producer 0.
func uploadChain(t *testing.T, uploaded *archivetest.Chain, hasFinality bool) *faultyBucket {
	bucket := newFaultyBucket(t)
	options := bucket.newOptions(uploaded, 0)
	if hasFinality {
		options.Remote = newClient(uploaded, startSigner(t, uploaded, 1, Options{}).advance(30).endpoint)
	}
	bucket.setFault(downBucket)
	producer := startProducer(t, uploaded, options).advance(30)
	if hasFinality {
		producer.waitForFinalityCertificates(30)
	}
	bucket.setFault(healthyBucket)
	for number := uint64(1); number <= 30; number++ {
		require.NoError(t, producer.cold.ensureStored(t.Context(), number, true))
	}
	archivetest.WaitUntil(t, func() bool { return len(bucket.findPaths(t, "snapshots/*.snapshot")) > 0 })
	producer.stop()
	return bucket
}

// restoreSnapshotOnly returns a producer that does not run, and has only the snapshot of block 30.
func restoreSnapshotOnly(t *testing.T, final *archivetest.Chain, options Options) *testProducer {
	source := startProducer(t, final, Options{}).advance(30).takeSnapshot()
	source.stop()
	options.Directory = source.options.Directory
	for _, name := range []string{datadir.BlocksName, datadir.IndexName} {
		require.NoError(t, os.RemoveAll(source.getPath(name)))
	}
	return restoreProducer(t, final, options, StoredEntries{IsReplaced: true})
}

// openReplacedProducer is restoreSnapshotOnly with an open cold index.
func openReplacedProducer(t *testing.T, final *archivetest.Chain, options Options) *testProducer {
	replaced := restoreSnapshotOnly(t, final, options)
	require.NoError(t, replaced.cold.moveExpiredIndex(t.Context()))
	return replaced
}

func (p *testProducer) raiseGeneration() {
	recovered := *p.newestFinal.Load()
	recovered.Generation++
	p.newestFinal.Store(&recovered)
}

func TestObjectOfAnotherChainDeletesNoIndexFile(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startProducer(t, final, bucket.newOptions(final, 5))
	for _, height := range []uint64{forkBlock, 20} {
		require.NoError(t, producer.advance(height).index.FlushAll(t.Context()))
	}
	producer.takeSnapshot().restart(nil).advance(30).takeSnapshot().waitUntilOffloaded().waitUntilUploaded().stop()
	other := uploadChain(t, archivetest.NewForkedChain(t, 30, forkBlock), true)
	require.NoError(t, os.Rename(other.findBlockPath(t, forkBlock), bucket.findBlockPath(t, forkBlock)))

	for _, started := range []*testProducer{
		restoreProducer(t, final, producer.options, StoredEntries{}),
		restoreSnapshotOnly(t, final, bucket.newOptions(final, 5)),
	} {
		require.NoError(t, started.cold.moveExpiredIndex(t.Context()))
		require.Equal(t, history.Coverage{{First: 1, Last: 20}}, started.cold.getIndexedCoverage())
	}
}

func TestReplacedProducerUsesNoIndexOfAReplacedChainWhoseObjectsRemain(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	final, lost, bucket := archivetest.NewForkedChain(t, 30, forkBlock), archivetest.NewChain(t, 30), newFaultyBucket(t)
	startWithExpiredBlocks(t, lost, bucket.newOptions(lost, 5)).waitUntilOffloaded().waitUntilUploaded().stop()
	replaced := restoreSnapshotOnly(t, final, bucket.newOptions(final, 5))
	replaced.raiseGeneration()
	openErr := replaced.cold.moveExpiredIndex(t.Context())
	_, err := replaced.GetColdLookups().FindLocalPayment(getFirstPayment(final, forkBlock).Hash, 20)
	require.Error(t, err, "the payment is final")
	require.Error(t, openErr)
}

func TestSealedBlockThatIsNotFinalIsNeitherServedNorSignedNorCopied(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	final, abandoned := archivetest.NewChain(t, 30), archivetest.NewForkedChain(t, 30, forkBlock)
	bucket := newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded().waitUntilUploaded()
	require.NoError(t, os.Rename(
		uploadChain(t, abandoned, false).findBlockPath(t, forkBlock), bucket.findBlockPath(t, forkBlock),
	))

	_, err := producer.GetBlock(t.Context(), forkBlock)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	require.Positive(t, producer.GetStorageStatus().CorruptObjectCount)
	certificate, _ := producer.GetFinalityCertificate(t.Context(), summarizeBlock(abandoned, forkBlock))
	require.Empty(t, certificate.Signatures)

	replaced := restoreSnapshotOnly(t, final, bucket.newOptions(final, 0))
	_, _ = replaced.cold.copyStoredSegment(t.Context(), history.Range{First: 1, Last: 20})
	require.False(t, replaced.blocks.GetCoverage().Covers(forkBlock, forkBlock))
}

func TestReplacedProducerIndexesNoBlockOfAReplacedChain(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	final, lost := archivetest.NewForkedChain(t, 30, forkBlock), archivetest.NewChain(t, 30)
	options := uploadChain(t, lost, true).newOptions(final, 5)
	options.Remote = newClient(final, startSigner(t, final, 1, Options{}).advance(30).endpoint)
	replaced := openReplacedProducer(t, final, options)
	replaced.raiseGeneration()

	indexErr := replaced.cold.indexStoredBlocks(t.Context())
	_, err := replaced.GetColdLookups().ReadSeal(forkBlock)
	require.Error(t, err)
	require.Empty(t, replaced.index.GetCoverage().Intersect(history.Coverage{{First: forkBlock, Last: 30}}))
	require.Error(t, indexErr)
}

func TestPeerConfirmsTheBlocksBeforeALostObject(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, false)
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 11)))
	options := bucket.newOptions(final, 5)
	options.Remote = newClient(final, startSigner(t, final, 1, Options{}).advance(30).endpoint)
	replaced := openReplacedProducer(t, final, options)
	require.ErrorContains(t, replaced.cold.indexStoredBlocks(t.Context()), "lacks the blocks 11 to 11")
	require.Equal(t, history.Coverage{{First: 1, Last: 10}, {First: 12, Last: 25}}, replaced.index.GetCoverage())
	_, err := replaced.GetColdLookups().ReadSeal(3)
	require.NoError(t, err)
}

func TestIndexOfStoredBlocksIsNotOneFilePerBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	replaced := openReplacedProducer(t, final, uploadChain(t, final, true).newOptions(final, 5))
	replaced.index.Add(final.Blocks[26])
	require.NoError(t, replaced.index.FlushAll(t.Context()))
	require.NoError(t, replaced.cold.indexStoredBlocks(t.Context()))
	require.Equal(t, history.Coverage{{First: 1, Last: 26}}, replaced.index.GetDurableCoverage())
	require.Equal(t, 2, replaced.CountLookupPages())
}

func TestProducersRestoredFromTheStorageCompleteItsFinalitySignatures(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, false)
	var options Options
	var restored *testProducer
	for _, index := range []uint8{1, 2} {
		path := t.TempDir()
		_, err := backup.RestoreFromStorage(t.Context(), coldstore.New(bucket, final.Network.Genesis), path,
			wire.Producer(index), final.Network.Genesis, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		options.Directory = filepath.Join(path, "archive")
		restored = startSigner(t, final, index, options)
		options.Remote = newClient(final, restored.endpoint)
	}
	certificate, err := restored.GetFinalityCertificate(t.Context(), summarizeBlock(final, 30))
	require.NoError(t, err)
	require.True(t, certificate.IsComplete())
	restored.waitForFinalityCertificates(30)
}

// blockRefusingBucket accepts every object but a block, like a storage whose backlog of blocks has not drained yet.
type blockRefusingBucket struct{ *faultyBucket }

func (b blockRefusingBucket) Put(ctx context.Context, key string, upload objectstore.Upload) error {
	if strings.HasSuffix(key, history.SegmentSuffix) {
		return syscall.ENOSPC
	}
	return b.faultyBucket.Put(ctx, key, upload)
}

func TestReplacedProducerIsNotReadyBeforeTheExpiredBlocksAreUploaded(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	options := bucket.newOptions(final, 5)
	options.Storage = coldstore.New(blockRefusingBucket{bucket}, final.Network.Genesis)
	predecessor := startProducer(t, final, options).advance(25).takeSnapshot()
	require.NoError(t, predecessor.index.FlushAll(t.Context()))
	predecessor.advance(30).takeSnapshot().stop()
	predecessor = restoreProducer(t, final, predecessor.options, StoredEntries{})
	require.NoError(t, predecessor.cold.moveExpiredIndex(t.Context()))
	predecessor.stop()

	peer := startSigner(t, final, 1, Options{RetentionBlocks: 5}).advance(30)
	options.Remote = newClient(final, peer.endpoint)
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	archivetest.WaitUntil(t, func() bool {
		return replaced.cold.coldIndex.Load() != nil && !replaced.proofCopy.isPending.Load()
	})
	require.Never(t, func() bool { return replaced.CountUncopiedBlocks() == 0 }, time.Second, 5*time.Millisecond,
		"after the replacement of the peer, no disk and no object would have the blocks up to 25")
	_, err := newClient(final, replaced.endpoint).GetBlock(t.Context(), 3)
	require.ErrorIs(t, err, chainview.ErrUnavailable, "the block is not pruned")
}

func TestIndexFilesAreMergedDuringAnOutageOfTheStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	bucket.setFault(downBucket)
	producer := startProducer(t, final, bucket.newOptions(final, 1))
	for height := uint64(1); height <= 30; height++ {
		require.NoError(t, producer.advance(height).takeSnapshot().index.FlushAll(t.Context()))
	}
	archivetest.WaitUntil(t, func() bool { return producer.CountLookupPages() <= 20 })
}

func TestForeignObjectAmongTheBlocksIsIgnored(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, true)
	// NFS renames a replaced file that is still open, and a copy tool leaves its own.
	for _, path := range []string{bucket.findBlockPath(t, 7) + ".partial", bucket.findBlockPath(t, 30) + ".partial"} {
		require.NoError(t, os.WriteFile(path, nil, diskio.FileMode))
	}
	options := bucket.newOptions(final, 5)
	height, err := options.Storage.FindHeight(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 30, height)
	replaced := openReplacedProducer(t, final, options)
	require.NoError(t, replaced.cold.indexStoredBlocks(t.Context()))
	location, err := replaced.GetColdLookups().FindLocalPayment(common.Hash{1}, 25)
	require.NoError(t, err)
	require.Nil(t, location)
}

func TestIndexOfPrunedBlocksIsCopiedFromThePeersStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	// The only index file also covers retained blocks, so it has not moved to the pruned index.
	earlier := startProducer(t, final, Options{}).advance(20).takeSnapshot().restart(nil).advance(28)
	earlier.waitUntilComplete()
	require.NoError(t, earlier.index.FlushAll(t.Context()))
	earlier.takeSnapshot().stop()
	earlier = startProducer(t, final, Options{Directory: earlier.options.Directory, RetentionBlocks: 5})
	archivetest.WaitUntil(t, func() bool { return !earlier.blocks.GetCoverage().Covers(1, 1) })
	earlier.stop()

	options := bucket.newOptions(final, 1)
	options.Directory = earlier.options.Directory
	peer := startProducer(t, final, options).advance(29).takeSnapshot().advance(30).takeSnapshot()
	archivetest.WaitUntil(t, func() bool { return !peer.index.GetCoverage().Covers(1, 1) })
	options = bucket.newOptions(final, 1)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	options.Remote = newClient(final, peer.endpoint)
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	replaced.waitForHistory()
	require.True(t, replaced.getIndexableCoverage().Covers(1, 30), replaced.getIndexableCoverage())
	_, err := newClient(final, replaced.endpoint).FindPayment(t.Context(), getFirstPayment(final, 1).Hash, 29)
	require.ErrorIs(t, err, chainview.ErrPaymentPruned)
}

func TestBlocksThatExpireBeforeTheirSignaturesStillGetThem(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	bucket.setFault(downBucket)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5))
	producer.stop()
	options := producer.options
	options.Remote = newClient(final, startSigner(t, final, 1, Options{}).advance(30).endpoint)
	producer = restoreProducer(t, final, options, StoredEntries{})
	require.NoError(t, producer.exchange.sweep(t.Context()))
	for index, certificate := range producer.segments.ReadFinality(history.Range{First: 1, Last: 30}) {
		require.True(t, certificate.IsComplete(), "block %d", index+1)
	}
}

func TestReplacedProducerUploadsTheExpiredBlocksThatTheStorageHasLost(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	options := bucket.newOptions(final, 5)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	peer := startProducer(t, final, options).advance(29).waitUntilUploaded()
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 3))
	require.NoError(t, errors.Join(os.Remove(bucket.findBlockPath(t, 4)), os.Remove(bucket.findBlockPath(t, 9))))
	options = bucket.newOptions(final, 5)
	options.Remote = newClient(final, peer.takeSnapshot().advance(30).endpoint)
	replaced := openReplacedProducer(t, final, options)

	require.ErrorContains(t, replaced.cold.indexStoredBlocks(t.Context()), "lacks the blocks 3 to 4")
	require.NoError(t, replaced.cold.indexStoredBlocks(t.Context()))
	require.True(t, replaced.index.GetCoverage().Covers(1, 25))
	stored, err := options.Storage.ReadBlock(t.Context(), 3, replaced.verifier)
	require.NoError(t, err)
	require.Equal(t, final.Blocks[3].SealEntry().Hash, stored.Seal.Hash)
	require.Empty(t, replaced.blocks.GetCoverage(), "the copy takes no disk space")
}

func TestLinkedHeightVouchesForNoBlockOfAnotherGeneration(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	lost, final := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, forkBlock)
	bucket := uploadChain(t, final, true)
	replaced := restoreSnapshotOnly(t, final, bucket.newOptions(final, 0))
	_, err := replaced.cold.copyStoredSegment(t.Context(), history.Range{First: 1, Last: forkBlock - 1})
	require.NoError(t, err)

	require.NoError(t, os.Rename(uploadChain(t, lost, true).findBlockPath(t, forkBlock), bucket.findBlockPath(t, forkBlock)))
	_, err = replaced.cold.copyStoredSegment(t.Context(), history.Range{First: forkBlock, Last: forkBlock})
	require.Error(t, err)
	require.False(t, replaced.blocks.GetCoverage().Covers(forkBlock, forkBlock))
}

func TestEnvelopesAreIndexedAndServedFromTheStorage(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkEnvelopesAreIndexedAndServedFromTheStorage)
}

func checkEnvelopesAreIndexedAndServedFromTheStorage(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	final := archivetest.NewChainWithSplits(t, 30, version)
	replaced := openReplacedProducer(t, final, uploadChain(t, final, true).newOptions(final, 5))
	require.NoError(t, replaced.cold.indexStoredBlocks(t.Context()))
	final.CheckReader(t, replaced, 1, 25)
}

// observedBucket calls afterGet before each Get returns.
type observedBucket struct {
	*faultyBucket
	afterGet func()
}

func (b *observedBucket) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	defer b.afterGet()
	return b.faultyBucket.Get(ctx, key, offset, byteCount)
}

func TestBlockThatIsUploadedDuringAReadCountsAsNoLoss(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), &observedBucket{faultyBucket: newFaultyBucket(t)}
	stopped := startProducer(t, final, Options{}).advance(30)
	stopped.stop()
	options := bucket.newOptions(final, 5)
	options.Directory, options.Storage = stopped.options.Directory, coldstore.New(bucket, final.Network.Genesis)
	cold := restoreProducer(t, final, options, StoredEntries{}).cold

	// Another task finishes its upload just after the storage has answered that the object is absent.
	bucket.afterGet = func() { cold.uploaded.add(history.Coverage{{First: 3, Last: 3}}) }
	require.NoError(t, cold.ensureStored(t.Context(), 3, true))
	bucket.afterGet = func() { cold.checked.add(history.Coverage{{First: 4, Last: 4}}) }
	_, err := cold.readStoredBlock(4)
	require.Error(t, err)
	require.Zero(t, cold.GetStorageStatus().CorruptObjectCount)

	require.NoError(t, cold.ensureStored(t.Context(), 4, true))
	require.EqualValues(t, 1, cold.GetStorageStatus().CorruptObjectCount, "this read began after the check")
}
