package walletapi

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxHeavyReadWait bounds the wait for a turn to encode a large block.
	maxHeavyReadWait = 2 * time.Second
	// heavyBlockBytes is the size of a block's entries above which its encoding needs a turn.
	heavyBlockBytes = 64 << 10
)

// blockEncoding is one way to encode a block.
type blockEncoding struct {
	name   string
	encode func(*blockContents) ([]byte, error)
}

var (
	encodingHashes       = &blockEncoding{"hashes", (*blockContents).encodeWithHashes}
	encodingTransactions = &blockEncoding{"transactions", (*blockContents).encodeWithTransactions}
	encodingReceipts     = &blockEncoding{"receipts", (*blockContents).encodeReceipts}
	encodingRaw          = &blockEncoding{"raw", (*blockContents).encodeRaw}
)

type blockKey struct {
	encoding *blockEncoding
	number   uint64
	// lastEntry identifies a provisional or pending block. It is zero for a final block.
	lastEntry common.Hash
}

// blockCache encodes each block once, however many clients ask, and bounds the cores that this takes.
type blockCache struct {
	encoded    *lru.SizeConstrainedCache[blockKey, []byte]
	inProgress singleflight.Group
	heavyReads *semaphore.Weighted
}

func newBlockCache(options Options) *blockCache {
	return &blockCache{
		encoded:    lru.NewSizeConstrainedCache[blockKey, []byte](options.BlockCacheBytes),
		heavyReads: semaphore.NewWeighted(int64(options.MaxHeavyReads)),
	}
}

// getEncoded returns the encoding of the block that load returns. Concurrent callers share one call of load.
func (c *blockCache) getEncoded(reference *blockReference, encoding *blockEncoding, load func() (*blockContents, error)) ([]byte, error) {
	key := blockKey{encoding: encoding, number: reference.number}
	switch {
	case reference.published != nil:
		key.lastEntry = reference.published.SealEntry().Hash
	case reference.status == chainview.StatusProvisional:
		key.lastEntry = getHeldSeal(reference.view, reference.number).Hash
	case reference.status == chainview.StatusAccepted:
		key.lastEntry = reference.view.Head().Hash
	}
	if encoded, isCached := c.encoded.Get(key); isCached {
		return encoded, nil
	}
	result, err, _ := c.inProgress.Do(fmt.Sprint(encoding.name, key.number, key.lastEntry), func() (any, error) {
		block, err := load()
		if err != nil {
			return nil, err
		}
		// Wallets read the hashes of the latest block before each payment. That work is bounded by
		// the cache, and must not queue behind an indexer's reads.
		isExempt := encoding == encodingHashes && isSealed(reference.status) && reference.number >= reference.view.Final.Block
		encoded, err := c.encodeInTurn(block, encoding, isExempt)
		if err == nil && isSealed(reference.status) {
			c.encoded.Add(key, encoded)
		}
		return encoded, err
	})
	encoded, _ := result.([]byte)
	return encoded, err
}

func (c *blockCache) encodeInTurn(block *blockContents, encoding *blockEncoding, isExempt bool) ([]byte, error) {
	byteCount := 0
	for _, entry := range block.entries {
		byteCount += len(entry.Encoded)
	}
	if byteCount > heavyBlockBytes && !isExempt {
		ctx, cancel := context.WithTimeout(context.Background(), maxHeavyReadWait)
		defer cancel()
		if c.heavyReads.Acquire(ctx, 1) != nil {
			return nil, fmt.Errorf("%w: too many reads of large blocks are in progress", chainview.ErrUnavailable)
		}
		defer c.heavyReads.Release(1)
	}
	return encoding.encode(block)
}
