package archive

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// newScrubbingOptions opens the directory of the bucket by its URL, without its faults.
func (b *faultyBucket) newScrubbingOptions(t *testing.T, final *archivetest.Chain, retentionBlocks uint64) Options {
	options := b.newOptions(final, retentionBlocks)
	storage, err := coldstore.Open("file://"+b.root, final.Network.Genesis)
	require.NoError(t, err)
	options.Storage, options.storageScrubPause = storage, time.Millisecond
	return options
}

// deleteObjects takes them away in one step, so that no upload interferes.
func (b *faultyBucket) deleteObjects(t *testing.T, pattern string) {
	for _, path := range b.findPaths(t, pattern) {
		require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "deleted")))
	}
}

func (p *testProducer) waitUntilStorageHas(last uint64) {
	archivetest.WaitUntil(p.t, func() bool {
		err := p.options.Storage.VisitBlocks(p.t.Context(), 1, last, p.verifier, func(*history.SingleBlock) bool { return true })
		return err == nil
	})
}

func (p *testProducer) waitForMissingBlocks(blockCount uint64) *testProducer {
	archivetest.WaitUntil(p.t, func() bool { return p.GetStorageStatus().MissingBlockCount == blockCount })
	return p
}

func readStoredProofs(t *testing.T, p *testProducer, number uint64) history.BlockProofs {
	stored, err := p.options.Storage.ReadBlock(t.Context(), number, p.verifier)
	require.NoError(t, err)
	return stored.Proofs
}

func findCertifiedBlock(final *archivetest.Chain) uint64 {
	for number := uint64(1); ; number++ {
		if final.Certificates[number] != nil {
			return number
		}
	}
}

func omitCertificates(final *archivetest.Chain) *archivetest.Chain {
	uncertified := *final
	uncertified.Certificates = nil
	return &uncertified
}

func TestLostAndCorruptObjectsOfRetainedBlocksAreUploadedAgain(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startProducer(t, final, bucket.newScrubbingOptions(t, final, 0)).advance(30).waitUntilUploaded()
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 2))
	producer.waitUntilStorageHas(30)
	bucket.deleteObjects(t, "blocks")
	producer.waitUntilStorageHas(30)
	producer.waitForMissingBlocks(0)

	archivetest.WaitUntil(t, func() bool { return len(bucket.findPaths(t, "snapshots/0-0.snapshot")) == 1 })
	path := bucket.findPaths(t, "snapshots/0-0.snapshot")[0]
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	archivetest.CorruptFile(t, path)
	archivetest.WaitUntil(t, func() bool {
		current, _ := os.ReadFile(path)
		return string(current) == string(original)
	})
}

func TestLostObjectOfAnExpiredBlockIsReportedUntilItReturns(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newScrubbingOptions(t, final, 5)).waitUntilOffloaded()
	originals := map[string][]byte{}
	for _, number := range []uint64{1, 7} {
		contents, err := os.ReadFile(bucket.findBlockPath(t, number))
		require.NoError(t, err)
		originals[bucket.findBlockPath(t, number)] = contents
	}
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 1)))
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 7))
	producer.waitForMissingBlocks(2)
	require.NoError(t, producer.cold.saveRecord())
	producer.stop()
	require.EqualValues(t, 2, restoreProducer(t, final, producer.options, StoredEntries{}).GetStorageStatus().MissingBlockCount)

	producer = startProducer(t, final, producer.options)
	for path, contents := range originals {
		require.NoError(t, os.WriteFile(path, contents, diskio.FileMode))
	}
	producer.waitForMissingBlocks(0).waitUntilOffloaded().checkAllReaders()
}

func TestNewDiskReportsAGapAmongTheObjects(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, true)
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 11)))
	replaced := openReplacedProducer(t, final, bucket.newOptions(final, 5))
	require.NoError(t, replaced.cold.scrubListing(t.Context()))
	require.Equal(t, history.Coverage{{First: 11, Last: 11}}, replaced.cold.listMissingBlocks())
}

