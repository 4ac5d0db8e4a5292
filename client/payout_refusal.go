package client

// A receiver that the chain refuses, such as a frozen one, must not block the other payouts.
//
// A run checks each payout before it signs it. If a signed payment is refused all the same, the run spends its nonce on
// a cancellation. Once that is final, the payouts of that nonce are unsigned again, and the journal forgets them.
//
// A used nonce then no longer proves that its payout is paid, which matters once its block is pruned. So the first
// cancellation waits until a marker is final: nonce 0 of a second nonce key, which every copy can read from the state.

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// ErrPayoutRefused means that the chain refuses the receiver of a payout, and that the journal holds no payment for it
// that can execute. Correct or remove the payout. Each run that still has it tries it again.
var ErrPayoutRefused = errors.New("the receiver is refused, so correct or remove the payout")

// isReceiverRefusal reports whether err may be about the receiver, and not about the payer's funds or fee.
func isReceiverRefusal(err error) bool {
	return getCode(err) == CodeInvalidPayment &&
		slices.ContainsFunc([]error{rule.ErrFrozen, rule.ErrInvalidCall, rule.ErrUnauthorized}, func(reason error) bool {
			return strings.HasPrefix(err.Error(), reason.Error())
		})
}

// markRefused only quotes refusal, as describeRefusal does.
func (p *payoutState) markRefused(refusal error) {
	p.refusal = fmt.Errorf("%w: %s", ErrPayoutRefused, refusal.Error())
	// The journal forgets an earlier release's transaction too, which is dead by now.
	p.Transaction = nil
}

// checkReceivers marks the unsigned payouts that an estimate refuses. It checks each once.
func (r *payoutRun) checkReceivers(ctx context.Context) error {
	for _, payout := range r.selectPayouts((*payoutState).needsSignature) {
		if err := chain.ValidateReceiver(payout.transfer.To); err != nil {
			payout.markRefused(err)
		}
	}
	unchecked := r.selectPayouts(func(payout *payoutState) bool { return payout.needsSignature() && !payout.isChecked })
	if len(unchecked) == 0 {
		return nil
	}
	err := r.client.CheckEnvelope(ctx, r.key.address, Envelope{Calls: []Call{{To: r.key.address}}})
	if isReceiverRefusal(err) {
		return fmt.Errorf("the payer %s is refused: %s", r.key.address, err.Error())
	}
	var groups [][]*payoutState
	for len(unchecked) > 0 {
		group := selectAddition(unchecked)
		groups = append(groups, group)
		unchecked = unchecked[len(group):]
	}
	return runLookups(ctx, groups, r.checkGroup)
}

// checkGroup bisects a refused group. It leaves any other failure to the send.
func (r *payoutRun) checkGroup(ctx context.Context, group []*payoutState) error {
	calls := make([]Call, len(group))
	for index, payout := range group {
		calls[index] = Call{To: payout.transfer.To, Value: payout.transfer.Value, Input: payout.transfer.Memo}
		payout.isChecked = true
	}
	err := r.client.CheckEnvelope(ctx, r.key.address, Envelope{Calls: calls})
	switch {
	case !isReceiverRefusal(err):
		return context.Cause(ctx)
	case len(group) == 1:
		group[0].markRefused(err)
		return nil
	}
	if err := r.checkGroup(ctx, group[:len(group)/2]); err != nil {
		return err
	}
	return r.checkGroup(ctx, group[len(group)/2:])
}

// buildCancellation returns a transfer of zero to the payer. Its access list tells it from any payout.
func (r *payoutRun) buildCancellation(nonceKey *big.Int, nonce uint64) *envelope.Envelope {
	return &envelope.Envelope{
		NonceKey: *uint256.MustFromBig(nonceKey), Nonce: nonce, Calls: []envelope.Call{{To: r.key.address}},
		AccessList: types.AccessList{{Address: r.key.address}},
	}
}

func isCancellation(content *envelope.Envelope) bool {
	return len(content.AccessList) > 0 && content.AccessList[0].Address != common.Address{}
}

func hasCancellation(payments []*SignedEnvelope) bool {
	return slices.ContainsFunc(payments, func(payment *SignedEnvelope) bool { return isCancellation(payment.content) })
}

// cancelPayment replaces the payment of nonce, which got refusal. Its payouts keep the nonce until that is used.
func (r *payoutRun) cancelPayment(ctx context.Context, nonce uint64, refusal error) error {
	// A frozen payer fails here, and keeps its payment.
	if err := r.sendMarker(ctx); err != nil {
		return err
	}
	signed, err := r.signContents(ctx, []*envelope.Envelope{r.buildCancellation(r.journal.NonceKey.ToInt(), nonce)})
	if err != nil {
		return err
	}
	r.payments[nonce] = signed[0]
	r.isDurable = false
	group := r.selectPayoutsAt(nonce)
	for _, payout := range group {
		// An estimate may not show which receiver is refused, so smaller groups find it.
		payout.maxGroupSize = (len(group) + 1) / 2
		if len(group) == 1 {
			payout.cancelledRefusal = refusal
		}
	}
	return nil
}

func (r *payoutRun) selectPayoutsAt(nonce uint64) []*payoutState {
	return r.selectPayouts(func(payout *payoutState) bool { return payout.Nonce != nil && *payout.Nonce == nonce })
}

// releasePayouts takes those whose nonce a final cancellation has used.
func releasePayouts(payouts []*payoutState) {
	for _, payout := range payouts {
		payout.Nonce = nil
		payout.isChecked = false
		if payout.cancelledRefusal != nil {
			payout.markRefused(payout.cancelledRefusal)
		}
	}
}

// readMarker returns the sequence of the marker, whose nonce is 0 only if no copy has cancelled a payment.
func (r *payoutRun) readMarker(ctx context.Context) (*accountView, error) {
	nonceKey := new(big.Int).SetBit(r.journal.NonceKey.ToInt(), 8*nonceKeyBytes, 1)
	return r.view.readSequence(ctx, r.key.address, nonceKey)
}

// hasMarker reports whether a copy may have cancelled a payment.
func (r *payoutRun) hasMarker(ctx context.Context) (bool, error) {
	marker, err := r.readMarker(ctx)
	return err == nil && marker.nonce > 0, err
}

// sendMarker returns once a marker is final.
func (r *payoutRun) sendMarker(ctx context.Context) error {
	marker, err := r.readMarker(ctx)
	for err == nil && marker.nonce == 0 {
		var signed []*SignedEnvelope
		signed, err = r.signContents(ctx, []*envelope.Envelope{r.buildCancellation(marker.nonceKey, 0)})
		if err != nil {
			return err
		}
		_, refusal := sendInOrder(ctx, r.client, signed)
		if isVerdict(refusal) && !r.client.learnBaseFee(refusal) {
			return describeRefusedCancellation(refusal)
		}
		marker, err = marker.waitForNonce(ctx, 1)
	}
	return err
}

func describeRefusedCancellation(refusal error) error {
	return fmt.Errorf("a payment was refused, and so was its cancellation; "+
		"remove the cause and run again with the same journal: %s", refusal.Error())
}
