package gateway

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

var (
	errNoLeader = fmt.Errorf("%w: no leading producer is in reach", chainview.ErrUnavailable)
	errNoQuorum = fmt.Errorf("%w: no leading producer has a quorum, so no payment can be accepted; /provisional puts payments into blocks that are sealed but not final",
		chainview.ErrUnavailable)
	errLargeBacklog = fmt.Errorf("%w: too many payments of %d KiB or more wait at this node", chainview.ErrUnavailable, wire.LargePaymentBytes>>10)
	errStaleView    = fmt.Errorf("%w: stale view, this node is catching up; try another node", chainview.ErrUnavailable)
)

// EndCalls ends every call as if it were out of time, for a node that is about to stop.
func (m *Machine) EndCalls(now monotime.Time) {
	t := m.tracker
	for _, p := range t.active {
		if p != nil {
			t.endCalls(now, p, func(waiter) bool { return true })
		}
	}
}

// expireWaiters ends the calls that are out of time, or that have waited leaderWait to be forwarded since a handover was last pending.
func (t *tracker) expireWaiters(now monotime.Time, p *payment) {
	t.endCalls(now, p, func(w waiter) bool {
		if p.wasStored {
			return now >= w.getDeadline() || w.Goal == chainview.GoalAccepted
		}
		if w.response.isOverdue(now) && (p.stage == stageHeld || p.isParked(now)) {
			return true
		}
		if t.isHandOffDue(now, p, w) {
			return true
		}
		waitingSince := max(w.startedAt, p.changedAt, t.upstream.handoverSeenAt)
		if p.inConnection != nil {
			waitingSince = max(waitingSince, p.inConnection.blockedAt)
		}
		if p.stage == stageHeld || p.stage == stageBuffered {
			waitingSince = max(waitingSince, t.getBufferStallTime(now, p))
		}
		return now >= w.getVerdictDeadline() || !p.isForwarded() && now-waitingSince > t.genesis.Scale(leaderWait)
	})
}

// isHandOffDue reports whether a light gateway passes a call to a replica without its own wait for a quorum. The replica
// waits for leaderWait again, and a short timeout has no room for both.
func (t *tracker) isHandOffDue(now monotime.Time, p *payment, w waiter) bool {
	if !t.isLight() || w.timeout >= 2*t.genesis.Scale(leaderWait) || !p.needsQuorum() {
		return false
	}
	leader, _ := t.upstream.findRoutingLeader(now)
	return leader != wire.NoProducer && !t.upstream.hasQuorumLeader(now) && now > t.upstream.getForwardingExpiry()
}

// getBufferStallTime returns since when p, of stageHeld or stageBuffered, has lacked a leader to be sent to, or a time
// from now on if it has one.
func (t *tracker) getBufferStallTime(now monotime.Time, p *payment) monotime.Time {
	if _, nextHop := t.upstream.findRoutingLeader(now); nextHop != wire.NoProducer && !p.needsQuorum() {
		return now
	}
	return t.upstream.getForwardingExpiry()
}

// endCalls gives each call that matches what is known about p. It forgets a payment that is left without a call, unless a chain has held it.
func (t *tracker) endCalls(now monotime.Time, p *payment, matches func(waiter) bool) {
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if !matches(w) {
			return false
		}
		var record chainview.PaymentRecord
		var err error
		switch {
		case p.wasStored || t.recallAcceptance(p):
			record, _ = t.replica.GetPayment(p.Hash, false)
			if w.Goal == chainview.GoalAccepted {
				t.completeSuccess(now, p, w, record)
				return true
			}
			err = chainview.ErrNotConfirmed
		case p.isForwarded():
			err = chainview.ErrOutcomeUnknown
		case p.stage == stageHeld && t.getBufferStallTime(now, p) >= now:
			err = chainview.ErrOverloaded
		case p.isLarge && t.getBufferStallTime(now, p) >= now:
			err = errLargeBacklog
		default:
			err = t.describeUnforwarded(now)
		}
		t.completeCall(w.Submission, record, err)
		return true
	})
	if !p.isAccepted && len(p.waiters) == 0 {
		t.setStage(now, p, stageDone)
	}
}

// recallAcceptance marks p as accepted if the view held it as such before this node tracked it, and reports whether it did.
func (t *tracker) recallAcceptance(p *payment) bool {
	if !t.replica.WasAccepted(p.Hash) || t.replica.GetRejection(p.Hash) != "" {
		return false
	}
	p.isAccepted, p.wasStored = true, true
	return true
}

func (t *tracker) describeUnforwarded(now monotime.Time) error {
	leader, _ := t.upstream.findRoutingLeader(now)
	switch {
	case t.upstream.hasQuorumLeader(now) && t.upstream.isViewBehind():
		return errStaleView
	case leader != wire.NoProducer && t.isLight():
		return &chainview.NeedsReplicaError{Fallback: errNoQuorum}
	case leader != wire.NoProducer:
		return errNoQuorum
	default:
		return errNoLeader
	}
}