func TestChangedURLLosesNoExpiredBlock(t *testing.T) {
	t.Parallel()
	final, previous, next := archivetest.NewChain(t, 30), newFaultyBucket(t), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, previous.newScrubbingOptions(t, final, 5)).waitUntilOffloaded()
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Checked.Covers(1, 20) })
	producer.stop()
	options := next.newScrubbingOptions(t, final, 5)
	options.Directory = producer.options.Directory
	require.NoError(t, os.Rename(previous.root, previous.root+".unmounted"))
	producer = startProducer(t, final, options).waitForMissingBlocks(20)
	archivetest.WaitUntil(t, func() bool { return producer.cold.absent.get().Covers(1, 20) })
	checkUnavailable(t, producer, 3)

	require.NoError(t, os.Rename(previous.root+".unmounted", previous.root))
	producer = producer.restart(nil).waitForMissingBlocks(0)
	producer.waitUntilStorageHas(20)
	producer.waitUntilOffloaded().checkAllReaders()
}

func TestRestoredObjectsReplaceTheirPrunedIndex(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	earlier := startPrunedProducer(t, final)
	earlier.stop()
	options := uploadChain(t, final, true).newScrubbingOptions(t, final, 5)
	options.Directory = earlier.options.Directory
	producer := startProducer(t, final, options)
	archivetest.WaitUntil(t, func() bool {
		return producer.cold.getIndexedCoverage().Merge(producer.index.GetCoverage()).Covers(1, 30)
	})
	producer.checkAllReaders()
}

func TestLostObjectHidesNoEarlierBlockAfterARecovery(t *testing.T) {
	t.Parallel()
	const forkBlock = 20
	final := archivetest.NewRecoveredChain(t, 30, forkBlock)
	bucket := uploadChain(t, final, true)
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 5)))
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 9))

	copying := restoreSnapshotOnly(t, final, bucket.newOptions(final, 0))
	last, err := copying.cold.copyStoredSegment(t.Context(), history.Range{First: 1, Last: 30})
	require.NoError(t, err)
	require.EqualValues(t, 4, last)

	indexing := openReplacedProducer(t, final, bucket.newOptions(final, 5))
	require.ErrorContains(t, indexing.cold.indexStoredBlocks(t.Context()), "lacks the blocks 5 to 5")
	expected := history.Coverage{{First: 1, Last: 4}, {First: 6, Last: 8}, {First: 10, Last: 25}}
	require.Equal(t, expected, indexing.index.GetCoverage())
	location, err := indexing.GetColdLookups().FindLocalPayment(getFirstPayment(final, 1).Hash, 25)
	require.NoError(t, err)
	require.NotNil(t, location)
}

func TestLostObjectVouchesForNoBlockOfAReplacedChain(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	lost, final := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, forkBlock)
	bucket := uploadChain(t, final, true)
	require.NoError(t, os.Rename(uploadChain(t, lost, true).findBlockPath(t, 15), bucket.findBlockPath(t, 15)))
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 16)))
	replaced := openReplacedProducer(t, final, bucket.newOptions(final, 5))
	require.Error(t, replaced.cold.indexStoredBlocks(t.Context()))
	require.Equal(t, history.Coverage{{First: 1, Last: 14}, {First: 17, Last: 25}}, replaced.index.GetCoverage())
	require.Equal(t, history.Coverage{{First: 15, Last: 16}}, replaced.cold.absent.get())
	_, err := replaced.GetColdLookups().ReadSeal(15)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}

func TestCertificateReachesTheObjectBeforeItsBlockExpires(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	number, bucket := findCertifiedBlock(final), uploadChain(t, omitCertificates(final), false)
	producer := startProducer(t, final, bucket.newOptions(final, 0)).advance(30).waitUntilUploaded()
	require.NotNil(t, readStoredProofs(t, producer, number).Certificates.Attached)

	late := startProducer(t, omitCertificates(final), newFaultyBucket(t).newOptions(final, 0)).advance(30)
	late.waitUntilUploaded().PutCertificates(chain.BlockCertificates{Block: number, Attached: final.Certificates[number]})
	late.waitUntilUploaded()
	require.NotNil(t, readStoredProofs(t, late, number).Certificates.Attached)
}

// racingBucket calls beforePut before the first upload of a block.
type racingBucket struct {
	*faultyBucket
	beforePut func()
}

func (b *racingBucket) Put(ctx context.Context, key string, upload objectstore.Upload) error {
	if strings.HasSuffix(key, history.SegmentSuffix) {
		b.beforePut()
	}
	return b.faultyBucket.Put(ctx, key, upload)
}

