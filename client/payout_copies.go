package client

// An older copy of a journal lacks the payments that a newer copy has signed: replacements, and added payouts.
// So each payment names its journal and its payout (see payout_tag.go), and a run reads the payer's payments that its
// journal does not know before it signs anything.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const listingPageSize = 1000

var (
	errListingIncomplete = errors.New("the gateway's listing lacks final payments of the payer")
	errPaymentsPruned    = errors.New("their blocks are pruned")
)

// findNonceBounds returns the firstNonce and the accountedNonce of a run with the journal stored.
func findNonceBounds(stored *journalContents) (first, accounted uint64) {
	first = *cmp.Or(stored.FirstNonce, stored.AccountedNonce, new(uint64(math.MaxUint64)))
	for _, record := range stored.Records {
		first = min(first, record.Transaction.Nonce())
	}
	accounted = *cmp.Or(stored.AccountedNonce, &first)
	// A journal of an earlier version lacks the nonces of its replaced payments.
	if stored.FirstNonce == nil && slices.ContainsFunc(stored.Records, func(record *journalRecord) bool { return len(record.Replaced) > 0 }) {
		first = 0
	}
	return first, accounted
}

// unknownPayment is a final payment of the payer that is not in the journal.
type unknownPayment struct {
	Payment
	transaction *types.Transaction
}

// accountForUnknownPayments marks the payouts that a newer copy of the journal has paid. It fails with
// ErrJournalOutdated, and changes no payout, unless it can attribute every payment that may be from such a copy.
func (r *payoutRun) accountForUnknownPayments(ctx context.Context) error {
	if err := r.waitForAcceptedPayments(ctx); err != nil {
		return err
	}
	unknown, err := r.listUnknownPayments(ctx)
	for failureCount := 0; errors.Is(err, errListingIncomplete); failureCount++ {
		if err = r.client.waitAfterMissingAnswer(ctx, failureCount, err); err == nil {
			unknown, err = r.listUnknownPayments(ctx)
		}
	}
	if getCode(err) == CodeExpired {
		if !slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
			// Nothing will be sent, and accountedNonce stays for a run that adds a payout.
			return nil
		}
		return fmt.Errorf("%w: %s lacks some payments of %s from nonce %d on, and %w (%s); %s",
			ErrJournalOutdated, r.file.path, r.payer, r.accountedNonce, errPaymentsPruned, err.Error(), r.describeNextStep(ctx))
	} else if err != nil {
		return quoteError(err)
	}
	for _, payment := range unknown {
		if signed := payment.transaction; getJournalTag(signed) == r.tag && getReservedCount(signed) > 0 {
			r.reservedUntil = max(r.reservedUntil, signed.Nonce()+1+getReservedCount(signed))
		}
	}
	if r.tag == 0 {
		return r.refuseEqualTransfers(ctx, unknown)
	}
	unknown = slices.DeleteFunc(unknown, func(payment *unknownPayment) bool { return getJournalTag(payment.transaction) != r.tag })
	if len(unknown) > 0 {
		// The newer copy may have replaced a rejected payment whose nonce is still unused.
		if err := r.lookUpOutcomes(ctx, r.selectPayouts(func(payout *payoutState) bool { return !payout.needsSignature() })); err != nil {
			return err
		}
	}
	unsigned, paidBy := r.groupPayouts((*payoutState).needsSignature), map[*payoutState]*unknownPayment{}
	for _, payment := range unknown {
		key := attributionKey{payment.getTransferKey(), getIDDigest(payment.transaction)}
		if len(unsigned[key]) == 0 {
			if signed := r.groupPayouts(func(payout *payoutState) bool { return !payout.needsSignature() })[key]; r.mayBeRestored && len(signed) > 0 {
				return r.describeSecondPayment(signed[0], payment.Hash)
			}
			return fmt.Errorf("%w: another copy of %s has paid %s to %s in payment %s; use that copy, or add that payout to the list with the ID that it had there",
				ErrJournalOutdated, r.file.path, payment.Value, payment.To, payment.Hash)
		}
		paidBy[unsigned[key][0]], unsigned[key] = payment, unsigned[key][1:]
	}
	for payout, payment := range paidBy {
		payout.replaceTransaction(payment.transaction)
		payout.IsPaid, payout.Position, payout.wasPaidEarlier, r.isDurable = true, payment.Position, true, false
	}
	r.accountedNonce = r.view.nonce
	return nil
}

