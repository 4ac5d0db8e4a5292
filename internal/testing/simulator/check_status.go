package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// reachabilityDelay is how long a producer must have been reachable to count as in reach: two probe periods.
	reachabilityDelay = 100 * time.Millisecond
	// maxHealthyLinkDelay tells a link that still delivers the messages of a healed fault.
	maxHealthyLinkDelay = 10 * time.Millisecond
)

// reachability is the ground truth about the links between a follower and one producer.
type reachability struct {
	// incarnation is nil unless that process has been running and reachable from since on.
	incarnation *incarnation
	since       time.Duration
}

func (f *follower) updateReachability() {
	c, arrivals := f.node.cluster, &f.node.cluster.network.lastArrival
	for index, producer := range c.nodes[:chain.ProducerCount] {
		isReachable := producer.isRunning() &&
			max(arrivals[index][f.node.index][wire.LaneClient], arrivals[f.node.index][index][wire.LaneClient]) < c.now+maxHealthyLinkDelay &&
			!slices.ContainsFunc(c.network.faults, func(fault *linkFault) bool {
				return (fault.matches == nil || fault.matches(&wire.Probe{}) || fault.matches(&wire.ProducerReport{})) && (fault.covers(f.node, producer) || fault.covers(producer, f.node))
			})
		if known := &f.reachability[index]; !isReachable {
			*known = reachability{}
		} else if known.incarnation != producer.incarnation {
			*known = reachability{producer.incarnation, c.now}
		}
	}
}

// checkStatus compares an answer of gateway.ResolveStatus with the ground truth.
func (c *cluster) checkStatus(l *statusLookup, record *chainview.PaymentRecord) {
	f, p := l.follower, l.payment
	c.clients.statusCount++
	if violation := c.findStatusViolation(l, record); violation != "" {
		c.fail(CheckStatus, "%s answers %s at %v for payment %s, asked at %s (final height %d, quorum %t, voided %v), but %s",
			f.node, record.Status, record.Slot, p, l.startedAt, record.FinalHeight, record.HasQuorum, record.Voided, violation)
	}
	c.checkRecord(f, p, record)
}

// findStatusViolation describes the ground truth that contradicts record, or returns "". checkRecord
// covers the statuses final, rejected and preconfirmed.
func (c *cluster) findStatusViolation(l *statusLookup, record *chainview.PaymentRecord) string {
	p, status := l.payment, record.Status
	switch isFinal := status == chainview.StatusFinal; {
	case record.FinalHeight > c.history.getFinalHeight():
		return "that height is not final"
	case isFinal != (p.isFinal() && p.finalSlot.Block <= record.FinalHeight):
		return "the final blocks up to that height contradict it"
	case !isFinal && status != chainview.StatusRejected && record.HasQuorum && record.FinalHeight < l.shownHeight:
		return "a node had shown a later final block"
	case slices.ContainsFunc(record.Voided, func(slot chain.Slot) bool { return !c.isVoided(p, slot) }):
		return "no void mark cancels one of those slots"
	case status == chainview.StatusVoid && len(record.Voided) == 0:
		return "it lists no voided slot"
	case status == chainview.StatusProvisional && !c.isSealedAt(p, record):
		return "no seal with that hash holds it there"
	case status == chainview.StatusAccepted && !slices.ContainsFunc(p.batches, func(batch *entryRecord) bool { return batch.durableOn&c.producers != 0 }):
		return "no producer has ever stored it"
	case status == chainview.StatusUnknown:
		if holder := c.findHolder(l, record.HasQuorum); holder != nil {
			return "it was accepted, and " + holder.String() + " has it on disk"
		}
	}
	return ""
}

func holdsPaymentAt(batch *entryRecord, p *payment, slot chain.Slot) bool {
	content := chain.FindPayment([]*chain.Entry{batch.Entry}, slot)
	return content != nil && content.Hash == p.Hash
}

func (c *cluster) isSealedAt(p *payment, record *chainview.PaymentRecord) bool {
	return slices.ContainsFunc(p.batches, func(batch *entryRecord) bool {
		return holdsPaymentAt(batch, p, record.Slot) && c.history.hasSeal(batch, func(seal *entryRecord) bool { return seal.Seal().BlockHash == record.BlockHash })
	})
}

// isVoided reports whether p was sequenced at slot, and a seal of any chain has a void mark that covers slot.
func (c *cluster) isVoided(p *payment, slot chain.Slot) bool {
	return slices.ContainsFunc(p.batches, func(batch *entryRecord) bool { return holdsPaymentAt(batch, p, slot) }) &&
		slices.ContainsFunc(c.history.seals[slot.Block], func(seal *entryRecord) bool {
			mark, isMarked := chain.GetVoidMark(seal.Seal().Header)
			return isMarked && mark.Index <= slot.Index
		})
}

// findHolder returns a producer in reach that had the accepted payment of l on disk throughout the lookup, or nil.
// A view without a quorum may lack the final block that resolved the payment.
func (c *cluster) findHolder(l *statusLookup, hasQuorum bool) *node {
	f, p := l.follower, l.payment
	if p.acceptedAt == 0 || p.acceptedAt > l.startedAt || !hasQuorum && (p.isFinal() || p.isRejected) {
		return nil
	}
	f.updateReachability()
	for _, batch := range p.batches {
		for n := range c.iterate(batch.durableOn & c.producers) {
			link := f.reachability[n.index]
			isInReach := n == f.node || link.incarnation != nil && link.since+reachabilityDelay < l.startedAt
			if storedAt := batch.durableAt[n.index]; isInReach && n.disk.lostAt < storedAt && storedAt <= p.acceptedAt {
				return n
			}
		}
	}
	return nil
}
