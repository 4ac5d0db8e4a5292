package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// replaceIndexKey changes a key in the index files of the bucket, each of one group, and leaves them well-formed.
func (b *faultyBucket) replaceIndexKey(t *testing.T, key, replacement history.Key) {
	const pageHeaderBytes, itemBytes = 16, 16
	replacedCount := 0
	for _, path := range b.findPaths(t, "index/*/*.index") {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		var items [][]byte
		leafCount := len(contents)/diskio.PageBytes - 1
		for leaf := range slices.Chunk(contents[:leafCount*diskio.PageBytes], diskio.PageBytes) {
			encoded := leaf[pageHeaderBytes:][:itemBytes*binary.BigEndian.Uint32(leaf[4:])]
			items = slices.AppendSeq(items, slices.Chunk(encoded, itemBytes))
		}
		for _, item := range items {
			if history.Key(binary.BigEndian.Uint64(item)) == key {
				binary.BigEndian.PutUint64(item, uint64(replacement))
				replacedCount++
			}
		}
		slices.SortFunc(items, bytes.Compare)
		blocks, _ := history.ParseRunName(filepath.Base(path))
		require.NoError(t, diskio.WriteFile(path, func(file io.Writer) error {
			return history.EncodeRun(file, blocks, 0, func(yield func([]byte, error) bool) {
				yield(slices.Concat(items...), nil)
			})
		}))
	}
	require.Positive(t, replacedCount)
}

// waitUntilFound requires that the payment is never reported as absent before it is found.
func (p *testProducer) waitUntilFound(hash common.Hash) {
	var location any
	var err error
	archivetest.WaitUntil(p.t, func() bool {
		location, err = p.GetColdLookups().FindLocalPayment(hash, 20)
		return !errors.Is(err, chainview.ErrUnavailable) && !errors.Is(err, history.ErrMissing)
	})
	require.NoError(p.t, err)
	require.NotNil(p.t, location)
}

func TestForgedIndexHidesNoPayment(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	hash := getFirstPayment(final, 1).Hash
	for _, reader := range []string{"running", "restarted", "replaced"} {
		for _, deletesDigests := range []bool{false, true} {
			t.Run(fmt.Sprint(reader, " ", deletesDigests), func(t *testing.T) {
				t.Parallel()
				bucket := newFaultyBucket(t)
				producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
				archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
				bucket.replaceIndexKey(t, history.GetPaymentKey(hash), history.GetPaymentKey(hash)^1)
				if deletesDigests {
					bucket.deleteObjects(t, "digests")
				}
				switch reader {
				case "restarted":
					producer = producer.restart(nil)
				case "replaced":
					producer.waitUntilUploaded().stop()
					producer = restoreSnapshotOnly(t, final, bucket.newOptions(final, 5)).run()
				}
				producer.waitUntilFound(hash)
			})
		}
	}
}

func TestForgedIndexShowsNoBlockOfAReplacedChain(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	lost, final, bucket := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, forkBlock), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	getKey := func(c *archivetest.Chain) history.Key {
		return history.GetBlockKey(c.Blocks[forkBlock].SealEntry().Seal().BlockHash)
	}
	require.NoError(t, os.Rename(uploadChain(t, lost, true).findBlockPath(t, forkBlock), bucket.findBlockPath(t, forkBlock)))
	bucket.replaceIndexKey(t, getKey(final), getKey(lost))
	_, err := producer.GetBlock(t.Context(), forkBlock)
	require.ErrorIs(t, err, chainview.ErrUnavailable)
	archivetest.WaitUntil(t, func() bool { return producer.GetStorageStatus().CorruptObjectCount > 0 })
}

func TestSignedIndexOfAReplacedChainIsNotUsed(t *testing.T) {
	t.Parallel()
	const forkBlock = 11
	lost, final := archivetest.NewChain(t, 30), archivetest.NewRecoveredChain(t, 30, forkBlock)
	earlier, bucket := newFaultyBucket(t), newFaultyBucket(t)
	startWithExpiredBlocks(t, lost, earlier.newOptions(lost, 5)).waitUntilOffloaded().stop()
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
	producer.stop()
	for _, name := range []string{"index", "digests"} {
		path := bucket.findPaths(t, name)[0]
		require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(earlier.findPaths(t, name)[0], path)))
	}
	// Without these blocks, nothing contradicts the files.
	bucket.deleteObjects(t, "blocks")
	producer = restoreProducer(t, final, producer.options, StoredEntries{})
	require.NoError(t, producer.cold.openIndex(t.Context()))
	require.Empty(t, producer.cold.getIndexedCoverage().Intersect(history.Coverage{{First: forkBlock, Last: 20}}))
}

func TestIndexThatAnEarlierReleaseWroteFromThisDiskIsSignedAndNotRebuilt(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
	producer.stop()
	bucket.deleteObjects(t, "digests")
	require.NoError(t, os.Remove(producer.getPath(storageRecordName)))
	for range 2 {
		producer = restoreProducer(t, final, producer.options, StoredEntries{})
		require.NoError(t, producer.cold.moveExpiredIndex(t.Context()))
		require.True(t, producer.cold.getIndexedCoverage().Covers(1, 20))
		require.NoError(t, producer.cold.signEarlierFiles(t.Context()))
		require.Empty(t, producer.cold.unsigned.get())
		require.Len(t, bucket.findPaths(t, "digests/producer-*/*"), len(bucket.findPaths(t, "index/*/*")))
		producer.stop()
	}
}

func TestIndexFileThatIsAbsentForAWhileIsUsedAgain(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	archivetest.WaitUntil(t, func() bool { return producer.cold.getProgress().Indexed.Covers(1, 20) })
	producer.stop()
	producer = restoreProducer(t, final, producer.options, StoredEntries{})
	require.NoError(t, producer.cold.openIndex(t.Context()))
	path, hiddenPath := bucket.findPaths(t, "index")[0], filepath.Join(t.TempDir(), "index")
	require.NoError(t, os.Rename(path, hiddenPath))
	require.NoError(t, producer.cold.indexFiles.ScrubListing(t.Context()))
	require.Empty(t, producer.cold.getIndexedCoverage())
	require.NoError(t, os.Rename(hiddenPath, path))
	require.NoError(t, producer.cold.reinstateIndexFiles(t.Context()))
	require.True(t, producer.cold.getIndexedCoverage().Covers(1, 20))

	bucket.deleteObjects(t, "digests")
	require.NoError(t, producer.cold.indexFiles.ScrubListing(t.Context()))
	digestsPath := strings.Replace(bucket.findPaths(t, "index/*/*")[0], "/index/", "/digests/", 1) + ".digests"
	archivetest.CorruptFile(t, digestsPath)
	require.NoError(t, producer.cold.scrubIndexContents(t.Context()))
	require.NoError(t, producer.cold.openIndex(t.Context()))
	require.True(t, producer.cold.getIndexedCoverage().Covers(1, 20))
}

func TestSnapshotNameFromTheFutureStopsNoUpload(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 30)
	bucket := uploadChain(t, final, false)
	for _, name := range []string{"0-99999.snapshot", "7-1.snapshot"} {
		require.NoError(t, os.WriteFile(filepath.Join(bucket.findPaths(t, "snapshots")[0], name), nil, diskio.FileMode))
	}
	startProducer(t, final, bucket.newOptions(final, 1)).advance(20).takeSnapshot().advance(22)
	archivetest.WaitUntil(t, func() bool { return len(bucket.findPaths(t, "snapshots/0-20.snapshot")) == 1 })
}