// describeNextStep tells the payer how to give up a journal that cannot account for the key's payments.
//
// Anybody who has a signed payment can send it while its nonce is unused. Another copy may have signed for any number
// of later nonces, and the payment that says how many may be pruned. So no count of used nonces makes it safe to pay
// in another way: only an account that cannot cover those payments does.
func (r *payoutRun) describeNextStep(ctx context.Context) string {
	if r.mayCoverUnresolvedPayout(ctx) {
		return "use the newest copy if you have it; otherwise payments that were signed for later nonces can still be " +
			"executed, so pay nobody in another way, move the whole balance of the key to a new key, " +
			"and then run again with the same journal"
	}
	return "the key now covers none of the payouts, so never let it receive money again, and never run this journal " +
		"or a copy of it again; for each payout that is not marked as paid, ask its receiver or another copy, " +
		"and if it is due, pay it from the new key with a new journal"
}

// mayCoverUnresolvedPayout reports whether the payer's final balance covers an unresolved payout, or cannot be read.
func (r *payoutRun) mayCoverUnresolvedPayout(ctx context.Context) bool {
	var balance, gasPrice hexutil.Big
	if r.view.Call(ctx, &balance, "eth_getBalance", r.payer, "finalized") != nil {
		return true
	}
	if r.view.Call(ctx, &gasPrice, "eth_gasPrice") != nil {
		return true
	}
	return slices.ContainsFunc(r.payouts, func(payout *payoutState) bool {
		return payout.isUnresolved() && balance.ToInt().Cmp(payout.computeCost(gasPrice.ToInt())) >= 0
	})
}

// computeCost returns the value of the payout plus its fee.
func (p *payoutState) computeCost(gasPrice *big.Int) *big.Int {
	cost := new(big.Int).SetUint64(chain.ComputeGasUsed(p.transfer.Memo, 0, 0))
	return cost.Mul(cost, gasPrice).Add(cost, p.transfer.Value)
}

func (p *unknownPayment) getTransferKey() transferKey {
	return newTransferKey(Transfer{To: *p.transaction.To(), Value: p.transaction.Value(), Memo: p.transaction.Data()})
}

// attributionKey is equal for a payout and its payment. idDigest is 0 in a journal without a tag.
type attributionKey struct {
	transferKey
	idDigest uint64
}

// groupPayouts groups the unresolved payouts that match.
func (r *payoutRun) groupPayouts(isMatch func(*payoutState) bool) map[attributionKey][]*payoutState {
	groups := map[attributionKey][]*payoutState{}
	for _, payout := range r.selectPayouts(isMatch) {
		key := attributionKey{transferKey: newTransferKey(payout.transfer)}
		if r.tag != 0 {
			key.idDigest = r.computeIDDigest(payout)
		}
		groups[key] = append(groups[key], payout)
	}
	return groups
}

// refuseEqualTransfers serves a journal without a tag, for which an equal transfer may or may not be the same debt.
// It leaves accountedNonce, because a payment may equal a payout that needs its signature in a later round or run.
func (r *payoutRun) refuseEqualTransfers(ctx context.Context, unknown []*unknownPayment) error {
	candidates := r.groupPayouts(func(payout *payoutState) bool { return payout.needsSignature() || r.mayBeRestored })
	for _, payment := range unknown {
		if payouts := candidates[attributionKey{transferKey: payment.getTransferKey()}]; len(payouts) > 0 {
			return fmt.Errorf("%w: %s lacks payment %s, which equals payout %q; %s",
				ErrJournalOutdated, r.file.path, payment.Hash, payouts[0].ID, r.describeNextStep(ctx))
		}
	}
	return nil
}

