package archive

import (
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

type bucketFault int32

const (
	healthyBucket bucketFault = iota
	downBucket
	hangingBucket
	fullBucket
	// corruptingBucket flips a bit of each object that it stores.
	corruptingBucket
)

// faultyBucket is a directory with a fault.
type faultyBucket struct {
	objectstore.Bucket
	root  string
	fault atomic.Int32
}

func newFaultyBucket(t *testing.T) *faultyBucket {
	root := t.TempDir()
	bucket, err := objectstore.Open("file://" + root)
	require.NoError(t, err)
	return &faultyBucket{Bucket: bucket, root: root}
}

func (b *faultyBucket) setFault(fault bucketFault) { b.fault.Store(int32(fault)) }

func (b *faultyBucket) hasFault(fault bucketFault) bool { return b.fault.Load() == int32(fault) }

func (b *faultyBucket) beginRequest(ctx context.Context) error {
	for b.hasFault(hangingBucket) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if b.hasFault(downBucket) {
		return syscall.ECONNREFUSED
	}
	return ctx.Err()
}

func (b *faultyBucket) Put(ctx context.Context, key string, upload objectstore.Upload) error {
	if err := b.beginRequest(ctx); err != nil {
		return err
	} else if b.hasFault(fullBucket) {
		return syscall.ENOSPC
	}
	if write := upload.Write; b.hasFault(corruptingBucket) {
		upload.Write = func(output io.Writer) error {
			return write(diskio.WriterFunc(func(data []byte) (int, error) {
				data = slices.Clone(data)
				data[len(data)-1] ^= 1
				return output.Write(data)
			}))
		}
	}
	return b.Bucket.Put(ctx, key, upload)
}

func (b *faultyBucket) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	if err := b.beginRequest(ctx); err != nil {
		return nil, err
	}
	return b.Bucket.Get(ctx, key, offset, byteCount)
}

func (b *faultyBucket) List(ctx context.Context, directory, after string) iter.Seq2[objectstore.Object, error] {
	if err := b.beginRequest(ctx); err != nil {
		return func(yield func(objectstore.Object, error) bool) { yield(objectstore.Object{}, err) }
	}
	return b.Bucket.List(ctx, directory, after)
}

func (b *faultyBucket) Delete(ctx context.Context, key string) error {
	if err := b.beginRequest(ctx); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, key)
}

func (b *faultyBucket) findPaths(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(b.root, "*", pattern))
	require.NoError(t, err)
	return paths
}

func (b *faultyBucket) findBlockPath(t *testing.T, number uint64) string {
	paths := b.findPaths(t, "blocks/*/"+history.FormatSegmentName(history.Range{First: number, Last: number}))
	require.Len(t, paths, 1)
	return paths[0]
}

func (b *faultyBucket) newOptions(final *archivetest.Chain, retentionBlocks uint64) Options {
	return Options{
		Storage: coldstore.New(b, final.Network.Genesis), RetentionBlocks: retentionBlocks,
		Signer: final.Network.Producers[0], snapshotCheckPeriod: time.Millisecond, storageScrubPause: time.Hour,
	}
}

// startWithExpiredBlocks returns a producer at height 30 whose retention would delete the blocks up to 20.
func startWithExpiredBlocks(t *testing.T, final *archivetest.Chain, options Options) *testProducer {
	return startProducer(
		t,
		final,
		options,
	).advance(
		20,
	).takeSnapshot().restart(
		options.Remote,
	).advance(
		30,
	).takeSnapshot()
}

// waitUntilOffloaded waits until only the storage has the blocks up to 20 and their index.
func (p *testProducer) waitUntilOffloaded() *testProducer {
	archivetest.WaitUntil(p.t, func() bool {
		return p.cold.coldIndex.Load() != nil && p.cold.getIndexedCoverage().Covers(1, 20) &&
			slices.Equal(p.blocks.GetCoverage(), history.Coverage{{First: 21, Last: 30}}) &&
			slices.Equal(p.index.GetCoverage(), history.Coverage{{First: 21, Last: 30}})
	})
	require.Empty(p.t, p.prunedIndex.GetCoverage())
	return p
}

func (p *testProducer) waitUntilUploaded() *testProducer {
	archivetest.WaitUntil(p.t, func() bool { return p.GetStorageStatus().Backlog == 0 })
	return p
}

