package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	maxConcurrentLookups = 32
	// maxSendAttempts bounds the failed requests in a row of one round. With only one, a round-robin balancer
	// could pass the request of every round to the same unavailable gateway.
	maxSendAttempts = 6
	// maxFinalityWaitBlocks bounds the wait of one round for its confirmed payments. The next
	// round sends them again, which reveals a void that ended in a rejection.
	maxFinalityWaitBlocks = 3
)

// payoutRun is one call of RunPayouts. It repeats a round until every payout is resolved:
//
//  1. Read the payer's nonce after a new final block. Each payment below it is final, or can never be executed. Ask
//     which, and take only answers that cover that block.
//  2. Sign a payment for each payout that has none that can still be executed, and write the journal. That waits
//     while the final nonce belongs to a signed payment (see payout_reservation.go).
//  3. Send the payments from the final nonce on, in order, and wait until they are final.
//
// Two invariants make every payout execute at most once. A payment is durable in the journal before it
// is sent. Once sent, it is replaced only if it is rejected, or if a final block has given its nonce to another payment.
//
// A refusal alone never replaces a payment, because its bytes stay valid: funds can arrive, and the
// payment that took its nonce can be voided. Nor does a run cancel payments, as a Wallet does, so a
// refusal that it cannot resolve ends the run, and the next run continues there. The exception is a payment
// from before a raise of the base fee, which no operator could make valid again.
type payoutRun struct {
	client  *Client
	key     *accountKey
	payer   common.Address
	genesis *chain.Genesis
	file    *journalFile
	payouts []*payoutState
	// view is the final block that all conclusions refer to. It only advances, along one chain.
	view *accountView
	// tag marks the payments of this journal and of its copies. It is 0 for a journal whose payments have none.
	tag uint64
	// hasStoredPayments is set once the journal has payments, so that a copy of it may exist.
	hasStoredPayments bool
	// accountedNonce is the lowest nonce that a payment of a newer copy may have.
	accountedNonce uint64
	// firstNonce is the lowest nonce that a payment of any copy may have.
	firstNonce uint64
	// accountedBlock is a final block of the chain on which the stored journal was valid, or nil.
	accountedBlock *blockHeader
	// mayBeRestored is set while the chain is not known to have accountedBlock (see payout_restore.go).
	mayBeRestored bool
	// reservedUntil follows the greatest nonce that another copy has reserved.
	reservedUntil uint64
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

func (p *payoutState) replaceTransaction(replacement *types.Transaction) {
	if p.Transaction != nil {
		p.Replaced = append(p.Replaced, p.Transaction.Hash())
	}
	p.Transaction, p.Prerequisite, p.isDead = replacement, common.Hash{}, false
}

// selectPayouts returns the unresolved payouts that match.
func (r *payoutRun) selectPayouts(isMatch func(*payoutState) bool) []*payoutState {
	return slices.DeleteFunc(slices.Clone(r.payouts), func(payout *payoutState) bool { return !payout.isUnresolved() || !isMatch(payout) })
}

func (r *payoutRun) payAll(ctx context.Context) error {
	var err, lastObstacle error
	for err == nil && slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
		var obstacle error
		if obstacle, err = r.runRound(ctx); ctx.Err() == nil {
			lastObstacle = obstacle
		}
		if err == nil && obstacle != nil {
			err = r.advanceView(ctx)
		}
		if err == nil {
			err = r.resolveUsedNonces(ctx)
		}
	}
	if err != nil && ctx.Err() != nil && lastObstacle != nil {
		err = fmt.Errorf("%w; the last send failed with: %s", err, lastObstacle.Error())
	}
	err = markInterruption(ctx, err)
	if index := slices.IndexFunc(r.payouts, func(payout *payoutState) bool { return payout.err != nil }); err == nil && index >= 0 {
		err = fmt.Errorf("payout %q: %w", r.payouts[index].ID, r.payouts[index].err)
	}
	if r.isDurable || err == nil && len(r.payouts) > 0 {
		err = errors.Join(err, r.writeJournal())
	}
	return err
}

