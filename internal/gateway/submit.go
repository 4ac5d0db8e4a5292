package gateway

import (
	"errors"
	"fmt"
	"slices"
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
	// maxSubmitBytes bounds one Submit, and maxSendBytesPerStep all of one step. A backlog is spread over the routes one Submit at a time.
	maxSubmitBytes      = 32 << 10
	maxSendBytesPerStep = 2 << 20
	// maxLookupCount bounds the lookups in progress. Those of abandoned payments start only below
	// maxBackgroundLookupCount, which leaves the history to the clients.
	maxLookupCount           = 64
	maxBackgroundLookupCount = 8
)

// isSubmitDeferred reports whether queued payments wait for routeTable.nextSubmitAt.
func (m *Machine) isSubmitDeferred(now monotime.Time) bool {
	return len(m.tracker.queued) > 0 && now < m.routes.nextSubmitAt
}

// sendQueued sends the queued payments toward the leader.
func (m *Machine) sendQueued(now monotime.Time) {
	t := &m.tracker
	if m.isSubmitDeferred(now) {
		return
	}
	if m.routes.window.unsentCount = 0; len(t.queued) == 0 {
		return
	}
	leader, nextHop := m.getLeader(now)
	isRouted := nextHop != wire.NoProducer && m.activateRoutes(now, leader, nextHop)
	switch {
	case isRouted:
		m.routes.nextSubmitAt = now + routedSubmitSpacing
	case nextHop != wire.NoProducer:
	case m.isDelegating(now):
		// With no leader recorded, the payments are sent again to whichever producer takes over.
		leader, nextHop = wire.NoProducer, uint8(m.id.Index)
	default:
		t.queued = slices.DeleteFunc(t.queued, func(p *payment) bool { return p.stage != stageQueued })
		return
	}
	for sentBytes := 0; len(t.queued) > 0 && sentBytes < maxSendBytesPerStep; {
		submit, byteCount := &wire.Submit{Origin: m.id, Payments: make([]wire.Submission, 0, min(len(t.queued), 1024))}, 0
		var isAbandoned bool
		checker, chosen := wire.Producer(nextHop), (*route)(nil)
		if isRouted {
			if chosen = m.routes.selectRoute(leader); chosen != nil {
				checker = chosen.checker
			}
		}
		submit.NextHop = getFirstProducer(checker, leader)
		for ; len(t.queued) > 0 && byteCount < maxSubmitBytes; t.queued = t.queued[1:] {
			p := t.queued[0]
			// A Submit of only abandoned payments needs no signature check, so an overloaded producer does not refuse it.
			if len(submit.Payments) > 0 && p.stage == stageQueued && p.isAbandoned != isAbandoned {
				break
			}
			if t.queued[0] = nil; p.stage != stageQueued {
				continue
			}
			submission := wire.Submission{Raw: p.Raw, MaxWait: monotime.ToMicroseconds(p.parkUntil - now), RejectIf: p.rejectIf}
			submission.NeedsAcceptance = len(p.waiters) > 0 && p.waiters[0].Goal == chainview.GoalAccepted
			if isAbandoned = p.isAbandoned; isAbandoned {
				submission.Sender = p.Sender
			} else {
				submission.LikelySender = t.guesser.guessSender(p)
			}
			submit.Payments, byteCount = append(submit.Payments, submission), byteCount+len(p.Raw)
			p.leader, p.nextHop, p.checker = leader, submit.NextHop, checker
			p.unansweredCount++
			m.setStage(now, p, stageSent)
		}
		if sentBytes += byteCount; len(submit.Payments) > 0 {
			m.environment.Send(getClientAddress(checker), submit)
		}
		if chosen != nil {
			m.routes.chargePayments(chosen, len(submit.Payments))
		}
	}
}

// resendSubmitted queues again the unanswered payments that match. A duplicate is harmless: its nonce is used.
func (m *Machine) resendSubmitted(matches func(*payment) bool) {
	for _, p := range m.tracker.active {
		if p != nil && (p.stage == stageSent || p.stage == stageRefused) && matches(p) {
			m.setStage(p.changedAt, p, stageQueued)
		}
	}
}

// HandleLinkUp takes a new link to node. The previous one may have lost the payments that were sent on it, or their refusals.
func (m *Machine) HandleLinkUp(node wire.NodeID) {
	m.resendSubmitted(func(p *payment) bool { return p.stage == stageSent && p.checker == node })
}

