package simulator

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// checkStatus compares an answer of gateway.ResolveStatus with the ground truth.
func (c *cluster) checkStatus(l *statusLookup, record *chainview.PaymentRecord) {
	f, p := l.follower, l.payment
	c.clients.statusCount++
	if violation := c.findStatusViolation(l, record); violation != "" {
		c.fail(CheckStatus, "%s answers %s at %v for payment %s, asked at %s (final height %d, quorum %t, voided %v), but %s",
			f.node, record.Status, record.Slot, p, l.startedAt, record.FinalHeight, record.HasQuorum, record.Voided, violation)
	}
	c.checkRecord(f, p, record)
	if record.Status == chainview.StatusAccepted && p.acceptedAt == 0 {
		p.acceptedAt = c.now
	}
}

// findStatusViolation describes the ground truth that contradicts record, or returns "". checkRecord
// covers the statuses final, rejected and preconfirmed.
func (c *cluster) findStatusViolation(l *statusLookup, record *chainview.PaymentRecord) string {
	p, status := l.payment, record.Status
	// isAbsent is set if the client gets "unknown" or a null transaction.
	isAbsent := l.Detail == chainview.DetailStatus && status == chainview.StatusUnknown ||
		l.Detail == chainview.DetailContent && status != chainview.StatusRejected && record.Payment == nil && record.Unplaced == nil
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
	case status == chainview.StatusAccepted && !c.isOnQuorumDisks(p):
		return "no quorum of the producers has stored it"
	case !isAbsent:
	case !record.HasQuorum:
		return "no quorum vouches for that"
	case p.acceptedAt != 0 && p.acceptedAt <= l.startedAt:
		return "it was accepted before"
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