// checkAllReaders waits out the backoff after a failure, and checks the producer and a client of it.
func (p *testProducer) checkAllReaders() {
	p.cold.cache.failedAt.Store(nil)
	p.chain.CheckReader(p.t, p, 0, 30)
	p.chain.CheckReader(p.t, newClient(p.chain, p.endpoint), 0, 30)
}

func TestExpiredHistoryIsServedFromTheStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	options := bucket.newOptions(final, 5)
	peer := startSigner(t, final, 1, Options{}).advance(30)
	options.Remote = newClient(final, peer.endpoint)
	bucket.setFault(downBucket)
	producer := startWithExpiredBlocks(t, final, options)
	producer.waitForFinalityCertificates(20)
	producer = producer.restart(nil)
	bucket.setFault(healthyBucket)
	producer.waitUntilOffloaded().checkAllReaders()

	producer = producer.restart(nil).waitUntilOffloaded()
	producer.checkAllReaders()
	require.Zero(t, producer.CountMissingBlocks())
	for _, reader := range []archiveapi.Reader{producer, newClient(final, producer.endpoint)} {
		requireFinality(t, final, reader, 3, 0, 1)
	}
	require.Equal(t, archiveapi.VerdictSame, producer.judgeBlock(archiveapi.IdentifyBlock(final.Blocks[3].SealEntry())))
	require.Equal(t, archiveapi.VerdictDifferent, producer.judgeBlock(archiveapi.BlockID{Number: 3}))
	require.Zero(t, producer.GetStorageStatus().CorruptObjectCount)
}

func TestFaultyStorageDeletesNothingAndDelaysNoBlock(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	for name, fault := range map[string]bucketFault{
		"down": downBucket, "hanging": hangingBucket, "full": fullBucket, "corrupting": corruptingBucket,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := newFaultyBucket(t)
			bucket.setFault(fault)
			producer := startProducer(t, final, bucket.newOptions(final, 5)).advance(20).takeSnapshot().restart(nil)
			archivetest.WaitUntil(t, func() bool { return producer.index.GetCoverage().Covers(1, 20) })
			// An index that is only in memory would keep the blocks by itself.
			require.NoError(t, producer.index.FlushAll(t.Context()))
			producer.advance(30).takeSnapshot()
			require.Never(t, func() bool {
				return !producer.blocks.GetCoverage().Intersect(producer.index.GetCoverage()).Covers(1, 30)
			}, time.Second, 5*time.Millisecond)
			producer.checkAllReaders()
			status := producer.GetStorageStatus()
			require.Positive(t, status.Backlog)
			require.Equal(t, fault == corruptingBucket, status.CorruptObjectCount > 0)

			bucket.setFault(healthyBucket)
			producer.waitUntilOffloaded().checkAllReaders()
		})
	}
}

// checkExpiredBlockIsUnavailable is checkUnavailable with hashes of the chain. The local filters may show without the
// storage that another hash is unknown.
func checkExpiredBlockIsUnavailable(t *testing.T, final *archivetest.Chain, reader archiveapi.Reader, number uint64) {
	ctx, slot, payment := t.Context(), chain.Slot{Block: number}, getFirstPayment(final, 1)
	for name, read := range map[string]func() (any, error){
		"block":       func() (any, error) { return reader.GetBlock(ctx, number) },
		"seal":        func() (any, error) { return reader.GetSeal(ctx, number) },
		"payment at":  func() (any, error) { return reader.GetPaymentAt(ctx, slot) },
		"certificate": func() (any, error) { return reader.FindCertificate(ctx, slot, common.Hash{1}) },
		"payment":     func() (any, error) { return reader.FindPayment(ctx, payment.Hash, number) },
		"voids":       func() (any, error) { return reader.GetVoids(ctx, 1, number) },
		"payments":    func() (any, error) { return reader.ListPayments(ctx, common.Address{1}, chain.Slot{}, number, 10) },
		"block hash": func() (any, error) {
			_, isFound, err := reader.FindBlock(ctx, final.Blocks[number].SealEntry().Seal().BlockHash, number)
			return isFound, err
		},
	} {
		_, err := read()
		require.ErrorIs(t, err, chainview.ErrUnavailable, name)
	}
	location, err := reader.FindPayment(ctx, common.Hash{1}, number)
	require.Nil(t, location)
	require.True(t, err == nil || errors.Is(err, chainview.ErrUnavailable), err)
}

