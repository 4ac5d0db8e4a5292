package gateway

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A light gateway runs the same machine on excerpts: it gets every entry's header, but only its own payments, and has
// no accounts. Its proofs of freshness, its certificates and its reverts therefore follow the same rules.
//
// Its record of a payment is no answer to a read. It lacks the notices of the blocks that it has skipped, and it derives
// no voids from a mark, because a slot outside its excerpts may hold another node's copy of the same payment.
//
// It cannot see a copy of a payment that another node has submitted. So after a refusal for a used nonce, it ends the
// calls with a chainview.NeedsReplicaError, and the API repeats them on a full gateway.
// So it does for a payment that it cannot submit for lack of a quorum, because that one may have been accepted before.

var errNeedsLedger = &chainview.NeedsReplicaError{
	Fallback: fmt.Errorf("%w: only a gateway with a ledger can answer this call", chainview.ErrOutcomeUnknown),
}

// isLight reports whether the view has only this node's payments.
func (n *localNode) isLight() bool { return n.replica.IsLight() }

// tryHandOff ends the calls of p if only a full gateway can judge its refusal, and reports whether it has.
func (t *tracker) tryHandOff(now monotime.Time, p *payment) bool {
	// An unanswered copy may have been sequenced, and a full gateway would then mark the original call as a repeat.
	if !t.isLight() || p.isAccepted || p.unansweredCount > 0 || p.refusal.Code != wire.RefusalNonceTooLow {
		return false
	}
	// The replica may answer with a preconfirmation, which a node that cannot reach the log must not give.
	if !t.upstream.getProofs().Evaluate(now).Preconfirming {
		return false
	}
	t.finishPayment(now, p, chainview.PaymentRecord{}, errNeedsLedger)
	return true
}

// needsFinalRefusal reports whether the refusal of p for a used nonce must wait for the next final block. A light
// gateway finds the copy of another node only in the history.
func (t *tracker) needsFinalRefusal(p *payment) bool {
	isFinal := p.refusal.At.Sequence <= t.replica.View().Final.Sequence
	return t.isLight() && p.refusal.Code == wire.RefusalNonceTooLow && !isFinal
}

// awaitFinalRejection takes an accepted payment of stageRetry, and reports whether the leader has refused it for its
// rejection notice. It then ends the payment once the refusal's position is final. A light gateway that has installed a
// snapshot header lacks all earlier notices, so it may never see that one.
func (t *tracker) awaitFinalRejection(now monotime.Time, p *payment) bool {
	refusal := p.refusal
	if !t.isLight() || refusal.Code != wire.RefusalRejected || !t.replica.Contains(refusal.At) {
		return false
	}
	if refusal.At.Sequence <= t.replica.View().Final.Sequence {
		t.finishPayment(now, p, chainview.PaymentRecord{}, chainview.NewInvalidPaymentError(refusal.Message))
	}
	return true
}
