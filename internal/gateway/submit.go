package gateway

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// leaderWait is how long a new payment waits for a producer in reach. It scales with the interval.
	leaderWait = 500 * time.Millisecond
	// answerTimeout is the time after the end of the parking at which a silent submission is sent again.
	answerTimeout = time.Second
	// The backoff between the copies of a payment that may be lost doubles up to maxSuspicionCount times. It scales with the interval.
	minSuspicionBackoff = 500 * time.Millisecond
	maxSuspicionCount   = 2
	// maxSubmitBytes bounds one Submit, and maxSendBytesPerStep all of one step. A backlog is spread over the routes one Submit at a time.
	maxSubmitBytes      = 32 << 10
	maxSendBytesPerStep = 2 << 20
	// maxLookupCount bounds the lookups in progress. Those of abandoned payments start only below
	// maxBackgroundLookupCount, which leaves the history to the clients.
	maxLookupCount           = 64
	maxBackgroundLookupCount = 8
	// maxUncertainLookupCount bounds the lookups of an abandoned payment that find a gap in the pruned index. The gap may be
	// only this producer's, while its peers do not answer. The lookups are retryDelay apart.
	maxUncertainLookupCount = 32
)

// resendSubmitted queues again the unanswered payments that match. A duplicate is harmless: its nonce is used.
func (t *tracker) resendSubmitted(matches func(*payment) bool) {
	for _, p := range t.active {
		if p != nil && (p.stage == stageSent || p.stage == stageRefused) && matches(p) {
			t.setStage(p.changedAt, p, stageQueued)
		}
	}
}

// suspectLoss calls resendSuspected for the sent payments that match.
func (t *tracker) suspectLoss(now monotime.Time, matches func(*payment) bool) {
	for _, p := range t.active {
		if p != nil && p.stage == stageSent && matches(p) {
			t.resendSuspected(now, p)
		}
	}
}

// resendSuspected may queue p again, whose route is slow, silent or has shed a copy. The caller repeats it while that holds.
// An overload has the same signs, and each copy prolongs it by a signature check. So a parked payment gets no copy,
// and the others get theirs with a backoff, except for the first one while there is no overload.
func (t *tracker) resendSuspected(now monotime.Time, p *payment) {
	isImmediate := p.suspicionCount == 0 && now >= t.overloadedUntil
	if !p.isParked(now) && (isImmediate || now-p.changedAt >= t.genesis.Scale(minSuspicionBackoff)<<p.suspicionCount) {
		p.suspicionCount = min(p.suspicionCount+1, maxSuspicionCount)
		t.setStage(now, p, stageQueued)
	}
}

// HandleLinkUp takes a new link to node. The previous one may have lost the payments that were sent on it, or their refusals.
func (m *Machine) HandleLinkUp(node wire.NodeID) {
	m.announcer.dueAt = 0
	m.tracker.resendSubmitted(func(p *payment) bool { return p.stage == stageSent && p.checker == node })
}

func (t *tracker) runTimers(now monotime.Time, p *payment) {
	// A rejection comes first, or a call that waits only for acceptance would succeed.
	if p.isAccepted && p.stage < stageInChain {
		if reason := t.replica.GetRejection(p.Hash); reason != "" {
			t.finishPayment(now, p, chainview.PaymentRecord{}, chainview.NewInvalidPaymentError(reason))
			return
		}
	}
	t.refuseShorterCalls(now, p)
	t.expireWaiters(now, p)
	if p.stage >= stageInChain {
		return
	}
	if p.isAccepted && p.rejectIf != wire.RefusalNonceTooLow && (p.refusal == nil || p.refusal.Code == wire.RefusalUnavailable) {
		t.abandoned.undecidedAt = now
	}
	switch p.stage {
	case stageSent, stageRefused:
		// A solo leader shows a payment only at its next seal.
		isOverdue := now > min(max(p.parkUntil, p.changedAt), max(p.changedAt, p.dequeuedAt)+wire.MaxWait)+answerTimeout+t.genesis.Interval()
		// A refusal that was no verdict may have been that of the only copy that arrived.
		isRefused := p.refusedAt > p.changedAt && now-p.refusedAt > t.genesis.Scale(retryDelay)
		isRelayLost := p.nextHop != p.leader && !t.upstream.isReachable(now, p.nextHop)
		if isOverdue || p.stage == stageSent && isRefused && !p.wasShed && !p.isParked(now) {
			t.setStage(now, p, stageQueued)
		} else if p.stage == stageSent && (isRefused || isRelayLost || p.hasFailedRoute) {
			t.resendSuspected(now, p)
		}
	case stageRetry:
		t.retryIfDue(now, p)
	case stageHeld, stageBuffered, stageQueued, stageLookup, stageDisplaced, stageInChain, stageDone:
	}
}

