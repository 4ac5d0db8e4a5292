package ledger

import (
	"runtime"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A lookup in a large table is two dependent cache misses. The functions here load the memory of many
// lookups in a tight loop, so that the misses overlap. Go has no prefetch instruction: each loop returns
// the sum of its loads and is not inlined, which keeps the compiler from removing it.
const (
	prefetchCount = 64
	// PrefetchPaymentCount bounds the payments of one Prefetch.
	PrefetchPaymentCount = prefetchCount / 2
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

//go:noinline
func (l *Ledger) loadNewestUndos(indexes []uint32) (sum uint32) {
	for _, index := range indexes {
		if position, isRetained := l.locateNewestUndo(l.accounts.getRecord(index), l.journal.start); isRetained {
			sum += l.journal.getElement(position).subject
		}
	}
	return sum
}

// accountHints holds the likely indexes of the sender and the receiver of each of some payments. Any value is safe.
type accountHints [PrefetchPaymentCount][2]uint32

// Prefetch loads what Apply will read for at most PrefetchPaymentCount payments into the CPU's cache.
func (l *Ledger) Prefetch(payments []*chain.Payment) {
	defer runtime.KeepAlive(l)
	l.prefetchAccounts(payments, new(accountHints))
}

func (l *Ledger) prefetchAccounts(payments []*chain.Payment, hints *accountHints) {
	t := &l.accounts
	if t.count < recordsPerPage {
		return
	}
	hashes := make([]uint64, 0, prefetchCount)
	for _, payment := range payments {
		hashes = append(hashes, hashAddress(&payment.Sender), hashAddress(&payment.To))
	}
	t.index.loadSlots(hashes)

	indexes := make([]uint32, 0, prefetchCount)
	for hashIndex, hash := range hashes {
		indexes = append(indexes, t.index.findCandidate(hash))
		hints[hashIndex/2][hashIndex%2] = indexes[hashIndex]
	}
	t.loadRecords(indexes)
	l.loadNewestUndos(indexes)
}

// findHintedAccount is findAccount, and needs no hash if hint is the result.
func (t *accountTable) findHintedAccount(address *common.Address, hint uint32) (index uint32, exists bool) {
	if hint < t.count && t.getRecord(hint).address == *address {
		return hint, true
	}
	return t.findAccount(address)
}
