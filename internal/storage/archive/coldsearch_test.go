package archive

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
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

// A gateway whose filter has evicted a hash passes each unknown one to a producer. This index fits the page
// cache, so only the first read of each page is a request. That of a long chain does not.
func TestKnownIssueUnknownHashCostsStorageRequests(t *testing.T) {
	t.Parallel()
	const hashCount = 100
	final, bucket := archivetest.NewChain(t, 30), newFaultyBucket(t)
	counter := &indexReadCounter{Bucket: bucket.Bucket}
	bucket.Bucket = counter
	producer := startWithExpiredBlocks(t, final, bucket.newOptions(final, 5)).waitUntilOffloaded()
	counter.requestCount.Store(0)
	for index := range hashCount {
		location, err := producer.FindPayment(t.Context(), crypto.Keccak256Hash([]byte{byte(index)}), 30)
		require.NoError(t, err)
		require.Nil(t, location)
	}
	knownbug.ExpectFailure(t, "crash-49", func() error {
		if requestCount := counter.requestCount.Load(); requestCount > 0 {
			return fmt.Errorf("%d unknown hashes cost %d requests, expected none", hashCount, requestCount)
		}
		return nil
	})
}
