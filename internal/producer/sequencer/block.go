package sequencer

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// openBlock is what a producer accumulates toward the next seal.
type openBlock struct {
	epoch  uint64
	isSolo bool
	parent *chain.Seal
	// accumulated is the newest entry that the roots and the fields below include.
	accumulated chain.Position
	// accumulatedWork is chain.EntryHeader.EstimateBlockWork of the open block at accumulated.
	accumulatedWork int
	accumulator     chain.Accumulator
	// byteCount is the size of the records of the accumulated payments, and of the drafts, which have draftBytes.
	byteCount, draftBytes int
	expiries              expiryShare
	// checkpointWork is accumulatedWork of the newest checkpoint. begun is that checkpoint while it lacks its roots.
	checkpointWork int
	begun          *wire.RootCheckpoint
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

// Follow keeps a follower's roots within paymentCount payments of the head, so that the seal after a takeover does not wait for
// the hashing of a whole block. Unless the leader's checkpoints achieve that, it adds about that many. It reports whether more must be added.
func (s *Sequencer) Follow(paymentCount int) (isPartial bool) {
	s.accumulate(0)
	if s.countUnaccumulated() > paymentCount && s.roots.GetBacklogCount() < maxRootBacklogCount {
		s.accumulate(paymentCount)
	}
	return s.countUnaccumulated() > paymentCount
}

// countUnaccumulated returns the work of the payments in the chain after block.accumulated, which must be in the open
// block.
func (s *Sequencer) countUnaccumulated() int {
	head := s.chain.Head()
	if head.Kind == chain.KindSeal {
		return 0
	}
	return head.EstimateBlockWork() - s.block.accumulatedWork
}

func (b *openBlock) setAccumulated(entry *chain.Entry) {
	b.accumulated = entry.Position()
	b.accumulatedWork = entry.EstimateBlockWork()
}

// IsNearlyHashed reports whether an open on parent, an entry of tree, would add at most paymentCount payments to a backlog within its bound.
func (s *Sequencer) IsNearlyHashed(tree *entrytree.Tree, parent *chain.Entry, paymentCount int) bool {
	if parent.Kind == chain.KindSeal {
		return true
	}
	accumulated := tree.Get(s.block.accumulated.Hash)
	if accumulated == nil || accumulated.Block != parent.Block || !tree.Contains(parent, s.block.accumulated) {
		return parent.EstimateBlockWork() <= paymentCount
	}
	missingWork := parent.EstimateBlockWork() - accumulated.EstimateBlockWork()
	return missingWork <= paymentCount && s.roots.GetBacklogCount() < maxRootBacklogCount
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
	s.skipToCheckpoint()
	for _, entry := range tail[len(tail)-int(head.Sequence-s.block.accumulated.Sequence):] {
		if paymentCount <= 0 {
			return
		}
		s.block.setAccumulated(entry)
		if entry.Kind != chain.KindBatch {
			continue
		}
		paymentCount -= entry.EstimateWork()
		s.block.accumulator.AddBatch(entry)
		for run := range entry.Runs() {
			s.block.byteCount += len(run.Records)
		}
		s.roots.Add(entry, s.chain.GetChanges(entry))
	}
}

// countCommitted returns the number of payments in entries, which are of one block, that are in the chain of committed.
func countCommitted(entries []*chain.Entry, committed chain.Position) uint32 {
	for _, entry := range slices.Backward(entries) {
		// The entries of one quorum epoch form one chain.
		if !entry.Solo && entry.Epoch == committed.Epoch && entry.Sequence <= committed.Sequence {
			return entry.Count
		}
	}
	return 0
}

// Seal returns the seal of the open block, and starts the next block. committed is the newest position known to be committed.
func (s *Sequencer) Seal(committed chain.Position) *chain.Entry {
	header, tail := s.newHeader(chain.KindSeal), s.chain.Tail()
	entries := tail[len(tail)-int(header.Offset):]
	seal := s.newSeal(header, entries, s.block.parent, s.roots.Finish(), committed)
	s.chain.Extend(seal)
	s.startBlock(seal)
	return seal
}

// newSeal returns the seal with header that follows entries, the others of its block.
func (s *Sequencer) newSeal(
	header chain.EntryHeader, entries []*chain.Entry, parent *chain.Seal, roots chain.Roots, committed chain.Position,
) *chain.Entry {
	return chain.NewSeal(header, &chain.SealParameters{
		Genesis: s.genesis, Parent: parent, Roots: roots, UnixTime: s.getUnixTime(),
		VoidIndex: chain.FindVoidIndex(entries, header.Solo), UncommittedIndex: new(countCommitted(entries, committed)),
		ConfigChanges: s.chain.Ledger().GetSchedule().Changes,
	}, s.signer)
}

func (s *Sequencer) startBlock(lastSeal *chain.Entry) {
	s.block = openBlock{epoch: s.block.epoch, isSolo: s.block.isSolo, parent: lastSeal.Seal(), accumulated: lastSeal.Position()}
	s.roots.Reset(&s.block.parent.State)
}

// isTimestampStale reports whether the open block would misdate a new payment, because it began before an outage or
// before a correction of the clocks. Payments then wait for the next block.
func (s *Sequencer) isTimestampStale(header *chain.EntryHeader) bool {
	// Seals are at most 1.5 intervals apart, and each of the two times is rounded down to a second.
	maxAgeSeconds := uint64(s.genesis.Interval()*3/2/time.Second) + 2
	return header.Timestamp != 0 && s.getUnixTime() > header.Timestamp+maxAgeSeconds
}

func (s *Sequencer) newHeader(kind chain.Kind) chain.EntryHeader {
	return s.newChildHeader(s.chain.Head(), kind)
}

func (s *Sequencer) newChildHeader(parent *chain.Entry, kind chain.Kind) chain.EntryHeader {
	header := s.chain.Ledger().GetSchedule().NewChildHeader(parent, kind, s.getUnixTime)
	header.Producer, header.Epoch, header.Solo = s.index, s.block.epoch, s.block.isSolo
	return header
}
