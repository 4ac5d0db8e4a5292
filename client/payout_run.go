package client

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	maxConcurrentLookups = 32
	// maxFinalityWaitIntervals bounds the wait of one round for its confirmed payments. The next
	// round sends them again, which reveals a void that ended in a rejection.
	maxFinalityWaitIntervals = 3
)

// payoutRun is one call of RunPayouts. It repeats a round until every payout is resolved:
//
//  1. Read the payer's final nonce. Each payment below it is final, or can never be executed. Ask which.
//  2. Sign a payment for each payout that has none that can still be executed, and write the journal.
//  3. Send the payments from the final nonce on, in order, and wait until they are final.
//
// Two invariants make every payout execute at most once. A payment is durable in the journal before it
// is sent. It is replaced only if it is rejected, or if a final block has given its nonce to another payment.
//
// A refusal alone never replaces a payment, because its bytes stay valid: funds can arrive, and the
// payment that took its nonce can be voided. Nor does a run cancel payments, as a Wallet does, so a
// refusal that it cannot resolve ends the run, and the next run continues there. The exception is a payment
// from before a raise of the base fee, which no operator could make valid again.
type payoutRun struct {
	client  *Client
	key     *ecdsa.PrivateKey
	payer   common.Address
	genesis *chain.Genesis
	file    *journalFile
	payouts []*payoutState
	// isDurable is false at first even for a stored journal: its writer may have been killed before the sync.
	isDurable bool
}

type payoutState struct {
	journalRecord
	transfer       Transfer
	wasPaidEarlier bool
	// isDead is set if Transaction can never be executed.
	isDead bool
	// err is set if the outcome of Transaction can never be known.
	err error
}

func (p *payoutState) isUnresolved() bool { return !p.IsPaid && p.err == nil }

func (p *payoutState) needsSignature() bool { return p.Transaction == nil || p.isDead }

// selectPayouts returns the unresolved payouts that match.
func (r *payoutRun) selectPayouts(isMatch func(*payoutState) bool) []*payoutState {
	return slices.DeleteFunc(slices.Clone(r.payouts), func(payout *payoutState) bool { return !payout.isUnresolved() || !isMatch(payout) })
}

func (r *payoutRun) payAll(ctx context.Context) error {
	var err, lastError error
	for failureCount := 0; err == nil && slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved); {
		var obstacle error
		if obstacle, err = r.runRound(ctx); obstacle == nil {
			failureCount = 0
		} else if ctx.Err() == nil {
			lastError = obstacle
			failureCount++
		}
		if err == nil && ctxtime.Sleep(ctx, computeRetryDelay(failureCount)) != nil {
			err = describeCancellation(ctx, lastError)
		}
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: run again with the same journal: %w", ErrOutcomeUnknown, err)
	}
	if index := slices.IndexFunc(r.payouts, func(payout *payoutState) bool { return payout.err != nil }); err == nil && index >= 0 {
		err = fmt.Errorf("payout %q: %w", r.payouts[index].ID, r.payouts[index].err)
	}
	if r.isDurable {
		err = errors.Join(err, r.writeJournal())
	}
	return err
}

// runRound returns in obstacle why it stopped sending, if a later round may get further.
func (r *payoutRun) runRound(ctx context.Context) (obstacle, err error) {
	finalNonce, err := r.getFinalNonce(ctx)
	if err != nil {
		return nil, err
	}
	passed := r.selectPayouts(func(payout *payoutState) bool {
		return !payout.needsSignature() && payout.Transaction.Nonce() < finalNonce
	})
	if err := r.lookUpOutcomes(ctx, passed, finalNonce); err != nil {
		return nil, err
	}
	if err := r.signPayments(finalNonce, r.client.getGasPrice(ctx, r.genesis)); err != nil {
		return nil, err
	}
	if !r.isDurable {
		if err := r.writeJournal(); err != nil {
			return nil, err
		}
	}
	unsent := r.selectPayouts(func(payout *payoutState) bool { return payout.Transaction.Nonce() >= finalNonce })
	slices.SortFunc(unsent, func(a, b *payoutState) int { return cmp.Compare(a.Transaction.Nonce(), b.Transaction.Nonce()) })
	if len(unsent) == 0 {
		return errors.New("the outcomes of some payments are not final yet"), nil
	}
	blocked, refusal := r.sendPayments(ctx, unsent)
	switch {
	case blocked == nil:
		return nil, r.waitForFinalNonce(ctx, unsent[len(unsent)-1].Transaction.Nonce()+1)
	case !isDefinite(refusal) || getCode(refusal) == CodeNonceGap:
		return refusal, nil
	}
	if err := r.lookUpOutcomes(ctx, []*payoutState{blocked}, finalNonce); err != nil || blocked.isDead || blocked.IsPaid {
		return refusal, err
	}
	if r.client.expireGasPrice(refusal) {
		return refusal, r.cancelUnderpriced(ctx, unsent[slices.Index(unsent, blocked):])
	}
	// The refusal is only quoted, because an *Error would invite the caller to pay in another way.
	return nil, fmt.Errorf("payout %q was refused, and later ones wait for it; remove the cause and run again with the same journal: %s", blocked.ID, refusal.Error())
}

