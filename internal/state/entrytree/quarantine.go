package entrytree

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxRootedQuarantineBytes bounds the quarantine of a rooted tree. It holds the longest solo chain, 1 GiB, of which a heartbeat
	// names only the end. An unrooted tree has the bound maxOrphanBytes. All entries are dropped at the bound.
	maxRootedQuarantineBytes = 1<<30 + maxRootedOrphanBytes
	// maxAuthenticHashCount bounds the authentic entries that have not arrived. All are forgotten at the bound, and later heartbeats name others.
	maxAuthenticHashCount = 4096
)

// quarantine holds the entries that a retired key may have signed. They are no part of the tree, so nothing stores, executes or
// relays them. An entry leaves once an authentic position names it or a descendant, because the hashes then prove its content.
type quarantine struct {
	entries   map[common.Hash]*chain.Entry
	byteCount int
	// authenticHashes holds the hashes of the authentic entries that the tree lacked.
	authenticHashes map[common.Hash]bool
}

// Quarantine keeps entry outside the tree. It returns the result of Release if entry is known to be authentic already, or else nil.
func (t *Tree) Quarantine(entry *chain.Entry) []*chain.Entry {
	if t.entries[entry.Hash] != nil {
		return []*chain.Entry{entry}
	}
	q := &t.quarantine
	if t.Lacks(entry.Position()) && !t.IsQuarantined(entry.Hash) {
		if q.entries == nil || q.byteCount >= maxRootedQuarantineBytes || t.final == nil && q.byteCount >= maxOrphanBytes {
			q.entries, q.byteCount = map[common.Hash]*chain.Entry{}, 0
		}
		q.entries[entry.Hash] = entry
		q.byteCount += entry.EstimateMemory()
	}
	if !q.authenticHashes[entry.Hash] {
		return nil
	}
	return t.Release(entry.Position())
}

// IsQuarantined reports whether the quarantine holds the entry with that hash.
func (t *Tree) IsQuarantined(hash common.Hash) bool { return t.quarantine.entries[hash] != nil }

// Release records that the entries at positions are authentic. It removes them and their ancestors from the quarantine, and
// returns those for the caller to insert. The ancestors of one position come parents first.
func (t *Tree) Release(positions ...chain.Position) (released []*chain.Entry) {
	q := &t.quarantine
	for _, position := range positions {
		if !t.Lacks(position) {
			continue
		}
		hash, firstIndex := position.Hash, len(released)
		for entry := q.entries[hash]; entry != nil; entry = q.entries[hash] {
			delete(q.entries, hash)
			q.byteCount -= entry.EstimateMemory()
			released, hash = append(released, entry), entry.Parent
		}
		slices.Reverse(released[firstIndex:])
		if q.authenticHashes == nil || len(q.authenticHashes) >= maxAuthenticHashCount {
			q.authenticHashes = map[common.Hash]bool{}
		}
		q.authenticHashes[hash] = true
	}
	return released
}

// ClearQuarantine drops the entries of the quarantine.
func (t *Tree) ClearQuarantine() { t.quarantine = quarantine{} }