// waitForAcceptedPayments advances the view past the payer's payments that are accepted now. A listing shows only final ones.
func (r *payoutRun) waitForAcceptedPayments(ctx context.Context) error {
	for expectedNonce := uint64(math.MaxUint64); ; {
		pendingNonce, err := r.getPendingNonce(ctx)
		if err != nil {
			return err
		}
		// The pending nonce falls if a payment is rejected.
		if expectedNonce = min(expectedNonce, pendingNonce); r.view.nonce >= expectedNonce {
			return r.lookUpUsedNonces(ctx)
		}
		if err := r.advanceView(ctx); err != nil {
			return err
		}
	}
}

// listUnknownPayments returns the payer's final payments from accountedNonce on that no payout holds, in nonce order.
func (r *payoutRun) listUnknownPayments(ctx context.Context) (unknown []*unknownPayment, _ error) {
	isKnownHash, remainingCount := map[common.Hash]bool{}, r.view.nonce-min(r.accountedNonce, r.view.nonce)
	for _, payout := range r.payouts {
		// Another copy may have signed and sent the same bytes as a payment whose prerequisite has failed.
		if signed := payout.Transaction; !payout.needsSignature() {
			isKnownHash[signed.Hash()] = true
			if !payout.isUnresolved() && signed.Nonce() >= r.accountedNonce && signed.Nonce() < r.view.nonce {
				remainingCount--
			}
		}
	}
	options, pageSize := map[string]any{"order": "desc", "toBlock": r.view.block.Number}, uint64(listingPageSize)
	for hasMore := true; hasMore && remainingCount > 0; {
		var page PaymentPage
		options["limit"] = pageSize
		if err := r.view.Call(ctx, &page, "zanzibar_listPayments", r.payer, options); getCode(err) == CodeExpired && pageSize > 1 {
			// A node refuses a page that reaches a pruned payment, which may be older than those that are needed.
			pageSize /= 2
			continue
		} else if err != nil {
			return nil, err
		}
		for _, payment := range page.Payments {
			if payment.From == r.payer && !isKnownHash[payment.Hash] && remainingCount > 0 {
				unknown, remainingCount = append(unknown, &unknownPayment{Payment: payment}), remainingCount-1
			}
		}
		options["cursor"], hasMore = page.Cursor, page.HasMore
	}
	slices.Reverse(unknown)
	if err := runLookups(ctx, unknown, r.fetchTransaction); err != nil {
		return nil, err
	}
	// A listing that omits a payment ends early, or goes on below accountedNonce.
	if remainingCount > 0 || len(unknown) > 0 && unknown[0].transaction.Nonce() < r.accountedNonce {
		return nil, errListingIncomplete
	}
	return unknown, nil
}

// fetchTransaction also confirms the listing, which a gateway from before a restore may have supplied.
func (r *payoutRun) fetchTransaction(ctx context.Context, payment *unknownPayment) error {
	if status, err := r.view.getPaymentStatus(ctx, payment.Hash); err == nil && status.Status != StatusFinal {
		return errListingIncomplete
	} else if err != nil && !errors.Is(err, ErrPaymentPruned) {
		return err
	}
	return r.view.callAndDecode(ctx, func(answer []byte) error {
		var raw hexutil.Bytes
		payment.transaction = new(types.Transaction)
		if raw.UnmarshalJSON(answer) != nil || payment.transaction.UnmarshalBinary(raw) != nil || payment.transaction.Hash() != payment.Hash || payment.transaction.To() == nil {
			return errors.New("the gateway did not send the transaction with hash " + payment.Hash.Hex())
		}
		return nil
	}, "eth_getRawTransactionByHash", payment.Hash)
}