// openStoppedProducer returns a producer that has the blocks up to 30, and runs no task.
func openStoppedProducer(t *testing.T, final *archivetest.Chain, options Options) *testProducer {
	stopped := startProducer(t, final, Options{}).advance(30)
	stopped.stop()
	options.Directory = stopped.options.Directory
	return restoreProducer(t, final, options, StoredEntries{})
}

func TestConcurrentUploadOverwritesNoCertificate(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	number, bucket := findCertifiedBlock(final), &racingBucket{faultyBucket: newFaultyBucket(t)}
	options := bucket.newOptions(final, 0)
	holder := openStoppedProducer(t, final, options)
	options.Storage = coldstore.New(bucket, final.Network.Genesis)
	other := openStoppedProducer(t, omitCertificates(final), options)
	for _, isCorrupt := range []bool{false, true} {
		if isCorrupt {
			archivetest.CorruptFile(t, bucket.findBlockPath(t, number))
		}
		bucket.beforePut = sync.OnceFunc(func() { require.NoError(t, holder.cold.ensureStored(t.Context(), number, true)) })
		require.NoError(t, other.cold.ensureStored(t.Context(), number, isCorrupt))
		require.NotNil(t, readStoredProofs(t, holder, number).Certificates.Attached)
	}
}

func TestForgedCertificateInAnObjectIsNotServedAndHidesNone(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	number, holder := findCertifiedBlock(final), openStoppedProducer(t, final, bucket.newOptions(final, 0))
	forged := *final.Certificates[number]
	forged.Signature[0] ^= 1
	segment, err := holder.segments.PlanCopy(history.Range{First: number, Last: number}, func(proofs []history.BlockProofs) {
		proofs[0].Certificates.Attached = &forged
	})
	require.NoError(t, err)
	require.NoError(t, holder.options.Storage.PutBlock(t.Context(), segment, objectstore.AbsentVersion))
	require.Nil(t, readStoredProofs(t, holder, number).Certificates.Attached)
	require.NoError(t, holder.cold.ensureStored(t.Context(), number, true))
	require.Equal(t, final.Certificates[number].Signature, readStoredProofs(t, holder, number).Certificates.Attached.Signature)
}

func TestReplacedProducerWaitsForThePeersCertificatesOfExpiredBlocks(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, omitCertificates(final), true)
	// Only the holder is cut off from the storage.
	holdersView := &faultyBucket{Bucket: bucket.Bucket}
	holdersView.setFault(downBucket)
	options := holdersView.newOptions(final, 5)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	holder := startProducer(t, final, options).advance(30).takeSnapshot()

	options = bucket.newOptions(final, 5)
	options.Remote = newClient(final, holder.endpoint)
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	archivetest.WaitUntil(t, func() bool { return replaced.proofCopy.copiedHeight.Load() == 30 })
	require.Never(t, func() bool { return !replaced.proofCopy.isPending.Load() }, 300*time.Millisecond, time.Millisecond)
	holdersView.setFault(healthyBucket)
	replaced.waitForHistory()
	require.NotNil(t, readStoredProofs(t, replaced, findCertifiedBlock(final)).Certificates.Attached)
}

func TestReplacementNeedsOnlyThreeOfFourPeersForBlocksPrunedBeforeTheStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChainOfFiveProducers(t, 30), newFaultyBucket(t)
	earlier := startPrunedProducer(t, final)
	earlier.stop()
	options := bucket.newOptions(final, 5)
	options.Directory = earlier.options.Directory
	peer := startProducer(t, final, options).waitUntilUploaded()
	peer.waitUntilComplete()
	options = bucket.newOptions(final, 5)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	options.Remote = newClient(final, peer.endpoint, peer.endpoint, peer.endpoint, serveNothing(t))
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	archivetest.WaitUntil(t, func() bool { return replaced.getIndexableCoverage().Covers(1, 30) })
	_, err := replaced.FindPayment(t.Context(), common.Hash{1}, 30)
	require.NoError(t, err)
}

// unreadableBlocksDevice fails each read of a block file while isFailing is set.
type unreadableBlocksDevice struct{ isFailing atomic.Bool }

