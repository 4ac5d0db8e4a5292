package walletapi

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// indexedBlockCount is the number of newest blocks that have a logIndex. Subscriptions and polls all read those.
const indexedBlockCount = 4

// logIndex finds the payments of one block that have logs, by party or emitter. It holds no pointer to the block.
type logIndex struct {
	build sync.Once
	// postings is sorted by key.
	postings []logPosting
}

type logPosting struct {
	key          uint32
	paymentIndex uint32
}

// getPostingKey folds address, so that a key may have several. Callers test each log that the index finds.
func getPostingKey(address common.Address) (key uint32) {
	for word := range slices.Chunk(address[:], 4) {
		key ^= binary.BigEndian.Uint32(word)
	}
	return key
}

func (x *logIndex) addPayments(entries []*chain.Entry) {
	for _, entry := range entries {
		records := entry.Records()
		for _, row := range records.ListEffectRows() {
			var payment chain.Payment
			records.Decode(row, &payment)
			x.addPayment(records.GetIndex(row), &payment)
		}
	}
	x.postings = slices.Compact(x.postings)
	slices.SortFunc(x.postings, func(a, b logPosting) int { return cmp.Compare(a.key, b.key) })
}

func (x *logIndex) addPayment(paymentIndex uint32, payment *chain.Payment) {
	if payment.Effects.CountLogs() == 0 {
		return
	}
	for party := range payment.Parties() {
		x.postings = append(x.postings, logPosting{getPostingKey(party), paymentIndex})
	}
	for log := range payment.Effects.Logs(payment.Raw) {
		x.postings = append(x.postings, logPosting{getPostingKey(log.Address), paymentIndex})
	}
}

// findPayments returns ascending indexes that include each payment with logs that has one of addresses.
func (x *logIndex) findPayments(addresses []common.Address) (paymentIndexes []uint32) {
	keys := make([]uint32, len(addresses))
	for index, address := range addresses {
		keys[index] = getPostingKey(address)
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		next, _ := slices.BinarySearchFunc(x.postings, key, func(p logPosting, key uint32) int {
			return cmp.Compare(p.key, key)
		})
		for ; next < len(x.postings) && x.postings[next].key == key; next++ {
			paymentIndexes = append(paymentIndexes, x.postings[next].paymentIndex)
		}
	}
	slices.Sort(paymentIndexes)
	return slices.Compact(paymentIndexes)
}

// logIndexCache builds the index of a block once, however many filters read it.
type logIndexCache struct {
	mutex   sync.Mutex
	indexes lru.BasicLRU[common.Hash, *logIndex]
}

func newLogIndexCache() *logIndexCache {
	// The second half is for provisional blocks.
	return &logIndexCache{indexes: lru.NewBasicLRU[common.Hash, *logIndex](2 * indexedBlockCount)}
}

func (c *logIndexCache) getIndex(block *blockContents) *logIndex {
	c.mutex.Lock()
	index, isCached := c.indexes.Get(block.hash)
	if !isCached {
		index = new(logIndex)
		c.indexes.Add(block.hash, index)
	}
	c.mutex.Unlock()
	index.build.Do(func() { index.addPayments(block.entries) })
	return index
}

// iterateCandidates yields, in order, payments of a sealed block that include all with a log that filter selects.
func (c *logIndexCache) iterateCandidates(
	view *chainview.View, block *blockContents, filter *logFilter,
) iter.Seq2[uint32, *chain.Payment] {
	number, addresses := block.header.Number.Uint64(), filter.parties
	if addresses == nil {
		addresses = filter.emitters
	}
	if len(addresses) == 0 || number+indexedBlockCount <= view.Final.Block {
		return chain.IteratePayments(block.entries)
	}
	return func(yield func(uint32, *chain.Payment) bool) {
		for _, index := range c.getIndex(block).findPayments(addresses) {
			if !yield(index, chain.FindPayment(block.entries, chain.Slot{Block: number, Index: index})) {
				return
			}
		}
	}
}
