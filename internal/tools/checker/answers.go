package checker

import (
	"fmt"
	"slices"
)

// ChainVerdictName names the verdict on the final chain.
const ChainVerdictName = "A final block is never replaced"

// checkChain checks that the fetched blocks form one chain that holds every block announced as final.
func (e *evidence) checkChain() Verdict {
	verdict := Verdict{Name: ChainVerdictName, Evidence: fmt.Sprintf("%d final blocks", len(e.Blocks))}
	for index := 1; index < len(e.Blocks); index++ {
		parent, block := &e.Blocks[index-1], &e.Blocks[index]
		if block.Number != parent.Number+1 || block.ParentHash != parent.Hash {
			verdict.addViolation("block %d (%s, parent %s) does not extend block %d (%s)",
				block.Number, block.Hash, block.ParentHash, parent.Number, parent.Hash)
		}
	}
	for _, head := range e.Heads {
		if block := e.blocksByNumber[head.Number]; head.IsFinal && block != nil && block.Hash != head.Hash {
			verdict.addViolation("block %d was announced as final with hash %s, but has hash %s", head.Number, head.Hash, block.Hash)
		}
	}
	return verdict
}

// checkAnswers checks the answers that the five promises do not cover.
func (e *evidence) checkAnswers() Verdict {
	verdict := Verdict{Name: "Receipts, errors and statuses are right", Evidence: fmt.Sprintf("%d payments", len(e.Payments))}
	for index := range e.Payments {
		payment := &e.Payments[index]
		mustBeRefused := payment.Flags&(FlagOversized|FlagUnfunded) != 0
		switch {
		case mustBeRefused && payment.Outcome.IsAccepted():
			verdict.addViolation("%s is over the size limit or lacks funds", e.describePayment(payment))
		case payment.Outcome == OutcomeInvalid && !mustBeRefused && payment.Flags&FlagConflict == 0:
			verdict.addViolation("%s is valid and %s", e.describePayment(payment), e.describeFinalSlot(payment.Hash))
		case payment.Outcome == OutcomeFinal && !e.isFinalAt(payment.Hash, payment.Slot):
			verdict.addViolation("%s has a final receipt for %s but %s",
				e.describePayment(payment), formatSlot(payment.Slot), e.describeFinalSlot(payment.Hash))
		case payment.Outcome == OutcomeRefused && payment.AttemptCount == 1 && payment.Flags&FlagConflict == 0:
			if slot, isFinal := e.findFinalSlot(payment); isFinal && !e.hasDuplicate(index) {
				verdict.addViolation("%s was not taken, but is final at %s", e.describePayment(payment), formatSlot(slot))
			}
		case payment.Outcome == OutcomePreconfirmed && !e.isFinalAt(payment.Hash, payment.Slot):
			if status := e.statuses[payment.Hash]; status != nil && !slices.Contains(status.Voided, payment.Slot) {
				verdict.addViolation("%s lost %s, but its status %q lists the voided positions %v",
					e.describePayment(payment), formatSlot(payment.Slot), status.Status, status.Voided)
			}
		}
	}
	return verdict
}

// hasDuplicate reports whether the same bytes were submitted twice. Such records are adjacent.
func (e *evidence) hasDuplicate(index int) bool {
	hash := e.Payments[index].Hash
	return index > 0 && e.Payments[index-1].Hash == hash || index+1 < len(e.Payments) && e.Payments[index+1].Hash == hash
}

// checkReads checks that lookups agree with the final chain, and that a client reads its own writes.
func (e *evidence) checkReads() Verdict {
	verdict := Verdict{Name: "Reads are right", Evidence: fmt.Sprintf("%d reads", len(e.Reads))}
	for _, read := range e.Reads {
		payment := &e.Payments[read.Payment]
		isAfterWrite := payment.Outcome.IsConfirmed() && payment.AnsweredAt() < read.ScheduledAt && e.isFinalAt(payment.Hash, payment.Slot)
		wasAccepted := payment.Outcome.IsAccepted() && payment.Outcome != OutcomeProvisional && payment.AnsweredAt() < read.ScheduledAt
		problem := ""
		switch {
		case read.Result == ReadFailed:
		case read.Result == ReadFinal && !e.isFinalAt(payment.Hash, read.Slot):
			problem = "it as final at " + formatSlot(read.Slot)
		case read.Result == ReadPreconfirmed && !e.isHonoredOrVoided(payment, read.Slot):
			problem = "it as preconfirmed at " + formatSlot(read.Slot)
		case read.Kind == ReadBalance && read.Result == ReadAbsent:
			problem = "a zero balance for its sender"
		case read.Kind == ReadStatus && read.Result == ReadAbsent && wasAccepted:
			problem = "it as unknown"
		case !isAfterWrite:
		case read.Kind == ReadReceipt && read.Result == ReadAbsent &&
			(payment.Outcome == OutcomeFinal || read.IsOld && e.blocksByNumber[payment.Slot.Block].FetchedAt < read.ScheduledAt):
			problem = "no receipt"
		case read.Kind == ReadPendingNonce && read.Nonce <= payment.Nonce:
			problem = fmt.Sprintf("the pending nonce %d for its sender", read.Nonce)
		}
		if problem != "" {
			verdict.addViolation("%s %s, but a read of %s at %s showed %s", e.describePayment(payment),
				e.describeFinalSlot(payment.Hash), e.Nodes[read.Node].Name, formatTime(read.ScheduledAt), problem)
		}
	}
	return verdict
}
