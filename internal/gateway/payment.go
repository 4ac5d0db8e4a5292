package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxUnsequencedBytes bounds the clients' small payments that are not in the chain yet, and separately their large ones.
	// Payments that are parked at the leader leave 64 MiB of it to the others.
	maxUnsequencedBytes = 64<<20 + wire.MaxParkedBytesPerOrigin
	// maxWaiterCount bounds the calls that wait for one payment.
	maxWaiterCount = 1024
	// verdictDelay is the time that a call reserves for the leader's refusal and its confirmation.
	verdictDelay = 200 * time.Millisecond
	// minVerdictTimeout lets a call with a shorter timeout still end with a verdict instead of "outcome unknown".
	minVerdictTimeout = 2 * verdictDelay
)

var errTooManyInFlight = fmt.Errorf("%w: too many payments are in flight at this node (limits: %d MiB unsequenced of each size, below and from %d KiB, and %d calls per payment)",
	chainview.ErrUnavailable, maxUnsequencedBytes>>20, wire.LargePaymentBytes>>10, maxWaiterCount)

// stage is where a tracked payment is on its way to an outcome.
type stage uint8

const (
	// stageHeld is a new payment that waits for room in the admissionWindow.
	stageHeld stage = iota
	// stageBuffered is a large payment that waits for room in the largeWindow.
	stageBuffered
	// stageQueued waits for a producer to send it to.
	stageQueued
	// stageSent waits for the payment to appear in the stream, or for a refusal.
	stageSent
	// stageRefused waits until the entry that the refusal depends on is applied.
	stageRefused
	// stageLookup searches the history for a payment whose nonce is used.
	stageLookup
	// stageRetry is an accepted payment that was refused, and waits to be sent again or rejected.
	stageRetry
	// stageDisplaced is an accepted payment that the view has lost, and waits for its turn to be sent again.
	stageDisplaced
	// stageInChain waits for the goals of its calls, and then for finality unless a revert can recover it (inchain.go).
	stageInChain
	stageDone
)

type waiter struct {
	*chainview.Submission
	startedAt monotime.Time
	// timeout repeats that of the Submission, which a scan of the timers would have to fetch from memory.
	timeout time.Duration
	// response is nil unless the call shares it with others.
	response *sharedResponse
}

func (w waiter) getDeadline() monotime.Time { return w.startedAt + w.timeout }

// getVerdictDeadline returns when the call ends if its payment is still neither accepted nor refused.
func (w waiter) getVerdictDeadline() monotime.Time {
	return w.startedAt + max(w.timeout, minVerdictTimeout)
}

// getParkingDeadline returns until when the leader may hold the payment of this call for an earlier nonce or for funds.
func (w waiter) getParkingDeadline() monotime.Time {
	return min(w.getDeadline(), w.getVerdictDeadline()-verdictDelay, w.startedAt+wire.MaxActiveWait)
}

