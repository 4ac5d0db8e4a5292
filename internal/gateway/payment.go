package gateway

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxUnsequencedBytes bounds the clients' payments that are not in the chain yet.
	maxUnsequencedBytes = 64 << 20
	// trackedExtraBytes estimates the memory of a tracked payment besides its transaction.
	trackedExtraBytes = 1024
	// maxWaiterCount bounds the calls that wait for one payment.
	maxWaiterCount = 1024
	// maxSettledPerStep bounds the work of a step in which a long provisional chain becomes final.
	maxSettledPerStep  = 8192
	outsideBucketCount = 8192
)

// stage is where a tracked payment is on its way to an outcome.
type stage uint8

const (
	// stageQueued waits for a producer to send it to.
	stageQueued stage = iota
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
	// stageInChain waits for finality.
	stageInChain
	stageDone
)

type waiter struct {
	*chainview.Submission
	deadline monotime.Time
}

// payment is a payment that this gateway has taken. It stays tracked until it is final or refused.
type payment struct {
	*chain.Payment
	waiters []waiter
	stage   stage
	slot    chain.Slot
	// byteCount is the estimated memory of the payment. Reading Raw instead would double the cache misses of a revert.
	byteCount int
	// bucket is the payment's element of tracker.outsideBuckets.
	bucket uint16
	// isAccepted is set once any chain has held the payment. From then on it ends final or rejected.
	isAccepted bool
	// wasStored is set once the view has held it at a stored slot. Only then is a client told "accepted".
	wasStored bool
	// isAbandoned is set if it came from the producer's disk rather than from a client.
	isAbandoned bool
	// isActive, isSettling and isConfirming say which lists of the tracker hold the payment.
	isActive, isSettling, isConfirming bool

	// changedAt is when the payment entered its stage.
	changedAt monotime.Time
	// parkUntil ends the wait for an earlier nonce or for funds.
	parkUntil monotime.Time
	// unansweredCount is the number of sent copies without a refusal. Any of them may still be sequenced.
	unansweredCount int
	leader, nextHop uint8
	// run is set once the payment has been sent, unless its nonce is low.
	run *nonceRun
	// checker is the node to which the newest copy was sent.
	checker        wire.NodeID
	refusal        *wire.Refusal
	firstRefusedAt monotime.Time
	rejectIf       wire.RefusalCode
	// batchNumber and firstBlock are those of the abandonedBatch of an abandoned payment.
	batchNumber, firstBlock uint64
}

// Completion is a finished call. The owner runs it after it has published the view.
type Completion struct {
	Submission *chainview.Submission
	Record     chainview.PaymentRecord
	Error      error
}

// Counters count this gateway's calls by outcome since its start.
type Counters struct {
	AcceptedCount, PreconfirmedCount, FinalCount, ProvisionalCount uint64
	InvalidCount, UnavailableCount, UnknownCount, UnconfirmedCount uint64
	ResubmittedCount                                               uint64
}

// tracker holds the payments in flight. A list may hold payments that have left its stage.
type tracker struct {
	byHash map[common.Hash]*payment
	// active holds the payments that have a timer running. A scan that spans steps leaves nil elements in it.
	active []*payment
	// queued, refused, lookups and displaced hold the payments of those stages.
	queued, refused, lookups, displaced []*payment
	// settling holds the payments of stageInChain, and confirming those that have waiters.
	settling, confirming []*payment
	// outsideCount is the number of payments before stageInChain, and outsideBytes the memory of the clients' among them.
	outsideCount, outsideBytes int
	// outsideBuckets splits outsideCount by hash. Most payments of the chain came through other gateways, and
	// their empty bucket saves a cache miss in byHash.
	outsideBuckets [outsideBucketCount]int32

	scan       timerScan
	requeuedAt monotime.Time
	// isConfirmDue is set when a waiter's goal may have been reached, and isSettleDue when a payment may be final.
	isConfirmDue, isSettleDue bool
	wasPreconfirming          bool
	lookupCount               int
	// sentCounts holds the number of payments of stageSent for each next hop.
	sentCounts  [chain.ProducerCount]int
	abandoned   abandonedQueue
	guesser     senderGuesser
	completions []Completion
	counters    Counters
}

// TakeCompletions returns the calls that have finished. The result is valid until the next call of another method.
func (m *Machine) TakeCompletions() []Completion {
	completions := m.tracker.completions
	m.tracker.completions = completions[:0]
	return completions
}

