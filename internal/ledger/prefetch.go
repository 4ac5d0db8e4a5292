package ledger

import "github.com/zamora-pay/zanzibar/internal/chain"

// A lookup in a large table is two dependent cache misses. The functions here load the memory of many
// lookups in a tight loop, so that the misses overlap. Go has no prefetch instruction: each loop returns
// the sum of its loads and is not inlined, which keeps the compiler from removing it.
const (
	prefetchCount       = 64
	paymentsPerPrefetch = prefetchCount / 2
)

//go:noinline
func (x *accountIndex) loadSlots(hashes []uint64) (sum uint32) {
	mask := x.getMask()
	for _, hash := range hashes {
		sum += x.elements[uint32(hash)&mask]
	}
	return sum
}

//go:noinline
func (t *accountTable) loadRecords(indexes []uint32) (sum uint32) {
	for _, index := range indexes {
		sum += t.getRecord(index).newestUndo
	}
	return sum
}

// prefetchSlots fills hashes for the accounts from first on, as far as they exist, and loads their slots in index.
func (t *accountTable) prefetchSlots(index *accountIndex, first uint32, hashes []uint64) []uint64 {
	hashes = hashes[:min(len(hashes), int(t.count-first))]
	for offset := range hashes {
		hashes[offset] = hashAddress(&t.getRecord(first + uint32(offset)).address)
	}
	index.loadSlots(hashes)
	return hashes
}

// prefetchAccounts loads the senders and receivers of at most paymentsPerPrefetch payments.
func (t *accountTable) prefetchAccounts(payments []chain.Payment) {
	if t.count < recordsPerPage {
		return
	}
	hashes := make([]uint64, 0, prefetchCount)
	for index := range payments {
		hashes = append(hashes, hashAddress(&payments[index].Sender), hashAddress(&payments[index].To))
	}
	t.index.loadSlots(hashes)

	mask, indexes := t.index.getMask(), make([]uint32, 0, prefetchCount)
	for _, hash := range hashes {
		for slot, tag := splitHash(hash, mask); t.index.elements[slot] != 0; slot = (slot + 1) & mask {
			if value := t.index.elements[slot]; value&^mask == tag {
				indexes = append(indexes, value&mask-1)
				break
			}
		}
	}
	t.loadRecords(indexes)
}
