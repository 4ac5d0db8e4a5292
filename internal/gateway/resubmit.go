package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// maxOpenAbandonedCount bounds the abandoned payments that are in flight at once.
	maxOpenAbandonedCount = 65536
	// maxAbandonedPerStep spreads them over steps, so that they do not fill the leader's queue.
	maxAbandonedPerStep = 512
	abandonedPeriod     = 10 * time.Millisecond
	// Those that need only a lookup load no leader, and have bounds of their own.
	maxAbandonedLookupCount = 1 << 20
	maxExaminedPerStep      = 2048
	// minLookupsPerBlockRead is the number of waiting lookups from which reading a full block costs less than they do.
	minLookupsPerBlockRead = 256
	// The durations below scale with the interval.
	retryDelay = 250 * time.Millisecond
	// abandonedRejectDelay is how long a payment from the producer's disk may lack an earlier nonce or
	// funds before it is rejected. A node waits longer for one that it took from a client, as the
	// producers submit its predecessors in order meanwhile.
	abandonedRejectDelay = 2 * time.Second
	takenRejectDelay     = 10 * time.Second
	// Both delays start again while another accepted payment, which may be the missing one, is on its way.
	// maxRejectDelay ends that, so that the payment has its outcome within 30 s.
	maxRejectDelay = 24 * time.Second
)

// abandonedQueue holds the batches that a final block abandoned, until each of their payments is final or rejected.
type abandonedQueue struct {
	// batches holds those that are not admitted yet.
	batches []abandonedBatch
	// resolvedCount is the number of batches before the first unresolved one. From that one on, openCounts
	// holds the number of tracked payments of each admitted batch, and openCount is their sum.
	resolvedCount uint64
	openCounts    []int
	openCount     int
	admittedAt    monotime.Time
	// undecidedAt is when an accepted payment last re-entered the chain, or lacked a verdict on its validity.
	undecidedAt monotime.Time
	// lookups holds the abandoned payments of stageLookup, which wait behind those of the clients.
	lookups []*payment
	// isReadingBlock is set from Environment.RequestFinalBlock until its answer.
	isReadingBlock bool
}

type abandonedBatch struct {
	*chain.Entry
	// firstBlock is the least block that was abandoned with the batch. None of its payments is final in an earlier one.
	firstBlock uint64
}

// Resubmit takes the abandoned batches of the producer that embeds this gateway.
func (m *Machine) Resubmit(batches []*chain.Entry) {
	firstBlock := uint64(math.MaxUint64)
	for _, batch := range batches {
		firstBlock = min(firstBlock, batch.Block)
	}
	for _, batch := range batches {
		m.tracker.abandoned.batches = append(m.tracker.abandoned.batches, abandonedBatch{batch, firstBlock})
	}
}

// GetResubmittedCount returns the greatest n for which all payments of the first n batches from Resubmit are final or rejected.
func (m *Machine) GetResubmittedCount() uint64 { return m.tracker.abandoned.resolvedCount }

// add counts p as a payment of the batch that is being admitted.
func (q *abandonedQueue) add(p *payment) {
	last := len(q.openCounts) - 1
	p.isAbandoned, p.isAccepted, p.batchNumber, p.firstBlock = true, true, q.resolvedCount+uint64(last), q.batches[0].firstBlock
	q.openCounts[last]++
	q.openCount++
}

func (q *abandonedQueue) remove(p *payment) {
	q.openCounts[p.batchNumber-q.resolvedCount]--
	q.openCount--
}

func (q *abandonedQueue) hasRoom() bool {
	return q.openCount-len(q.lookups) < maxOpenAbandonedCount && len(q.lookups) < maxAbandonedLookupCount
}

func (m *Machine) admitAbandoned(now monotime.Time) {
	t, queue := &m.tracker, &m.tracker.abandoned
	for ; len(queue.openCounts) > 0 && queue.openCounts[0] == 0; queue.openCounts = queue.openCounts[1:] {
		queue.resolvedCount++
	}
	if len(queue.batches) == 0 || now-queue.admittedAt < abandonedPeriod || !m.upstream.anyLeader.IsClosed(now) {
		return
	}
	queue.admittedAt = now
	queuedLimit, examinedCount := len(t.queued)+maxAbandonedPerStep, 0
	for ; len(queue.batches) > 0 && len(t.queued) < queuedLimit && examinedCount < maxExaminedPerStep && queue.hasRoom(); queue.batches = queue.batches[1:] {
		queue.openCounts = append(queue.openCounts, 0)
		for _, content := range chain.IteratePayments([]*chain.Entry{queue.batches[0].Entry}) {
			m.admitAbandonedPayment(now, content)
			examinedCount++
		}
		queue.batches[0] = abandonedBatch{}
	}
}

