package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// WalletAnswer classifies the answer to a wallet's fill or proof request.
type WalletAnswer uint8

// The wallet answers. The values are part of the history format.
const (
	WalletNotRequested WalletAnswer = iota
	// WalletRefused means no answer, or an error that invites a retry.
	WalletRefused
	// WalletWrong means a validation error, a denial, or a result that contradicts the request.
	WalletWrong
	// WalletNull means a proof of null.
	WalletNull
	WalletAnswered
	// WalletVerified means a proof whose signatures were verified too.
	WalletVerified
)

// WalletCalls are the calls that a wallet made around History.Payments[Payment]. It holds no pointer.
type WalletCalls struct {
	// ProofSlot is the position that the proof states.
	ProofSlot chain.Slot
	Payment   uint32
	// Nonce is the one that eth_fillTransaction gave.
	Nonce uint32
	// These count from the payment's ScheduledAt. The first two are of the last fill, which precedes the first send.
	FillSendDelay, FillLatency, ProofLatency Microseconds
	Fill, Proof                              WalletAnswer
	// WasFillRefused is set if any fill was refused.
	WasFillRefused bool
}

// IsFilled reports whether the fill has its answer. Only then is the payment sent.
func (c *WalletCalls) IsFilled() bool { return c.Fill > WalletRefused }

func (e *evidence) checkWalletCalls() Verdict {
	verdict := Verdict{Name: "Wallets get the right nonces, fees and proofs"}
	var fillCount, proofCount, verifiedCount int
	for index := range e.WalletCalls {
		calls := &e.WalletCalls[index]
		payment := &e.Payments[calls.Payment]
		if calls.Fill == WalletWrong {
			verdict.addViolation("the fill of %s got a wrong field or error", e.describePayment(payment))
		}
		if problem := e.findProofProblem(calls, payment); problem != "" {
			verdict.addViolation("%s %s, but its proof %s",
				e.describePayment(payment), e.describeFinalSlot(payment.Hash), problem)
		}
		if calls.IsFilled() {
			fillCount++
		}
		if calls.Proof >= WalletAnswered {
			proofCount++
		}
		if calls.Proof == WalletVerified {
			verifiedCount++
		}
	}
	for _, senderCalls := range e.groupCallsBySender() {
		e.checkFilledNonces(&verdict, senderCalls)
	}
	verdict.Evidence = fmt.Sprintf("%d fills and %d proofs, %d of them with verified signatures",
		fillCount, proofCount, verifiedCount)
	return verdict
}

// findProofProblem returns "" if the proof is right. Only a void excuses null or another position than the answer's.
func (e *evidence) findProofProblem(calls *WalletCalls, payment *Payment) string {
	isHonored := e.isFinalAt(payment.Hash, payment.Slot)
	isMoved := calls.Proof >= WalletAnswered && calls.ProofSlot != payment.Slot
	switch {
	case calls.Proof == WalletWrong:
		return "was denied, is invalid, or is of another payment"
	case calls.Proof == WalletNull && isHonored:
		return "was null"
	case isMoved && (isHonored || !e.isHonoredOrVoided(payment, calls.ProofSlot)):
		return "is for " + formatSlot(calls.ProofSlot)
	}
	return ""
}

// groupCallsBySender returns the calls of each sender in order of nonce.
func (e *evidence) groupCallsBySender() [][]*WalletCalls {
	type keyedCalls struct {
		sender, nonce uint32
		calls         *WalletCalls
	}
	keyed := make([]keyedCalls, len(e.WalletCalls))
	for index := range e.WalletCalls {
		payment := &e.Payments[e.WalletCalls[index].Payment]
		keyed[index] = keyedCalls{payment.Sender, payment.Nonce, &e.WalletCalls[index]}
	}
	slices.SortFunc(keyed, func(first, second keyedCalls) int {
		return cmp.Or(cmp.Compare(first.sender, second.sender), cmp.Compare(first.nonce, second.nonce))
	})
	sorted := make([]*WalletCalls, len(keyed))
	var groups [][]*WalletCalls
	groupStart := 0
	for index := range keyed {
		sorted[index] = keyed[index].calls
		if end := index + 1; end == len(keyed) || keyed[end].sender != keyed[index].sender {
			groups = append(groups, sorted[groupStart:end])
			groupStart = end
		}
	}
	return groups
}

// checkFilledNonces requires that each fill is linearizable. senderCalls has consecutive nonces. A fill may give the
// nonce of senderCalls[k] only if all payments before k were sent before its answer, and if none from k on was
// confirmed before it was sent. So a sender with one payment at a time must get exactly the nonce that it signed.
func (e *evidence) checkFilledNonces(verdict *Verdict, senderCalls []*WalletCalls) {
	// validFrom[k] and validUntil[k] bound the time in which the sender's pending nonce can be that of senderCalls[k].
	validFrom, validUntil := make([]time.Duration, len(senderCalls)), make([]time.Duration, len(senderCalls))
	var lastSentAt time.Duration
	for index, calls := range senderCalls {
		validFrom[index] = lastSentAt
		if calls.IsFilled() {
			lastSentAt = max(lastSentAt, e.Payments[calls.Payment].ScheduledAt+calls.FillLatency.Duration())
		} else {
			lastSentAt = forever
		}
	}
	firstConfirmedAt := forever
	for index, calls := range slices.Backward(senderCalls) {
		payment := &e.Payments[calls.Payment]
		if payment.Outcome.IsConfirmed() && e.isFinalAt(payment.Hash, payment.Slot) {
			firstConfirmedAt = min(firstConfirmedAt, payment.AnsweredAt())
		}
		validUntil[index] = firstConfirmedAt
	}
	firstNonce := e.Payments[senderCalls[0].Payment].Nonce
	for index, calls := range senderCalls {
		payment := &e.Payments[calls.Payment]
		sentAt := payment.ScheduledAt + calls.FillSendDelay.Duration()
		answeredAt := payment.ScheduledAt + calls.FillLatency.Duration()
		offset := int(calls.Nonce) - int(firstNonce)
		problem := ""
		switch {
		case calls.Fill != WalletAnswered:
		case offset < 0 || offset <= index && validUntil[offset] < sentAt:
			problem = "which a confirmed payment had used"
		case offset > index || validFrom[offset] > answeredAt:
			problem = "although a lower one had not been sent"
		}
		if problem != "" {
			verdict.addViolation("the fill at %s for %s gave the nonce %d, %s",
				formatTime(sentAt), e.describePayment(payment), calls.Nonce, problem)
		}
	}
}