// Submit takes a client's payment.
func (m *Machine) Submit(now monotime.Time, submission *chainview.Submission) {
	t := &m.tracker
	p := t.byHash[submission.Payment.Hash]
	if p == nil && t.outsideBytes >= maxUnsequencedBytes || p != nil && len(p.waiters) >= maxWaiterCount {
		m.complete(submission, chainview.PaymentRecord{}, fmt.Errorf("%w: too many payments are in flight at this node", chainview.ErrUnavailable))
		return
	}
	if p == nil && m.shed(now, submission.Payment) {
		m.complete(submission, chainview.PaymentRecord{}, errOverloaded)
		return
	}
	if p == nil {
		p = &payment{Payment: submission.Payment, stage: stageDone}
		m.track(now, p, stageQueued)
	}
	p.parkUntil = max(p.parkUntil, now+min(submission.Timeout, wire.MaxActiveWait))
	p.waiters = append(p.waiters, waiter{submission, now + submission.Timeout})
	t.activate(p)
	if p.stage == stageInChain {
		t.awaitConfirmation(p)
	} else if p.stage == stageLookup && p.isAbandoned && len(p.waiters) == 1 {
		// The call must not wait behind the lookups of the other abandoned payments.
		t.lookups = append(t.lookups, p)
	}
}

// track adds a new payment, at stage first unless the view holds it.
func (m *Machine) track(now monotime.Time, p *payment, first stage) {
	m.tracker.byHash[p.Hash], p.byteCount, p.bucket = p, len(p.Raw)+trackedExtraBytes, getBucket(&p.Hash)
	if slot, isFound := m.replica.FindSlot(p.Hash); isFound {
		m.enterChain(now, p, slot)
	} else {
		m.setStage(now, p, first)
	}
}

func getBucket(hash *common.Hash) uint16 {
	return binary.LittleEndian.Uint16(hash[:]) % outsideBucketCount
}

func (t *tracker) activate(p *payment) {
	if !p.isActive {
		p.isActive, t.active = true, append(t.active, p)
	}
}

func (t *tracker) awaitConfirmation(p *payment) {
	if t.isConfirmDue = true; !p.isConfirming {
		p.isConfirming, t.confirming = true, append(t.confirming, p)
	}
}

// countOutside adds p to the totals of the payments before stageInChain if it is one, or removes it if sign is -1.
func (t *tracker) countOutside(p *payment, sign int) {
	if p.stage >= stageInChain {
		return
	}
	t.outsideBuckets[p.bucket] += int32(sign)
	if t.outsideCount += sign; p.isAbandoned {
		t.abandoned.outsideCount += sign
	} else {
		t.outsideBytes += sign * p.byteCount
	}
}

func (m *Machine) setStage(now monotime.Time, p *payment, next stage) {
	t := &m.tracker
	if p.stage == next {
		return
	}
	t.countOutside(p, -1)
	if p.stage == stageSent {
		t.sentCounts[p.nextHop]--
	}
	p.stage, p.changedAt = next, now
	t.countOutside(p, 1)
	switch next {
	case stageQueued:
		t.queued = append(t.queued, p)
		t.activate(p)
	case stageRefused:
		t.refused = append(t.refused, p)
	case stageLookup:
		if p.isAbandoned && len(p.waiters) == 0 {
			t.abandoned.lookups = append(t.abandoned.lookups, p)
		} else {
			t.lookups = append(t.lookups, p)
		}
	case stageInChain:
		if !p.isSettling {
			p.isSettling, t.settling = true, append(t.settling, p)
		}
	case stageDone:
		delete(t.byHash, p.Hash)
		if p.isAbandoned {
			t.abandoned.resolve(p.batchNumber)
		}
	case stageSent:
		t.sentCounts[p.nextHop]++
	case stageRetry:
		t.activate(p)
	case stageDisplaced:
	}
}

func (m *Machine) enterChain(now monotime.Time, p *payment, slot chain.Slot) {
	if p.isAccepted {
		m.tracker.abandoned.undecidedAt = now
	}
	p.slot, p.isAccepted, p.wasStored = slot, true, p.wasStored || m.replica.IsStored(slot)
	m.setStage(now, p, stageInChain)
	if len(p.waiters) > 0 {
		m.tracker.awaitConfirmation(p)
	}
}

// trackUpdate moves the payments that an update of the replica reverted, applied or finalized.
func (m *Machine) trackUpdate(now monotime.Time, update *replica.Update) {
	t := &m.tracker
	if len(update.Reverted) > 0 {
		// The update may hold several reverts. Each removes a suffix of the chain.
		first := slices.MinFunc(update.Reverted, func(left, right *chain.Entry) int {
			return cmp.Or(cmp.Compare(left.Block, right.Block), cmp.Compare(left.FirstIndex, right.FirstIndex))
		})
		m.displaceFrom(now, chain.Slot{Block: first.Block, Index: first.FirstIndex})
	}
	for _, applied := range chain.IteratePayments(update.Applied) {
		if t.outsideCount == 0 {
			break
		}
		if t.outsideBuckets[getBucket(&applied.Hash)] == 0 {
			continue
		}
		if p := t.byHash[applied.Hash]; p != nil && p.stage != stageInChain {
			if p.run != nil {
				p.run.sender = applied.Sender
			}
			if slot, isFound := m.replica.FindSlot(p.Hash); isFound {
				m.enterChain(now, p, slot)
			}
		}
	}
	// With the log down, thousands of calls may wait for the next seal, and a commit alone ends none of them.
	hasNewSeal := len(update.Finalized) > 0 || m.replica.View().SealedLength > 0
	t.isConfirmDue = t.isConfirmDue || t.wasPreconfirming || hasNewSeal
	if len(update.Finalized) > 0 {
		m.confirm(now)
		t.isSettleDue = true
	}
}

