package gateway

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// maxRequeuedPerPeriod paces the displaced payments of the clients, each of which costs another signature check.
	// Their producer submits them faster, and without one.
	maxRequeuedPerPeriod = 256
	maxSkippedPerPeriod  = 16384
	// The durations below scale with the interval.
	retryDelay = 250 * time.Millisecond
	// reorderWait is how long the leader holds an abandoned payment that has overtaken its predecessor, as in a handover.
	reorderWait = time.Second
	// abandonedRejectDelay is how long a payment from the producer's disk may lack an earlier nonce or
	// funds before it is rejected. A node waits longer for one that it took from a client, as the
	// producers submit its predecessors in order meanwhile.
	abandonedRejectDelay = 2 * time.Second
	takenRejectDelay     = 10 * time.Second
	// Both delays start again while another accepted payment, which may be the missing one, is on its way.
	// maxRejectDelay ends that, so that the payment has its outcome within 30 s.
	maxRejectDelay = 24 * time.Second
)

// requeueDisplaced sends again every payment that was in the chain of a replaced replica.
func (m *Machine) requeueDisplaced(now monotime.Time) { m.displaceFrom(now, chain.Slot{}) }

// displaceFrom takes the payments at or after first out of the chain. It makes no table lookup, as there
// may be hundreds of thousands of them.
func (m *Machine) displaceFrom(now monotime.Time, first chain.Slot) {
	t := &m.tracker
	displaced := make([]*payment, 0, len(t.settling)+len(t.displaced))
	t.settling = slices.DeleteFunc(t.settling, func(p *payment) bool {
		if p.stage == stageInChain && p.slot.Compare(first) >= 0 {
			p.unansweredCount, p.firstRefusedAt, p.rejectIf, p.isSettling = 0, 0, 0, false
			m.setStage(now, p, stageDisplaced)
			displaced = append(displaced, p)
		}
		return !p.isSettling
	})
	// Those that still wait came later in the chain.
	t.displaced = append(displaced, t.displaced...)
}

// stepDisplaced queues the next displaced payments, in the order of their former slots.
func (m *Machine) stepDisplaced(now monotime.Time) {
	t := &m.tracker
	if len(t.displaced) == 0 || now-t.requeuedAt < admissionPeriod {
		return
	}
	t.requeuedAt, t.abandoned.undecidedAt = now, now
	if !m.isFollowingLeader(now) {
		return
	}
	queuedLimit := len(t.queued) + maxRequeuedPerPeriod
	for skippedCount := 0; len(t.displaced) > 0 && len(t.queued) < queuedLimit && skippedCount < maxSkippedPerPeriod; {
		if p := takeFirst(&t.displaced); p.stage == stageDisplaced {
			t.counters.ResubmittedCount++
			m.requeueAccepted(now, p, now+wire.MaxWait)
		} else {
			skippedCount++
		}
	}
}

// requeueAccepted sends p again. The leader may hold it until parkUntil for an earlier nonce or for funds.
func (m *Machine) requeueAccepted(now monotime.Time, p *payment, parkUntil monotime.Time) {
	p.parkUntil = max(p.parkUntil, parkUntil)
	m.setStage(now, p, stageQueued)
}

// requestNonceRejection asks the leader to reject p, whose nonce another final payment has used.
func (m *Machine) requestNonceRejection(now monotime.Time, p *payment) {
	p.rejectIf = wire.RefusalNonceTooLow
	m.setStage(now, p, stageQueued)
}

// handleUsedNonce takes an accepted payment whose nonce is used in the final state, and that no retained block holds.
// Only a producer may ask for a rejection, so a gateway process stops tracking the payment instead.
func (m *Machine) handleUsedNonce(now monotime.Time, p *payment) {
	switch {
	case m.id.Role != wire.RoleProducer:
		m.finish(now, p, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: ledger.ErrNonceTooLow.Error()})
	case p.isAbandoned && p.firstBlock < m.environment.GetOldestHeight():
		// The payment itself may have used the nonce, in a block that the history has pruned.
		m.finish(now, p, chainview.PaymentRecord{}, chainview.ErrPaymentMaybePruned)
	default:
		m.requestNonceRejection(now, p)
	}
}

func (m *Machine) scheduleRetry(now monotime.Time, p *payment) {
	if p.firstRefusedAt == 0 && p.refusal.Code != wire.RefusalUnavailable {
		p.firstRefusedAt = now
	}
	m.setStage(now, p, stageRetry)
}

// retryIfDue sends a refused accepted payment again. Once the refusal's position is final, the payment is
// certainly absent up to there, and the leader may reject it if the same reason still holds.
func (m *Machine) retryIfDue(now monotime.Time, p *payment) {
	if now-p.changedAt < m.genesis.Scale(retryDelay) {
		return
	}
	if p.rejectIf == wire.RefusalNonceTooLow {
		// No later state can undo that verdict.
		m.requestNonceRejection(now, p)
		return
	}
	refusal, rejectDelay := p.refusal, takenRejectDelay
	if p.isAbandoned {
		rejectDelay = abandonedRejectDelay
	}
	rejectAt := min(max(p.firstRefusedAt, m.tracker.abandoned.undecidedAt)+m.genesis.Scale(rejectDelay), p.firstRefusedAt+m.genesis.Scale(maxRejectDelay))
	isVerdict := refusal.Code != wire.RefusalUnavailable && refusal.Code != wire.RefusalRejected && m.replica.Contains(refusal.At)
	p.rejectIf = 0
	switch {
	case !isVerdict:
		m.requeueAccepted(now, p, now+m.genesis.Scale(reorderWait))
	case refusal.Code != wire.RefusalNonceTooLow && now < rejectAt:
		m.requeueAccepted(now, p, min(now+m.genesis.Scale(reorderWait), rejectAt))
	case refusal.At.Sequence > m.replica.View().Final.Sequence:
	case refusal.Code == wire.RefusalNonceTooLow:
		m.handleUsedNonce(now, p)
	case m.id.Role == wire.RoleProducer:
		p.rejectIf = refusal.Code
		m.setStage(now, p, stageQueued)
	default:
		// A producer that is down may hold the payment and its predecessors, and submits them when it returns.
		m.finish(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	}
}
