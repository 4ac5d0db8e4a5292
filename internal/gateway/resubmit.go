package gateway

import (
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
	batches []*chain.Entry
	// openCount is the number of tracked payments with isAbandoned.
	openCount  int
	admittedAt monotime.Time
	// undecidedAt is when an accepted payment last re-entered the chain, or lacked a verdict on its validity.
	undecidedAt monotime.Time
	// receivedCount counts all batches so far, and resolvedCount those before the queue was last empty.
	receivedCount, resolvedCount uint64
}

// Resubmit takes the abandoned batches of the producer that embeds this gateway.
func (m *Machine) Resubmit(batches []*chain.Entry) {
	queue := &m.tracker.abandoned
	queue.batches, queue.receivedCount = append(queue.batches, batches...), queue.receivedCount+uint64(len(batches))
}

// GetResubmittedCount returns the number of batches from Resubmit whose payments are all final or rejected.
func (m *Machine) GetResubmittedCount() uint64 { return m.tracker.abandoned.resolvedCount }

func (m *Machine) admitAbandoned(now monotime.Time) {
	t, queue := &m.tracker, &m.tracker.abandoned
	if len(queue.batches) == 0 && queue.openCount == 0 {
		queue.resolvedCount = queue.receivedCount
	}
	if len(queue.batches) == 0 || now-queue.admittedAt < abandonedPeriod || !m.upstream.anyLeader.IsClosed(now) {
		return
	}
	queue.admittedAt = now
	for admittedCount := 0; len(queue.batches) > 0 && admittedCount < maxAbandonedPerStep && queue.openCount < maxOpenAbandonedCount; queue.batches = queue.batches[1:] {
		for _, content := range chain.IteratePayments(queue.batches[:1]) {
			if p := t.byHash[content.Hash]; p == nil {
				queue.openCount++
				m.track(now, content, true)
				admittedCount++
				t.counters.ResubmittedCount++
			} else if !p.isAbandoned {
				// A client's call is tracking the payment, which must now outlive that call.
				if p.stage < stageInChain {
					t.outsideBytes -= len(p.Raw) + trackedExtraBytes
				}
				p.Payment, p.isAbandoned, p.isAccepted = content, true, true
				queue.openCount++
			}
		}
		queue.batches[0] = nil
	}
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
	case p.rejectIf == 0 || m.id.Role == wire.RoleProducer:
		m.setStage(now, p, stageQueued)
	case p.rejectIf == wire.RefusalNonceTooLow:
		m.finish(now, p, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: refusal.Message})
	default:
		// A producer that is down may hold the payment and its predecessors, and submits them when it returns.
		m.finish(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	}
}