func (*unreadableBlocksDevice) WriteAt(file *os.File, data []byte, offset int64) error {
	return diskio.Disk{}.WriteAt(file, data, offset)
}

func (*unreadableBlocksDevice) Sync(*os.File) error { return nil }

func (d *unreadableBlocksDevice) CheckRead(file *os.File, _ int64, _ int) error {
	if d.isFailing.Load() && filepath.Base(filepath.Dir(file.Name())) == datadir.BlocksName {
		return syscall.EIO
	}
	return nil
}

func TestUnreadableBlockIsDeletedOnlyOnceTheStorageHasIt(t *testing.T) {
	t.Parallel()
	final, bucket, device := archivetest.NewChain(t, 30), newFaultyBucket(t), new(unreadableBlocksDevice)
	stopped := startWithExpiredBlocks(t, final, Options{})
	stopped.stop()
	options := bucket.newOptions(final, 5)
	options.Directory, options.disk = stopped.options.Directory, diskio.Disk{Device: device}
	producer := restoreProducer(t, final, options, StoredEntries{})
	device.isFailing.Store(true)
	_, err := producer.blocks.ReadBlock(1)
	require.Error(t, err)
	require.True(t, producer.blocks.GetUnreadableCoverage().Covers(1, 1))
	device.isFailing.Store(false)
	require.Error(t, producer.cold.verifyExpiredBlocks(t.Context()))
	require.EqualValues(t, 1, producer.getIndexFloor())

	peer := openStoppedProducer(t, final, bucket.newOptions(final, 0))
	for number := uint64(1); number <= 20; number++ {
		require.NoError(t, peer.cold.ensureStored(t.Context(), number, true))
	}
	require.NoError(t, producer.cold.verifyExpiredBlocks(t.Context()))
	require.EqualValues(t, 21, producer.getIndexFloor())
}

func TestProducersThatNeverMetCompleteTheFinalityCertificateOfAnObject(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChainOfFiveProducers(t, 30), newFaultyBucket(t)
	for index := range uint8(3) {
		options := bucket.newOptions(final, 0)
		options.Signer, options.ProducerIndex = final.Network.Producers[index], index
		producer := openStoppedProducer(t, final, options)
		require.NoError(t, producer.cold.ensureStored(t.Context(), 3, index == 2))
		require.Equal(t, index == 2, readStoredProofs(t, producer, 3).Finality.IsComplete())
	}
}

func TestChangedURLArchivesNoExpiredBlockAgainWithoutItsCertificates(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	producer := startWithExpiredBlocks(t, final, newFaultyBucket(t).newScrubbingOptions(t, final, 5)).waitUntilOffloaded()
	producer.waitForRecordedFloor(21)
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
	producer.stop()
	options := newFaultyBucket(t).newScrubbingOptions(t, final, 5)
	options.Directory = producer.options.Directory
	stored := StoredEntries{Final: final.Blocks[30].SealEntry().Position()}
	for _, block := range final.Blocks[1:] {
		stored.Entries = append(stored.Entries, block.Entries...)
	}
	producer = restoreProducer(t, final, options, stored)
	require.Empty(t, producer.mu.blocks)
	producer.run().waitUntilStorageHas(20)
	require.NotNil(t, readStoredProofs(t, producer, findCertifiedBlock(final)).Certificates.Attached)
}

func TestProofsThatFollowedTheOperatorsCopyReachTheNewURL(t *testing.T) {
	t.Parallel()
	final, next := archivetest.NewChain(t, 30), uploadChain(t, omitCertificates(archivetest.NewChain(t, 30)), true)
	producer := startWithExpiredBlocks(t, final, newFaultyBucket(t).newScrubbingOptions(t, final, 5)).waitUntilOffloaded()
	producer.waitForRecordedFloor(21)
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
	producer.stop()
	options := next.newScrubbingOptions(t, final, 5)
	options.Directory = producer.options.Directory
	producer = restoreProducer(t, final, options, StoredEntries{})
	require.NoError(t, producer.cold.scrubListing(t.Context()))
	require.Positive(t, producer.GetStorageStatus().MissingBlockCount)
	require.NoError(t, producer.cold.repairMissingBlocks(t.Context()))
	require.NotNil(t, readStoredProofs(t, producer, findCertifiedBlock(final)).Certificates.Attached)
}
