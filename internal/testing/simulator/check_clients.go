package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// outcomeTimeout is the bound of promise 4.
	outcomeTimeout = 30 * time.Second
	// defaultMaxProofAge is the 250 ms of a gateway's proof, with room for the skew of its clock. An embedded
	// gateway relies on the leader's proof, so its evidence may be twice as old.
	defaultMaxProofAge = 255 * time.Millisecond
	// maxViewLag bounds the age of a final block that a fresh view lacks.
	maxViewLag = time.Second
	// readTimeout is the wait of a read for a fresh view.
	readTimeout = 500 * time.Millisecond
)

// checkView checks each view that a gateway publishes.
func (c *cluster) checkView(f *follower, view *chainview.View) {
	h := &c.history
	c.recordFinal(f.node, view.Final.Position())
	if view.Final.Block < f.view.Final.Block {
		c.fail(CheckFinality, "the final height of %s fell from %d to %d", f.node, f.view.Final.Block, view.Final.Block)
	}
	c.recordShownSeal(f, view.Sealed())
	c.recordAppliedSeal(f, view.Sealed())
	h.shownHeight = max(h.shownHeight, view.Final.Block)
	if head := view.Head(); view.SealedLength == 0 && !head.Solo {
		h.shownCommitted = chain.MaxPosition(h.shownCommitted, head.Position())
	}
	if view.PreconfirmedLength > 0 && !h.entries[view.Tail[view.PreconfirmedLength-1].Hash].isCertified {
		c.fail(CheckDurability, "%s shows %s as preconfirmed, which no certificate covers", f.node, view.Tail[view.PreconfirmedLength-1].Position())
	}
}

// checkAnswer checks the result of a call at the moment when the client gets it.
func (c *cluster) checkAnswer(f *follower, finished *call) {
	p, record := finished.payment, &finished.record
	if _, isInvalid := errors.AsType[*chainview.InvalidPaymentError](finished.err); isInvalid && p.isFinal() && p.resolvedAt < finished.startedAt {
		c.fail(CheckOutcome, "%s answered %q for payment %s, which was final at %v before the call", f.node, finished.err, p, p.finalSlot)
	}
	if finished.err == nil && record.Status == chainview.StatusRejected {
		c.fail(CheckAnswer, "%s accepted payment %s, which it knows to be rejected", f.node, p)
	}
	if finished.isAccepted() && !c.isOnQuorumDisks(p) {
		c.fail(CheckOutcome, "%s accepted payment %s, which is not on the disks of a quorum", f.node, p)
	}
	if finished.hasProvisionalReceipt() && !slices.ContainsFunc(p.batches, c.hasDurableSeal) {
		c.fail(CheckOutcome, "%s gave a provisional receipt for payment %s, which is in no durable seal", f.node, p)
	}
	c.checkRecord(f, p, record)
}

// isOnQuorumDisks reports whether a quorum of the producers has stored p.
func (c *cluster) isOnQuorumDisks(p *payment) bool {
	var holders nodeSet
	for _, batch := range p.batches {
		holders |= batch.durableOn & c.producers
	}
	return holders.count() >= c.getQuorumSize()
}

// hasDurableSeal reports whether a producer has stored a seal after batch.
func (c *cluster) hasDurableSeal(batch *entryRecord) bool {
	return c.history.hasSeal(batch, func(seal *entryRecord) bool { return seal.durableOn&c.producers != 0 })
}

// checkRecord compares what a gateway says about a payment with the ground truth.
func (c *cluster) checkRecord(f *follower, p *payment, record *chainview.PaymentRecord) {
	switch record.Status {
	case chainview.StatusFinal:
		if record.Slot != p.finalSlot || record.BlockHash != c.history.blocks[p.finalSlot.Block].SealEntry().Seal().BlockHash {
			c.fail(CheckAnswer, "%s shows payment %s as final at %v, but the final chain has it at %v", f.node, p, record.Slot, p.finalSlot)
		}
	case chainview.StatusRejected:
		if !p.isRejected {
			c.fail(CheckAnswer, "%s shows payment %s as rejected, but the final chain has no rejection", f.node, p)
		}
	case chainview.StatusPreconfirmed:
		if !slices.ContainsFunc(p.batches, func(batch *entryRecord) bool {
			content := chain.FindPayment([]*chain.Entry{batch.Entry}, record.Slot)
			return batch.isCertified && content != nil && content.Hash == p.Hash
		}) {
			c.fail(CheckDurability, "%s shows payment %s as preconfirmed at %v, which no certificate covers", f.node, p, record.Slot)
		}
		c.checkLogIsFresh(f)
		c.checkViewIsFresh(f)
	}
}

