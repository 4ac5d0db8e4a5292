package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// maxChainTimeLag exceeds the longest block interval.
const maxChainTimeLag = 15 * time.Second

// Result says what has become of a signed envelope. Exactly one of IsPaid, MayExecute and IsSafeToSignAgain is set.
type Result struct {
	// IsPaid means that the payment is preconfirmed or final.
	IsPaid  bool
	Receipt *Receipt
	// MayExecute means that the signed bytes are still valid, also if they were refused: funds can arrive, and an
	// account can be unfrozen. Send them again, or call ResolveEnvelope. Sign no other payment for the same debt,
	// except one with the same NonceKey and Nonce.
	MayExecute bool
	// IsSafeToSignAgain means that the payment has not executed and never will, with any sponsor or signature. If you
	// have signed several envelopes with one nonce, another may have paid the debt, so resolve each of them.
	IsSafeToSignAgain bool
	// Err is nil only if IsPaid is set. It is the *Error of a node's refusal, or wraps ErrRejected or
	// ErrOutcomeUnknown.
	Err error
}

func newOpenResult(signed *SignedEnvelope, cause error) Result {
	return Result{MayExecute: true, Err: fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, signed.hash, cause)}
}

// SendEnvelope sends signed until it is preconfirmed or final, or is refused, or ctx ends. It is safe to call again,
// also in another process and after the expiry: a payment that has executed gives its receipt.
func (c *Client) SendEnvelope(ctx context.Context, signed *SignedEnvelope) Result {
	result := c.repeatEnvelope(ctx, signed)
	if !isPermanentRefusal(result.Err) {
		return result
	}
	// The gateway may be on a chain that a restore has replaced.
	view, err := c.WaitForFinalView(ctx)
	if err != nil {
		return newOpenResult(signed, fmt.Errorf("%s; and no final block confirmed that: %w", result.Err.Error(), err))
	}
	settled, err := view.findSettlement(ctx, signed)
	if err != nil {
		return newOpenResult(signed, fmt.Errorf("%s; and the check of that failed: %w", result.Err.Error(), err))
	}
	if settled == nil {
		return result
	}
	if settled.IsSafeToSignAgain {
		settled.Err = result.Err
	}
	return *settled
}

// ResolveEnvelope waits, without sending signed, until the payment is final or can never execute. After a refusal that
// takes until ValidBefore, or until another payment uses the nonce. The Result has MayExecute if ctx ends first.
// It also serves a sender who has only its own signature of a sponsored envelope.
func (c *Client) ResolveEnvelope(ctx context.Context, signed *SignedEnvelope) Result {
	view, err := c.WaitForFinalView(ctx)
	for ; err == nil; view, err = view.waitForNext(ctx) {
		var settled *Result
		settled, err = view.findSettlement(ctx, signed)
		if settled != nil {
			return *settled
		}
		if errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrUnauthorized) ||
			errors.Is(err, ErrPaymentTypesInactive) {
			break
		}
	}
	return newOpenResult(signed, err)
}

// repeatEnvelope returns a Result that has IsPaid or MayExecute.
func (c *Client) repeatEnvelope(ctx context.Context, signed *SignedEnvelope) Result {
	var lastError error
	var refusals refusalCounter
	startTime := time.Now()
	for failureCount := 0; ; failureCount++ {
		attempt := c.attemptSend(ctx, []signedPayment{signed})[0]
		switch denial := refusals.countAttempt(c, attempt.err); {
		case attempt.err == nil:
			c.completePrunedReceipt(ctx, attempt.receipt, signed.hash)
			return Result{IsPaid: true, Receipt: attempt.receipt}
		case denial != nil:
			return newOpenResult(signed, denial)
		case signed.isAheadOfChainTime(attempt.err) && time.Since(startTime) < maxChainTimeLag:
			lastError = attempt.err
		case isDefinite(attempt.err) || errors.Is(attempt.err, ErrOutcomeUnknown):
			c.learnBaseFee(attempt.err)
			return Result{MayExecute: true, Err: attempt.err}
		case ctx.Err() == nil:
			lastError = attempt.err
		}
		if ctxtime.Sleep(ctx, computeResendDelay(failureCount, attempt.err)) != nil {
			return newOpenResult(signed, describeCancellation(ctx, lastError))
		}
	}
}

// completePrunedReceipt gives a receipt without a hash the one that was sent, if the pruned index has that one too.
func (c *Client) completePrunedReceipt(ctx context.Context, receipt *Receipt, sentHash common.Hash) {
	if receipt.Hash != (common.Hash{}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*c.options.AttemptTimeout)
	defer cancel()
	status, err := c.GetPaymentStatus(ctx, sentHash)
	if errors.Is(err, ErrPaymentPruned) || err == nil && status.Status == StatusFinal {
		receipt.Hash = sentHash
	}
}

