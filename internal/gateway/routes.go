package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// spreadPaymentsPerSecond is the chain's rate above which payments are grouped and take routes.
	spreadPaymentsPerSecond = 10_000
	// spreadInFlightCount is the number of a gateway's payments in flight, but not parked, that has the same effect. It precedes the chain's rate when a load sets in.
	spreadInFlightCount = 512
	// routeProbePeriod is the time between two rounds of probes. It scales with the interval.
	routeProbePeriod = 20 * time.Millisecond
	// routedSubmitSpacing is the least time between two Submits under heavy load. A message costs the three nodes on
	// its route more than ten payments do.
	routedSubmitSpacing = 4 * time.Millisecond
	// verifierLagRounds is the number of rounds by which the best verifier may trail the best route before it is slow.
	// An unused route through a producer is always the fastest, but its CPU time is the leader's.
	verifierLagRounds = 2
	// failedSlowRounds is the number of rounds for which a route may be slow, beyond routeTable.peakDelayRounds,
	// before its payments are sent again on other routes. peakDelayDecay is subtracted from that peak in each round.
	failedSlowRounds = 2
	peakDelayDecay   = 0.25
	// overloadSlowRounds is added under overload, when every route has a queue and a needless resend costs most.
	// drainingSlowRounds is added then, or while another route is held, for a route that has answered within overloadSlowRounds.
	overloadSlowRounds = 5
	drainingSlowRounds = 15
	// A route's weight halves when it becomes slow, and grows by weightStep in each round in which it is not.
	minWeight  = 1.0 / 32
	weightStep = 1.0 / 64
	// A failed route is a last resort until it has kept up for minHoldRounds. Each failure doubles that, up to maxHoldRounds,
	// and each round at full weight takes one round off again.
	minHoldRounds = 50
	maxHoldRounds = 1600
	// leaderWeightFactor gives the leader half of a follower's share, because it has other work too.
	leaderWeightFactor = 0.5
	// maxVirtualLead bounds the difference between the virtual times of two routes.
	maxVirtualLead = 2048
)

// route is a path to the leader, through the node that checks the signatures.
type route struct {
	checker wire.NodeID
	// answeredRound is that of the newest probe that has come back, or 0 if none has since the probes began.
	answeredRound uint64
	// progressRound is the newest round at the time of the last answer.
	progressRound uint64
	// slowRounds is the number of consecutive rounds in which the route was slow. isFailed is set from a failure until it is 0.
	slowRounds int
	isFailed   bool
	// isSilent is set from the loss of a leader until its route answers again. Such a route is not even a last resort.
	isSilent bool
	// weight is the route's share of the payments, from minWeight to 1.
	weight float64
	// heldRounds is the rest of the hold after a failure, and nextHoldRounds the length of the next hold.
	heldRounds, nextHoldRounds int
	// virtualTime is the number of payments sent, divided by share, which is the weight that selectRoute last gave the route.
	virtualTime, share float64
	// checkRate is the CheckRate of the newest answer.
	checkRate uint32
	status    RouteStatus
	flow      routeFlow
}

// RouteStatus counts what a gateway has sent through one checker under heavy load.
type RouteStatus struct {
	Checker                    wire.NodeID
	PaymentCount, FailureCount uint64
}

// routeTable spreads a gateway's payments over the verifiers and the producers by their observed progress.
//
//  1. In each round the gateway sends one probe on every route. It waits where payments wait, and the leader returns it.
//  2. A route is slow while it lacks an answer that another route gave a full round ago. The comparison is
//     relative, so a pause of the gateway or of the leader, which delays all routes alike, penalizes none.
//  3. Payments go to the routes that are not slow, in proportion to their weights. Producers get some only while every verifier is slow.
//     Followers get none while the leader can check them all, because a forwarded payment costs a third more.
//  4. A route that stays slow has failed, and its payments are sent again.
//
// The number of payments in flight would be the wrong measure: a sender's payments on the fast routes wait at the leader for
// their predecessor on the slow one, and a route that refuses everything has none in flight.
type routeTable struct {
	// routes holds the producers by index, then the verifiers.
	routes []route
	// round is that of the newest probes, which were sent at probedAt. firstRound is that of the first since the probes began.
	round, firstRound uint64
	probedAt          monotime.Time
	// referenceRound is the greatest answeredRound at probedAt, and verifierReferenceRound the greatest of a verifier.
	referenceRound, verifierReferenceRound uint64
	// nextSubmitAt is the earliest time of the next routed Submit.
	nextSubmitAt monotime.Time
	// peakDelayRounds is the recent peak of the best route's delay. The backlog of a stall takes unequal times on the routes.
	peakDelayRounds float64
	window          admissionWindow
	// chainRate is the chain's payments per second. It lags behind a load that sets in.
	chainRate uint64
	// activeUntil ends the probes.
	activeUntil monotime.Time
	// virtualTime is that of the route that was selected last. A route that was unused resumes from it.
	virtualTime float64
}

