package gateway

import (
	"math"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Signatures are deterministic, so two purchases can have the same bytes, and only one of them is paid. The tracker
// therefore marks all successful calls for one payment but the first as repeats, also across gateways:
//
//   - At one gateway, the first call that succeeds sets originEvidence.hasSucceeded.
//   - The leader confirms the copy that it sequences, and refuses the others. A gateway whose copies were all refused,
//     or that found the payment in its view, has only repeats.
//   - A lost leader answers no copy. If another producer has sequenced the payment, those copies do not count.
//
// A gateway that gets neither answer from the producer that has sequenced the payment within originTimeout takes its
// call for the first, so that a takeover fails no call.
// Only the copies of calls that wait for acceptance are confirmed.

const (
	// originTimeout bounds the wait of a sequenced payment for the leader's answer. It scales with the interval.
	originTimeout = 250 * time.Millisecond
	// arrivalResolution is the greatest error of a time from arrivalLog.
	arrivalResolution = 50 * time.Millisecond
	// arrivalRetention exceeds the time for which a load balancer keeps a request on one node.
	arrivalRetention = 2 * time.Minute
)

// originEvidence is what a gateway knows about whether its own copy of a payment was sequenced.
type originEvidence struct {
	// expectsConfirmation is set if the leader confirms the sequencing of the newest copy.
	expectsConfirmation bool
	// hasSucceeded is set once a call has succeeded.
	hasSucceeded bool
	// hasMoved is set if the payment has lost a slot. Any node may have submitted it again.
	hasMoved bool
	// mayHaveWonSlot is set if a copy that the leader does not confirm had no refusal when the payment lost its slot.
	mayHaveWonSlot bool
	confirmedBy    membership.Set
	// copyCounts holds the number of copies that were sent to each leader.
	copyCounts [membership.IndexLimit]uint8
}

// recordCopy takes wire.NoProducer as leader for a copy that another gateway routes.
func (e *originEvidence) recordCopy(leader uint8, expectsConfirmation bool) {
	e.expectsConfirmation = expectsConfirmation
	if leader != wire.NoProducer && e.copyCounts[leader] < math.MaxUint8 {
		e.copyCounts[leader]++
	}
}

// recordDisplacement takes the number of copies without a refusal at the loss of a slot.
func (e *originEvidence) recordDisplacement(unansweredCount int) {
	e.mayHaveWonSlot = e.mayHaveWonSlot || !e.expectsConfirmation && unansweredCount > 0
}

// isConfirmedBy takes wire.NoProducer as sequencer for any producer.
func (e *originEvidence) isConfirmedBy(sequencer uint8) bool {
	if sequencer == wire.NoProducer {
		return e.confirmedBy.Len() > 0
	}
	return e.confirmedBy.Contains(sequencer)
}

// countCopiesToOthers returns the number of copies that were sent to other leaders than sequencer.
// One that was forwarded to sequencer is confirmed by it.
func (e *originEvidence) countCopiesToOthers(sequencer uint8) (total int) {
	if sequencer == wire.NoProducer {
		return 0
	}
	for leader, count := range e.copyCounts {
		if leader != int(sequencer) {
			total += int(count)
		}
	}
	return total
}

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
func (t *tracker) handleSequenced(leader uint8, hash common.Hash) {
	p := t.byHash[hash]
	if p != nil {
		p.origin.confirmedBy = p.origin.confirmedBy.With(leader)
		t.isConfirmDue = t.isConfirmDue || p.stage == stageInChain
	}
}

// isOriginPending reports whether the leader has yet to say which gateway's copy of p it has sequenced.
func (t *tracker) isOriginPending(now monotime.Time, p *payment) bool {
	isWaiting := p.origin.expectsConfirmation && p.unansweredCount > 0 && p.stage == stageInChain &&
		now-p.changedAt < t.genesis.Scale(originTimeout)
	return isWaiting && !p.origin.isConfirmedBy(t.findSequencer(p))
}

// findSequencer returns the producer that has sequenced p, or wire.NoProducer if that does not narrow its origin.
func (t *tracker) findSequencer(p *payment) uint8 {
	if p.stage != stageInChain || !p.origin.expectsConfirmation || p.origin.hasMoved {
		return wire.NoProducer
	}
	entries := t.replica.View().GetEntries(p.slot.Block)
	index := sort.Search(len(entries), func(index int) bool { return entries[index].Count > p.slot.Index })
	if index == len(entries) {
		return wire.NoProducer
	}
	return entries[index].Producer
}

// mayBeFromHere reports whether the chain may hold p because of a copy that this gateway has sent.
func (t *tracker) mayBeFromHere(p *payment) bool {
	sequencer := t.findSequencer(p)
	return p.origin.mayHaveWonSlot || p.origin.isConfirmedBy(sequencer) ||
		p.unansweredCount > p.origin.countCopiesToOthers(sequencer)
}

// completeSuccess ends a call whose payment has reached its goal.
func (t *tracker) completeSuccess(now monotime.Time, p *payment, w waiter, record chainview.PaymentRecord) {
	record.IsRepeat = p.origin.hasSucceeded || !t.mayBeFromHere(p)
	if record.IsRepeat && record.Payment != nil {
		record.RepeatDelay = max(w.startedAt-t.arrivals.getArrivalTime(now, record.Slot), 0)
	}
	record.HasQuorum = t.upstream.liveLeader.IsClosed(now)
	p.origin.hasSucceeded = true
	t.completeCall(w.Submission, record, nil)
}