// markInterruption adds ErrOutcomeUnknown to the error of a run whose context has ended.
func markInterruption(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: run again with the same journal: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// runRound does steps 2 and 3. It returns in obstacle why it stopped sending, if a later round may get further.
func (r *payoutRun) runRound(ctx context.Context) (obstacle, err error) {
	if err := r.signBatch(r.client.getGasPrice(ctx, r.genesis)); err != nil {
		return nil, err
	}
	if !r.isDurable {
		if err := r.writeJournal(); err != nil {
			return nil, err
		}
	}
	unsent := r.listSendablePayouts()
	if len(unsent) == 0 {
		return r.passReservedNonces(ctx)
	}
	transactions := make([]*types.Transaction, len(unsent))
	for index, payout := range unsent {
		transactions[index] = payout.Transaction
	}
	sentCount, refusal := r.sendPayments(ctx, transactions)
	switch {
	case refusal == nil:
		return nil, r.waitForFinalNonce(ctx, transactions[sentCount-1].Nonce()+1)
	case !isDefinite(refusal) || getCode(refusal) == CodeNonceGap:
		return refusal, nil
	}
	blocked := unsent[sentCount]
	// The view must be later than a rejection that caused the refusal.
	if err := r.advanceView(ctx); err != nil {
		return nil, err
	}
	if err := r.lookUpOutcomes(ctx, []*payoutState{blocked}); err != nil || blocked.isDead || !blocked.isUnresolved() {
		return nil, err
	}
	if r.client.learnBaseFee(refusal) {
		return r.cancelUnderpriced(ctx, transactions[sentCount:])
	}
	// The refusal is only quoted, because an *Error would invite the caller to pay in another way.
	return nil, fmt.Errorf("payout %q was refused, and later ones wait for it; remove the cause and run again with the same journal: %s", blocked.ID, refusal.Error())
}

// cancelUnderpriced sends transactions, with a transfer of zero in place of each that does not cover the gas price.
// Once those are final, a later round replaces the payments. Its results are those of runRound.
func (r *payoutRun) cancelUnderpriced(ctx context.Context, transactions []*types.Transaction) (obstacle, err error) {
	gasPrice := r.client.getGasPrice(ctx, r.genesis)
	for index, transaction := range transactions {
		if transaction.GasFeeCapIntCmp(new(big.Int).SetUint64(gasPrice)) < 0 {
			if transactions[index], err = r.signCancellation(gasPrice, transaction.Nonce()); err != nil {
				return nil, err
			}
		}
	}
	return r.sendCancellations(ctx, transactions, "was signed for a lower base fee")
}

// sendCancellations sends transactions, of which the first is a cancellation for reason. Its results are those of runRound.
func (r *payoutRun) sendCancellations(ctx context.Context, transactions []*types.Transaction, reason string) (obstacle, err error) {
	switch sentCount, refusal := r.sendPayments(ctx, transactions); {
	case sentCount > 0:
		return nil, r.waitForFinalNonce(ctx, transactions[sentCount-1].Nonce()+1)
	case !isDefinite(refusal) || getCode(refusal) == CodeNonceGap || r.client.learnBaseFee(refusal):
		return refusal, nil
	default:
		return nil, fmt.Errorf("the payment with nonce %d %s, and its cancellation was refused: %s", transactions[0].Nonce(), reason, refusal.Error())
	}
}

func (r *payoutRun) advanceView(ctx context.Context) error {
	next, err := r.view.waitForNextAccountView(ctx)
	if err == nil {
		r.view = next
	}
	return err
}

func (r *payoutRun) getPendingNonce(ctx context.Context) (uint64, error) {
	var nonce hexutil.Uint64
	err := r.view.Call(ctx, &nonce, "eth_getTransactionCount", r.payer, "pending")
	return uint64(nonce), quoteError(err)
}

// waitForFinalNonce advances the view by at least one block. It also returns nil after maxFinalityWaitBlocks.
func (r *payoutRun) waitForFinalNonce(ctx context.Context, expectedNonce uint64) error {
	for range maxFinalityWaitBlocks {
		if err := r.advanceView(ctx); err != nil || r.view.nonce >= expectedNonce {
			return err
		}
	}
	return nil
}

// resolveUsedNonces is step 1. If it succeeds, a payout that needs a signature has no payment on the chain.
func (r *payoutRun) resolveUsedNonces(ctx context.Context) error {
	if err := r.lookUpUsedNonces(ctx); err != nil || !r.hasStoredPayments || !r.mayBeRestored && len(r.selectPayouts((*payoutState).needsSignature)) == 0 {
		return err
	}
	if err := r.accountForUnknownPayments(ctx); err != nil || !r.mayBeRestored {
		return err
	}
	return r.checkStoredPayments()
}

func (r *payoutRun) lookUpUsedNonces(ctx context.Context) error {
	return r.lookUpOutcomes(ctx, r.selectPayouts(func(payout *payoutState) bool {
		return !payout.needsSignature() && payout.Transaction.Nonce() < r.view.nonce
	}))
}

// lookUpOutcomes marks each payout whose payment has a permanent outcome.
func (r *payoutRun) lookUpOutcomes(ctx context.Context, payouts []*payoutState) error {
	defer r.resolvePrerequisites()
	return runLookups(ctx, payouts, func(ctx context.Context, payout *payoutState) error {
		outcome, err := r.view.getOutcome(ctx, payout.Transaction)
		payout.IsPaid, payout.Position, payout.isDead, payout.err = outcome.isFinal, outcome.position, outcome.isDead, outcome.undecidable
		return err
	})
}

// runLookups calls lookUp for each element concurrently, and returns the first error.
func runLookups[Element any](ctx context.Context, elements []Element, lookUp func(context.Context, Element) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, element := range elements {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return lookUp(ctx, element)
		})
	}
	return group.Wait()
}

