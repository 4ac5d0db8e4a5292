// Package commitment computes the roots in a block header incrementally, so that sealing is constant work:
// Ethereum's transaction and receipt trie roots, and the lattice hash of all accounts.
package commitment

import (
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// Builder computes the roots of one block at a time, on the caller's goroutine.
type Builder struct {
	transactions, receipts trieBuilder
	state                  stateBuilder
}

// NewBuilder returns a Builder at the start of a block whose parent has no accounts.
func NewBuilder() *Builder {
	return &Builder{
		transactions: trieBuilder{appendValue: appendTransaction},
		receipts:     trieBuilder{appendValue: appendReceipt},
	}
}

// Reset starts a block on the state parent, and drops any unfinished block.
func (b *Builder) Reset(parent *chain.Lattice) {
	b.transactions.reset()
	b.receipts.reset()
	b.state.reset(parent)
}

// Add appends the next entry of the block with the account changes that it made.
func (b *Builder) Add(batch *chain.Entry, changes []ledger.Change) {
	b.transactions.addEntry(batch, changes)
	b.receipts.addEntry(batch, changes)
	b.state.addEntry(batch, changes)
}

// GetBacklogCount returns 0, because Add does all the work.
func (*Builder) GetBacklogCount() int { return 0 }

// Finish returns the roots of the block. Reset must precede the next Add.
func (b *Builder) Finish() chain.Roots {
	return chain.Roots{Transactions: b.transactions.finish(), Receipts: b.receipts.finish(), State: b.state.finish()}
}