// checkLogIsFresh is promise 5: a majority of the brokers has answered recently.
func (c *cluster) checkLogIsFresh(f *follower) {
	times, maxAge := f.brokerSentAt, c.getMaxProofAge(f.getFinalHeight())
	if f.node.sealer != nil {
		times = c.history.brokerAnsweredAt
		// The leader may have answered under the bound of an earlier block.
		maxAge += max(maxAge, c.getMaxProofAge(max(f.getFinalHeight(), 2)-2))
	}
	slices.Sort(times[:])
	answeredAt := times[brokerCount-c.genesis.BrokerQuorum()]
	age := f.node.getVisibleAge(answeredAt)
	if f.node.sealer != nil {
		// The leader's proof ages on the leader's clock.
		for n := range c.iterate(c.producers) {
			age = min(age, n.getVisibleAge(answeredAt))
		}
	}
	if age > maxAge {
		c.fail(CheckFreshness, "%s served a preconfirmation %s after the last answer of a broker majority", f.node, age)
	}
}

// checkViewIsFresh is I7 for a view that is served as current.
func (c *cluster) checkViewIsFresh(f *follower) {
	if next := f.getFinalHeight() + 1; next <= c.history.getFinalHeight() && f.node.getVisibleAge(c.history.finalAt[next]) > maxViewLag {
		c.fail(CheckFreshness, "%s serves a view without block %d, which has been final for %s", f.node, next, c.now-c.history.finalAt[next])
	}
}

// barrierRead is a read that must see all that any gateway had shown when it began.
type barrierRead struct {
	startedAt monotime.Time
	committed chain.Position
	height    uint64
	payment   *payment
}

// tryFinishRead reports whether the read has been served or has timed out.
func (c *cluster) tryFinishRead(f *follower, now monotime.Time, read *barrierRead) bool {
	proofs := f.machine.GetProofs()
	if now > proofs.FinalUntil || proofs.FinalBarrier < read.startedAt {
		return now-read.startedAt > readTimeout
	}
	c.clients.readCount++
	c.checkViewIsFresh(f)
	head, required := f.view.Head().Position(), c.history.entries[read.committed.Hash]
	for required != nil && required.Kind != chain.KindBatch {
		required = required.parent
	}
	isMissing := required != nil && !c.history.isAncestor(required.Position(), head)
	if isMissing {
		// Only a void may remove a payment that was shown as accepted.
		divergence := c.history.findDivergence(head, required.Position())
		isMissing = divergence == nil || !divergence.Solo || divergence.Kind != chain.KindOpen
	}
	if isMissing || f.getFinalHeight() < read.height {
		c.fail(CheckLinearizability, "a barrier read at %s saw %s and final height %d after a gateway had shown %s and %d",
			f.node, head, f.getFinalHeight(), read.committed, read.height)
	}
	record, _ := f.machine.Replica().GetPayment(read.payment.Hash, proofs.Evaluate(now).Preconfirming)
	c.checkRecord(f, read.payment, &record)
	return true
}

// voidTimeout is the bound of promise 3.
const voidTimeout = 5 * time.Second

// promise is a preconfirmation that a node gave.
type promise struct {
	payment *payment
	slot    chain.Slot
	// unreportedSince is when the node began to show a mark that voids slot without reporting that for the payment, or 0.
	unreportedSince time.Duration
	// certificate is the last one that the node has held for the slot, in proofArchiver.owed.
	certificate *chain.Certificate
}