func TestUnreachableStorageIsNeitherAnAbsenceNorPruned(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	checkOutage := func() {
		for _, reader := range []archiveapi.Reader{producer, newClient(final, producer.endpoint)} {
			checkExpiredBlockIsUnavailable(t, final, reader, 3)
			location, err := reader.FindPayment(t.Context(), getFirstPayment(final, 26).Hash, 30)
			require.NoError(t, err)
			require.NotNil(t, location)
		}
	}
	bucket.setFault(downBucket)
	checkOutage()
	producer = producer.restart(nil)
	archivetest.WaitUntil(t, func() bool { return producer.index.GetCoverage().Covers(21, 30) })
	checkOutage()
	require.Zero(t, producer.CountMissingBlocks(), "a restart during an outage must end in readiness")

	bucket.setFault(hangingBucket)
	producer.cold.cache.failedAt.Store(nil)
	_, err := newClient(final, producer.endpoint).GetSeal(t.Context(), 3)
	require.ErrorContains(t, err, "has not answered within")
	bucket.setFault(healthyBucket)
	producer.waitUntilOffloaded().checkAllReaders()
}

func TestDamagedObjectIsNeverServed(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 2))
	require.NoError(t, os.Rename(bucket.findBlockPath(t, 4), bucket.findBlockPath(t, 3)))
	for number := uint64(2); number <= 4; number++ {
		_, err := producer.GetBlock(t.Context(), number)
		require.ErrorIs(t, err, chainview.ErrUnavailable, number)
	}
	require.EqualValues(t, 3, producer.GetStorageStatus().CorruptObjectCount)
}

func TestObjectThatIsDamagedBeforeItsExpiryIsUploadedAgain(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startProducer(t, final, bucket.newOptions(final, 5)).advance(20).waitUntilUploaded()
	archivetest.CorruptFile(t, bucket.findBlockPath(t, 2))
	require.NoError(t, os.Remove(bucket.findBlockPath(t, 3)))
	producer.takeSnapshot().restart(nil).advance(30).takeSnapshot().waitUntilOffloaded().checkAllReaders()
}

func TestProofsOfEveryProducerReachTheObject(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	uncertified := *final
	uncertified.Certificates = nil
	first := startWithExpiredBlocks(t, &uncertified, bucket.newOptions(final, 5)).waitUntilOffloaded()
	options := bucket.newOptions(final, 5)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	startWithExpiredBlocks(t, final, options).waitUntilOffloaded()
	final.CheckReader(t, first, 0, 20)
}

func TestLostIndexFileIsRebuiltFromTheStoredBlocks(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	for _, path := range bucket.findPaths(t, "index/*/*") {
		require.NoError(t, os.Truncate(path, 100))
	}
	_, err := producer.FindPayment(t.Context(), getFirstPayment(final, 1).Hash, 30)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	archivetest.WaitUntil(t, func() bool {
		location, err := producer.FindPayment(t.Context(), common.Hash{1}, 30)
		return location == nil && err == nil
	})
	producer.waitUntilOffloaded().checkAllReaders()
	require.Positive(t, producer.GetStorageStatus().CorruptObjectCount)
}

func TestNewProducerGetsTheExpiredHistoryFromTheStorage(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	peer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded().waitUntilUploaded()
	for _, retentionBlocks := range []uint64{5, 0} {
		options := bucket.newOptions(final, retentionBlocks)
		options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
		options.Remote = newClient(final, peer.endpoint)
		bucket.setFault(downBucket)
		replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
		require.Never(t, func() bool { return replaced.CountUncopiedBlocks() == 0 }, time.Second, 5*time.Millisecond)
		bucket.setFault(healthyBucket)
		replaced.waitForHistory()
		require.Equal(t, retentionBlocks == 0, replaced.blocks.GetCoverage().Covers(1, 30))
		replaced = replaced.restart(nil)
		archivetest.WaitUntil(t, func() bool {
			indexed := replaced.index.GetCoverage().Merge(replaced.cold.getIndexedCoverage())
			return replaced.cold.coldIndex.Load() != nil && indexed.Covers(1, 30) &&
				replaced.index.GetCoverage().Covers(26, 30)
		})
		replaced.checkAllReaders()
		replaced.stop()
	}
}

