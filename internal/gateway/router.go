package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// router sends the tracker's queued payments toward the leader.
//
//  1. Under light load, payments go at once to the next hop that the upstream names.
//  2. Under heavy load, activateRoutes starts the route probes, and each Submit takes the route that the routeTable selects.
//  3. probeRoutes returns the payments of a failed route to the tracker's queue.
//
// Invariants: payments leave in the order of the queue, but for those that wait for a quorum or for an overtaking
// payment of their connection. No Submit mixes abandoned payments with those of clients.
type router struct {
	*localNode
	upstream *upstream
	tracker  *tracker
	routes   routeTable
	// leader is the newest leader of the routes. previousLeader preceded it, and is checked for silence until previousLeaderUntil.
	leader, previousLeader uint8
	previousLeaderUntil    monotime.Time
}

// isSubmitDeferred reports whether queued payments wait for routeTable.nextSubmitAt.
func (r *router) isSubmitDeferred(now monotime.Time) bool {
	return len(r.tracker.queued) > 0 && now < r.routes.nextSubmitAt
}

// GetNextSubmitTime returns 0, or a time before which no new payment would be sent and by which the last Step has asked
// for another. A call that arrives earlier needs no step of its own.
func (m *Machine) GetNextSubmitTime(now monotime.Time) monotime.Time {
	if !m.router.isSubmitDeferred(now) {
		return 0
	}
	return m.router.routes.nextSubmitAt
}