// isAheadOfChainTime reports whether refusal calls the envelope not yet valid although it is by the local clock. The
// timestamp of the open block is up to a block interval behind that.
func (e *SignedEnvelope) isAheadOfChainTime(refusal error) bool {
	if getCode(refusal) != CodeInvalidPayment || !strings.HasPrefix(refusal.Error(), rule.ErrNotYetValid.Error()) {
		return false
	}
	now := convertBound(time.Now())
	isTooLong := e.content.HasExpiringNonce() && e.content.ValidBefore > now+envelope.MaxExpiringNonceSeconds
	return e.content.ValidAfter <= now && !isTooLong
}

// isPermanentRefusal reports whether a node says that the bytes that it refused can never execute.
func isPermanentRefusal(err error) bool {
	if getCode(err) != CodeInvalidPayment {
		return false
	}
	message := err.Error()
	return isNonceTooLow(err) || strings.HasPrefix(message, rule.ErrExpired.Error()) ||
		strings.Contains(message, rule.ErrRejected.Error())
}

// findSettlement returns the Result of signed that holds from the view's block on, or nil while it may execute.
func (v *FinalView) findSettlement(ctx context.Context, signed *SignedEnvelope) (*Result, error) {
	content := signed.content
	var reason error
	if content.ValidBefore != 0 && uint64(v.block.Timestamp) >= content.ValidBefore {
		reason = rule.ErrExpired
	} else if !content.HasExpiringNonce() {
		account, err := v.readSequence(ctx, signed.sender, content.NonceKey.ToBig())
		if err != nil {
			return nil, err
		}
		v = account.FinalView
		if account.nonce > content.Nonce {
			reason = rule.ErrNonceTooLow
		}
	}
	if reason == nil {
		return v.lookUpAnyHash(ctx, signed)
	}
	// The bytes can no longer execute, so a send only asks. Unlike a status, it finds the payment under any hash.
	// A node gives a permanent refusal only once its own final block shows the reason.
	question, err := signed.completeSignatures()
	if err != nil {
		return nil, err
	}
	for failureCount := 0; ; failureCount++ {
		result := v.client.repeatEnvelope(ctx, question)
		switch {
		case result.IsPaid && result.Receipt.Confirmation == StatusFinal:
			return &result, nil
		case errors.Is(result.Err, ErrOutcomeUnknown):
			return nil, result.Err
		case isPermanentRefusal(result.Err):
			return v.confirmCancellation(ctx, signed, result.Err)
		}
		missing := fmt.Errorf("block %d gives the refusal \"%w\", and the gateway does not", v.BlockNumber(), reason)
		if err := v.client.waitAfterMissingAnswer(ctx, failureCount, missing); err != nil {
			return nil, err
		}
	}
}

// completeSignatures adds a sponsor without funds to an envelope that awaits one, so that a node reads it.
func (e *SignedEnvelope) completeSignatures() (*SignedEnvelope, error) {
	if !e.content.IsSponsored || len(e.content.FeePayerSignature) > 0 {
		return e, nil
	}
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	return e.Sponsor(key, e.content.ChainID)
}

// lookUpAnyHash is lookUpHash, and may also find the payment with another hash. A private node hides that from a caller
// without the sender's token, so a nil result says nothing.
func (v *FinalView) lookUpAnyHash(ctx context.Context, signed *SignedEnvelope) (*Result, error) {
	settled, err := v.lookUpHash(ctx, signed)
	if settled != nil || err != nil {
		return settled, err
	}
	intentID := envelope.ComputeIntentID(signed.content.ComputeSenderDigest(), signed.sender)
	status, err := v.getPaymentStatus(ctx, intentID)
	if err == nil && status.Status == StatusFinal {
		return newFinalResult(status.ExecutedHash, status.Position), nil
	}
	return nil, context.Cause(ctx)
}

// lookUpHash returns nil unless the status of the hash of signed settles the payment.
func (v *FinalView) lookUpHash(ctx context.Context, signed *SignedEnvelope) (*Result, error) {
	status, err := v.getPaymentStatus(ctx, signed.hash)
	switch {
	case errors.Is(err, ErrPaymentPruned):
		return newFinalResult(signed.hash, Position{}), nil
	case err != nil:
		return nil, err
	case status.Status == StatusFinal:
		return newFinalResult(signed.hash, status.Position), nil
	case status.ExecutedHash != common.Hash{}:
		return newFinalResult(status.ExecutedHash, Position{}), nil
	case status.Status == StatusRejected:
		// A rejection bans every hash of the intent.
		return &Result{IsSafeToSignAgain: true, Err: fmt.Errorf("%w: %s", ErrRejected, status.Reason)}, nil
	}
	return nil, nil
}

// confirmCancellation checks a permanent refusal against the status on the view's chain.
func (v *FinalView) confirmCancellation(ctx context.Context, signed *SignedEnvelope, refusal error) (*Result, error) {
	settled, err := v.lookUpHash(ctx, signed)
	if settled != nil || err != nil {
		return settled, err
	}
	return &Result{IsSafeToSignAgain: true, Err: refusal}, nil
}

func newFinalResult(hash common.Hash, position Position) *Result {
	return &Result{IsPaid: true, Receipt: &Receipt{Hash: hash, Confirmation: StatusFinal, Position: position}}
}