func TestRestoreFromTheStorageAlone(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 40), newFaultyBucket(t)
	options := bucket.newOptions(final, 5)
	lost := startWithExpiredBlocks(t, final, options).waitUntilOffloaded().waitUntilUploaded()
	archivetest.WaitUntil(t, func() bool { return len(bucket.findPaths(t, "snapshots/*.snapshot")) == 2 })
	lost.stop()
	height, err := options.Storage.FindHeight(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 30, height)
	for _, isSnapshotCorrupt := range []bool{false, true} {
		if isSnapshotCorrupt {
			archivetest.CorruptFile(t, bucket.root, "*", "snapshots", "*.snapshot")
		}
		path := t.TempDir()
		height, err := backup.RestoreFromStorage(
			t.Context(),
			options.Storage,
			path,
			wire.Producer(0),
			final.Network.Genesis,
			slog.New(slog.DiscardHandler),
		)
		require.NoError(t, err)
		require.EqualValues(t, 30, height)
		options.Directory, options.Remote = filepath.Join(path, "archive"), newClient(final, serveNothing(t))
		restored := startProducer(t, final, options)
		require.Equal(t, isSnapshotCorrupt, restored.state.GetSnapshotHeight() == 0)
		archivetest.WaitUntil(t, func() bool {
			_, err := restored.FindPayment(t.Context(), common.Hash{1}, 30)
			return err == nil && restored.index.GetCoverage().Covers(26, 30)
		})
		restored.checkAllReaders()
		restored.stop()
	}
}

func TestBlocksThatWerePrunedBeforeTheStorageStayPruned(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	earlier := startPrunedProducer(t, final)
	earlier.stop()
	options := bucket.newOptions(final, 5)
	options.Directory = earlier.options.Directory
	producer := startProducer(t, final, options).waitUntilUploaded()
	producer.waitUntilComplete()
	options = bucket.newOptions(final, 5)
	options.Signer, options.ProducerIndex = final.Network.Producers[1], 1
	options.Remote = newClient(final, producer.endpoint)
	replaced := restoreProducer(t, final, options, StoredEntries{IsReplaced: true}).run()
	replaced.waitForHistory()
	for _, reader := range []archiveapi.Reader{producer, newClient(final, replaced.endpoint)} {
		checkPrunedAnswers(t, final, reader, 21, 30)
		final.CheckReader(t, reader, 21, 30)
	}
}

func TestOnlyALaterGenerationReplacesTheObjectsAndTheIndexOfAnotherChain(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	bucket, replaced := newFaultyBucket(t), archivetest.NewChain(t, 30)
	startWithExpiredBlocks(t, replaced, bucket.newOptions(replaced, 5)).waitUntilOffloaded().stop()
	original, err := os.ReadFile(bucket.findBlockPath(t, forkBlock))
	require.NoError(t, err)

	final := archivetest.NewForkedChain(t, 30, forkBlock)
	producer := startProducer(t, final, Options{}).advance(20).takeSnapshot().restart(nil).advance(30).takeSnapshot()
	producer.stop()
	options := bucket.newOptions(final, 5)
	options.Directory = producer.options.Directory
	producer = startProducer(t, final, options)
	archivetest.WaitUntil(t, func() bool { return producer.GetStorageStatus().CorruptObjectCount > 0 })
	waitForContents(t, bucket.findBlockPath(t, forkBlock), original)
	require.True(t, producer.blocks.GetCoverage().Covers(1, 30))

	recovered := *producer.newestFinal.Load()
	recovered.Generation++
	producer.newestFinal.Store(&recovered)
	producer.waitUntilOffloaded().checkAllReaders()
	waitForContents(t, bucket.findPaths(t, "replaced/*")[0], original)

	// An object of the replaced chain that comes back has valid signatures.
	require.NoError(t, os.WriteFile(bucket.findBlockPath(t, forkBlock), original, diskio.FileMode))
	producer = producer.restart(nil).waitUntilOffloaded()
	producer.newestFinal.Store(&recovered)
	_, err = producer.GetBlock(t.Context(), forkBlock)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
}

func TestIndexFilesInTheStorageAreMerged(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startProducer(t, final, bucket.newOptions(final, 1))
	for height := uint64(1); height <= 30; height++ {
		require.NoError(t, producer.advance(height).takeSnapshot().index.FlushAll(t.Context()))
	}
	archivetest.WaitUntil(t, func() bool {
		return producer.cold.getIndexedCoverage().Covers(1, 29) && len(bucket.findPaths(t, "index/*/*")) <= 11
	})
	producer.checkAllReaders()
	localFiles, err := os.ReadDir(producer.getPath(datadir.IndexName))
	require.NoError(t, err)
	require.LessOrEqual(t, len(localFiles), 2)
}