// payment is a payment that this gateway has taken. It stays tracked until it is released, final or refused.
type payment struct {
	*chain.Payment
	// prefix is that of Hash. It and nextOutside belong to tracker.outside.
	prefix      hashindex.Prefix
	nextOutside *payment
	waiters     []waiter
	// firstWaiter is the storage of waiters until a second call joins.
	firstWaiter [1]waiter
	stage       stage
	slot        chain.Slot
	// batch holds the payment at that row of its records. It is nil outside stageInChain, and if the view held the
	// payment before its first call.
	batch *chain.Entry
	row   int
	// byteCount is the estimated memory of the payment. Reading Raw instead would double the cache misses of a revert.
	byteCount int
	// order ascends with the arrival of the clients' payments, and with the former slots of abandoned ones.
	order uint64
	// bufferIndex, isBufferedResend and isInWindow belong to the largeWindow, and isIndexed to the dependencyIndex.
	bufferIndex                                      int
	isLarge, isBufferedResend, isInWindow, isIndexed bool
	// wasSentAfterDependencies is set once deferRefusal has queued a copy with no earlier dependency left.
	wasSentAfterDependencies bool
	// inConnection belongs to the dependencyIndex too. It is nil unless the payment is indexed and has a connection.
	inConnection *connectionMember
	// isAccepted is set once any chain has held the payment, also a solo one. From then on this node sends it until it is final or rejected.
	isAccepted bool
	// wasStored is set once the view has held it at a committed slot, which is on two disks. Only then is a client told "accepted".
	wasStored bool
	// knownOrigin is that of the payment's newest slot, of its abandoned batch or of the producer that delegated it.
	knownOrigin chain.Origin
	// hasOriginal is set once no further call can be the original.
	hasOriginal bool
	// finalHeightAtStart is that of the view when the tracking began.
	finalHeightAtStart uint64
	// isAbandoned is set if it came from the producer's disk rather than from a client.
	isAbandoned bool
	// uncertainLookupCount is the number of consecutive lookups that could not rule out that a pruned block holds it.
	uncertainLookupCount uint8
	// wasShed is set if the refusal at refusedAt was for overload.
	wasShed bool
	// wasReturned is set once a full parking table has returned the payment. A second time, its calls are refused.
	wasReturned bool
	// hasFailedRoute is set if the route of the newest copy has failed since. suspicionCount counts the copies of resendSuspected.
	hasFailedRoute bool
	suspicionCount uint8
	// isActive, isAwaitingFinality and isConfirming say which lists of the tracker hold the payment.
	isActive, isAwaitingFinality, isConfirming bool

	// changedAt is when the payment entered its stage.
	changedAt monotime.Time
	// forwardedAt is when the first copy since the last verdict was sent. refusedAt is when a refusal last arrived that was no verdict.
	forwardedAt, refusedAt monotime.Time
	// dequeuedAt is when a leader last reported that it has a copy.
	dequeuedAt monotime.Time
	// parkedAt is when the producer leader last reported that it has parked a copy, or 0. reportedSender is from that report.
	parkedAt       monotime.Time
	reportedSender common.Address
	// parkUntil ends the wait for an earlier nonce or for funds.
	parkUntil monotime.Time
	// unansweredCount is the number of sent copies without a refusal. Any of them may still be sequenced.
	unansweredCount int
	leader, nextHop uint8
	// checker is the node to which the newest copy was sent.
	checker wire.NodeID
	refusal *wire.Refusal
	// firstRefusedAt is the time of an accepted payment's first verdict, or of later progress toward it. expectedNonce is the highest in a refusal.
	firstRefusedAt monotime.Time
	expectedNonce  uint64
	rejectIf       wire.RefusalCode
	// executedHash is the final payment with the same intent, once a lookup has found one.
	executedHash *common.Hash
	// batchNumber and firstBlock are those of the abandonedBatch of an abandoned payment.
	batchNumber, firstBlock uint64
}

// isForwarded reports whether a producer may have the payment.
func (p *payment) isForwarded() bool {
	return p.isAccepted || p.unansweredCount > 0 || p.refusal != nil
}

// needsQuorum reports whether the payment must stay at this node while no leader has a quorum.
func (p *payment) needsQuorum() bool {
	return !p.isForwarded() && !slices.ContainsFunc(p.waiters, func(w waiter) bool { return w.AllowsSolo })
}

// tracker follows each payment from its call to its outcome.
//
//  1. addCall starts a payment at stageQueued, and the router moves it to stageSent. Under overload it first waits in
//     stageHeld (overload.go), and a large one in stageBuffered (large.go).
//  2. trackUpdate moves it to stageInChain when the replica applies it, and to stageDisplaced when the replica reverts it.
//  3. confirmCalls completes each call whose goal is reached, and retire or forgetFinalPayments ends the tracking.
//  4. A refusal becomes an outcome only once the view confirms it (refusal.go). An accepted payment is sent again (resubmit.go).
//
// Invariants: every call completes exactly once. Only changeStage changes the stage of a tracked payment, which keeps the counts exact.
// A list may hold payments that have left its stage, so its reader checks the stage.
type tracker struct {
	*localNode
	upstream *upstream

	byHash map[common.Hash]*payment
	// active holds the payments that have a timer running. A scan that spans steps leaves nil elements in it.
	active []*payment
	// returned holds the payments of stageHeld that a full parking table has returned. In held they would delay others.
	returned []*payment
	// held, queued, refused, lookups and displaced hold the payments of those stages.
	held, queued, refused, lookups, displaced []*payment
	// confirming holds the payments of stageInChain that have waiters, and awaitingFinality the others.
	awaitingFinality, confirming []*payment
	// released holds the batches after the final block that have payments which retire has stopped tracking.
	released []releasedBatch
	// outsideCount is the number of payments before stageInChain. outsideBytes is the memory of the clients' small ones
	// among them, and outsideLargeBytes that of their large ones.
	outsideCount, outsideBytes, outsideLargeBytes int
	// outside holds the payments of outsideCount.
	outside outsideTable

	// lastOrder is the highest payment.order.
	lastOrder    uint64
	large        largeWindow
	dependencies dependencyIndex
	reentry      reentry
	arrivals     arrivalLog

	scan       timerScan
	requeuedAt monotime.Time
	// overloadedUntil is limitDuration after the admission control last held or refused a payment.
	overloadedUntil monotime.Time
	// sheddingUntil is limitDuration after it last refused one, or 0.
	sheddingUntil monotime.Time
	// isConfirmDue is set when a waiter's goal may have been reached, and isForgetDue when a payment may be final.
	isConfirmDue, isForgetDue bool
	wasPreconfirming          bool
	lookupCount               int
	// intentLookups holds the payments for which a lookup of each intent ID is in progress.
	intentLookups map[common.Hash][]common.Hash
	// refusedUntilFinal holds the refusals that wait for the next final block. In refused, they would delay the others.
	refusedUntilFinal []*payment
	// sentCounts holds the number of payments of stageSent for each next hop, and parkedCounts the number of those with a parkedAt.
	sentCounts, parkedCounts [membership.IndexLimit]int
	abandoned                abandonedQueue
	completions              []Completion
	counters                 Counters
}