// checkPromises requires that a node reports the void of each of f.promises within voidTimeout of showing the mark.
func (c *cluster) checkPromises(f *follower) {
	c.adoptLightPromises(f)
	f.promises = slices.DeleteFunc(f.promises, func(given *promise) bool {
		entries, isFinal := f.view.GetEntries(given.slot.Block), given.slot.Block <= f.view.Final.Block
		if isFinal {
			entries = c.history.blocks[given.slot.Block].Entries
		} else if given.slot.Block > f.view.Sealed().Block {
			given.unreportedSince = 0
			return false
		}
		mark, isMarked := chain.GetVoidMark(entries[len(entries)-1].Seal().Header)
		content := chain.FindPayment(entries, given.slot)
		record, _ := f.machine.Replica().GetPayment(given.payment.Hash, false)
		if !isMarked || mark.Index > given.slot.Index || content != nil && content.Hash == given.payment.Hash || slices.Contains(record.Voided, given.slot) {
			given.unreportedSince = 0
			return isFinal
		}
		if given.unreportedSince = cmp.Or(given.unreportedSince, c.now); c.now-given.unreportedSince > voidTimeout {
			c.fail(CheckVoidReport, "%s has shown mark %v for %s, and still reports payment %s, preconfirmed at %v, as %s with no void",
				f.node, mark, c.now-given.unreportedSince, given.payment, given.slot, record.Status)
		}
		return false
	})
}

// findUnreportedVoid describes a node that does not list a voided slot in its payment's record, or returns "".
func (c *cluster) findUnreportedVoid() string {
	for _, void := range c.history.voids {
		for n := range c.iterate(c.producers | c.gateways) {
			record, _ := n.follower.machine.Replica().GetPayment(void.Hash, false)
			if !n.isLight() && !slices.Contains(record.Voided, void.Voided) {
				return fmt.Sprintf("%s does not report that payment %x lost its preconfirmed slot %v", n, void.Hash[:4], void.Voided)
			}
		}
	}
	return ""
}

// isOutcomeDue reports whether the payment must still become final or rejected. An accepted one must, whatever disk is lost.
// One with only a provisional receipt must as long as a disk has it.
func (c *cluster) isOutcomeDue(p *payment) bool {
	if p.acceptedAt == 0 && !p.hasProvisionalReceipt || p.isFinal() || p.isRejected {
		return false
	}
	if p.acceptedAt != 0 {
		return true
	}
	for _, batch := range p.batches {
		for n := range c.iterate(batch.durableOn & c.producers) {
			if n.disk.lostAt < batch.durableAt[n.index] {
				return true
			}
		}
	}
	return false
}

// checkOutcome is I6 at the end of a run, and compares each refusal with what happened afterwards.
func (c *cluster) checkOutcome(p *payment) {
	c.checkRepeatMarks(p)
	c.checkIntentAnswers(p)
	isAlwaysRefused := !slices.ContainsFunc(p.calls, func(made *call) bool { return !made.isRefused() })
	isSealedInTime := func(batch *entryRecord) bool {
		return c.history.hasSeal(batch, func(seal *entryRecord) bool {
			return seal.writtenAt < p.acceptedAt+outcomeTimeout && seal.durableOn&c.producers != 0
		})
	}
	switch {
	case c.isOutcomeDue(p):
		c.fail(CheckOutcome, "payment %s is neither final nor rejected (accepted at %s, provisional receipt %t)", p, p.acceptedAt, p.hasProvisionalReceipt)
	case p.acceptedAt != 0 && p.resolvedAt > p.acceptedAt+outcomeTimeout && !slices.ContainsFunc(p.batches, isSealedInTime):
		c.fail(CheckOutcome, "payment %s was accepted at %s, and got its outcome at %s", p, p.acceptedAt, p.resolvedAt)
	case p.acceptedAt != 0 && p.resolvedAt > p.acceptedAt+outcomeTimeout && c.history.measureQuorumTime(p.acceptedAt, p.resolvedAt) > outcomeTimeout:
		c.fail(CheckOutcome, "payment %s was accepted at %s, and blocks became final for over %s before its outcome at %s", p, p.acceptedAt, outcomeTimeout, p.resolvedAt)
	case p.isFinal() && p.isRejected:
		c.fail(CheckAnswer, "payment %s is both final at %v and rejected", p, p.finalSlot)
	case p.isFinal() && isAlwaysRefused:
		c.fail(CheckAnswer, "payment %s is final at %v, but every call was refused, the last with %q", p, p.finalSlot, p.calls[len(p.calls)-1].err)
	}
}

// checkCallsEnded is the part of I9 that bounds every wait.
func (c *cluster) checkCallsEnded(calls []*call) {
	for _, made := range calls {
		if made.endedAt == 0 {
			c.fail(CheckBounds, "%s has not answered the call for payment %s after %s", made.node, made.payment, c.now-made.startedAt)
		}
	}
}
