package gateway

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// minNonceWindow is the nonce window of a sender that has not advanced recently. Such a sender has probably
	// lost a nonce, and each payment that is sent behind that may waste a signature check.
	minNonceWindow = 2
	// advancePeriod is the time between two samples of a sender's nonce. It exceeds the time from a Submit to its batch
	// in an overload, so the nonce window of a sender that is limited by nothing else grows.
	advancePeriod = 200 * time.Millisecond
	// successorWindow is how long a client may go on sending before it has read a refusal.
	successorWindow = 100 * time.Millisecond
)

// heldPayment repeats the nonce, so that a search of a queue reads no payment.
type heldPayment struct {
	nonce   uint64
	payment *payment
}

func compareNonces(left, right heldPayment) int { return cmp.Compare(left.nonce, right.nonce) }

// senderQueue holds the payments of one nonce sequence.
//
// The distance of a payment is its nonce less nextNonce. The payment is ready if that is within the nonce window, which
// is minNonceWindow plus the sender's advance in the last one or two advancePeriod. Otherwise it is blocked.
//
// A light gateway knows no nonces, and no gateway reads those of nonce keys. There nextNonce is the lowest in the
// queue, and all payments are ready.
type senderQueue struct {
	owner common.Address
	// held ascends by nonce. It may have payments that have left stageHeld. arrived is not merged into it yet.
	held, arrived []heldPayment
	// isNonceKnown is set once nextNonce is from the view.
	usesAccountNonce, isNonceKnown bool
	nextNonce                      uint64
	// sampledNonce is nextNonce at sampledAt, and earlierNonce the sample before that.
	sampledNonce, earlierNonce uint64
	sampledAt                  monotime.Time
	// Until refusedUntil, the successors of refusedNonce are refused. That replaces the window if the nonce is unknown.
	refusedNonce uint64
	refusedUntil monotime.Time
	// expiresAt is the time from which the queue is dropped if it is empty.
	expiresAt monotime.Time
	// visitedCount is the number of leading elements of held that the last senderQueues.visitByDistance has visited.
	visitedCount int
}

// mergeArrived keeps the arrival order among the payments with one nonce.
func (q *senderQueue) mergeArrived() {
	slices.SortStableFunc(q.arrived, compareNonces)
	heldCount := len(q.held)
	q.held = append(q.held, q.arrived...)
	for index, arrived := range slices.Backward(q.arrived) {
		split := sort.Search(heldCount, func(other int) bool { return q.held[other].nonce > arrived.nonce })
		copy(q.held[split+index+1:], q.held[split:heldCount])
		q.held[split+index] = arrived
		heldCount = split
	}
	q.arrived = nil
}

// observeNonce records the sender's nonce in the view.
func (q *senderQueue) observeNonce(now monotime.Time, nonce uint64, period time.Duration) {
	if !q.isNonceKnown || nonce < q.sampledNonce {
		q.sampledNonce = nonce
		q.sampledAt = now - period
	}
	if now-q.sampledAt >= period {
		q.earlierNonce = q.sampledNonce
		q.sampledNonce = nonce
		q.sampledAt = now
	}
	q.isNonceKnown = true
	q.nextNonce = nonce
}

func (q *senderQueue) getDistance(index int) uint64 {
	return max(q.held[index].nonce, q.nextNonce) - q.nextNonce
}

// isReady is false for an index past the end of held.
func (q *senderQueue) isReady(index int) bool {
	if index >= len(q.held) {
		return false
	}
	return !q.isNonceKnown || q.getDistance(index) < minNonceWindow+q.nextNonce-q.earlierNonce
}

func (q *senderQueue) countReady() int {
	return sort.Search(len(q.held), func(index int) bool { return !q.isReady(index) })
}

// dropDeparted removes the leading payments that have left stageHeld.
func (q *senderQueue) dropDeparted() {
	for len(q.held) > 0 && q.held[0].payment.stage != stageHeld {
		q.held[0].payment = nil
		q.held = q.held[1:]
	}
}

