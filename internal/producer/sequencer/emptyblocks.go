package sequencer

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// EmptyBlocks writes solo blocks without payments. Their roots follow from the last seal, so the ledger need not be at
// that seal, and does not change.
type EmptyBlocks struct {
	sequencer *Sequencer
	roots     chain.Roots
	lastSeal  *chain.Entry
	// tip is the open or lastSeal.
	tip *chain.Entry
}

// OpenEmptyBlocks returns a solo open on parent, the newest seal of the chain, and the writer of the seals after it.
// The chain must record no configuration change after parent.
func (s *Sequencer) OpenEmptyBlocks(parent *chain.Entry) (*chain.Entry, *EmptyBlocks) {
	s.block.epoch, s.block.isSolo = parent.Epoch, true
	s.startBlock(parent)
	blocks := &EmptyBlocks{sequencer: s, roots: s.roots.Finish(), lastSeal: parent}
	s.startBlock(parent)
	blocks.tip = chain.NewOpen(s.newChildHeader(parent, chain.KindOpen), s.signer)
	return blocks.tip, blocks
}

// Seal returns the next seal.
func (b *EmptyBlocks) Seal() *chain.Entry {
	var entries []*chain.Entry
	if b.tip != b.lastSeal {
		entries = append(entries, b.tip)
	}
	header := b.sequencer.newChildHeader(b.tip, chain.KindSeal)
	b.tip = b.sequencer.newSeal(header, entries, b.lastSeal.Seal(), b.roots, chain.Position{})
	b.lastSeal = b.tip
	return b.tip
}
