package gateway

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// A node must send a payment again if a void takes it out of the chain, so it is responsible for the payment until that
// is final. Tracking each one for so long would keep a block's worth of them in every table, far beyond the caches.
// But a batch names the origin of its payments. So once a payment from this process is committed and its calls have
// ended, the tracker releases it and remembers only its batch. A revert of that batch recovers the payments from it.

// maxForgottenPerStep bounds the work of a step in which a long provisional chain becomes final.
const maxForgottenPerStep = 8192

// releasedBatch is a batch that was committed when the tracker released one of its payments.
type releasedBatch struct {
	*chain.Entry
	// firstOrder is the payment.order of that payment.
	firstOrder uint64
}

// trackUpdate moves the payments that an update of the replica reverted, applied or finalized.
func (t *tracker) trackUpdate(now monotime.Time, update *replica.Update) {
	if len(update.Reverted) > 0 {
		// The update may hold several reverts. Each removes a suffix of the chain.
		first := getFirstSlot(slices.MinFunc(update.Reverted, compareFirstSlots))
		t.displaceFrom(now, first)
		t.arrivals.forgetFrom(first)
	}
	view := t.replica.View()
	t.arrivals.recordHead(now, view.Head())
	for _, entry := range update.Applied {
		if t.outsideCount > 0 && entry.Kind == chain.KindBatch && holdsEntry(view, entry) {
			t.trackBatch(now, entry)
		}
	}
	// With the log down, thousands of calls may wait for the next seal, and a commit alone ends none of them.
	hasNewSeal := len(update.Finalized) > 0 || view.SealedLength > 0
	t.isConfirmDue = t.isConfirmDue || t.wasPreconfirming || hasNewSeal
	if len(update.Finalized) > 0 {
		t.confirmCalls(now)
		t.released = slices.DeleteFunc(t.released, func(batch releasedBatch) bool {
			return batch.Block <= view.Final.Block
		})
		t.isForgetDue = true
		t.refused = append(t.refused, t.refusedUntilFinal...)
		t.refusedUntilFinal = nil
	}
}

func getFirstSlot(entry *chain.Entry) chain.Slot {
	return chain.Slot{Block: entry.Block, Index: entry.FirstIndex}
}

func compareFirstSlots(left, right *chain.Entry) int {
	return getFirstSlot(left).Compare(getFirstSlot(right))
}

// holdsEntry is false for an entry that one update has applied and then reverted, or moved out of the window.
func holdsEntry(view *chainview.View, entry *chain.Entry) bool {
	entries := view.GetEntries(entry.Block)
	if len(entries) == 0 {
		return false
	}
	offset := entry.Sequence - entries[0].Sequence
	return offset < uint64(len(entries)) && entries[offset].Hash == entry.Hash
}

// trackBatch moves the tracked payments of a batch of the view to stageInChain.
func (t *tracker) trackBatch(now monotime.Time, batch *chain.Entry) {
	records := batch.Records()
	prefixes := records.HashPrefixes()
	t.outside.shrinkIfSparse()
	for row := range prefixes {
		p := t.outside.find(&prefixes[row], records, row)
		if p == nil {
			continue
		}
		p.batch, p.row, p.knownOrigin = batch, row, records.GetOrigin(row)
		t.enterChain(now, p, chain.Slot{Block: batch.Block, Index: records.GetIndex(row)})
	}
}

func (t *tracker) enterChain(now monotime.Time, p *payment, slot chain.Slot) {
	if p.isAccepted {
		t.abandoned.undecidedAt = now
		t.recordReentry(now, p)
	}
	p.slot, p.isAccepted = slot, true
	p.wasStored = p.wasStored || t.replica.IsAccepted(slot)
	t.setStage(now, p, stageInChain)
	if len(p.waiters) > 0 {
		t.awaitConfirmation(p)
	} else {
		t.retire(now, p)
	}
}

func (t *tracker) awaitConfirmation(p *payment) {
	t.isConfirmDue = true
	if !p.isConfirming {
		p.isConfirming = true
		t.confirming = append(t.confirming, p)
	}
}

// confirmCalls completes the calls whose payment is in the chain and has reached their goal.
func (t *tracker) confirmCalls(now monotime.Time) {
	isPreconfirming := t.upstream.getProofs().Evaluate(now).Preconfirming
	if !t.isConfirmDue && isPreconfirming == t.wasPreconfirming {
		return
	}
	t.isConfirmDue, t.wasPreconfirming = false, isPreconfirming
	t.confirming = slices.DeleteFunc(t.confirming, func(p *payment) bool {
		if p.stage == stageInChain {
			t.confirmPayment(now, p, isPreconfirming)
		}
		p.isConfirming = p.stage == stageInChain && len(p.waiters) > 0
		if p.stage == stageInChain && !p.isConfirming {
			t.retire(now, p)
		}
		return !p.isConfirming
	})
}

func (t *tracker) confirmPayment(now monotime.Time, p *payment, isPreconfirming bool) {
	p.wasStored = p.wasStored || t.replica.IsAccepted(p.slot)
	status := t.replica.GetStatusAt(p.slot, isPreconfirming)
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if !t.isGoalReached(p, w.Goal, status) {
			return false
		}
		record, isInBatch := t.buildRecord(p, status)
		if isInBatch {
			t.completeSuccess(now, p, w, record)
			completion := &t.completions[len(t.completions)-1]
			completion.batch, completion.row = p.batch, p.row
			return true
		}
		record, _ = t.replica.GetPayment(p.Hash, isPreconfirming)
		if record.Payment != nil {
			t.completeSuccess(now, p, w, record)
		} else {
			// The block has left the window already.
			t.completeCall(w.Submission, record, chainview.ErrOutcomeUnknown)
		}
		return true
	})
}

