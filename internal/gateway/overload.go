package gateway

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxHoldTime is the wait in stageHeld at which a backlog counts as a lasting overload. It scales with the interval.
	maxHoldTime = time.Second
	// maxBlockedTime bounds the wait of a blocked payment. Its refusal opens another gap, so the client gets time to
	// close the first. It is below a call's default timeout, which would end the calls singly, lowest nonce first.
	maxBlockedTime = 4 * time.Second
	// While a gateway sheds, its ready payments may reach the admission window divided by sheddingHoldDivisor.
	sheddingHoldDivisor = 2
	// maxRecoveryWait is the work of recovering senders that a gateway keeps while it sheds.
	maxRecoveryWait = 100 * time.Millisecond
	// maxRecoveryCount bounds one Environment.RequestSenders.
	maxRecoveryCount = 2048
	// For gapDuration after a gateway has shed, or has had a payment returned, the clients' backlogs may have gaps, and
	// move from one gateway to the next. It then orders by sender whenever its window lacks room, or minOrderedCount
	// payments wait in the sender queues or at the leader.
	gapDuration     = 5 * time.Second
	minOrderedCount = 256
	// From minGapBacklogCount held payments on, a refusal of blocked ones starts gapDuration again. A smaller backlog is
	// left to the leader's parking table, whose longer wait lets the payments of a sender meet that retries each alone.
	minGapBacklogCount = 4096
	// sheddingBytes is the memory of the unsequenced payments from which a gateway sheds, and refuses the blocked ones.
	// The rest of the budget stays free for the nonces that they wait for.
	sheddingBytes = maxUnsequencedBytes * 3 / 4
)

// admissionControl holds or refuses new payments while the producers are overloaded.
//
// A refusal strands the sender's later nonces, which may be at any gateway. If those reach the producers, they use up
// the signature checks and the parking table, and are refused in turn, so the overload outlasts its load.
//
//  1. While the admissionWindow has no room, new payments wait in stageHeld, in arrival order. The backlog of a stall or
//     of a burst drains from there, and no nonce is lost.
//  2. Once one has waited maxHoldTime, or the leader's parking table has returned one, the gateway orders by sender. It
//     recovers the sender of each new payment, and sends the payments by their distance from the sender's next nonce
//     (senderqueue.go). Those far behind a missing nonce stay here, where they cost the producers nothing.
//  3. Once a payment that could be sent has waited maxHoldTime, the gateway also sheds load. It keeps a fraction of the
//     window, and refuses the payments with the greatest distances. Each sender thus loses a suffix of its nonces.
//
// Invariants: a payment that the view holds, or has held as accepted, is never refused. No payment overtakes a held one
// of its sender that has arrived earlier with a lower nonce.
type admissionControl struct {
	*localNode
	upstream *upstream
	tracker  *tracker
	routes   *routeTable
	senders  senderQueues
	// Step 2 applies until orderedUntil, and step 3 until sheddingUntil.
	orderedUntil, sheddingUntil monotime.Time
	// nextReleaseAt is the earliest time of the next pass over senders.
	nextReleaseAt monotime.Time
	// recovering holds the payments of the RequestSenders in progress.
	recovering []*payment
	// recoveryCount payments have been recovered since trimmedAt.
	recoveryCount int
	trimmedAt     monotime.Time
}

func newAdmissionControl(tracker *tracker, routes *routeTable) *admissionControl {
	return &admissionControl{
		localNode: tracker.localNode, upstream: tracker.upstream, tracker: tracker, routes: routes,
		senders: senderQueues{byOwner: map[common.Address]*senderQueue{}},
	}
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
	var hashes [32]common.Hash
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
	if len(group) > 1 {
		response = new(sharedResponse)
	}
	hasRoom, first := m.tracker.hasRoomForGroup(group), stageQueued
	if hasRoom {
		first = m.admission.selectFirstStage(now, len(group))
	}
	for _, submission := range group {
		p, isTaken := m.tracker.byHash[submission.Payment.Hash], hasRoom
		if p != nil {
			isTaken = m.tracker.hasRoomForCall(p)
		} else if !hasRoom {
			_, isTaken = m.replica.FindSlot(submission.Payment.Hash)
		}
		if isTaken {
			m.tracker.addCall(p, waiter{submission, now, response}, first)
		} else {
			response.recordRefusal(now)
			m.tracker.completeCall(submission, chainview.PaymentRecord{}, errTooManyInFlight)
		}
	}
}

// selectFirstStage returns the stage of paymentCount admitted payments.
func (a *admissionControl) selectFirstStage(now monotime.Time, paymentCount int) stage {
	if a.tracker.heldCount > 0 || now < a.orderedUntil || !a.tryEnterWindow(now, paymentCount) {
		return stageHeld
	}
	return stageQueued
}