func newRouteTable(members membership.Configuration, verifiers []wire.NodeID) routeTable {
	var checkers []wire.NodeID
	for index := range members.All() {
		checkers = append(checkers, wire.Producer(index))
	}
	byIndex := func(left, right wire.NodeID) int { return cmp.Compare(left.Index, right.Index) }
	var table routeTable
	for _, checker := range append(checkers, slices.SortedFunc(slices.Values(verifiers), byIndex)...) {
		table.routes = append(table.routes, route{checker: checker, weight: 1, nextHoldRounds: minHoldRounds, status: RouteStatus{Checker: checker}})
	}
	return table
}

// getFirstProducer returns the first producer on the route through checker.
func getFirstProducer(checker wire.NodeID, leader uint8) uint8 {
	if checker.Role == wire.RoleProducer {
		return uint8(checker.Index)
	}
	return leader
}

// extendProbing keeps the probes going for duration, and restarts the measurements if the probes had ended.
func (t *routeTable) extendProbing(now monotime.Time, duration time.Duration) {
	if now >= t.activeUntil {
		// Rounds start at a clock reading, so that no answer to an earlier probe, or to an earlier process, is among them.
		t.round, t.firstRound, t.referenceRound, t.peakDelayRounds = uint64(now), uint64(now)+1, uint64(now), 0
		t.window.restart(now, t.round)
		for index := range t.routes {
			r := &t.routes[index]
			r.answeredRound, r.slowRounds, r.flow = 0, 0, routeFlow{}
		}
	}
	t.activeUntil = now + duration
}

// startRound judges each route by its answers, and returns the checkers of those that have now failed.
func (t *routeTable) startRound(now monotime.Time) (failed []wire.NodeID) {
	reference, verifierReference := t.referenceRound, max(t.verifierReferenceRound, t.referenceRound-verifierLagRounds)
	for index := range t.routes {
		t.referenceRound = max(t.referenceRound, t.routes[index].answeredRound)
		if t.routes[index].checker.Role == wire.RoleVerifier {
			t.verifierReferenceRound = max(t.verifierReferenceRound, t.routes[index].answeredRound)
		}
	}
	t.peakDelayRounds = max(t.peakDelayRounds-peakDelayDecay, float64(t.round-t.referenceRound))
	t.round, t.probedAt = t.round+1, now
	for index := range t.routes {
		r := &t.routes[index]
		switch t.window.startRound(now, t.round, &r.flow); {
		case r.answeredRound == 0:
		case r.answeredRound >= reference, r.checker.Role == wire.RoleVerifier && r.answeredRound >= verifierReference:
			r.rewardProgress()
		default:
			if r.slowRounds++; r.slowRounds == 1 {
				r.weight = max(r.weight/2, minWeight)
			}
			if !r.isFailed && r.slowRounds >= t.getFailureRounds(now, r) {
				t.failRoute(r)
				failed = append(failed, r.checker)
			}
		}
	}
	return failed
}

// failRoute starts the hold of r. The caller sends its payments again.
func (t *routeTable) failRoute(r *route) {
	r.isFailed, r.heldRounds, r.nextHoldRounds = true, r.nextHoldRounds, min(2*r.nextHoldRounds, maxHoldRounds)
	r.status.FailureCount++
	t.window.markPassed(&r.flow, r.flow.sentCount)
}

// failSilentRoute is failRoute for a route whose checker is unreachable.
func (t *routeTable) failSilentRoute(r *route) {
	t.failRoute(r)
	r.isSilent = true
}

