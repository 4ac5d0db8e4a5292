package sequencer

import (
	"math"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/entrytree"
)

// openBlock is what a producer accumulates toward the next seal.
type openBlock struct {
	epoch  uint64
	isSolo bool
	parent *chain.Seal
	// accumulated is the newest entry that the roots and the fields below include.
	accumulated chain.Position
	accumulator chain.Accumulator
	byteCount   int
}

// Open starts an epoch on the head of the chain, and returns its open entry. voided holds the entries
// that a void mark in that chain cancels.
func (s *Sequencer) Open(epoch uint64, isSolo bool, voided []*chain.Entry) *chain.Entry {
	s.block.epoch, s.block.isSolo = epoch, isSolo
	open := chain.NewOpen(s.newHeader(chain.KindOpen), s.signer)
	s.chain.Extend(open)
	s.accumulate(math.MaxInt)
	s.voids, s.queuedVoidCount = appendVoids(s.voids, voided, s.chain.Tail()), 0
	return open
}

// Follow keeps a follower's roots current while blocks have paymentCount payments or more, so that the seal after a takeover
// does not wait for the hashing of a whole block. It adds about that many, and reports whether more remain.
func (s *Sequencer) Follow(paymentCount int) (isPartial bool) {
	if int(max(s.chain.Final().Count, s.chain.Head().Count)) < paymentCount {
		return false
	}
	if s.roots.GetBacklogCount() < maxRootBacklogCount {
		s.accumulate(paymentCount)
	}
	return s.block.accumulated != s.chain.Head().Position()
}

// IsNearlyHashed reports whether an open on parent, an entry of tree, would add at most paymentCount payments to a backlog within its bound.
func (s *Sequencer) IsNearlyHashed(tree *entrytree.Tree, parent *chain.Entry, paymentCount int) bool {
	if parent.Kind == chain.KindSeal {
		return true
	}
	accumulated := tree.Get(s.block.accumulated.Hash)
	if accumulated == nil || accumulated.Block != parent.Block || !tree.Contains(parent, s.block.accumulated) {
		return int(parent.Count) <= paymentCount
	}
	return int(parent.Count-accumulated.Count) <= paymentCount && s.roots.GetBacklogCount() < maxRootBacklogCount
}

// accumulate moves the open block toward the head of the chain, until it has added paymentCount payments.
// It starts again if the chain has left that block.
func (s *Sequencer) accumulate(paymentCount int) {
	head, tail, lastSeal := s.chain.Head(), s.chain.Tail(), s.chain.Final()
	if head.Kind == chain.KindSeal {
		lastSeal = head
	} else if index := len(tail) - 2 - int(head.Offset); index >= 0 {
		lastSeal = tail[index]
	}
	if s.block.accumulated.Sequence < lastSeal.Sequence || !s.chain.Contains(s.block.accumulated) {
		s.startBlock(lastSeal)
	}
	for _, entry := range tail[len(tail)-int(head.Sequence-s.block.accumulated.Sequence):] {
		if paymentCount <= 0 {
			return
		}
		if s.block.accumulated = entry.Position(); entry.Kind != chain.KindBatch {
			continue
		}
		paymentCount -= int(entry.Count - entry.FirstIndex)
		for _, payment := range chain.IteratePayments([]*chain.Entry{entry}) {
			s.block.accumulator.Add(payment.Hash)
			s.block.byteCount += chain.GetBatchRecordBytes(payment)
		}
		s.roots.Add(entry, s.chain.GetChanges(entry))
	}
}

// Seal returns the seal of the open block, and starts the next block.
func (s *Sequencer) Seal(unixTime uint64) *chain.Entry {
	header, tail := s.newHeader(chain.KindSeal), s.chain.Tail()
	voidIndex := chain.FindVoidIndex(tail[len(tail)-int(header.Offset):], header.Solo)
	seal := chain.NewSeal(header, &chain.SealParameters{
		Genesis: s.genesis, Parent: s.block.parent, Roots: s.roots.Finish(), UnixTime: unixTime, VoidIndex: voidIndex,
	}, s.signer)
	s.chain.Extend(seal)
	s.startBlock(seal)
	return seal
}

func (s *Sequencer) startBlock(lastSeal *chain.Entry) {
	s.block = openBlock{epoch: s.block.epoch, isSolo: s.block.isSolo, parent: lastSeal.Seal(), accumulated: lastSeal.Position()}
	s.roots.Reset(&s.block.parent.State)
}

func (s *Sequencer) newHeader(kind chain.Kind) chain.EntryHeader {
	header := chain.NewChildHeader(s.chain.Head(), kind)
	header.Producer, header.Epoch, header.Solo = s.index, s.block.epoch, s.block.isSolo
	return header
}
