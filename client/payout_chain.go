package client

// How a payout run sends a sequence of nonces, and reads what has used them.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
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
	// A search starts with a short page, because it mostly looks for the newest payments.
	firstPageSize = 16
	maxPageSize   = 1000
)

var errListingIncomplete = errors.New("the gateway's listing lacks final payments of the payer")

// sendInOrder sends payments up to the first whose nonce the chain does not pass, and returns that one's error.
func sendInOrder[Signed signedPayment](ctx context.Context, c *Client, payments []Signed) (sentCount int, _ error) {
	for failureCount := 0; sentCount < len(payments); {
		rest := payments[sentCount:]
		request := make([]signedPayment, c.countRequestPayments(len(rest), func(index int) signedPayment {
			return rest[index]
		}))
		for index := range request {
			request[index] = rest[index]
		}
		results := c.attemptSend(ctx, request)
		index := slices.IndexFunc(results, func(result sendResult) bool {
			return result.err != nil && !isNonceTooLow(result.err) && !errors.Is(result.err, ErrOutcomeUnknown)
		})
		if index < 0 {
			sentCount += len(results)
			failureCount = 0
			continue
		}
		sentCount += index
		failureCount++
		refusal := results[index].err
		if isDefinite(refusal) || failureCount == maxSendAttempts ||
			ctxtime.Sleep(ctx, computeResendDelay(failureCount, refusal)) != nil {
			return sentCount, refusal
		}
	}
	return sentCount, nil
}

// isVerdict reports whether a payment was refused for a reason that sending it again does not remove.
func isVerdict(refusal error) bool { return isDefinite(refusal) && getCode(refusal) != CodeNonceGap }

// waitForNonce advances by at least one block, until the final nonce reaches expected or maxFinalityWaitBlocks have
// passed. With an error it returns the last view that it had.
func (v *accountView) waitForNonce(ctx context.Context, expected uint64) (*accountView, error) {
	for range maxFinalityWaitBlocks {
		next, err := v.waitForNextAccountView(ctx)
		if err != nil {
			return v, err
		}
		v = next
		if v.nonce >= expected {
			break
		}
	}
	return v, nil
}

// runLookups calls lookUp for each element concurrently, and returns the first error.
func runLookups[Element any](
	ctx context.Context, elements []Element, lookUp func(context.Context, Element) error,
) error {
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

// listedPayment is a final payment that the view's account has signed.
type listedPayment struct {
	chain.Payment
	position Position
}

// findPayments returns the payments that have used nonces, which are below the view's in its sequence. It reads the
// account's payments from the newest back, and gives each to visit, if that is set. With the CodeExpired of a pruned
// block, it returns those that it has found.
func (v *accountView) findPayments(
	ctx context.Context, nonces []uint64, visit func(*listedPayment),
) (map[uint64]*listedPayment, error) {
	for failureCount := 0; ; failureCount++ {
		found, err := v.scanListing(ctx, nonces, visit)
		if !errors.Is(err, errListingIncomplete) {
			return found, err
		}
		if err := v.client.waitAfterMissingAnswer(ctx, failureCount, err); err != nil {
			return nil, err
		}
	}
}

func (v *accountView) scanListing(
	ctx context.Context, nonces []uint64, visit func(*listedPayment),
) (map[uint64]*listedPayment, error) {
	found, nonceKey := map[uint64]*listedPayment{}, uint256.MustFromBig(v.nonceKey)
	options := map[string]any{"order": "desc", "toBlock": v.block.Number}
	for pageSize := firstPageSize; len(found) < len(nonces); {
		var page PaymentPage
		options["limit"] = pageSize
		err := v.Call(ctx, &page, "zanzibar_listPayments", v.address, options)
		if getCode(err) == CodeExpired && pageSize > 1 {
			// A node may refuse a page that reaches a pruned payment, which may be older than those that are needed.
			pageSize /= 2
			continue
		}
		if err != nil {
			return found, err
		}
		payments, err := v.fetchOwnPayments(ctx, page.Payments)
		if err != nil {
			return found, err
		}
		for _, payment := range payments {
			if visit != nil && len(found) < len(nonces) {
				visit(payment)
			}
			isInSequence := payment.Envelope == nil && nonceKey.IsZero() ||
				payment.Envelope != nil && payment.Envelope.NonceKey == *nonceKey
			if _, isNeeded := slices.BinarySearch(nonces, payment.Nonce); isInSequence && isNeeded {
				found[payment.Nonce] = payment
			}
		}
		if !page.HasMore && len(found) < len(nonces) {
			return found, errListingIncomplete
		}
		options["cursor"] = page.Cursor
		pageSize = min(2*pageSize, maxPageSize)
	}
	return found, nil
}

// fetchOwnPayments returns those of listed that the account has signed.
func (v *accountView) fetchOwnPayments(ctx context.Context, listed []Payment) ([]*listedPayment, error) {
	var own []*listedPayment
	for _, payment := range listed {
		if payment.From == v.address {
			own = append(own, &listedPayment{Payment: chain.Payment{Hash: payment.Hash}, position: payment.Position})
		}
	}
	return own, runLookups(ctx, own, v.fetchTransaction)
}

// fetchTransaction also confirms the listing, which a gateway from before a restore may have supplied.
func (v *accountView) fetchTransaction(ctx context.Context, payment *listedPayment) error {
	hash := payment.Hash
	status, err := v.getPaymentStatus(ctx, hash)
	if err == nil && status.Status != StatusFinal {
		return errListingIncomplete
	}
	if err != nil && !errors.Is(err, ErrPaymentPruned) {
		return err
	}
	return v.callAndDecode(ctx, func(answer []byte) error {
		var raw hexutil.Bytes
		if raw.UnmarshalJSON(answer) != nil || payment.Decode(raw) != nil || payment.Hash != hash {
			return errors.New("the gateway did not send the transaction with hash " + hash.Hex())
		}
		return nil
	}, "eth_getRawTransactionByHash", hash)
}

// addObstacle says why the sends of a run had stopped when its context ended.
func addObstacle(ctx context.Context, err, obstacle error) error {
	if ctx.Err() == nil || obstacle == nil {
		return err
	}
	return fmt.Errorf("%w; the last send failed with: %s", err, obstacle.Error())
}

// describeRefusal only quotes refusal, because an *Error would invite the caller to pay in another way.
func describeRefusal(payout *payoutState, refusal error) error {
	return fmt.Errorf("the payment of payout %q was refused, and later ones wait for it; "+
		"remove the cause and run again "+
		"with the same journal: %s", payout.ID, refusal.Error())
}

func describeLostPayout(payout *payoutState, view *accountView, hash common.Hash) error {
	return fmt.Errorf("%w: payout %q was final, and the chain up to block %d lacks its payment %s",
		ErrChainReplaced, payout.ID, view.BlockNumber(), hash)
}
