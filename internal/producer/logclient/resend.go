package logclient

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A round of resent entries ends at minResendBytes, and each acknowledged round doubles that, up to maxResendBytes.
const (
	minResendBytes = 64 << 10
	maxResendBytes = 4 << 20
)

// resends sends the unacknowledged entries of the open block again, in rounds.
//
//  1. A round is due when the acks have stood still for the stall timeout, when a gateway has become usable, or when
//     the previous round is acknowledged.
//  2. An entry that is proven lost is sent once for free. Any other copy needs the budget, because most stalls are a
//     queue, in which nothing was lost and every resent byte delays the acks further.
type resends struct {
	budget flow.Budget
	isDue  bool
	// sentAt is the time of the last round after a stall, and copiedAt that of the last round, which a hedge may send.
	sentAt, copiedAt monotime.Time
	// byteCount is the size limit of the last round, and carrier the gateway of its first copies.
	byteCount int
	carrier   *gateway
	// resumeAfter is the sequence number at which the last round stopped short of the tip, or 0.
	resumeAfter uint64
	// completedAt is when the acks reached resumeAfter, or 0.
	completedAt monotime.Time
	// lastSequence is the last entry of the last round.
	lastSequence uint64
}

// resendIfStalled sends the next round if it is due and a gateway can deliver it.
func (c *Client) resendIfStalled(now monotime.Time, tip *chain.Entry) {
	w, r := &c.writer, &c.resends
	// The pause between rounds grows with the stall.
	pause := max(min(now-w.awaitedAt, 2*c.progressBound)/2, c.getStallTimeout())
	isStalled := c.isStalled(now) && now-w.advancedAt > c.getStallTimeout() && now-r.sentAt > pause
	isContinued := c.isResendContinued(now, tip)
	if !r.isDue && !isStalled && !isContinued || !c.hasClosedGateway(now) || c.isBlockRefused(tip.Block) {
		return
	}
	// A gateway may drop only appends, so a round that follows one without effect takes the other gateway first.
	carrier := c.findOtherActive(r.carrier)
	if r.carrier != nil && r.carrier.isActive && (isContinued || carrier == nil) {
		carrier = r.carrier
	}
	if !carrier.breaker.IsClosed(now) {
		carrier = c.findOtherActive(carrier)
	}
	if c.resendRound(now, tip, &r.budget, carrier, c.findOtherActive(carrier)) {
		r.isDue, r.sentAt = false, now
	}
}

// isResendContinued reports whether the last round is acknowledged, and the next entries seem lost too. The acks of late
// originals complete a round as well, but they do not stop there.
func (c *Client) isResendContinued(now monotime.Time, tip *chain.Entry) bool {
	w, r := &c.writer, &c.resends
	if r.resumeAfter == 0 || w.quorumSequence < r.resumeAfter {
		return false
	}
	if r.completedAt == 0 {
		r.completedAt = w.advancedAt
	}
	if w.advancedAt > r.completedAt {
		r.resumeAfter = 0
		return false
	}
	heldSequence, lostSequence := c.findLostRange(now, tip)
	isNextLost := heldSequence <= w.quorumSequence && w.quorumSequence < lostSequence
	return isNextLost || r.byteCount > minResendBytes || now-r.completedAt >= c.Genesis.Scale(hedgeDelay)
}

// resendRound sends the oldest unacknowledged entries of the open block through carrier. A first round takes spare too,
// if that is not nil and the budget of the hedges permits. It reports whether it has sent any.
func (c *Client) resendRound(now monotime.Time, tip *chain.Entry, budget *flow.Budget, carrier, spare *gateway) bool {
	r, ackedSequence := &c.resends, c.writer.quorumSequence
	maxByteCount := minResendBytes
	if r.resumeAfter != 0 && ackedSequence >= r.resumeAfter {
		maxByteCount = min(2*r.byteCount, maxResendBytes)
	}
	heldSequence, lostSequence := c.findLostRange(now, tip)
	var last *chain.Entry
	byteCount := 0
	for _, entry := range c.Tree.GetBlockEntries(tip) {
		if entry.Sequence <= ackedSequence || slices.Contains(c.writer.refusedEntries, entry.Hash) {
			continue
		}
		isLost := heldSequence < entry.Sequence && entry.Sequence <= lostSequence
		// A broker acknowledges only this producer's entries, so a round that ended with another's would get no ack.
		isComplete := last == nil || last.Producer == c.Index
		if isComplete && (byteCount >= maxByteCount || !isLost && !c.mayCopy(now, budget)) {
			break
		}
		if !isLost {
			budget.Withdraw(now, len(entry.Encoded))
		}
		message := &wire.Append{Entry: entry}
		c.sendAppend(carrier, message)
		if spare != nil && maxByteCount == minResendBytes && c.mayCopy(now, &c.hedge.budget) {
			c.hedge.budget.Withdraw(now, len(entry.Encoded))
			c.sendAppend(spare, message)
		}
		last = entry
		byteCount += len(entry.Encoded)
	}
	if last == nil {
		return false
	}
	r.carrier, r.byteCount, r.lastSequence, r.resumeAfter = carrier, maxByteCount, last.Sequence, 0
	r.copiedAt, r.completedAt = now, 0
	if last != tip {
		r.resumeAfter = last.Sequence
	}
	return true
}

// findLostRange returns sequence numbers between which, excluding the first, a majority of the brokers lack the entries
// of tip although no copy is in transit.
func (c *Client) findLostRange(now monotime.Time, tip *chain.Entry) (heldSequence, lostSequence uint64) {
	r, ackedSequence := &c.resends, c.writer.quorumSequence
	isRoundInTransit := r.lastSequence > ackedSequence && r.carrier.breaker.GetProgressTime() <= r.copiedAt &&
		now-r.copiedAt < c.Genesis.Interval()
	// The tip of a broker shows no solo entry.
	if isRoundInTransit || tip.Solo {
		return 0, 0
	}
	lostSequence = tip.Sequence
	for _, g := range c.gateways {
		if g.sentSequence > max(g.drainedSequence, ackedSequence) && g.sentSequence > tip.Sequence-uint64(tip.Offset)-1 {
			lostSequence = min(lostSequence, g.drainedSequence)
		}
	}
	return c.getMajoritySequence(tip, func(broker int) chain.Position { return c.reader.views[broker].tip }), lostSequence
}
