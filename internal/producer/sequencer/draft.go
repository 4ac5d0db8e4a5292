package sequencer

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// maxDraftCount lets the leader execute one batch while the previous one is being built.
const maxDraftCount = 2

// effectsBuildWork is described at estimateWork.
const effectsBuildWork = 4

// draft is a batch that is executed and has no entry yet. It goes through three steps:
//
//  1. ExecuteBatch applies its payments to the ledger, which is then ahead of the chain's head.
//  2. build lists their changes, and encodes and hashes them. That writes only the draft, so any goroutine may run it.
//  3. TakeBatch signs the entry and appends it to the chain.
//
// Nothing about a draft leaves the producer before step 3, not even the refusals that were judged after its payments.
// So DropDrafts can undo it as if it had never been executed.
type draft struct {
	// header and accumulator are the arguments of chain.BuildBatch. They are final once the draft is the first one.
	header      chain.EntryHeader
	accumulator chain.Accumulator
	payments    []*chain.Payment
	requests    []*Request
	refused     []Refused
	// gasUsed is that of the block, and version is the state, after the payments.
	gasUsed uint64
	version ledger.Version
	// build sets changes to the result of listChanges.
	listChanges func() []ledger.Change
	changes     []ledger.Change
	// byteCount is the size of the payments' records.
	byteCount int
	hasLarge  bool
	// isDelegated is set once TakeBuildTask has returned build.
	isDelegated bool

	buildOnce sync.Once
	built     atomic.Pointer[chain.UnsignedBatch]
}

func (d *draft) build() {
	d.buildOnce.Do(func() {
		d.changes = d.listChanges()
		d.built.Store(chain.BuildBatch(d.header, d.payments, &d.accumulator))
	})
}

// estimateWork returns the work of build in plain transfers. A transfer of an envelope costs at least as much as one,
// and the leaf of a payment with effects as much as effectsBuildWork more.
func (d *draft) estimateWork() (work int) {
	for _, payment := range d.payments {
		work += payment.CountCalls()
		if payment.Effects != nil {
			work += effectsBuildWork
		}
	}
	return work
}

// HasDraft reports whether an executed batch waits for TakeBatch.
func (s *Sequencer) HasDraft() bool { return len(s.drafts) > 0 }

// CanExecute reports whether the later stages have room for another batch.
func (s *Sequencer) CanExecute() bool {
	return len(s.drafts) < maxDraftCount && s.roots.GetBacklogCount() < maxRootBacklogCount
}

// getDraftHeader returns the header for the execution of the next batch. After a draft, only its fields that describe
// the block, and GasUsed, are right.
func (s *Sequencer) getDraftHeader() chain.EntryHeader {
	if len(s.drafts) == 0 {
		return s.newHeader(chain.KindBatch)
	}
	last := s.drafts[len(s.drafts)-1]
	header := last.header
	header.GasUsed = last.gasUsed
	return header
}

// addDraft takes the payments that ExecuteBatch has just executed.
func (s *Sequencer) addDraft(header *chain.EntryHeader, byteCount int) {
	added := &draft{
		header:      *header,
		accumulator: s.block.accumulator,
		payments:    slices.Clone(s.payments),
		requests:    slices.Clone(s.sequenced),
		gasUsed:     header.GasUsed,
		byteCount:   byteCount,
		hasLarge:    slices.ContainsFunc(s.sequenced, (*Request).isLarge),
	}
	for _, payment := range s.payments {
		added.gasUsed += payment.GetExecutedGas()
	}
	previous, _ := s.chain.GetVersion(s.chain.Head().Position())
	if len(s.drafts) > 0 {
		previous = s.drafts[len(s.drafts)-1].version
	}
	added.version = s.chain.Ledger().Checkpoint()
	added.listChanges = s.chain.Ledger().DeferChanges(previous, added.version)
	s.block.draftBytes += byteCount
	s.drafts = append(s.drafts, added)
}

// placeVerdicts gives each refusal from firstRefusal on that depends on the state the position of that state. If that
// is a draft, the refusal waits for it.
func (s *Sequencer) placeVerdicts(firstRefusal int) {
	kept := s.refused[:firstRefusal]
	for _, refused := range s.refused[firstRefusal:] {
		switch {
		case refused.Refusal.Code == wire.RefusalUnavailable:
			kept = append(kept, refused)
		case len(s.drafts) == 0:
			refused.Refusal.At = s.chain.Head().Position()
			kept = append(kept, refused)
		default:
			last := s.drafts[len(s.drafts)-1]
			last.refused = append(last.refused, refused)
		}
	}
	s.refused = kept
}

// TakeBuildTask returns the work of building the first draft, for another goroutine, once. It returns nil for a draft
// of less work than minPaymentCount plain transfers.
func (s *Sequencer) TakeBuildTask(minPaymentCount int) func() {
	if len(s.drafts) == 0 || s.drafts[0].isDelegated || s.drafts[0].estimateWork() < minPaymentCount {
		return nil
	}
	s.drafts[0].isDelegated = true
	return s.drafts[0].build
}

// IsBuilding reports whether the caller should postpone TakeBatch, which would wait for a result of TakeBuildTask or do
// its work. Notices wait for all drafts, and the pace of large payments needs their entry, so neither is postponed.
func (s *Sequencer) IsBuilding() bool {
	isUnfinished := len(s.drafts) > 0 && s.drafts[0].isDelegated && s.drafts[0].built.Load() == nil
	return isUnfinished && !s.hasNotices() && !slices.ContainsFunc(s.drafts, func(d *draft) bool { return d.hasLarge })
}

// TakeBatch appends the first draft, which must exist, to the chain. It returns its entry and its requests.
func (s *Sequencer) TakeBatch() (*chain.Entry, []*Request) {
	first := s.drafts[0]
	first.build()
	batch := first.built.Load().Sign(s.signer)
	s.drafts = slices.Delete(s.drafts, 0, 1)
	s.chain.ExtendTo(batch, first.version)
	s.roots.Add(batch, first.changes)
	s.block.setAccumulated(batch)
	s.block.accumulator = first.accumulator
	s.block.draftBytes -= first.byteCount
	for _, refused := range first.refused {
		refused.Refusal.At = batch.Position()
		s.refused = append(s.refused, refused)
	}
	if len(s.drafts) > 0 {
		s.drafts[0].header = s.newHeader(chain.KindBatch)
		s.drafts[0].accumulator = first.accumulator
	}
	return batch, first.requests
}

// DropDrafts takes the ledger back to the head of the chain, and queues the requests of the drafts again. It must
// precede any other move of the chain.
func (s *Sequencer) DropDrafts() {
	if len(s.drafts) == 0 {
		return
	}
	for _, dropped := range s.drafts {
		// This cancels a build that has not begun, and waits for one that reads the payments and the ledger.
		dropped.buildOnce.Do(func() {})
		for _, request := range dropped.requests {
			request.Payment.Effects = nil
			s.inbox.resume(request)
		}
		for _, refused := range dropped.refused {
			s.inbox.resume(refused.Request)
		}
	}
	s.drafts = nil
	s.block.byteCount -= s.block.draftBytes
	s.block.draftBytes = 0
	s.chain.RevertToHead()
}