func newTracker(node *localNode, upstream *upstream) *tracker {
	t := &tracker{localNode: node, upstream: upstream, byHash: map[common.Hash]*payment{}}
	t.intentLookups = map[common.Hash][]common.Hash{}
	t.dependencies = newDependencyIndex()
	t.abandoned = abandonedQueue{localNode: node, upstream: upstream, tracker: t}
	return t
}

func (t *tracker) hasRoomForCall(p *payment) bool { return len(p.waiters) < maxWaiterCount }

// hasRoomForGroup reports whether each budget that a payment of group would draw on has room.
func (t *tracker) hasRoomForGroup(group []*chainview.Submission) bool {
	return !slices.ContainsFunc(group, func(submission *chainview.Submission) bool {
		return *t.getOutsideBytes(wire.IsLargePayment(submission.Payment.Raw)) >= maxUnsequencedBytes
	})
}

func (t *tracker) getOutsideBytes(isLarge bool) *int {
	if isLarge {
		return &t.outsideLargeBytes
	}
	return &t.outsideBytes
}

// addCall makes call wait for p. If p is nil, it starts to track the payment at stage first.
func (t *tracker) addCall(p *payment, call waiter, first stage) {
	now, submission := call.startedAt, call.Submission
	if p == nil {
		p = &payment{Payment: submission.Payment, stage: stageDone}
		p.waiters = p.firstWaiter[:0]
		t.trackPayment(now, p, first)
		if p.stage < stageInChain {
			t.dependencies.add(p, submission.ConnectionID)
		}
	}
	p.parkUntil = max(p.parkUntil, call.getParkingDeadline())
	p.waiters = append(p.waiters, call)
	t.activateTimers(p)
	if p.stage == stageInChain {
		t.awaitConfirmation(p)
	} else if p.stage == stageLookup && p.isAbandoned && len(p.waiters) == 1 {
		// The call must not wait behind the lookups of the other abandoned payments.
		t.lookups = append(t.lookups, p)
	}
}

// trackPayment adds a new payment, at stage first unless the view holds it.
func (t *tracker) trackPayment(now monotime.Time, p *payment, first stage) {
	t.insertPayment(p)
	p.finalHeightAtStart = t.replica.View().Final.Block
	t.assignOrder(p)
	if slot, isFound := t.replica.FindSlot(p.Hash); isFound {
		p.knownOrigin = chain.FindPayment(t.replica.View().GetEntries(slot.Block), slot).Origin
		// The original call may have ended, and its payment been released.
		p.hasOriginal = true
		t.enterChain(now, p, slot)
	} else {
		t.setStage(now, p, first)
	}
}

// insertPayment adds a payment of stageDone to byHash.
func (t *tracker) insertPayment(p *payment) {
	t.byHash[p.Hash] = p
	p.byteCount = len(p.Raw) + wire.TrackedExtraBytes
	p.prefix = hashindex.GetPrefix(&p.Hash)
	p.isLarge = wire.IsLargePayment(p.Raw)
}

// assignOrder makes p, which must not be in stageBuffered, the newest payment.
func (t *tracker) assignOrder(p *payment) {
	t.dependencies.remove(p)
	t.lastOrder++
	p.order = t.lastOrder
}

func (t *tracker) activateTimers(p *payment) {
	if !p.isActive {
		p.isActive, t.active = true, append(t.active, p)
	}
}

// countOutside adds p to the totals of the payments before stageInChain if it is one, or removes it if sign is -1.
func (t *tracker) countOutside(p *payment, sign int) {
	if p.stage >= stageInChain {
		return
	}
	if t.outsideCount += sign; p.isAbandoned {
		t.abandoned.outsideCount += sign
	} else {
		*t.getOutsideBytes(p.isLarge) += sign * p.byteCount
	}
}

