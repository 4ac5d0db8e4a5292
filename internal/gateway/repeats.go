package gateway

import (
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// Signatures are deterministic, so two purchases can have the same bytes, and only one of them is paid. The tracker
// therefore marks all successful calls for one payment but the first as repeats, also across gateways:
//
//   - At one gateway, the first call that succeeds sets payment.hasSucceeded.
//   - The leader confirms the copy that it sequences, and refuses the others. A gateway whose copies were all refused,
//     or that found the payment in its view, has only repeats.
//
// A gateway that gets neither answer within originTimeout takes its call for the first, so that a takeover fails no
// call. The leader confirms only the copies of calls that wait for acceptance.

const (
	// originTimeout bounds the wait of a sequenced payment for the leader's answer. It scales with the interval.
	originTimeout = 250 * time.Millisecond
	// arrivalResolution is the greatest error of a time from arrivalLog.
	arrivalResolution = 50 * time.Millisecond
	// arrivalRetention exceeds the time for which a load balancer keeps a request on one node.
	arrivalRetention = 2 * time.Minute
)

// arrivalMark says that the view held the slots before end from time at on.
type arrivalMark struct {
	at  monotime.Time
	end chain.Slot
}

// arrivalLog records when the payments of the chain entered the view. Both fields of its marks ascend.
type arrivalLog struct{ marks []arrivalMark }

func (l *arrivalLog) recordHead(now monotime.Time, head *chain.Entry) {
	end := chain.Slot{Block: head.Block, Index: head.Count}
	lastIndex := len(l.marks) - 1
	if lastIndex >= 0 && now-l.marks[lastIndex].at < arrivalResolution {
		l.marks[lastIndex].end = end
		return
	}
	l.marks = append(l.marks, arrivalMark{at: now, end: end})
	for len(l.marks) > 1 && now-l.marks[1].at > arrivalRetention {
		l.marks = l.marks[1:]
	}
}

// forgetFrom removes the slots from first on.
func (l *arrivalLog) forgetFrom(first chain.Slot) {
	for index := l.findMark(first); index < len(l.marks); index++ {
		l.marks[index].end = first
	}
}

// findMark returns the index of the first mark that covers slot, or len(l.marks).
func (l *arrivalLog) findMark(slot chain.Slot) int {
	return sort.Search(len(l.marks), func(index int) bool { return l.marks[index].end.Compare(slot) > 0 })
}

// getArrivalTime returns now for a slot that the view does not hold.
func (l *arrivalLog) getArrivalTime(now monotime.Time, slot chain.Slot) monotime.Time {
	index := l.findMark(slot)
	if index == len(l.marks) {
		return now
	}
	return l.marks[index].at
}

// handleSequenced takes an element of wire.Refusals.Sequenced.
func (t *tracker) handleSequenced(hash common.Hash) {
	p := t.byHash[hash]
	if p != nil {
		p.isSequencedFromHere = true
		t.isConfirmDue = t.isConfirmDue || p.stage == stageInChain
	}
}

// isOriginPending reports whether the leader has yet to say which gateway's copy of p it has sequenced.
func (t *tracker) isOriginPending(now monotime.Time, p *payment) bool {
	isAnswered := p.isSequencedFromHere || p.unansweredCount == 0
	return p.expectsConfirmation && !isAnswered && p.stage == stageInChain &&
		now-p.changedAt < t.genesis.Scale(originTimeout)
}

// completeSuccess ends a call whose payment has reached its goal.
func (t *tracker) completeSuccess(now monotime.Time, p *payment, w waiter, record chainview.PaymentRecord) {
	mayBeFromHere := p.isSequencedFromHere || p.unansweredCount > 0
	record.IsRepeat = p.hasSucceeded || !mayBeFromHere
	if record.IsRepeat && record.Payment != nil {
		record.RepeatDelay = max(w.startedAt-t.arrivals.getArrivalTime(now, record.Slot), 0)
	}
	record.HasQuorum = t.upstream.liveLeader.IsClosed(now)
	p.hasSucceeded = true
	t.completeCall(w.Submission, record, nil)
}
