package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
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
	// maxRejectDelay ends that, counted from the last progress of the sender or of an earlier payment. A backlog may take longer.
	maxRejectDelay = 24 * time.Second
	// reentryPeriod is how long a reentry is kept in favor of those of later payments.
	reentryPeriod = 2 * time.Second
)

// reentry is the earliest accepted payment that has recently entered the chain again.
type reentry struct {
	order uint64
	at    monotime.Time
}

func (t *tracker) recordReentry(now monotime.Time, p *payment) {
	if r := &t.reentry; r.at == 0 || p.order < r.order || now-r.at > t.genesis.Scale(reentryPeriod) {
		*r = reentry{p.order, now}
	}
}

// requeueDisplaced sends again every payment that was in the chain of a replaced replica.
func (t *tracker) requeueDisplaced(now monotime.Time) { t.displaceFrom(now, chain.Slot{}) }

// stepDisplaced queues the next displaced payments, in the order of their former slots.
func (t *tracker) stepDisplaced(now monotime.Time) {
	if len(t.displaced) == 0 || now-t.requeuedAt < admissionPeriod {
		return
	}
	t.requeuedAt, t.abandoned.undecidedAt = now, now
	if !t.upstream.isFollowingLeader(now) {
		return
	}
	queuedLimit := len(t.queued) + maxRequeuedPerPeriod
	for skippedCount := 0; len(t.displaced) > 0 && len(t.queued) < queuedLimit && t.large.hasRoomForResend() && skippedCount < maxSkippedPerPeriod; {
		if p := takeFirst(&t.displaced); p.stage == stageDisplaced {
			t.counters.ResubmittedCount++
			t.requeueAccepted(now, p, now+wire.MaxWait)
		} else {
			skippedCount++
		}
	}
}

// requeueAccepted sends p again. The leader may hold it until parkUntil for an earlier nonce or for funds.
func (t *tracker) requeueAccepted(now monotime.Time, p *payment, parkUntil monotime.Time) {
	p.parkUntil = max(p.parkUntil, parkUntil)
	t.setStage(now, p, stageQueued)
}

// requestNonceRejection asks the leader to reject p, whose nonce another final payment has used.
func (t *tracker) requestNonceRejection(now monotime.Time, p *payment) {
	p.rejectIf = wire.RefusalNonceTooLow
	t.setStage(now, p, stageQueued)
}

// handleUsedNonce takes an accepted payment whose nonce is used in the final state, and that no retained block holds.
// Only a producer may ask for a rejection, so a gateway process stops tracking the payment instead.
func (t *tracker) handleUsedNonce(now monotime.Time, p *payment) {
	switch {
	case t.id.Role != wire.RoleProducer:
		t.finishPayment(now, p, chainview.PaymentRecord{}, p.describeUsedNonce())
	case p.isAbandoned && p.uncertainLookupCount > 0 && p.firstBlock < t.environment.GetOldestHeight():
		// The payment itself may have used the nonce, in a pruned block that no index covers.
		t.finishPayment(now, p, chainview.PaymentRecord{}, chainview.ErrPaymentMaybePruned)
	default:
		t.requestNonceRejection(now, p)
	}
}

func (t *tracker) scheduleRetry(now monotime.Time, p *payment) {
	hasSenderAdvanced := p.refusal.Code == wire.RefusalNonceTooHigh && p.refusal.ExpectedNonce > p.expectedNonce
	if hasSenderAdvanced || p.firstRefusedAt == 0 && p.refusal.Code != wire.RefusalUnavailable {
		p.firstRefusedAt, p.expectedNonce = now, p.refusal.ExpectedNonce
	}
	t.setStage(now, p, stageRetry)
}

// retryIfDue sends a refused accepted payment again. Once the refusal's position is final, the payment is
// certainly absent up to there, and the leader may reject it if the same reason still holds.
func (t *tracker) retryIfDue(now monotime.Time, p *payment) {
	if now-p.changedAt < t.genesis.Scale(retryDelay) {
		return
	}
	if p.rejectIf == wire.RefusalNonceTooLow {
		// No later state can undo that verdict.
		t.requestNonceRejection(now, p)
		return
	}
	if t.awaitFinalRejection(now, p) {
		return
	}
	refusal, rejectDelay := p.refusal, takenRejectDelay
	if p.isAbandoned {
		rejectDelay = abandonedRejectDelay
	}
	if p.firstRefusedAt != 0 && t.reentry.order < p.order {
		p.firstRefusedAt = max(p.firstRefusedAt, t.reentry.at)
	}
	rejectAt := min(max(p.firstRefusedAt, t.abandoned.undecidedAt)+t.genesis.Scale(rejectDelay), p.firstRefusedAt+t.genesis.Scale(maxRejectDelay))
	isVerdict := refusal.Code != wire.RefusalUnavailable && refusal.Code != wire.RefusalRejected && t.replica.Contains(refusal.At)
	p.rejectIf = 0
	switch {
	case !isVerdict:
		t.requeueAccepted(now, p, now+t.genesis.Scale(reorderWait))
	case p.isLarge && t.isRefusalOutdated(p) && now < p.firstRefusedAt+t.genesis.Scale(maxRejectDelay):
		// While the payment waits in the buffer it lacks a verdict, which defers the rejection of its successors.
		p.refusal = nil
		t.setStage(now, p, stageQueued)
	case refusal.Code != wire.RefusalNonceTooLow && now < rejectAt:
		// Large payments that are sure to be refused again would keep the later ones out of the window.
		if !p.isLarge {
			t.requeueAccepted(now, p, min(now+t.genesis.Scale(reorderWait), rejectAt))
		}
	case refusal.At.Sequence > t.replica.View().Final.Sequence:
	case refusal.Code == wire.RefusalNonceTooLow:
		t.handleUsedNonce(now, p)
	case t.id.Role == wire.RoleProducer:
		p.rejectIf = refusal.Code
		t.setStage(now, p, stageQueued)
	default:
		// A producer that is down may hold the payment and its predecessors, and submits them when it returns.
		t.finishPayment(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	}
}