// cancelUnderpriced spends the nonces of the first of payouts that do not cover the gas price on transfers of zero.
// Once those are final, a later round replaces the payments.
func (r *payoutRun) cancelUnderpriced(ctx context.Context, payouts []*payoutState) error {
	gasPrice := r.client.getGasPrice(ctx, r.genesis)
	var cancellations []*types.Transaction
	for _, payout := range payouts[:min(len(payouts), maxRequestPayments)] {
		if payout.Transaction.GasFeeCap().Uint64() >= gasPrice {
			break
		}
		cancellation, err := signTransfer(r.key, r.genesis, gasPrice, payout.Transaction.Nonce(), Transfer{To: r.payer, Value: new(big.Int)})
		if err != nil {
			return err
		}
		cancellations = append(cancellations, cancellation)
	}
	if len(cancellations) == 0 {
		return nil
	}
	if refusal := r.client.attemptSend(ctx, cancellations)[0].err; refusal != nil && isDefinite(refusal) && !isNonceTooLow(refusal) {
		return fmt.Errorf("payout %q was signed for a lower base fee, and its cancellation was refused: %s", payouts[0].ID, refusal.Error())
	}
	return r.waitForFinalNonce(ctx, cancellations[len(cancellations)-1].Nonce()+1)
}

func (r *payoutRun) getFinalNonce(ctx context.Context) (uint64, error) {
	var nonce hexutil.Uint64
	err := r.client.Call(ctx, &nonce, "eth_getTransactionCount", r.payer, "finalized")
	return uint64(nonce), err
}

// waitForFinalNonce also returns nil after maxFinalityWaitIntervals.
func (r *payoutRun) waitForFinalNonce(ctx context.Context, expectedNonce uint64) error {
	for deadline := time.Now().Add(maxFinalityWaitIntervals * r.genesis.Interval()); time.Now().Before(deadline); _ = ctxtime.Sleep(ctx, finalityPollInterval) {
		if nonce, err := r.getFinalNonce(ctx); err != nil || nonce >= expectedNonce {
			return err
		}
	}
	return nil
}

// lookUpOutcomes marks each payout whose payment has a permanent outcome. finalNonce was read before
// the call, and an answer of unknown reflects all that any node had shown before it was requested.
func (r *payoutRun) lookUpOutcomes(ctx context.Context, payouts []*payoutState, finalNonce uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, payout := range payouts {
		group.Go(func() error {
			isNoncePassed := payout.Transaction.Nonce() < finalNonce
			switch status, err := r.client.GetPaymentStatus(ctx, payout.Transaction.Hash()); {
			case errors.Is(err, ErrPaymentPruned):
				payout.IsPaid = true
			case errors.Is(err, ErrOutcomeUnknown):
				if isNoncePassed {
					payout.err = err
				}
			case err != nil:
				return err
			case status.Status == StatusFinal:
				payout.IsPaid, payout.Position = true, status.Position
			case status.Status == StatusRejected:
				payout.isDead = true
			case status.Status == StatusUnknown:
				payout.isDead = status.HasQuorum && isNoncePassed
			}
			return nil
		})
	}
	return group.Wait()
}

// signPayments gives the payouts that need a payment the lowest nonces from finalNonce on that no other
// payout holds. Nonces that are accepted but not final could still be freed, which would leave a gap.
func (r *payoutRun) signPayments(finalNonce, gasPrice uint64) error {
	isHeld := map[uint64]bool{}
	for _, payout := range r.payouts {
		if !payout.needsSignature() {
			isHeld[payout.Transaction.Nonce()] = true
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	nextNonce := finalNonce
	for _, payout := range r.selectPayouts((*payoutState).needsSignature) {
		for isHeld[nextNonce] {
			nextNonce++
		}
		nonce := nextNonce
		nextNonce, r.isDurable = nonce+1, false
		group.Go(func() error {
			signed, err := signTransfer(r.key, r.genesis, gasPrice, nonce, payout.transfer)
			if err != nil {
				return err
			}
			if payout.Transaction != nil {
				payout.Replaced = append(payout.Replaced, payout.Transaction.Hash())
			}
			payout.Transaction, payout.isDead = signed, false
			return nil
		})
	}
	return group.Wait()
}

func (r *payoutRun) writeJournal() error {
	contents := &journalContents{GenesisHash: r.genesis.ComputeHash(), Payer: r.payer}
	for _, payout := range r.payouts {
		contents.Records = append(contents.Records, &payout.journalRecord)
	}
	err := r.file.write(contents)
	if r.isDurable = err == nil; err != nil {
		return fmt.Errorf("write the payout journal: %w", err)
	}
	return nil
}

// sendPayments sends payouts in order, up to the first whose nonce the chain does not pass.
func (r *payoutRun) sendPayments(ctx context.Context, payouts []*payoutState) (blocked *payoutState, refusal error) {
	for len(payouts) > 0 {
		var transactions []*types.Transaction
		for byteCount := uint64(0); len(transactions) < min(len(payouts), maxRequestPayments) && byteCount < maxRequestBytes; {
			next := payouts[len(transactions)].Transaction
			transactions, byteCount = append(transactions, next), byteCount+next.Size()
		}
		for index, result := range r.client.attemptSend(ctx, transactions) {
			if result.err != nil && !isNonceTooLow(result.err) && !errors.Is(result.err, ErrOutcomeUnknown) {
				return payouts[index], result.err
			}
		}
		payouts = payouts[len(transactions):]
	}
	return nil, nil
}
