package gateway

import (
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxUndecidedRefusalsPerStep keeps a gateway whose view lags from spending its steps on the refusals that wait for the view.
const maxUndecidedRefusalsPerStep = 256

// errProvisionalRefusal replaces the verdict of a leader without a quorum, whose chain may lack the
// payment itself, its predecessors or its funds.
var errProvisionalRefusal = fmt.Errorf("%w: the payment does not fit the chain of a producer that seals without a quorum", chainview.ErrUnavailable)

func (t *tracker) handleRefusal(now monotime.Time, refusal *wire.Refusal) {
	p := t.byHash[refusal.Hash]
	if p == nil || p.stage >= stageInChain {
		return
	}
	if p.isAccepted || refusal.AttemptID == p.getAttemptID() {
		p.unansweredCount = max(p.unansweredCount-1-int(refusal.MergedCount), 0)
	} else if !isPermanent(refusal.Code) {
		// The refused copy was sent for a call that has ended, or by an earlier process.
		return
	}
	// While another copy may still be sequenced, a temporary refusal is no verdict.
	switch {
	case p.stage > stageRefused:
	case isPermanent(refusal.Code) || p.unansweredCount == 0 || p.isAccepted:
		p.refusal = refusal
		t.setStage(now, p, stageRefused)
	case p.stage == stageSent && refusal.Code != wire.RefusalUnavailable && now-p.forwardedAt >= wire.MaxWait:
		// A leader that was lost may have sequenced its copy, and would submit it again. Only a new call can get a verdict.
		t.finishPayment(now, p, chainview.PaymentRecord{}, fmt.Errorf("%w: one copy got no answer, and a later one did not fit the chain", chainview.ErrOutcomeUnknown))
	default:
		// A signature queue sheds only copies that are not parked yet. Any other refusal may be that of the parked copy.
		if p.refusedAt, p.wasShed = now, refusal.Code == wire.RefusalUnavailable; !p.wasShed || refusal.IsEviction {
			t.setParkedTime(p, 0)
		}
	}
}

// getAttemptID returns wire.Submission.AttemptID. The clock of each process has a random origin.
func (p *payment) getAttemptID() uint32 { return uint32(monotime.ToMicroseconds(p.forwardedAt)) }

// isPermanent reports whether a refusal with that code holds in every later state of the chain.
func isPermanent(code wire.RefusalCode) bool {
	return code == wire.RefusalInvalid || code == wire.RefusalNonceTooLow || code == wire.RefusalRejected
}

// resolveRefusals acts on the refusals that the view has confirmed.
func (t *tracker) resolveRefusals(now monotime.Time) {
	var undecided []*payment
	for len(t.refused) > 0 && len(undecided) < maxUndecidedRefusalsPerStep {
		p := t.refused[0]
		if t.refused[0], t.refused = nil, t.refused[1:]; p.stage == stageRefused && !t.tryResolveRefusal(now, p) {
			undecided = append(undecided, p)
		}
	}
	t.refused = append(t.refused, undecided...)
}

// tryResolveRefusal reports whether p may leave t.refused. A payment that is in the chain by
// then has left stageRefused, so what remains is a payment that the window does not hold.
func (t *tracker) tryResolveRefusal(now monotime.Time, p *payment) bool {
	u, at := t.upstream, p.refusal.At
	if !at.IsZero() && !t.replica.Contains(at) {
		return false
	}
	if t.tryHandOff(now, p) {
		return true
	}
	if p.needsIntentLookup() {
		return t.awaitFinalVerdict(now, p)
	}
	if t.needsFinalRefusal(p) {
		t.refusedUntilFinal = append(t.refusedUntilFinal, p)
		return true
	}
	if !at.IsZero() && t.deferRefusal(now, p) {
		return p.stage != stageRefused
	}
	if !at.IsZero() && !p.isAccepted {
		// A client gets a verdict only on a view that a live leader has vouched for since the refusal. While a
		// copy is unanswered, the verdict must also be final, as a void could make room for that copy.
		if t.upstream.requestBarrier(p.changedAt); p.unansweredCount > 0 && at.Sequence > t.replica.View().Final.Sequence {
			return false
		}
		if u.finalBarrier < p.changedAt {
			if u.provisionalBarrier < p.changedAt || u.liveLeader.IsClosed(now) || p.unansweredCount > 0 {
				return false
			}
			t.finishPayment(now, p, chainview.PaymentRecord{}, errProvisionalRefusal)
			return true
		}
		if !t.replica.IsCommitted(at) {
			// The view holds the entry only as part of an uncommitted seal.
			return false
		}
		if !isPermanent(p.refusal.Code) && at.Epoch < t.replica.Committed().Epoch {
			// A leader that resumes from a pause judges on a state that its successor has left behind. The wait for the nonce is over.
			p.parkUntil = now
			t.setStage(now, p, stageQueued)
			return true
		}
		if t.isRevocableCancellation(p) {
			t.refusedUntilFinal = append(t.refusedUntilFinal, p)
			return true
		}
	}
	if p.refusal.Code == wire.RefusalNonceTooLow && t.replica.GetUnindexedHeight() > 0 {
		t.setStage(now, p, stageLookup)
	} else {
		t.applyRefusal(now, p)
	}
	return true
}

// isRevocableCancellation reports whether the refusal of p tells the payer that p can never execute, while the final state does not
// show that yet. A void would free the nonce or drop the rejection notice, and any node may hold a copy of p.
func (t *tracker) isRevocableCancellation(p *payment) bool {
	refusal, final := p.refusal, t.replica.View().Final
	if refusal.At.Sequence <= final.Sequence {
		return false
	}
	if refusal.Code == wire.RefusalNonceTooLow {
		account, err := t.replica.GetAccount(refusal.Sender, final.Position())
		return err != nil || account.Nonce <= p.Nonce
	}
	return refusal.Code == wire.RefusalRejected && t.replica.GetRejection(p.Hash) == ""
}

func (t *tracker) applyRefusal(now monotime.Time, p *payment) {
	refusal := p.refusal
	if !isPermanent(refusal.Code) {
		t.recallAcceptance(p)
	}
	if p.isAccepted && refusal.Code != wire.RefusalInvalid {
		t.scheduleRetry(now, p)
		return
	}
	if t.tryHoldReturned(now, p) {
		return
	}
	var verdict error = &chainview.InvalidPaymentError{
		Message: refusal.Message, IsNonceGap: refusal.Code == wire.RefusalNonceTooHigh, ExpectedNonce: refusal.ExpectedNonce,
		ExecutedHash: rule.ParseExecutedHash(refusal.Message),
	}
	if refusal.Code == wire.RefusalUnavailable {
		verdict = fmt.Errorf("%w: %s", chainview.ErrUnavailable, refusal.Message)
	}
	// A temporary refusal is no verdict on a call that began after the copy was sent. That call gets a copy with its own wait.
	p.parkUntil = 0
	p.waiters = slices.DeleteFunc(p.waiters, func(w waiter) bool {
		if !isPermanent(refusal.Code) && w.startedAt > p.forwardedAt {
			p.parkUntil = max(p.parkUntil, w.getParkingDeadline())
			return false
		}
		if refusal.Code == wire.RefusalUnavailable || refusal.Code == wire.RefusalNonceTooHigh && now < t.overloadedUntil {
			w.response.recordRefusal(now)
		}
		if refusal.Code == wire.RefusalInsufficientFunds && t.mayHavePassedRefusedCall(p, w) {
			t.completeCall(w.Submission, chainview.PaymentRecord{}, chainview.ErrUnfundedInOverload)
		} else {
			t.completeCall(w.Submission, chainview.PaymentRecord{}, verdict)
		}
		return true
	})
	if p.refusal, p.forwardedAt = nil, 0; len(p.waiters) > 0 {
		t.setStage(now, p, stageQueued)
	} else {
		t.setStage(now, p, stageDone)
	}
}
