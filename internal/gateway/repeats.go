package gateway

import (
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// Signatures are deterministic, so two purchases can have the same bytes, and only one of them is paid. The tracker
// therefore marks all successful calls for one payment but the original as repeats, also across gateways:
//
//   - A batch records the origin of each payment: the process whose copy was sequenced.
//   - A node that submits a payment for another node, or again after it has lost a slot, keeps that origin.
//   - The original is the first call that succeeds at that process.
//   - A load balancer repeats a call whose answer is lost. So a call with a request tag puts that into the origin, in
//     place of the incarnation, and each attempt with the same tag is the original, on any node.

const (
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

// completeSuccess ends a call whose payment has reached its goal.
func (t *tracker) completeSuccess(now monotime.Time, p *payment, w waiter, record chainview.PaymentRecord) {
	if record.Payment != nil {
		p.knownOrigin = record.Payment.Origin
	}
	// A payment that was final before this tracking may have had its original call in an earlier one.
	hasSlot := record.Slot != chain.Slot{}
	p.hasOriginal = p.hasOriginal || hasSlot && record.Slot.Block <= p.finalHeightAtStart
	record.IsRepeat = p.hasOriginal || p.knownOrigin != t.origin || w.DelegatedOrigin != nil
	if w.RequestTag != 0 && w.RequestTag == p.knownOrigin.Incarnation {
		record.IsRepeat = false
	}
	p.hasOriginal = p.hasOriginal || !record.IsRepeat
	if record.IsRepeat && hasSlot {
		record.RepeatDelay = max(w.startedAt-t.arrivals.getArrivalTime(now, record.Slot), 0)
	}
	if now < t.sheddingUntil {
		w.response.recordSuccess(now)
	}
	record.HasQuorum = t.upstream.liveLeader.IsClosed(now)
	t.completeCall(w.Submission, record, nil)
}
