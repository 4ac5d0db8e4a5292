package client

// A journal's conclusions hold only on the chain that they were drawn from. After a restore, an older copy may have
// used nonces that this copy has accounted for, and paid a payout for which this copy holds a payment with a later nonce.
// So a journal names a final block. Unless the chain has that block, a run reads the payer's payments from the journal's
// first nonce on, and does so before each round until none of its stored payments can be executed.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// checkForRestore fails if the chain lacks a paid payout or an earlier payment of the key, and sets mayBeRestored.
func (r *payoutRun) checkForRestore(ctx context.Context) error {
	lost, err := r.findLostPayouts(ctx)
	if err != nil || !r.hasStoredPayments {
		return err
	}
	seenNonce := r.accountedNonce
	r.mayBeRestored = len(lost) > 0 || !r.hasAccountedBlock(ctx)
	if r.mayBeRestored && slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
		r.accountedNonce, r.accountedBlock = r.firstNonce, nil
		// A lost payment must not be sent again if another copy has paid its payout.
		if err := r.resolveUsedNonces(ctx); errors.Is(err, errPaymentsPruned) && len(lost) > 0 {
			return fmt.Errorf("a restore of the chain has removed the payments of %d payouts, such as %q; do not send those again: %w", len(lost), lost[0].ID, err)
		} else if err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(lost, func(payout *payoutState) bool { return !payout.IsPaid }); index >= 0 {
		return fmt.Errorf("%w: payout %q was final, and the chain up to block %d lacks its payment %s",
			ErrChainReplaced, lost[index].ID, r.view.BlockNumber(), lost[index].Transaction.Hash())
	}
	// Another copy has paid the lost payouts, so the nonces that their payments reserved for the others are free for that copy too.
	if len(lost) > 0 && r.mayBeRestored {
		return fmt.Errorf("%w: since a restore of the chain, another copy of %s has paid payout %q, and may be paying the others; use that copy",
			ErrJournalOutdated, r.file.path, lost[0].ID)
	}
	if r.view.nonce < seenNonce {
		return fmt.Errorf("%w: the final nonce of %s was %d, and is %d after block %d; send its lost payments again, or use their nonces, and run again with the same journal",
			ErrChainReplaced, r.payer, seenNonce, r.view.nonce, r.view.BlockNumber())
	}
	return nil
}

// findLostPayouts returns the paid payouts that a restore has removed, and marks them as unpaid. It checks each, because some may have been sent again since.
func (r *payoutRun) findLostPayouts(ctx context.Context) ([]*payoutState, error) {
	paid := slices.DeleteFunc(slices.Clone(r.payouts), func(payout *payoutState) bool { return !payout.IsPaid })
	err := runLookups(ctx, paid, func(ctx context.Context, payout *payoutState) error {
		outcome, err := r.view.getOutcome(ctx, payout.Transaction)
		if payout.IsPaid = outcome.isFinal || outcome.undecidable != nil; !payout.IsPaid {
			payout.wasPaidEarlier, payout.Position = false, Position{}
		} else if outcome.position != (Position{}) {
			payout.Position = outcome.position
		}
		return err
	})
	return slices.DeleteFunc(paid, func(payout *payoutState) bool { return payout.IsPaid }), err
}

// hasAccountedBlock returns false, which is always safe, if the journal names no block, or if that block is pruned or out of reach.
func (r *payoutRun) hasAccountedBlock(ctx context.Context) bool {
	if r.accountedBlock == nil || r.accountedBlock.Number > r.view.block.Number {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*r.client.options.AttemptTimeout)
	defer cancel()
	var header *blockHeader
	return r.view.Call(ctx, &header, headerMethod, r.accountedBlock.Number) == nil && header != nil && header.Hash == r.accountedBlock.Hash
}

// checkStoredPayments follows accountForUnknownPayments while mayBeRestored is set. It fails with ErrJournalOutdated if
// another copy may be about to pay a payout whose stored payment can still be executed.
func (r *payoutRun) checkStoredPayments() error {
	executable := r.selectPayouts(func(payout *payoutState) bool { return !payout.needsSignature() })
	if index := slices.IndexFunc(executable, func(payout *payoutState) bool { return payout.Transaction.Nonce() < r.reservedUntil }); index >= 0 {
		return fmt.Errorf("%w: another copy of %s has reserved nonce %d, which payout %q holds, and the chain may have been restored; use that copy",
			ErrJournalOutdated, r.file.path, executable[index].Transaction.Nonce(), executable[index].ID)
	}
	r.mayBeRestored = len(executable) > 0
	return nil
}

func (r *payoutRun) describeSecondPayment(payout *payoutState, hash common.Hash) error {
	return fmt.Errorf("%w: since a restore of the chain, another copy of %s has paid payout %q in payment %s; use that copy, and do not send payment %s",
		ErrJournalOutdated, r.file.path, payout.ID, hash, payout.Transaction.Hash())
}

// hasLostNonce reports whether one of nonces, which signBatch has chosen for batch, may belong to a payment that a restore
// has removed. It serves a journal without a tag, whose accountedNonce does not show that.
func (r *payoutRun) hasLostNonce(nonces []uint64, batch []*payoutState) bool {
	endNonce, isOwnNonce := uint64(0), map[uint64]bool{}
	for nonce := range r.mapPayoutsByNonce() {
		endNonce = max(endNonce, nonce)
	}
	for _, payout := range batch {
		if payout.Transaction != nil {
			isOwnNonce[payout.Transaction.Nonce()] = true
		}
	}
	reservationEnd := r.findReservationEnd()
	return slices.ContainsFunc(nonces, func(nonce uint64) bool { return nonce >= reservationEnd && nonce < endNonce && !isOwnNonce[nonce] })
}
