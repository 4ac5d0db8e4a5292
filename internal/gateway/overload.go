package gateway

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxHoldTime is the wait in stageHeld at which a backlog counts as a lasting overload. It scales with the interval.
	maxHoldTime = time.Second
	// In a surge it is maxSurgeHoldTime, by the length of the backlog.
	maxSurgeHoldTime = 250 * time.Millisecond
	// For relapseDuration after a gateway has shed, it is relapseHoldTime: the clients' backlog moves between gateways.
	relapseDuration = 2 * time.Second
	relapseHoldTime = 100 * time.Millisecond
	// returnedHoldTime is the time that the leader gets to make room for a payment that its parking table has returned.
	returnedHoldTime = 250 * time.Millisecond
	// sheddingBytes is the memory of the unsequenced payments from which a backlog counts as a lasting overload.
	sheddingBytes = maxUnsequencedBytes * 3 / 4
	// prefetchCount searches of the view overlap their cache misses.
	prefetchCount = 32
)

// admissionControl holds or refuses new payments while the producers are overloaded.
//
//  1. While the admissionWindow has no room, new payments wait in stageHeld, in arrival order. The backlog of a stall
//     or of a burst drains from there, and no nonce is lost.
//  2. A backlog that is too long is a lasting overload. The gateway refuses it and sheds load: it refuses on arrival each
//     new payment that the shedder does not select, until it has refused none for limitDuration. The others are held
//     only while the queues are full, for up to relapseHoldTime.
//
// Invariants: a payment that the view holds, or has held as accepted, is never refused, and nor is one that this
// gateway has forwarded. New payments leave in arrival order.
type admissionControl struct {
	*localNode
	upstream *upstream
	tracker  *tracker
	routes   *routeTable
	load     loadMeter
	shedder  shedder
}

func newAdmissionControl(tracker *tracker, routes *routeTable) *admissionControl {
	return &admissionControl{localNode: tracker.localNode, upstream: tracker.upstream, tracker: tracker, routes: routes}
}

// Submit takes clients' payments.
func (m *Machine) Submit(now monotime.Time, submissions ...*chainview.Submission) {
	m.prefetchSlots(submissions)
	for first, end := 0, 1; first < len(submissions); end++ {
		if end == len(submissions) || submissions[end].ResponseIndex != submissions[first].ResponseIndex {
			m.submitGroup(now, submissions[first:end])
			first = end
		}
	}
}

// prefetchSlots overlaps the cache misses with which the view is searched for submissions.
func (m *Machine) prefetchSlots(submissions []*chainview.Submission) {
	var hashes [prefetchCount]common.Hash
	for chunk := range slices.Chunk(submissions, len(hashes)) {
		for index, submission := range chunk {
			hashes[index] = submission.Payment.Hash
		}
		m.replica.PrefetchSlots(hashes[:len(chunk)])
	}
}

// submitGroup takes the calls of one response.
func (m *Machine) submitGroup(now monotime.Time, group []*chainview.Submission) {
	var response *sharedResponse
	if len(group) > 1 || group[0].SharesRefusal {
		response = new(sharedResponse)
	}
	if group[0].SharesRefusal {
		response.recordRefusal(now)
	}
	hasRoom := m.tracker.hasRoomForGroup(group)
	for _, submission := range group {
		err := m.admitCall(waiter{submission, now, submission.Timeout, response}, hasRoom)
		if err != nil {
			response.recordRefusal(now)
			m.tracker.completeCall(submission, chainview.PaymentRecord{}, err)
		}
	}
}

// admitCall tracks call, or returns its refusal. hasRoom is the result of tracker.hasRoomForGroup.
func (m *Machine) admitCall(call waiter, hasRoom bool) error {
	hash := call.Payment.Hash
	p, first, refusal := m.tracker.byHash[hash], stageDone, errTooManyInFlight
	switch {
	case p != nil && !m.tracker.hasRoomForCall(p):
		return errTooManyInFlight
	case p != nil:
		first = p.stage
	case hasRoom:
		first = m.admission.selectFirstStage(call.startedAt, call.Submission)
		refusal = chainview.ErrOverloaded
	}
	if first == stageDone {
		if !m.hasSeenInChain(hash) {
			return refusal
		}
		first = stageQueued
	}
	m.tracker.addCall(p, call, first)
	return nil
}

