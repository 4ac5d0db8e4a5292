package gateway

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A leader refuses an envelope with wire.RefusalNonceTooLow if its nonce is used or it has expired. Either tells the
// payer to sign again, which is safe only if no hash of the same intent has executed or ever will. So:
//
//  1. awaitFinalVerdict waits until the reason holds in the final chain. Then no hash of the intent can execute.
//  2. startIntentLookup searches the view and the history for the intent ID.
//  3. The payment itself gives the original outcome. Another hash is named in the refusal, and in a rejection notice.

// needsIntentLookup reports whether p has such a refusal.
func (p *payment) needsIntentLookup() bool {
	return p.refusal != nil && p.refusal.Code == wire.RefusalNonceTooLow && p.IsEnvelope()
}

// awaitFinalVerdict moves p to stageLookup once its refusal holds in the final chain. The view holds the refusal's
// position. The result is that of tryResolveRefusal.
func (t *tracker) awaitFinalVerdict(now monotime.Time, p *payment) bool {
	at, final := p.refusal.At, t.replica.View().Final
	switch {
	case at.Sequence <= final.Sequence && final.Seal().Header.Time >= p.refusal.ValidBefore:
		t.setStage(now, p, stageLookup)
	case at.Block < final.Block:
		// The leader judged by the timestamp of a block that it never wrote, and a successor's clock is earlier.
		t.setStage(now, p, stageQueued)
	default:
		t.refusedUntilFinal = append(t.refusedUntilFinal, p)
	}
	return true
}

func (t *tracker) startIntentLookup(now monotime.Time, p *payment) {
	content, err := p.GetEnvelope()
	if err != nil {
		invariant.Fail("the leader has judged envelope %s, which does not decode: %v", p.Hash, err)
	}
	intentID := envelope.ComputeIntentID(content.ComputeSenderDigest(), p.refusal.Sender)
	if slot, isFound := t.replica.FindSlot(intentID); isFound {
		if executed := chain.FindPayment(t.replica.View().GetEntries(slot.Block), slot); executed.IsNamedBy(intentID) {
			record, _ := t.replica.GetPayment(executed.Hash, false)
			t.handleLookup(now, p.Hash, &record, nil)
			return
		}
	}
	if t.replica.GetUnindexedHeight() == 0 {
		t.handleLookup(now, p.Hash, nil, nil)
		return
	}
	t.intentLookups[intentID] = append(t.intentLookups[intentID], p.Hash)
	t.environment.RequestLookup(intentID, t.replica.GetUnindexedHeight())
}

// takeLookupSubject returns the hash of the payment that a lookup of key was for. All lookups of one intent ID have
// the same answer, so their order does not matter.
func (t *tracker) takeLookupSubject(key common.Hash) common.Hash {
	hashes := t.intentLookups[key]
	switch len(hashes) {
	case 0:
		return key
	case 1:
		delete(t.intentLookups, key)
	default:
		t.intentLookups[key] = hashes[1:]
	}
	return hashes[0]
}

// recordOtherHash takes the final payment that has executed the intent of p.
func (p *payment) recordOtherHash(executed *chain.Payment) {
	p.executedHash = new(executed.Hash)
	if p.refusal != nil {
		refusal := *p.refusal
		refusal.Message = rule.NewDuplicateIntentError(executed.Hash).Error()
		p.refusal = &refusal
	}
}

// describeUsedNonce returns the verdict on an accepted payment whose nonce another one has used, or that has expired.
func (p *payment) describeUsedNonce() error {
	if p.needsIntentLookup() {
		return chainview.NewInvalidPaymentError(p.refusal.Message)
	}
	return chainview.NewInvalidPaymentError(rule.ErrNonceTooLow.Error())
}