// tryEnterWindow counts paymentCount payments against the window, if it has any room. Under a light load there is no
// window, and the producers' reports decide.
func (a *admissionControl) tryEnterWindow(now monotime.Time, paymentCount int) (hasRoom bool) {
	if a.routes.isMeasuring(now) {
		hasRoom = a.routes.window.tryAdmit(now)
		if !hasRoom {
			// No Submit keeps the probes going while a long queue drains, and their end would open the window.
			a.routes.extendProbing(now, a.genesis.Interval())
		}
	} else {
		hasRoom = !a.upstream.isOverloaded(now)
	}
	if hasRoom {
		a.routes.window.unsentCount += uint64(paymentCount)
	} else {
		a.tracker.overloadedUntil = now + limitDuration
	}
	return hasRoom
}

// releaseHeld queues the held payments for which the window has room, and refuses those that cannot stay.
func (a *admissionControl) releaseHeld(now monotime.Time) {
	t := a.tracker
	if t.hasReturnedPayment {
		t.hasReturnedPayment = false
		a.extendOrdering(now)
		a.tracker.gapsUntil = now + gapDuration
	}
	waitingCount := t.heldCount - len(t.held) - len(a.recovering) + t.countParked()
	if now < a.tracker.gapsUntil && (now < t.overloadedUntil || waitingCount >= minOrderedCount) {
		a.extendOrdering(now)
	}
	if t.heldCount > 0 && t.outsideBytes >= sheddingBytes {
		a.extendShedding(now)
	}
	if now >= a.orderedUntil && a.recovering == nil {
		a.releaseInArrivalOrder(now)
	}
	if now < a.orderedUntil && now >= a.nextReleaseAt {
		a.nextReleaseAt = now + routedSubmitSpacing
		a.requestSenders(now)
		a.releaseByDistance(now)
	}
}

func (a *admissionControl) extendOrdering(now monotime.Time) {
	if now >= a.orderedUntil {
		a.trimmedAt = now
		a.recoveryCount = 0
	}
	a.orderedUntil = now + limitDuration
}

func (a *admissionControl) extendShedding(now monotime.Time) {
	a.extendOrdering(now)
	a.sheddingUntil = now + limitDuration
	a.tracker.gapsUntil = now + gapDuration
}

func (a *admissionControl) releaseInArrivalOrder(now monotime.Time) {
	t := a.tracker
	if len(a.senders.queues) > 0 {
		for _, q := range a.senders.queues {
			q.mergeArrived()
			q.removeSuffix(now, 0, func(now monotime.Time, p *payment) { t.setStage(now, p, stageQueued) })
		}
		a.senders = senderQueues{byOwner: map[common.Address]*senderQueue{}}
	}
	for len(t.held) > 0 && (t.held[0].stage != stageHeld || a.tryEnterWindow(now, 1)) {
		p := takeFirst(&t.held)
		if p.stage == stageHeld {
			t.setStage(now, p, stageQueued)
		}
	}
	if len(t.held) > 0 && a.isOverdue(now, t.held[0]) {
		a.extendShedding(now)
	}
}

func (a *admissionControl) isOverdue(now monotime.Time, p *payment) bool {
	return now-p.changedAt >= a.genesis.Scale(maxHoldTime)
}

// requestSenders starts the recovery of the first payments of tracker.held.
func (a *admissionControl) requestSenders(now monotime.Time) {
	t := a.tracker
	if a.recovering != nil {
		return
	}
	a.trimUnrecovered(now)
	count := min(len(t.held), maxRecoveryCount)
	if count == 0 {
		return
	}
	a.recovering = slices.Clone(t.held[:count])
	a.recoveryCount += count
	clear(t.held[:count])
	t.held = t.held[count:]
	payments, checks := make([]chain.Payment, count), make([]chain.PaymentCheck, count)
	for index, p := range a.recovering {
		payments[index].Raw = p.Raw
		checks[index].Payment = &payments[index]
	}
	a.environment.RequestSenders(checks)
}

// trimUnrecovered sheds load if the recoveries fall behind. Once per maxRecoveryWait, it keeps as many payments as were
// recovered in that time, and refuses those with the highest nonces. That too takes a suffix of each sender's nonces.
// The arrival order would not: a resent nonce arrives after its successors.
func (a *admissionControl) trimUnrecovered(now monotime.Time) {
	t := a.tracker
	if now-a.trimmedAt < maxRecoveryWait {
		return
	}
	keptCount := max(a.recoveryCount, maxRecoveryCount)
	a.trimmedAt = now
	a.recoveryCount = 0
	t.held = slices.DeleteFunc(t.held, func(p *payment) bool { return p.stage != stageHeld })
	hasShedRecently := a.sheddingUntil != 0 && now < a.sheddingUntil+gapDuration
	if len(t.held) <= 2*keptCount || !hasShedRecently && !a.isOverdue(now, t.held[0]) {
		return
	}
	a.extendShedding(now)
	sorted := make([]heldPayment, len(t.held))
	for index, p := range t.held {
		sorted[index] = heldPayment{p.Nonce, p}
	}
	slices.SortFunc(sorted, compareNonces)
	t.held = make([]*payment, keptCount)
	for index, held := range sorted {
		if index < keptCount {
			t.held[index] = held.payment
		} else {
			a.refuseHeld(now, held.payment)
		}
	}
}

