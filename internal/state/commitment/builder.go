// Package commitment computes the roots in a block header incrementally, so that sealing is constant work:
// Ethereum's transaction and receipt trie roots, and the lattice hash of all accounts.
package commitment

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// Builder computes the roots of one block at a time, on the caller's goroutine.
type Builder struct {
	transactions, receipts trieBuilder
	state                  [stateShardCount]stateBuilder
	parts                  []part
	// begun is the checkpoint of the last BeginCheckpoint, until it is taken.
	begun *checkpoint
}

// part computes a trie root, or one shard of the state. The parts of a Builder share no memory.
type part struct {
	addEntry func(*chain.Entry, []ledger.Change)
	// save sets the part's field of a checkpoint.
	save func(*checkpoint)
}

const partCount = 2 + stateShardCount

// NewBuilder returns a Builder at the start of a block whose parent has no accounts.
func NewBuilder() *Builder {
	b := &Builder{
		transactions: trieBuilder{appendValue: appendTransaction},
		receipts:     trieBuilder{appendValue: (*chain.ReceiptEncoder).AppendReceipt},
	}
	b.parts = []part{
		{b.transactions.addEntry, func(saved *checkpoint) { saved.Transactions = b.transactions.clone() }},
		{b.receipts.addEntry, func(saved *checkpoint) { saved.Receipts = b.receipts.clone() }},
	}
	for shard := range b.state {
		state := &b.state[shard]
		state.shard = byte(shard)
		b.parts = append(b.parts, part{state.addEntry, func(saved *checkpoint) { saved.State[shard] = state.computeLattice() }})
	}
	return b
}

// Reset starts a block on the state parent, and drops any unfinished block.
func (b *Builder) Reset(parent *chain.Lattice) { b.load(newCheckpoint(parent)) }

// Restore continues from a result of TakeCheckpoint, and drops any unfinished block. On error nothing has changed.
func (b *Builder) Restore(encoded []byte) error {
	decoded, err := decodeCheckpoint(encoded)
	if err == nil {
		b.load(decoded)
	}
	return err
}

func (b *Builder) load(saved *checkpoint) {
	b.transactions.trieState, b.receipts.trieState, b.begun = saved.Transactions, saved.Receipts, nil
	for shard := range b.state {
		b.state[shard].reset(&saved.State[shard])
	}
}

// Add appends the next entry of the block with the account changes that it made.
func (b *Builder) Add(batch *chain.Entry, changes []ledger.Change) {
	for _, part := range b.parts {
		part.addEntry(batch, changes)
	}
}

// BeginCheckpoint saves the state after the added entries for TakeCheckpoint, in place of an earlier one.
func (b *Builder) BeginCheckpoint() {
	b.begun = new(checkpoint)
	for _, part := range b.parts {
		part.save(b.begun)
	}
}

// TakeCheckpoint returns the encoded checkpoint that was begun in this block, once. It returns nil if none is complete.
func (b *Builder) TakeCheckpoint() []byte {
	if b.begun == nil || b.begun.missingCount.Load() > 0 {
		return nil
	}
	encoded := chain.MustEncodeRLP(b.begun)
	b.begun = nil
	return encoded
}

// GetBacklogCount returns 0, because Add does all the work.
func (*Builder) GetBacklogCount() int { return 0 }

// Finish returns the roots of the added entries.
func (b *Builder) Finish() chain.Roots {
	var state laneSum
	for shard := range b.state {
		state.addDifference(new(b.state[shard].computeLattice()), &zeroLattice)
	}
	return chain.Roots{
		Transactions: b.transactions.computeRoot(), Receipts: b.receipts.computeRoot(), Bloom: b.receipts.Bloom,
		State: state.computeLattice(),
	}
}
