package bench

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// batchCacheSize covers several seconds of the batch events of all gateways.
const batchCacheSize = 1 << 13

// decodedBatch is what a reader takes from a batch event.
type decodedBatch struct {
	// key is the digest of the event's bytes.
	key    uint64
	first  chain.Slot
	cursor []byte
	// digests has an element for each transaction.
	digests []digestPair
}

// batchCache lets the readers of one gateway share the decoding of an event. Each of them still hashes
// every byte that it receives, and a reader whose bytes differ decodes them itself.
type batchCache [batchCacheSize]atomic.Pointer[decodedBatch]

// find returns the key of event, and its batch or nil.
func (c *batchCache) find(event []byte) (uint64, *decodedBatch) {
	key := xxhash.Sum64(event)
	if batch := c[key%batchCacheSize].Load(); batch != nil && batch.key == key {
		return key, batch
	}
	return key, nil
}

func (c *batchCache) add(batch *decodedBatch) { c[batch.key%batchCacheSize].Store(batch) }