func (m *Machine) admitAbandonedPayment(now monotime.Time, content *chain.Payment) {
	t := &m.tracker
	if p := t.byHash[content.Hash]; p != nil {
		if !p.isAbandoned {
			// A client's call is tracking the payment, which must now outlive that call.
			if p.stage < stageInChain {
				t.outsideBytes -= len(p.Raw) + trackedExtraBytes
			}
			p.Payment = content
			t.abandoned.add(p)
		}
		return
	}
	if m.replica.GetRejection(content.Hash) != "" {
		return
	}
	p := &payment{Payment: content, stage: stageDone}
	t.abandoned.add(p)
	t.counters.ResubmittedCount++
	// A payment whose nonce is used has most likely been sequenced again through another node. No leader can take it.
	next := stageQueued
	if account, err := m.replica.GetAccount(content.Sender, m.replica.View().Final.Position()); err == nil && content.Nonce < account.Nonce {
		next = stageLookup
	}
	m.track(now, p, next)
}

// readBlockOfLookup requests the block in which a lookup has found an abandoned payment, if many more wait for a
// lookup. They were sequenced again together, and reading their block is far cheaper than a lookup for each.
func (m *Machine) readBlockOfLookup(number uint64) {
	if queue := &m.tracker.abandoned; !queue.isReadingBlock && len(queue.lookups) >= minLookupsPerBlockRead {
		queue.isReadingBlock = true
		m.environment.RequestFinalBlock(number)
	}
}

// HandleFinalBlock records the answer to Environment.RequestFinalBlock, which is nil on failure.
func (m *Machine) HandleFinalBlock(now monotime.Time, block *chain.Block) {
	queue := &m.tracker.abandoned
	queue.isReadingBlock = false
	if block == nil {
		return
	}
	seal := block.SealEntry().Seal()
	for index, content := range chain.IteratePayments(block.Entries) {
		if p := m.tracker.byHash[content.Hash]; p != nil && p.stage == stageLookup {
			m.finish(now, p, chainview.PaymentRecord{
				Status: chainview.StatusFinal, Payment: content, Slot: chain.Slot{Block: block.Number(), Index: index},
				BlockHash: seal.BlockHash, BlockTime: seal.Header.Time,
			}, nil)
		}
	}
	queue.lookups = slices.DeleteFunc(queue.lookups, func(p *payment) bool { return p.stage != stageLookup })
}

func (m *Machine) scheduleRetry(now monotime.Time, p *payment) {
	if p.firstRefusedAt == 0 && p.refusal.Code != wire.RefusalUnavailable {
		p.firstRefusedAt = now
	}
	m.setStage(now, p, stageRetry)
}

// retryIfDue sends a refused accepted payment again. Once the refusal's position is final, the payment is
// certainly absent up to there, and the leader may reject it if the same reason still holds. Only a producer
// may ask for that, so a gateway process stops tracking the payment instead.
func (m *Machine) retryIfDue(now monotime.Time, p *payment) {
	refusal, view := p.refusal, m.replica.View()
	if now-p.changedAt < m.genesis.Scale(retryDelay) {
		return
	}
	rejectDelay := takenRejectDelay
	if p.isAbandoned {
		rejectDelay = abandonedRejectDelay
	}
	p.rejectIf = 0
	if refusal.Code != wire.RefusalUnavailable && m.replica.Contains(refusal.At) {
		if refusal.At.Sequence > view.Final.Sequence {
			return
		}
		rejectAt := min(max(p.firstRefusedAt, m.tracker.abandoned.undecidedAt)+m.genesis.Scale(rejectDelay), p.firstRefusedAt+m.genesis.Scale(maxRejectDelay))
		if refusal.Code == wire.RefusalNonceTooLow || refusal.Code != wire.RefusalRejected && now >= rejectAt {
			p.rejectIf = refusal.Code
		}
	}
	switch {
	case p.rejectIf == wire.RefusalNonceTooLow && p.isAbandoned && p.firstBlock < m.environment.GetOldestHeight():
		// The payment itself may have used the nonce, in a block that the history has pruned.
		m.finish(now, p, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: refusal.Message})
	case p.rejectIf == 0 || m.id.Role == wire.RoleProducer:
		m.setStage(now, p, stageQueued)
	case p.rejectIf == wire.RefusalNonceTooLow:
		m.finish(now, p, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: refusal.Message})
	default:
		// A producer that is down may hold the payment and its predecessors, and submits them when it returns.
		m.finish(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	}
}