func (m *Machine) runTimers(now monotime.Time, p *payment) {
	// A rejection comes first, or a call that waits only for acceptance would succeed.
	if p.isAccepted && p.stage < stageInChain {
		if reason := m.replica.GetRejection(p.Hash); reason != "" {
			m.finish(now, p, chainview.PaymentRecord{}, &chainview.InvalidPaymentError{Message: reason})
			return
		}
	}
	m.expireWaiters(now, p)
	if p.stage >= stageInChain {
		return
	}
	if p.isAccepted {
		if p.rejectIf != wire.RefusalNonceTooLow && (p.refusal == nil || p.refusal.Code == wire.RefusalUnavailable) {
			m.tracker.abandoned.undecidedAt = now
		}
	} else if len(p.waiters) == 0 {
		m.setStage(now, p, stageDone)
		return
	}
	switch p.stage {
	case stageQueued:
		if !p.isAccepted && p.unansweredCount == 0 && p.refusal == nil && now-p.changedAt > m.genesis.Scale(leaderWait) {
			m.finish(now, p, chainview.PaymentRecord{}, fmt.Errorf("%w: no leading producer is in reach", chainview.ErrUnavailable))
		}
	case stageSent, stageRefused:
		// A solo leader shows a payment only at its next seal.
		isOverdue := now > min(max(p.parkUntil, p.changedAt), p.changedAt+wire.MaxWait)+answerTimeout+m.genesis.Interval()
		if isOverdue || p.stage == stageSent && p.nextHop != p.leader && !m.isHeard(now, p.nextHop) {
			m.setStage(now, p, stageQueued)
		}
	case stageRetry:
		m.retryIfDue(now, p)
	case stageLookup, stageDisplaced, stageInChain, stageDone:
	}
}

func (m *Machine) startLookups() {
	t := &m.tracker
	t.lookups = m.startLookupsOf(t.lookups, maxLookupCount)
	t.abandoned.lookups = m.startLookupsOf(t.abandoned.lookups, maxBackgroundLookupCount)
}

// startLookupsOf starts lookups until lookupLimit are in progress, and returns the rest of waiting.
func (m *Machine) startLookupsOf(waiting []*payment, lookupLimit int) []*payment {
	for t := &m.tracker; len(waiting) > 0 && t.lookupCount < lookupLimit; waiting[0], waiting = nil, waiting[1:] {
		if p := waiting[0]; p.stage == stageLookup {
			t.lookupCount++
			m.environment.RequestLookup(p.Hash, m.replica.GetUnindexedHeight())
		}
	}
	return waiting
}

// HandleLookup records the answer to Environment.RequestLookup. record is nil if the history lacks the payment.
func (m *Machine) HandleLookup(now monotime.Time, hash common.Hash, record *chainview.PaymentRecord, err error) {
	m.tracker.lookupCount--
	p, isFailure := m.tracker.byHash[hash], err != nil && !errors.Is(err, chainview.ErrPruned)
	switch {
	case p == nil || p.stage != stageLookup:
	case errors.Is(err, chainview.ErrPruned) && (!p.isAccepted || !errors.Is(err, chainview.ErrPaymentMaybePruned)):
		m.finish(now, p, chainview.PaymentRecord{}, err)
	case isFailure && p.isAccepted:
		p.refusal = &wire.Refusal{Code: wire.RefusalUnavailable}
		m.scheduleRetry(now, p)
	case isFailure:
		m.finish(now, p, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
	case record != nil:
		m.finish(now, p, *record, nil)
	case p.refusal == nil:
		// The nonce of this abandoned payment is used in the final state, and the window lacked the payment.
		m.handleUsedNonce(now, p)
	default:
		m.applyRefusal(now, p)
	}
}

func (c *Counters) count(status chainview.Status, err error) {
	switch {
	case errors.Is(err, chainview.ErrUnavailable):
		c.UnavailableCount++
	case errors.Is(err, chainview.ErrOutcomeUnknown):
		c.UnknownCount++
	case errors.Is(err, chainview.ErrNotConfirmed):
		c.UnconfirmedCount++
	case err != nil:
		c.InvalidCount++
	case status == chainview.StatusPreconfirmed:
		c.PreconfirmedCount++
	case status == chainview.StatusFinal:
		c.FinalCount++
	case status == chainview.StatusProvisional:
		c.ProvisionalCount++
	default:
		c.AcceptedCount++
	}
}
