package archive

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// indexReadCounter counts the requests for parts of index files.
type indexReadCounter struct {
	objectstore.Bucket
	requestCount atomic.Int64
}

func (b *indexReadCounter) Get(ctx context.Context, key string, offset, byteCount int64) (io.ReadCloser, error) {
	if strings.Contains(key, "/index/") {
		b.requestCount.Add(1)
	}
	return b.Bucket.Get(ctx, key, offset, byteCount)
}

// waitUntilFiltered waits until each file of the cold index has its filters.
func (p *testProducer) waitUntilFiltered() *testProducer {
	archivetest.WaitUntil(p.t, func() bool {
		all := history.Range{First: 1, Last: 30}
		return p.cold.filters.CountSearchedFiles(history.GetPaymentKey(common.Hash{1}), all) == 0 &&
			p.cold.filters.CountSearchedFiles(history.GetBlockKey(common.Hash{1}), all) == 0
	})
	return p
}

// A gateway whose filter has evicted a hash passes each unknown one to a producer. This index fits the page
// cache, so only the first read of each page would be a request. That of a long chain does not.
func TestUnknownHashCostsNoStorageRequest(t *testing.T) {
	t.Parallel()
	const hashCount = 100
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	counter := &indexReadCounter{Bucket: bucket.Bucket}
	bucket.Bucket = counter
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	checkUnknownHashes := func() {
		producer.waitUntilFiltered()
		counter.requestCount.Store(0)
		for index := range hashCount {
			hash := crypto.Keccak256Hash([]byte{byte(index)})
			location, err := producer.FindPayment(t.Context(), hash, 30)
			require.NoError(t, err)
			require.Nil(t, location)
			_, isFound, err := producer.FindBlock(t.Context(), hash, 30)
			require.NoError(t, err)
			require.False(t, isFound)
		}
		require.Zero(t, counter.requestCount.Load())
	}
	checkUnknownHashes()
	producer = producer.restart(nil).waitUntilOffloaded()
	checkUnknownHashes()

	paths, err := filepath.Glob(filepath.Join(producer.getPath(keyFiltersName), "*"))
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), diskio.FileMode))
	}
	producer.checkAllReaders()
	checkUnknownHashes()
}

func TestLookupsYieldToUploadsThatAreBehind(t *testing.T) {
	t.Parallel()
	final, bucket := archivetest.NewChain(t, 60), newFaultyBucket(t)
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded().waitUntilFiltered()
	producer.cold.yieldingLookups.SetBurst(0)
	listPayments := func() error {
		_, err := producer.ListPayments(t.Context(), common.Address{1}, chain.Slot{}, 30, 10)
		return err
	}
	require.NoError(t, listPayments())
	bucket.setFault(fullBucket)
	producer.advance(60)
	require.ErrorContains(t, listPayments(), "yield to its uploads")
	_, err := producer.FindPayment(t.Context(), common.Hash{1}, 30)
	require.NoError(t, err)
}