// getFailureRounds returns the number of slow rounds at which r has failed.
func (t *routeTable) getFailureRounds(now monotime.Time, r *route) int {
	rounds := failedSlowRounds + int(t.peakDelayRounds)
	isOverload := t.window.isLimiting(now) || t.window.isSurging()
	if isOverload {
		rounds += overloadSlowRounds
	}
	// The share and the resends of one failed route make the others slow.
	isOtherHeld := slices.ContainsFunc(t.routes, func(other route) bool { return other.heldRounds > 0 && other.checker != r.checker })
	if (isOverload || isOtherHeld) && t.round-r.progressRound <= overloadSlowRounds {
		rounds += drainingSlowRounds
	}
	return rounds
}

func (r *route) rewardProgress() {
	switch r.slowRounds, r.isFailed = 0, false; {
	case r.heldRounds > 0:
		r.heldRounds--
	case r.weight < 1:
		r.weight = min(r.weight+weightStep, 1)
	default:
		r.nextHoldRounds = max(r.nextHoldRounds-1, minHoldRounds)
	}
}

func (t *routeTable) observeAnswer(now monotime.Time, probe *wire.RouteProbe) {
	if probe.Round < t.firstRound || probe.Round > t.round || t.round-probe.Round >= roundHistoryLength {
		return
	}
	for index := range t.routes {
		if r := &t.routes[index]; r.checker == probe.Checker {
			r.answeredRound, r.progressRound = max(r.answeredRound, probe.Round), t.round
			r.checkRate = probe.CheckRate
			r.isSilent = false
			t.window.observeAnswer(now, probe.Round, &r.flow, monotime.FromMicroseconds(probe.QueueTime))
		}
	}
}

// isMeasuring reports whether the probes run and one of the last roundHistoryLength rounds has been answered.
func (t *routeTable) isMeasuring(now monotime.Time) bool {
	return now < t.activeUntil && t.window.passedRound >= t.firstRound && t.round-t.window.passedRound < roundHistoryLength
}

// canCheckAll reports whether r has kept up, and its checker has the CPU time for a known rate of the chain.
func (t *routeTable) canCheckAll(r *route) bool {
	hasKeptUp := r.answeredRound != 0 && r.slowRounds == 0 && r.heldRounds == 0 && r.weight == 1
	return hasKeptUp && t.chainRate >= spreadPaymentsPerSecond && t.chainRate <= uint64(r.checkRate)
}

// selectRoute returns the route of the next Submit, or nil if none is usable.
func (t *routeTable) selectRoute(leader uint8) (selected *route) {
	needsFollowers := !t.canCheckAll(&t.routes[leader])
	for _, allowsHeld := range [...]bool{false, true} {
		producerShare := 1.0
		// The verifiers come first.
		for index := len(t.routes) - 1; index >= 0; index-- {
			r := &t.routes[index]
			if r.answeredRound == 0 || r.slowRounds > 0 || r.isSilent {
				continue
			}
			switch r.share = r.weight; {
			case r.checker.Role == wire.RoleVerifier:
				producerShare = 0
			case r.checker == wire.Producer(leader):
				r.share *= producerShare * leaderWeightFactor
			case needsFollowers:
				r.share *= producerShare
			default:
				r.share = 0
			}
			if r.heldRounds > 0 && !allowsHeld {
				continue
			}
			// The bound keeps a route that was charged at a tiny share from staying unused when its share has grown.
			r.virtualTime = min(max(r.virtualTime, t.virtualTime), t.virtualTime+maxVirtualLead)
			if r.share > 0 && (selected == nil || r.virtualTime < selected.virtualTime) {
				selected = r
			}
		}
		if selected != nil {
			t.virtualTime = selected.virtualTime
			break
		}
	}
	return selected
}

func (t *routeTable) chargePayments(r *route, paymentCount int) {
	t.window.addSent(&r.flow, uint64(paymentCount))
	r.virtualTime += float64(paymentCount) / r.share
	r.status.PaymentCount += uint64(paymentCount)
}

func (t *routeTable) listStatuses() []RouteStatus {
	statuses := make([]RouteStatus, len(t.routes))
	for index := range statuses {
		statuses[index] = t.routes[index].status
	}
	return statuses
}
