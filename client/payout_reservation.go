package client

// Copies of a journal share only the payer's nonce, so that is their lock. A copy signs a batch of payments only if
// it knows every payment below the final nonce, and no other copy has reserved that nonce:
//
//   - The first payment of the batch takes the final nonce, and reserves the nonces of the others (see payout_tag.go).
//     Of the copies that sign at one nonce, at most one gets its first payment executed.
//   - The others are written to the journal with it, but sent only once it is final. If it fails, they were never sent.
//   - A copy that finds a reservation whose batch it lacks signs no payout until all those nonces are final.
//
// The first batch of a journal needs no reservation, because every copy has it.

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"runtime"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/errgroup"
)

// maxReservationIdleBlocks is the number of blocks without a payment after which another copy's reserved nonces are cancelled.
const maxReservationIdleBlocks = 10

// mapPayoutsByNonce returns the payouts whose payments are final, or may still be executed.
func (r *payoutRun) mapPayoutsByNonce() map[uint64]*payoutState {
	byNonce := make(map[uint64]*payoutState, len(r.payouts))
	for _, payout := range r.payouts {
		if !payout.needsSignature() && payout.err == nil {
			byNonce[payout.Transaction.Nonce()] = payout
		}
	}
	return byNonce
}

// signBatch gives the payouts that need a payment the lowest nonces from the final one on that no other payout holds.
// It signs nothing if the final nonce is held or reserved, or if one of those nonces may be that of a lost payment.
func (r *payoutRun) signBatch(gasPrice uint64) error {
	batch, byNonce := r.selectPayouts((*payoutState).needsSignature), r.mapPayoutsByNonce()
	if len(batch) == 0 || byNonce[r.view.nonce] != nil || r.view.nonce < r.reservedUntil {
		return nil
	}
	var nonces []uint64
	for nonce := r.view.nonce; len(nonces) < len(batch); nonce++ {
		if byNonce[nonce] == nil {
			nonces = append(nonces, nonce)
		}
	}
	if r.tag == 0 && r.hasLostNonce(nonces, batch) {
		return nil
	}
	reservedCounts := make([]uint64, len(batch))
	if r.hasStoredPayments {
		reservedCounts[0] = nonces[len(nonces)-1] - nonces[0]
	} else {
		r.firstNonce, r.accountedNonce = r.view.nonce, r.view.nonce
	}
	transactions := make([]*types.Transaction, len(batch))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, payout := range batch {
		group.Go(func() (err error) {
			transactions[index], err = r.signPayout(payout, gasPrice, nonces[index], reservedCounts[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, payout := range batch {
		if payout.replaceTransaction(transactions[index]); index > 0 && r.hasStoredPayments {
			payout.Prerequisite = transactions[0].Hash()
		}
	}
	r.hasStoredPayments, r.isDurable = true, false
	return nil
}

// resolvePrerequisites applies the outcome of each batch's first payment to the others.
func (r *payoutRun) resolvePrerequisites() {
	byHash := make(map[common.Hash]*payoutState, len(r.payouts))
	for _, payout := range r.payouts {
		if payout.Transaction != nil {
			byHash[payout.Transaction.Hash()] = payout
		}
	}
	for _, payout := range r.selectPayouts(func(payout *payoutState) bool { return payout.Prerequisite != common.Hash{} && !payout.isDead }) {
		switch first := byHash[payout.Prerequisite]; {
		case first == nil || first.isDead:
			payout.isDead = true
		case first.IsPaid:
			// With that on disk before the sends, a restore that removes the first payment gives ErrChainReplaced.
			payout.Prerequisite, r.isDurable = common.Hash{}, false
		default:
			payout.err = first.err
		}
	}
}

// listSendablePayouts returns the unpaid payouts with consecutive nonces from the final one on.
func (r *payoutRun) listSendablePayouts() (sendable []*payoutState) {
	byNonce := r.mapPayoutsByNonce()
	for nonce := r.view.nonce; byNonce[nonce] != nil; nonce++ {
		if payout := byNonce[nonce]; !payout.IsPaid && payout.Prerequisite != (common.Hash{}) {
			break
		} else if !payout.IsPaid {
			sendable = append(sendable, payout)
		}
	}
	return sendable
}

// passReservedNonces serves a round that has nothing to send. It waits for the copy that has reserved the final nonce,
// and cancels that copy's payments if it has stopped. Its results are those of runRound.
func (r *payoutRun) passReservedNonces(ctx context.Context) (obstacle, err error) {
	finalNonce, byNonce, endNonce := r.view.nonce, r.mapPayoutsByNonce(), r.reservedUntil
	for nonce := range byNonce {
		endNonce = max(endNonce, nonce)
	}
	if byNonce[finalNonce] != nil || finalNonce >= endNonce {
		return errors.New("the outcomes of some payments are not final yet"), nil
	}
	for range maxReservationIdleBlocks {
		if err := r.advanceView(ctx); err != nil || r.view.nonce > finalNonce {
			return nil, err
		}
	}
	// Without a tag, accountedNonce does not show that these nonces were final before a restore.
	if r.tag == 0 {
		endNonce = min(endNonce, r.findReservationEnd())
	}
	if finalNonce >= endNonce {
		return nil, fmt.Errorf("%w: nonce %d of %s is unused below payments of the journal; send its lost payments again, or use their nonces, and run again with the same journal",
			ErrChainReplaced, finalNonce, r.payer)
	}
	gasPrice := r.client.getGasPrice(ctx, r.genesis)
	var cancellations []*types.Transaction
	for nonce := finalNonce; nonce < endNonce && byNonce[nonce] == nil; nonce++ {
		cancellation, err := r.signCancellation(gasPrice, nonce)
		if err != nil {
			return nil, err
		}
		cancellations = append(cancellations, cancellation)
	}
	return r.sendCancellations(ctx, cancellations, "was reserved by another copy of the journal")
}

// findReservationEnd returns the nonce after the last one that another copy, or a final payment of this one, has reserved.
func (r *payoutRun) findReservationEnd() uint64 {
	end := r.reservedUntil
	for _, payout := range r.payouts {
		if signed := payout.Transaction; payout.IsPaid && getReservedCount(signed) > 0 {
			end = max(end, signed.Nonce()+1+getReservedCount(signed))
		}
	}
	return end
}

func (r *payoutRun) signCancellation(gasPrice, nonce uint64) (*types.Transaction, error) {
	return signTransfer(r.key, r.genesis, gasPrice, nonce, Transfer{To: r.payer, Value: new(big.Int)})
}