// hasSeenInChain reports whether the view holds a payment, or has held it as accepted.
func (m *Machine) hasSeenInChain(hash common.Hash) bool {
	_, isInView := m.replica.FindSlot(hash)
	return isInView || m.replica.WasAccepted(hash)
}

// GetNonceFilter returns the filter by which the gateway sheds load, or false. The owner may apply it to calls before
// it parses them, and pass the payments to Submit with IsSelected, or to RefuseExcess.
func (m *Machine) GetNonceFilter(now monotime.Time) (chainview.NonceFilter, bool) {
	return m.admission.shedder.filter, now < m.tracker.sheddingUntil && m.router.routes.isMeasuring(now)
}

// RefuseExcess sets IsKnown on the payments that must not be refused, and counts the others as refused.
func (m *Machine) RefuseExcess(now monotime.Time, payments []chainview.ExcessPayment) {
	var hashes [prefetchCount]common.Hash
	refusedCount := uint64(0)
	for chunk := range slices.Chunk(payments, len(hashes)) {
		for index := range chunk {
			hashes[index] = chunk[index].Hash
		}
		m.replica.PrefetchSlots(hashes[:len(chunk)])
		for index := range chunk {
			payment := &chunk[index]
			payment.IsKnown = m.tracker.byHash[payment.Hash] != nil || m.hasSeenInChain(payment.Hash)
			if !payment.IsKnown {
				m.admission.recordArrival(payment.Nonce)
				refusedCount++
			}
		}
	}
	if refusedCount > 0 {
		m.tracker.counters.UnavailableCount += refusedCount
		m.admission.extendShedding(now)
	}
}

func (a *admissionControl) recordArrival(nonce uint64) {
	a.shedder.recordArrival(a.load.arrivals.count, nonce)
	a.load.arrivals.count++
}

// selectFirstStage returns the stage of a new payment, which is stageDone if it is refused.
func (a *admissionControl) selectFirstStage(now monotime.Time, submission *chainview.Submission) stage {
	a.recordArrival(submission.Payment.Nonce)
	if now < a.tracker.sheddingUntil && !a.isSelected(now, submission) {
		a.extendShedding(now)
		return stageDone
	}
	if len(a.tracker.held) == 0 && a.tryEnterWindow(now) {
		return stageQueued
	}
	return stageHeld
}

// isSelected decides a new payment while the gateway sheds load.
func (a *admissionControl) isSelected(now monotime.Time, submission *chainview.Submission) bool {
	if !a.routes.isMeasuring(now) {
		return !a.upstream.isOverloaded(now)
	}
	return submission.IsSelected || a.shedder.filter.TryAdmit(submission.Payment.Nonce)
}

func (a *admissionControl) extendShedding(now monotime.Time) {
	a.tracker.sheddingUntil = now + limitDuration
	a.tracker.overloadedUntil = now + limitDuration
	a.routes.window.limitedUntil = now + limitDuration
	if a.routes.isMeasuring(now) {
		a.routes.extendProbing(now, a.genesis.Interval())
	}
}

// tryEnterWindow counts a payment against the window, if it has room. Under a light load there is no window, and
// the producers' reports decide.
func (a *admissionControl) tryEnterWindow(now monotime.Time) (hasRoom bool) {
	if a.routes.isMeasuring(now) {
		if now < a.tracker.sheddingUntil {
			hasRoom = a.routes.window.countInFlight() < a.shedder.maxInFlightCount
		} else {
			hasRoom = a.routes.window.tryAdmit(now)
		}
		if !hasRoom {
			// No Submit keeps the probes going while a long queue drains, and their end would open the window.
			a.routes.extendProbing(now, a.genesis.Interval())
		}
	} else {
		hasRoom = !a.upstream.isOverloaded(now)
	}
	if hasRoom {
		a.routes.window.unsentCount++
	} else {
		a.tracker.overloadedUntil = now + limitDuration
	}
	return hasRoom
}