// setStage is changeStage, except that a large payment that is to be sent waits for the window first.
func (t *tracker) setStage(now monotime.Time, p *payment, next stage) {
	if next == stageQueued && p.isLarge && p.stage != stageQueued {
		next = stageBuffered
	}
	t.changeStage(now, p, next)
}

func (t *tracker) changeStage(now monotime.Time, p *payment, next stage) {
	if p.stage == next {
		return
	}
	switch wasOutside, isOutside := p.stage < stageInChain, next < stageInChain; {
	case isOutside && !wasOutside:
		t.outside.add(p)
	case wasOutside && !isOutside:
		t.outside.remove(p)
	}
	t.countOutside(p, -1)
	if p.stage == stageSent {
		t.sentCounts[p.nextHop]--
		p.hasFailedRoute = false
		t.setParkedTime(p, 0)
	}
	if next > stageSent {
		p.suspicionCount = 0
	}
	if p.stage == stageBuffered {
		t.large.removeBuffered(p)
	}
	if next != stageQueued && next != stageSent {
		t.large.removeFromWindow(now, p, next != stageBuffered)
	}
	if next == stageInChain {
		p.inConnection.recordSequencing()
	}
	if next >= stageInChain {
		t.dependencies.remove(p)
	}
	p.stage, p.changedAt = next, now
	t.countOutside(p, 1)
	switch next {
	case stageHeld:
		if p.wasReturned {
			t.returned = append(t.returned, p)
		} else {
			t.held = append(t.held, p)
		}
		t.activateTimers(p)
	case stageBuffered:
		t.large.addBuffered(p)
		t.activateTimers(p)
	case stageQueued:
		t.queued = append(t.queued, p)
		t.activateTimers(p)
	case stageRefused:
		t.refused = append(t.refused, p)
	case stageLookup:
		if p.isAbandoned && len(p.waiters) == 0 {
			t.abandoned.lookups = append(t.abandoned.lookups, p)
		} else {
			t.lookups = append(t.lookups, p)
		}
	case stageDone:
		delete(t.byHash, p.Hash)
		if p.isAbandoned {
			t.abandoned.resolve(p.batchNumber)
		}
	case stageSent:
		t.sentCounts[p.nextHop]++
	case stageRetry:
		t.activateTimers(p)
	case stageDisplaced, stageInChain:
	}
}

// finishPayment gives all waiters one outcome, and forgets the payment.
func (t *tracker) finishPayment(now monotime.Time, p *payment, record chainview.PaymentRecord, err error) {
	for _, w := range p.waiters {
		if err == nil {
			t.completeSuccess(now, p, w, record)
		} else {
			t.completeCall(w.Submission, record, err)
		}
	}
	p.waiters = nil
	t.setStage(now, p, stageDone)
}

// The time between checks of the timers grows with the number of payments, which bounds their share of a core.
const (
	scanPeriod         = 10 * time.Millisecond
	scanCostPerPayment = 2 * time.Microsecond
	maxScannedPerStep  = 8192
)

// timerScan is a pass over tracker.active[:endIndex]. It has moved the payments before nextIndex that stay active to the first keptCount elements.
type timerScan struct {
	startedAt                      monotime.Time
	keptCount, nextIndex, endIndex int
}

func (t *tracker) scanTimers(now monotime.Time) {
	scan := &t.scan
	if scan.nextIndex == scan.endIndex {
		if now-scan.startedAt < scanPeriod+time.Duration(len(t.active))*scanCostPerPayment {
			return
		}
		*scan = timerScan{startedAt: now, endIndex: len(t.active)}
	}
	for limit := min(scan.endIndex, scan.nextIndex+maxScannedPerStep); scan.nextIndex < limit; scan.nextIndex++ {
		p := t.active[scan.nextIndex]
		t.active[scan.nextIndex] = nil
		if p.stage < stageInChain || len(p.waiters) > 0 {
			t.runTimers(now, p)
		}
		if p.isActive = p.stage < stageInChain || len(p.waiters) > 0; p.isActive {
			t.active[scan.keptCount] = p
			scan.keptCount++
		}
	}
	if scan.nextIndex == scan.endIndex {
		t.active = slices.Delete(t.active, scan.keptCount, scan.endIndex)
	}
}

// step does all that is due for the tracked payments, and leaves those to send in t.queued.
func (t *tracker) step(now monotime.Time) {
	t.confirmCalls(now)
	t.forgetFinalPayments(now)
	t.resolveRefusals(now)
	t.scanTimers(now)
	t.abandoned.step(now)
	t.stepDisplaced(now)
	t.releaseBuffered(now)
	t.startLookups(now)
}