// buildRecord returns the record of a payment of stageInChain, without its Payment and Voided, and makes no lookup.
// It fails unless the view still holds p.batch.
func (t *tracker) buildRecord(p *payment, status chainview.Status) (_ chainview.PaymentRecord, isInBatch bool) {
	record, view := chainview.PaymentRecord{Status: status, Slot: p.slot}, t.replica.View()
	if p.slot.Block <= view.Sealed().Block {
		entries := view.GetEntries(p.slot.Block)
		if len(entries) == 0 {
			return record, false
		}
		seal := entries[len(entries)-1].Seal()
		record.BlockHash, record.BlockTime = seal.BlockHash, seal.Header.Time
	}
	return record, p.batch != nil
}

// isGoalReached judges a payment of stageInChain with that status.
func (t *tracker) isGoalReached(p *payment, goal chainview.Goal, status chainview.Status) bool {
	switch {
	case status == chainview.StatusPreconfirmed || status == chainview.StatusFinal:
		return true
	case goal == chainview.GoalAccepted:
		return p.wasStored
	default:
		return goal == chainview.GoalSealed && status == chainview.StatusProvisional && t.replica.IsStored(p.slot)
	}
}

// retire takes a payment of stageInChain without waiters. It releases the payment, or keeps it until it is final.
func (t *tracker) retire(now monotime.Time, p *payment) {
	// A large payment keeps its exact order for the largeWindow, and an abandoned one holds back its batch's cursor.
	isRecoverable := p.batch != nil && p.knownOrigin == t.origin && !p.isLarge && !p.isAbandoned
	if !isRecoverable || !t.replica.IsAccepted(p.slot) {
		if !p.isAwaitingFinality {
			p.isAwaitingFinality = true
			t.awaitingFinality = append(t.awaitingFinality, p)
		}
		return
	}
	isListed := len(t.released) > 0 && t.released[len(t.released)-1].Entry == p.batch
	if !isListed && p.slot.Block > t.replica.View().Final.Block {
		t.released = append(t.released, releasedBatch{p.batch, p.order})
	}
	t.setStage(now, p, stageDone)
}

// forgetFinalPayments forgets the payments of awaitingFinality that are final.
func (t *tracker) forgetFinalPayments(now monotime.Time) {
	if !t.isForgetDue {
		return
	}
	finalHeight, forgottenCount := t.replica.View().Final.Block, 0
	t.awaitingFinality = slices.DeleteFunc(t.awaitingFinality, func(p *payment) bool {
		if forgottenCount == maxForgottenPerStep {
			return false
		}
		if p.stage == stageInChain && p.slot.Block <= finalHeight && len(p.waiters) == 0 {
			t.setStage(now, p, stageDone)
			forgottenCount++
		}
		p.isAwaitingFinality = p.stage == stageInChain
		return !p.isAwaitingFinality
	})
	t.isForgetDue = forgottenCount == maxForgottenPerStep
}

// displaceFrom takes the payments at or after first out of the chain. It makes no table lookup for those of
// awaitingFinality, as a long solo chain has hundreds of thousands. At most two blocks have released payments.
func (t *tracker) displaceFrom(now monotime.Time, first chain.Slot) {
	var displaced []*payment
	displace := func(p *payment) {
		if p.stage == stageInChain && p.slot.Compare(first) >= 0 {
			p.unansweredCount, p.firstRefusedAt, p.rejectIf = 0, 0, 0
			p.batch = nil
			t.setStage(now, p, stageDisplaced)
			displaced = append(displaced, p)
		}
	}
	t.released = slices.DeleteFunc(t.released, func(batch releasedBatch) bool {
		isReverted := getFirstSlot(batch.Entry).Compare(first) >= 0
		if isReverted {
			displaced = t.recoverReleased(now, batch, displaced)
		}
		return isReverted
	})
	t.awaitingFinality = slices.DeleteFunc(t.awaitingFinality, func(p *payment) bool {
		displace(p)
		p.isAwaitingFinality = p.stage == stageInChain
		return !p.isAwaitingFinality
	})
	for _, p := range t.confirming {
		displace(p)
	}
	slices.SortFunc(displaced, func(left, right *payment) int { return left.slot.Compare(right.slot) })
	// Those that still wait came later in the chain.
	t.displaced = append(displaced, t.displaced...)
}

// recoverReleased tracks the payments of batch that came from this process again, and appends them to displaced.
func (t *tracker) recoverReleased(now monotime.Time, batch releasedBatch, displaced []*payment) []*payment {
	order, records := batch.firstOrder, batch.Records()
	for row := range records.Len() {
		if records.GetOrigin(row) != t.origin {
			continue
		}
		content := new(chain.Payment)
		records.Decode(row, content)
		if t.byHash[content.Hash] != nil {
			continue
		}
		p := &payment{
			Payment: content, stage: stageDone, order: order, knownOrigin: t.origin,
			slot:       chain.Slot{Block: batch.Block, Index: records.GetIndex(row)},
			isAccepted: true, wasStored: true, hasOriginal: true,
		}
		t.insertPayment(p)
		t.setStage(now, p, stageDisplaced)
		displaced = append(displaced, p)
		order++
	}
	return displaced
}