// releaseHeld queues the held payments for which the window has room, and refuses the others in a lasting overload.
func (a *admissionControl) releaseHeld(now monotime.Time) {
	t := a.tracker
	a.measureLoad(now)
	t.releaseReturned(now)
	for len(t.held) > 0 && (t.held[0].stage != stageHeld || a.tryEnterWindow(now)) {
		p := takeFirst(&t.held)
		if p.stage == stageHeld {
			t.setStage(now, p, stageQueued)
		}
	}
	if len(t.held) > 0 && a.isOverloadLasting(now) {
		a.extendShedding(now)
		a.shedder.updateThreshold(now, &a.load, &a.routes.window, 0)
		for len(t.held) > 0 {
			a.refuseHeld(now, takeFirst(&t.held))
		}
	}
}

func (a *admissionControl) measureLoad(now monotime.Time) {
	a.shedder.sealedHeight = max(a.shedder.sealedHeight, a.replica.View().Sealed().Block)
	if !a.load.trySample(now, a.routes.window.passedCount) {
		return
	}
	a.shedder.sampleStride = uint64(a.load.arrivals.perSecond * nonceSampleTime.Seconds() / nonceSampleCount)
	if now < a.tracker.sheddingUntil {
		a.shedder.updateThreshold(now, &a.load, &a.routes.window, len(a.tracker.held))
	}
}

// isOverloadLasting judges the held payments, of which there is at least one.
func (a *admissionControl) isOverloadLasting(now monotime.Time) bool {
	t := a.tracker
	holdTime := a.genesis.Scale(maxHoldTime)
	if now < a.tracker.sheddingUntil+relapseDuration {
		holdTime = relapseHoldTime
	}
	isLongSurge := a.load.isSurge(now) && float64(len(t.held)) >= a.load.countServed(maxSurgeHoldTime)
	return isLongSurge || now-t.held[0].changedAt >= holdTime || t.outsideBytes >= sheddingBytes
}

// refuseHeld takes an element of tracker.held. A payment that a chain has held before is sent whatever the load.
func (a *admissionControl) refuseHeld(now monotime.Time, p *payment) {
	if p.stage != stageHeld {
		return
	}
	if a.tracker.recallAcceptance(p) {
		a.tracker.setStage(now, p, stageQueued)
		return
	}
	for _, w := range p.waiters {
		w.response.recordRefusal(now)
	}
	a.tracker.finishPayment(now, p, chainview.PaymentRecord{}, chainview.ErrOverloaded)
}

// mayHavePassedRefusedCall reports whether the shedder may have refused a call that preceded w in its batch or on its
// WebSocket. That call may be the one that funds p.
func (t *tracker) mayHavePassedRefusedCall(p *payment, w waiter) bool {
	return p.forwardedAt < t.sheddingUntil && (w.response != nil || w.Writer != nil)
}

// tryHoldReturned takes p back into stageHeld if its refusal is from a full parking table, and reports whether it has.
// A refusal of the call would open another gap. The leader keeps no copy, so p counts as never forwarded.
func (t *tracker) tryHoldReturned(now monotime.Time, p *payment) bool {
	isReturned := p.refusal.Code == wire.RefusalUnavailable && p.refusal.IsReturned && p.unansweredCount == 0
	if !isReturned || p.wasReturned {
		return false
	}
	p.refusal = nil
	p.forwardedAt = 0
	p.wasReturned = true
	t.setStage(now, p, stageHeld)
	return true
}

// releaseReturned queues the payments of tryHoldReturned that have waited returnedHoldTime.
func (t *tracker) releaseReturned(now monotime.Time) {
	for len(t.returned) > 0 && (t.returned[0].stage != stageHeld || now-t.returned[0].changedAt >= returnedHoldTime) {
		p := takeFirst(&t.returned)
		if p.stage == stageHeld {
			t.setStage(now, p, stageQueued)
		}
	}
}

// isOverloaded reports whether the leader is overloaded, or all followers, which share its signature checks.
func (u *upstream) isOverloaded(now monotime.Time) bool {
	overloadedCount := 0
	for index := range u.genesis.Members().All() {
		if link := &u.producers[index]; link.isOverloaded && u.isReachable(now, index) {
			overloadedCount++
			if overloadedCount >= u.genesis.Members().Size()-1 || link.leader == index {
				return true
			}
		}
	}
	return false
}