// senderQueues orders held payments by their distance. All gateways see the same nonces, so they agree on that order
// without a message: a payment that others wait for comes first wherever it is.
type senderQueues struct {
	byOwner map[common.Address]*senderQueue
	// queues is in the order of creation.
	queues []*senderQueue
	// unvisited is scratch space of visitByDistance.
	unvisited []*senderQueue
}

// add takes a payment of the nonce sequence owner. It returns false if p follows a nonce that was just refused.
func (s *senderQueues) add(now monotime.Time, owner common.Address, p *payment) bool {
	q := s.byOwner[owner]
	if q == nil {
		q = &senderQueue{owner: owner, usesAccountNonce: p.UsesAccountNonce()}
		s.byOwner[owner] = q
		s.queues = append(s.queues, q)
	}
	if now < q.refusedUntil && p.Nonce > q.refusedNonce {
		return false
	}
	q.refusedUntil = 0
	q.arrived = append(q.arrived, heldPayment{p.Nonce, p})
	return true
}

// refresh merges the new payments, updates the distances from readNonce, and drops the expired queues.
func (s *senderQueues) refresh(
	now monotime.Time, transitTime time.Duration, readNonce func(common.Address) (uint64, bool),
) {
	period := advancePeriod + transitTime
	s.queues = slices.DeleteFunc(s.queues, func(q *senderQueue) bool {
		q.mergeArrived()
		q.dropDeparted()
		if len(q.held) == 0 {
			isExpired := now >= max(q.expiresAt, q.refusedUntil)
			if isExpired {
				delete(s.byOwner, q.owner)
			}
			return isExpired
		}
		// The distance of a single payment that has reached 0 stays there.
		needsNonce := !q.isNonceKnown || q.getDistance(len(q.held)-1) > 0
		if q.usesAccountNonce && needsNonce {
			if nonce, isFound := readNonce(q.owner); isFound {
				q.observeNonce(now, nonce, period)
			}
		}
		if !q.isNonceKnown {
			q.nextNonce = q.held[0].nonce
		} else if q.getDistance(len(q.held)-1) > 0 {
			q.expiresAt = now + 2*period
		}
		return false
	})
}

// visitByDistance passes the ready payments to visit until it returns false, and sets each visitedCount. Distances
// between two powers of two count as equal, and among those the older queue comes first.
func (s *senderQueues) visitByDistance(visit func(*payment) bool) {
	s.unvisited = s.unvisited[:0]
	for _, q := range s.queues {
		q.visitedCount = 0
		if q.isReady(0) {
			s.unvisited = append(s.unvisited, q)
		}
	}
	for maxDistance := uint64(0); len(s.unvisited) > 0; maxDistance = min(maxDistance, math.MaxUint64/2)*2 + 1 {
		for _, q := range s.unvisited {
			for ; q.isReady(q.visitedCount) && q.getDistance(q.visitedCount) <= maxDistance; q.visitedCount++ {
				if p := q.held[q.visitedCount].payment; p.stage == stageHeld && !visit(p) {
					return
				}
			}
		}
		s.unvisited = slices.DeleteFunc(s.unvisited, func(q *senderQueue) bool { return !q.isReady(q.visitedCount) })
	}
}

// removeSuffix removes the payments of q from index first on, and passes those of stageHeld to handle.
func (q *senderQueue) removeSuffix(now monotime.Time, first int, handle func(monotime.Time, *payment)) {
	if first < len(q.held) && !q.isNonceKnown {
		q.refusedNonce = q.held[first].nonce
		q.refusedUntil = now + successorWindow
	}
	for _, held := range q.held[first:] {
		if held.payment.stage == stageHeld {
			handle(now, held.payment)
		}
	}
	q.held = slices.Delete(q.held, first, len(q.held))
}