// HandleSenders takes the argument of Environment.RequestSenders after chain.CheckPayments.
func (m *Machine) HandleSenders(now monotime.Time, checks []chain.PaymentCheck) {
	a := m.admission
	for index, p := range a.recovering {
		switch check := checks[index]; {
		case p.stage != stageHeld:
		case check.Error != nil:
			// The producers give the verdict.
			a.tracker.setStage(now, p, stageQueued)
		case !a.senders.add(now, check.Payment.GetNonceOwner(), p):
			a.refuseHeld(now, p)
		}
	}
	a.recovering = nil
}

// releaseByDistance is one pass over the sender queues.
func (a *admissionControl) releaseByDistance(now monotime.Time) {
	t, window := a.tracker, &a.routes.window
	head := a.replica.View().Head().Position()
	a.senders.refresh(now, window.transitTime, func(sender common.Address) (uint64, bool) {
		if a.isLight() {
			return 0, false
		}
		account, err := a.replica.GetAccount(sender, head)
		return account.Nonce, err == nil
	})
	isShedding, keptLimit := now < a.sheddingUntil, 0
	if isShedding {
		keptLimit = int(window.windowCount / sheddingHoldDivisor)
		window.limitedUntil = max(window.limitedUntil, a.sheddingUntil)
	}
	keptCount := 0
	a.senders.visitByDistance(func(p *payment) bool {
		if keptCount == 0 && a.tryEnterWindow(now, 1) {
			p.wasReordered = true
			t.setStage(now, p, stageQueued)
			return true
		}
		keptCount++
		return keptCount <= keptLimit
	})
	for _, q := range a.senders.queues {
		if isShedding && q.isReady(q.visitedCount) {
			a.extendShedding(now)
			q.removeSuffix(now, q.visitedCount, a.refuseHeld)
		}
		a.expireQueue(now, q)
	}
}

// expireQueue refuses the blocked payments of q if they have waited too long or take too much memory. It begins to shed
// if a ready one has waited too long.
func (a *admissionControl) expireQueue(now monotime.Time, q *senderQueue) {
	q.dropDeparted()
	if q.isReady(0) && a.isOverdue(now, q.held[0].payment) {
		a.extendShedding(now)
	}
	readyCount := q.countReady()
	blockedIndex := slices.IndexFunc(q.held[readyCount:], func(held heldPayment) bool {
		return held.payment.stage == stageHeld
	})
	if blockedIndex < 0 {
		q.removeSuffix(now, readyCount, a.refuseHeld)
		return
	}
	p := q.held[readyCount+blockedIndex].payment
	if now-p.changedAt >= maxBlockedTime || *a.tracker.getOutsideBytes(p.isLarge) >= sheddingBytes {
		if a.tracker.heldCount >= minGapBacklogCount {
			a.tracker.gapsUntil = now + gapDuration
		}
		q.removeSuffix(now, readyCount, a.refuseHeld)
	}
}

// refuseHeld takes a payment of stageHeld. One that a chain has held before is sent whatever the load.
func (a *admissionControl) refuseHeld(now monotime.Time, p *payment) {
	if a.tracker.recallAcceptance(p) {
		a.tracker.setStage(now, p, stageQueued)
		return
	}
	for _, w := range p.waiters {
		w.response.recordRefusal(now)
	}
	a.tracker.finishPayment(now, p, chainview.PaymentRecord{}, chainview.ErrOverloaded)
}

// tryHoldReturned takes p back into stageHeld if its refusal is from a full parking table, and reports whether it has.
// A refusal of the call would open another gap. The leader keeps no copy, so p counts as never forwarded.
func (t *tracker) tryHoldReturned(now monotime.Time, p *payment) bool {
	isReturned := p.refusal.Code == wire.RefusalUnavailable && p.refusal.IsReturned && p.unansweredCount == 0
	if !isReturned || p.wasReturned || t.isLight() || !p.UsesAccountNonce() {
		return false
	}
	p.refusal = nil
	p.forwardedAt = 0
	p.wasReturned = true
	t.hasReturnedPayment = true
	t.setStage(now, p, stageHeld)
	return true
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