// settle forgets the payments that are final.
func (m *Machine) settle(now monotime.Time) {
	t, finalHeight, settledCount := &m.tracker, m.replica.View().Final.Block, 0
	if !t.isSettleDue {
		return
	}
	t.settling = slices.DeleteFunc(t.settling, func(p *payment) bool {
		if settledCount == maxSettledPerStep {
			return false
		}
		if p.stage == stageInChain && p.slot.Block <= finalHeight && len(p.waiters) == 0 {
			m.setStage(now, p, stageDone)
			settledCount++
		}
		p.isSettling = p.stage == stageInChain
		return !p.isSettling
	})
	t.isSettleDue = settledCount == maxSettledPerStep
}

// confirm completes the calls whose payment is in the chain and has reached their goal.
func (m *Machine) confirm(now monotime.Time) {
	t := &m.tracker
	isPreconfirming := m.GetProofs().Evaluate(now).Preconfirming
	if !t.isConfirmDue && isPreconfirming == t.wasPreconfirming {
		return
	}
	t.isConfirmDue, t.wasPreconfirming = false, isPreconfirming
	t.confirming = slices.DeleteFunc(t.confirming, func(p *payment) bool {
		if p.stage == stageInChain && m.replica.IsStored(p.slot) {
			p.wasStored = true
			status := m.replica.GetStatusAt(p.slot, isPreconfirming)
			p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
				if !isGoalReached(w.Goal, status) {
					return false
				}
				if record, _ := m.replica.GetPayment(p.Hash, isPreconfirming); record.Payment != nil {
					m.complete(w.Submission, record, nil)
				} else {
					// The block has left the window already.
					m.complete(w.Submission, record, chainview.ErrOutcomeUnknown)
				}
				return true
			})
		}
		p.isConfirming = p.stage == stageInChain && len(p.waiters) > 0
		return !p.isConfirming
	})
}

func isGoalReached(goal chainview.Goal, status chainview.Status) bool {
	return goal == chainview.GoalAccepted || status == chainview.StatusPreconfirmed || status == chainview.StatusFinal ||
		goal == chainview.GoalSealed && status == chainview.StatusProvisional
}

// finish gives all waiters one outcome, and forgets the payment.
func (m *Machine) finish(now monotime.Time, p *payment, record chainview.PaymentRecord, err error) {
	for _, w := range p.waiters {
		m.complete(w.Submission, record, err)
	}
	p.waiters = nil
	m.setStage(now, p, stageDone)
}

func (m *Machine) complete(submission *chainview.Submission, record chainview.PaymentRecord, err error) {
	m.tracker.counters.count(record.Status, err)
	m.tracker.completions = append(m.tracker.completions, Completion{submission, record, err})
}

// expireWaiters ends the calls that are out of time. A call for a payment that is not accepted yet gets
// a grace period, so that it can still end with a verdict instead of "outcome unknown".
func (m *Machine) expireWaiters(now monotime.Time, p *payment) {
	grace := m.genesis.Interval() * 3 / 2
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		switch {
		case p.wasStored && (now >= w.deadline || w.Goal == chainview.GoalAccepted && p.stage != stageInChain):
			record, _ := m.replica.GetPayment(p.Hash, false)
			if w.Goal == chainview.GoalAccepted {
				m.complete(w.Submission, record, nil)
			} else {
				m.complete(w.Submission, record, chainview.ErrNotConfirmed)
			}
		case now >= w.deadline+grace:
			m.complete(w.Submission, chainview.PaymentRecord{}, chainview.ErrOutcomeUnknown)
		default:
			return false
		}
		return true
	})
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

func (m *Machine) scanTimers(now monotime.Time) {
	t, scan := &m.tracker, &m.tracker.scan
	if scan.nextIndex == scan.endIndex {
		if now-scan.startedAt < scanPeriod+time.Duration(len(t.active))*scanCostPerPayment {
			return
		}
		*scan = timerScan{startedAt: now, endIndex: len(t.active)}
	}
	for limit := min(scan.endIndex, scan.nextIndex+maxScannedPerStep); scan.nextIndex < limit; scan.nextIndex++ {
		p := t.active[scan.nextIndex]
		t.active[scan.nextIndex] = nil
		m.runTimers(now, p)
		if p.isActive = p.stage < stageInChain || len(p.waiters) > 0; p.isActive {
			t.active[scan.keptCount] = p
			scan.keptCount++
		}
	}
	if scan.nextIndex == scan.endIndex {
		t.active = slices.Delete(t.active, scan.keptCount, scan.endIndex)
	}
}

func (m *Machine) stepPayments(now monotime.Time) {
	m.confirm(now)
	m.settle(now)
	m.judgeRefused(now)
	m.scanTimers(now)
	m.stepAbandoned(now)
	m.stepDisplaced(now)
	m.startLookups()
	m.probeRoutes(now)
	m.sendQueued(now)
}
