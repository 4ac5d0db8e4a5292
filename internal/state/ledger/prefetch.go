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
func (t *accountTable) loadRecords(hints []AccountHints) (sum uint32) {
	for _, hint := range hints {
		sum += t.getRecord(hint.sender).newestUndo + t.getRecord(hint.receiver).newestUndo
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

// loadNewestUndos takes at most PrefetchPaymentCount hints. It first collects the near positions, because a
// mispredicted branch between two loads would keep their misses from overlapping.
//
//go:noinline
func (l *Ledger) loadNewestUndos(hints []AccountHints) (sum uint32) {
	var positions [prefetchCount + 1]uint64
	count, nearStart := 0, l.journal.getNearStart()
	for _, hint := range hints {
		for _, index := range [...]uint32{hint.sender, hint.receiver} {
			var isRetained bool
			positions[count], isRetained = l.journal.locateNewestUndo(l.accounts.getRecord(index), nearStart)
			count += convertToInt(isRetained)
		}
	}
	var undos [prefetchCount]*undoRecord
	for index, position := range positions[:count] {
		undos[index] = l.journal.getElement(position)
	}
	for _, undo := range undos[:count] {
		sum += undo.subject
	}
	return sum
}

// convertToInt compiles to code without a branch.
func convertToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

// AccountHints holds the likely indexes of the sender and the receiver of a payment. Any value is safe.
type AccountHints struct {
	sender, receiver uint32
}

// Prefetch loads what ExecuteWithHints will read, for at most PrefetchPaymentCount payments, into the CPU's cache. It
// returns the hints of each payment.
func (l *Ledger) Prefetch(payments []*chain.Payment) (hints [PrefetchPaymentCount]AccountHints) {
	defer runtime.KeepAlive(l)
	if l.accounts.count < recordsPerPage {
		return hints
	}
	hashes := make([]uint64, 0, prefetchCount)
	for _, payment := range payments {
		hashes = append(hashes, hashAddress(&payment.Sender), hashAddress(&payment.To))
	}
	l.loadAccounts(hashes, hints[:len(payments)])
	l.prefetchCalls(payments)
	return hints
}

// loadAccounts is findHints, and loads all that a change of those accounts reads.
func (l *Ledger) loadAccounts(hashes []uint64, hints []AccountHints) {
	l.accounts.findHints(hashes, hints)
	l.accounts.loadRecords(hints)
	l.loadNewestUndos(hints)
}

// findHints sets each of hints from two elements of hashes. It reads no record, so an index is only the first one in
// the probe sequence whose hash bits match. The table must not be empty.
func (t *accountTable) findHints(hashes []uint64, hints []AccountHints) {
	t.index.loadSlots(hashes)
	for index := range hints {
		hints[index] = AccountHints{t.index.findCandidate(hashes[2*index]), t.index.findCandidate(hashes[2*index+1])}
	}
}

// findHintedAccount is findAccount, and needs no hash if hint is the result.
func (t *accountTable) findHintedAccount(address *common.Address, hint uint32) (index uint32, exists bool) {
	if hint < t.count && isSameAddress(&t.getRecord(hint).address, address) {
		return hint, true
	}
	return t.findAccount(address)
}
