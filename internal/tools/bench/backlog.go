package bench

import (
	"slices"
	"sort"
	"time"

	"golang.org/x/time/rate"
)

const (
	minResendDelay = 10 * time.Millisecond
	maxResendDelay = 320 * time.Millisecond
	// maxResendBurst bounds by how much one release shortens a sender's backlog, so that a refusal wastes few later nonces.
	maxResendBurst = 256
	// maxVisitCount bounds the senders that one release looks at, during which no call is written or answered.
	maxVisitCount = 4096
	// minResendRate lets a run at a low rate drain its backlog quickly.
	minResendRate = 1000
)

// senderBacklog holds the payments of one sender that wait for a resend, or behind one.
type senderBacklog struct {
	sender uint32
	// failed precedes held. They are separate because an insertion into a hot sender's held payments would move megabytes.
	failed, held []uint32
	resendAt     time.Duration
	// newCount is the number of payments that were held since the last release or backoff. A release sends that many
	// more, or the backlog of a sender above maxResendBurst per minResendDelay would never drain.
	newCount int
}

// backlog schedules resends. While a sender has a failed payment, its later payments wait behind
// it, as in a wallet: sent ahead, they could only fail with a nonce gap. Senders take turns, and a
// token bucket bounds all sends, so overload is not amplified without bound. It is not safe for
// concurrent use.
type backlog struct {
	bySender map[uint32]*senderBacklog
	// turns holds the values of bySender in round-robin order.
	turns  []*senderBacklog
	budget *rate.Limiter
	// independent holds the resends that no other payment waits for, by ascending time. The budget does not apply to them.
	independent []timedResend
}

type timedResend struct {
	payment  uint32
	resendAt time.Duration
}

// newBacklog allows resendBudget times paymentRate resends per second on top of the scheduled
// payments. A payment that is held spends its own share of the budget when it is released.
func newBacklog(paymentRate, resendBudget float64) *backlog {
	totalRate := paymentRate + max(paymentRate*resendBudget, minResendRate)
	return &backlog{
		bySender: map[uint32]*senderBacklog{},
		budget:   rate.NewLimiter(rate.Limit(totalRate), max(maxResendBurst, int(totalRate/10))),
	}
}

// addFailed queues a payment that has failed attemptCount times.
func (b *backlog) addFailed(now time.Duration, sender, payment uint32, attemptCount uint8) {
	queue := b.bySender[sender]
	if queue == nil {
		queue = &senderBacklog{sender: sender}
		b.bySender[sender], b.turns = queue, append(b.turns, queue)
	}
	index, _ := slices.BinarySearch(queue.failed, payment)
	queue.failed = slices.Insert(queue.failed, index, payment)
	if index == 0 {
		queue.resendAt = now + min(minResendDelay<<min(max(attemptCount, 1)-1, 16), maxResendDelay)
	}
}

func (b *backlog) addIndependent(payment uint32, resendAt time.Duration) {
	index := sort.Search(len(b.independent), func(index int) bool { return b.independent[index].resendAt > resendAt })
	b.independent = slices.Insert(b.independent, index, timedResend{payment, resendAt})
}

// hold queues a new payment and returns true if its sender has a backlog.
func (b *backlog) hold(sender, payment uint32) bool {
	queue := b.bySender[sender]
	if queue != nil {
		queue.held = append(queue.held, payment)
		queue.newCount++
	}
	return queue != nil
}

// release calls send for each payment that is due, in each sender's nonce order. sentCount is the
// number of payments that were sent on schedule since the last call.
func (b *backlog) release(now time.Duration, sentCount int, send func(payment uint32)) {
	for ; len(b.independent) > 0 && b.independent[0].resendAt <= now; b.independent = b.independent[1:] {
		send(b.independent[0].payment)
	}
	budgetTime := time.Unix(0, 0).Add(now)
	available := max(0, int(b.budget.TokensAt(budgetTime))-sentCount)
	for visitsLeft := min(len(b.turns), maxVisitCount); visitsLeft > 0 && available > 0; visitsLeft-- {
		queue := b.turns[0]
		b.turns = b.turns[1:]
		if queue.resendAt <= now {
			count := min(len(queue.failed)+len(queue.held), maxResendBurst+queue.newCount, available)
			queue.newCount = 0
			failedCount := min(count, len(queue.failed))
			for _, payment := range slices.Concat(queue.failed[:failedCount], queue.held[:count-failedCount]) {
				send(payment)
			}
			queue.failed, queue.held, queue.resendAt = queue.failed[failedCount:], queue.held[count-failedCount:], now+minResendDelay
			available, sentCount = available-count, sentCount+count
		} else if queue.resendAt > now+minResendDelay {
			queue.newCount = 0
		}
		if len(queue.failed)+len(queue.held) == 0 {
			delete(b.bySender, queue.sender)
		} else {
			b.turns = append(b.turns, queue)
		}
	}
	b.budget.ReserveN(budgetTime, min(sentCount, b.budget.Burst()))
}
