package checker

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// checkPaymentProofs requires a valid proof of each sampled payment. No crash excuses a missing one.
func (e *evidence) checkPaymentProofs() Verdict {
	verdict := Verdict{Name: "Every confirmed payment has a proof"}
	verifier, err := proof.NewVerifier(e.Genesis)
	if err != nil {
		verdict.addViolation("the genesis cannot verify proofs: %v", err)
		return verdict
	}
	var preconfirmationCount, finalityCount, answeredFinalCount int
	for _, sample := range e.Proofs {
		payment := &e.Payments[sample.Payment]
		finalSlot, isFinal := e.findFinalSlot(payment)
		if sample.PaymentProof == nil {
			// A payment that a void removed from the chain has no proof.
			if sample.IsPaymentProofRequested && (isFinal || payment.Outcome == OutcomeFinal) {
				verdict.addViolation("no node returned a payment proof for %s", e.describePayment(payment))
			}
			continue
		}
		claim, finality := sample.PaymentProof.GetClaim(), sample.PaymentProof.Finality
		slot := chain.Slot{Block: uint64(claim.BlockNumber), Index: uint32(claim.TransactionIndex)}
		isAtFinalSlot := isFinal && slot == finalSlot
		switch err := verifier.VerifyPaymentProof(sample.PaymentProof); {
		case err != nil:
			verdict.addViolation("the payment proof of %s fails: %v", e.describePayment(payment), err)
		case claim.TransactionHash == payment.Hash && finality == nil && (slot == payment.Slot || isAtFinalSlot):
			preconfirmationCount++
		case claim.TransactionHash == payment.Hash && finality != nil && isAtFinalSlot && finality.BlockHash == e.blocksByNumber[slot.Block].Hash:
			finalityCount++
		default:
			verdict.addViolation("%s %s, but its payment proof is for %s at %s, or for another block with that number",
				e.describePayment(payment), e.describeFinalSlot(payment.Hash), claim.TransactionHash, formatSlot(slot))
		}
		if payment.Outcome == OutcomeFinal {
			answeredFinalCount++
		}
	}
	verdict.Evidence = fmt.Sprintf("verified %d preconfirmations and %d finality proofs; %d of the payments were answered as final",
		preconfirmationCount, finalityCount, answeredFinalCount)
	return verdict
}