// sendQueued sends the queued payments toward the leader.
func (r *router) sendQueued(now monotime.Time) {
	t := r.tracker
	if r.isSubmitDeferred(now) {
		return
	}
	if r.routes.window.unsentCount = 0; len(t.queued) == 0 {
		return
	}
	if now > r.upstream.getForwardingExpiry() {
		held := r.takeHeldPayments()
		defer func() { t.queued = append(held, t.queued...) }()
	}
	if len(t.dependencies.byConnection) > 0 {
		if blocked := t.takeBlockedPayments(now); len(blocked) > 0 {
			defer func() { t.queued = append(t.queued, blocked...) }()
		}
	}
	leader, nextHop := r.upstream.findRoutingLeader(now)
	isRouted := nextHop != wire.NoProducer && r.activateRoutes(now, leader, nextHop)
	switch {
	case isRouted:
		r.routes.nextSubmitAt = now + routedSubmitSpacing
	case nextHop != wire.NoProducer:
		nextHop = r.upstream.findPaymentHop(now, leader, nextHop)
	case r.upstream.isDelegating(now):
		// With no leader recorded, the payments are sent again to whichever producer takes over.
		leader, nextHop = wire.NoProducer, uint8(r.id.Index)
	default:
		t.queued = slices.DeleteFunc(t.queued, func(p *payment) bool { return p.stage != stageQueued })
		return
	}
	for sentBytes := 0; len(t.queued) > 0 && sentBytes < maxSendBytesPerStep; {
		submit, byteCount := &wire.Submit{Origin: r.id, Payments: make([]wire.Submission, 0, min(len(t.queued), 1024))}, 0
		submit.Incarnation = r.origin.Incarnation
		var isAbandoned bool
		checker, chosen := wire.Producer(nextHop), (*route)(nil)
		if isRouted {
			if chosen = r.routes.selectRoute(leader); chosen != nil {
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
			p.adoptDelegatedOrigin(r.origin)
			p.forwardedAt = cmp.Or(p.forwardedAt, now)
			submission := wire.Submission{Raw: p.Raw, MaxWait: monotime.ToMicroseconds(p.parkUntil - now), RejectIf: p.rejectIf, AttemptID: p.getAttemptID()}
			submission.NeedsAcceptance = len(p.waiters) > 0 && p.waiters[0].Goal == chainview.GoalAccepted
			if p.knownOrigin != (chain.Origin{}) {
				submission.FirstOrigin = new(p.knownOrigin)
			}
			if p.executedHash != nil {
				submission.ExecutedHash = *p.executedHash
			}
			submission.IsResubmitted = p.isAccepted
			if isAbandoned = p.isAbandoned; isAbandoned {
				submission.Sender = p.Sender
				submission.FeePayer = p.GetFeePayer()
			}
			submit.Payments, byteCount = append(submit.Payments, submission), byteCount+len(p.Raw)
			p.leader, p.nextHop, p.checker = leader, submit.NextHop, checker
			p.unansweredCount++
			r.tracker.setStage(now, p, stageSent)
		}
		if chosen != nil {
			r.routes.chargePayments(chosen, len(submit.Payments))
		}
		// The receiver in the same process modifies submit.
		if sentBytes += byteCount; len(submit.Payments) > 0 {
			r.environment.Send(getClientAddress(checker), submit)
		}
	}
}

// takeHeldPayments removes the payments that wait for a quorum from the queue, and returns them.
func (r *router) takeHeldPayments() (held []*payment) {
	r.tracker.queued = slices.DeleteFunc(r.tracker.queued, func(p *payment) bool {
		isHeld := p.stage == stageQueued && p.needsQuorum()
		if isHeld {
			held = append(held, p)
		}
		return isHeld
	})
	return held
}

// activateRoutes reports whether payments are spread over the routes, and if so keeps the probes going for one interval.
func (r *router) activateRoutes(now monotime.Time, leader, nextHop uint8) bool {
	view := r.replica.View()
	rate := time.Duration(max(view.Final.Count, view.Head().Count)) * time.Second / r.genesis.Interval()
	// Only a producer that gets an abandoned payment directly trusts its sender.
	isHeavy := rate >= spreadPaymentsPerSecond || r.tracker.sentCounts[nextHop]-r.tracker.parkedCounts[nextHop] >= spreadInFlightCount
	if !isHeavy || leader != nextHop || r.tracker.abandoned.outsideCount > 0 {
		return false
	}
	if leader != r.leader && now < r.routes.activeUntil {
		r.previousLeader, r.previousLeaderUntil = r.leader, now+r.genesis.Scale(silenceTimeout)
	}
	r.leader = leader
	r.routes.chainRate = uint64(rate)
	r.routes.extendProbing(now, r.genesis.Interval())
	r.failRouteOfLostLeader(now)
	return true
}

// failRouteOfLostLeader fails the route through a leader that was replaced and is silent. The probes cannot: no route
// answers during a takeover, and that delay also raises routeTable.peakDelayRounds.
func (r *router) failRouteOfLostLeader(now monotime.Time) {
	if now < r.previousLeaderUntil && !r.upstream.isReachable(now, r.previousLeader) {
		r.previousLeaderUntil = 0
		r.routes.failSilentRoute(&r.routes.routes[r.previousLeader])
		r.resendPayments(now, wire.Producer(r.previousLeader))
	}
}

func (r *router) resendPayments(now monotime.Time, checker wire.NodeID) {
	r.logger.Warn("resending the payments of a slow route", "checker", checker)
	r.tracker.suspectLoss(now, func(p *payment) bool {
		p.hasFailedRoute = p.hasFailedRoute || p.checker == checker
		return p.hasFailedRoute
	})
}

// probeRoutes begins the next round if it is due, and queues again the payments of the routes that have failed.
func (r *router) probeRoutes(now monotime.Time) {
	t := &r.routes
	if now >= t.activeUntil || now-t.probedAt < r.genesis.Scale(routeProbePeriod) {
		return
	}
	for _, checker := range t.startRound(now) {
		r.resendPayments(now, checker)
	}
	leader, _ := r.upstream.findRoutingLeader(now)
	if leader == wire.NoProducer {
		return
	}
	for index := range t.routes {
		checker := t.routes[index].checker
		// Without probes the route counts as slow, and is not even a last resort.
		if producer := getFirstProducer(checker, leader); producer != leader && r.upstream.isProducerCatchingUp(now, producer) {
			continue
		}
		r.environment.Send(getClientAddress(checker), &wire.Submit{
			Origin: r.id, NextHop: getFirstProducer(checker, leader), RouteProbe: &wire.RouteProbe{Checker: checker, Round: t.round},
		})
	}
}