func (r *payoutRun) writeJournal() error {
	contents := &journalContents{GenesisHash: r.genesis.ComputeHash(), Payer: r.payer, FirstNonce: &r.firstNonce, AccountedNonce: &r.accountedNonce, ReservedUntil: r.reservedUntil}
	if contents.AccountedBlock = &r.view.block; r.mayBeRestored {
		// That is nil unless this run had nothing to pay. The next run may reach the block that this one could not.
		contents.AccountedBlock = r.accountedBlock
	}
	for _, payout := range r.payouts {
		if payout.Transaction != nil {
			contents.Records = append(contents.Records, &payout.journalRecord)
		}
	}
	err := r.file.write(contents)
	if r.isDurable = err == nil; err != nil {
		return fmt.Errorf("write the payout journal: %w", err)
	}
	return nil
}

// sendPayments sends transactions in order, up to the first whose nonce the chain does not pass.
func (r *payoutRun) sendPayments(ctx context.Context, transactions []*types.Transaction) (sentCount int, refusal error) {
	for failureCount := 0; sentCount < len(transactions); {
		rest := transactions[sentCount:]
		request := make([]signedPayment, r.client.countRequestPayments(len(rest), func(index int) signedPayment { return rest[index] }))
		for index := range request {
			request[index] = rest[index]
		}
		results := r.client.attemptSend(ctx, request)
		index := slices.IndexFunc(results, func(result sendResult) bool {
			return result.err != nil && !isNonceTooLow(result.err) && !errors.Is(result.err, ErrOutcomeUnknown)
		})
		if index < 0 {
			sentCount, failureCount = sentCount+len(results), 0
			continue
		}
		sentCount, refusal = sentCount+index, results[index].err
		if failureCount++; isDefinite(refusal) || failureCount == maxSendAttempts || ctxtime.Sleep(ctx, computeRetryDelay(failureCount)) != nil {
			return sentCount, refusal
		}
	}
	return sentCount, nil
}