func (t *tracker) startLookups(now monotime.Time) {
	t.lookups = t.startLookupsOf(now, t.lookups, maxLookupCount)
	t.abandoned.lookups = t.startLookupsOf(now, t.abandoned.lookups, maxBackgroundLookupCount)
}

// startLookupsOf starts lookups until lookupLimit are in progress, and returns the rest of waiting.
func (t *tracker) startLookupsOf(now monotime.Time, waiting []*payment, lookupLimit int) []*payment {
	for ; len(waiting) > 0 && t.lookupCount < lookupLimit; waiting[0], waiting = nil, waiting[1:] {
		p := waiting[0]
		if p.stage != stageLookup {
			continue
		}
		t.lookupCount++
		if p.needsIntentLookup() {
			t.startIntentLookup(now, p)
		} else {
			t.environment.RequestLookup(p.Hash, t.replica.GetUnindexedHeight())
		}
	}
	return waiting
}

// HandleLookup records the answer to Environment.RequestLookup. record is nil if the history lacks the payment.
func (m *Machine) HandleLookup(now monotime.Time, hash common.Hash, record *chainview.PaymentRecord, err error) {
	m.tracker.handleLookup(now, m.tracker.takeLookupSubject(hash), record, err)
}

func (t *tracker) handleLookup(now monotime.Time, hash common.Hash, record *chainview.PaymentRecord, err error) {
	t.lookupCount--
	p := t.byHash[hash]
	if p == nil || p.stage != stageLookup {
		return
	}
	if record != nil && p.IsEnvelope() && record.Payment.Hash != hash {
		p.recordOtherHash(record.Payment)
		record = nil
	}
	// One producer's match answers a resend, also while another producer is down.
	if match, isMatch := errors.AsType[*chainview.PrunedMatchError](err); isMatch && !p.isAccepted {
		err = match
	}
	isFailure := err != nil && !errors.Is(err, chainview.ErrPruned)
	isUncertain := errors.Is(err, chainview.ErrPaymentMaybePruned)
	if isUncertain {
		p.uncertainLookupCount = min(p.uncertainLookupCount+1, maxUncertainLookupCount)
		isFailure = p.isAbandoned && p.uncertainLookupCount < maxUncertainLookupCount
	} else if err == nil {
		p.uncertainLookupCount = 0
	}
	switch {
	case errors.Is(err, chainview.ErrPruned) && (!p.isAccepted || !isUncertain):
		t.finishPayment(now, p, chainview.PaymentRecord{}, err)
	case isFailure && p.isAccepted:
		p.refusal = &wire.Refusal{Code: wire.RefusalUnavailable}
		t.scheduleRetry(now, p)
	case isFailure:
		t.finishPayment(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	case record != nil:
		t.finishPayment(now, p, *record, nil)
	case p.refusal == nil:
		// The nonce of this abandoned payment is used in the final state, and the window lacked the payment.
		t.handleUsedNonce(now, p)
	default:
		t.applyRefusal(now, p)
	}
}
