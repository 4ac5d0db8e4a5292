package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// Receipt is a gateway's report that a payment is preconfirmed or final. A Preconfirmation proves it.
type Receipt struct {
	Hash common.Hash
	// Confirmation is StatusPreconfirmed or StatusFinal.
	Confirmation Status
	Position
}

// sendResult is the answer to one transaction of one attempt.
type sendResult struct {
	receipt *Receipt
	err     error
}

// SendAndWait sends a signed transaction and waits until it is preconfirmed or final. It repeats the
// same bytes, which can never pay twice, until a gateway answers. A refusal is an *Error. If ctx
// ends first, or the history that would tell is pruned, the error wraps ErrOutcomeUnknown.
func (c *Client) SendAndWait(ctx context.Context, transaction *types.Transaction) (*Receipt, error) {
	var lastError error
	for failureCount := 0; ; failureCount++ {
		result := c.attemptSend(ctx, []*types.Transaction{transaction})[0]
		if result.err == nil || isDefinite(result.err) || errors.Is(result.err, ErrOutcomeUnknown) {
			return result.receipt, result.err
		}
		if ctx.Err() == nil {
			lastError = result.err
		}
		if ctxtime.Sleep(ctx, computeRetryDelay(failureCount)) != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, transaction.Hash(), describeCancellation(ctx, lastError))
		}
	}
}

// attemptSend sends transactions to the current gateway in one request, and leaves that gateway
// unless it answers all of them definitely.
func (c *Client) attemptSend(ctx context.Context, transactions []*types.Transaction) []sendResult {
	type receiptJSON struct {
		positionJSON
		TransactionHash common.Hash
		Confirmation    Status
	}
	answers := make([]receiptJSON, len(transactions))
	calls := make([]rpc.BatchElem, len(transactions))
	results := make([]sendResult, len(transactions))
	// The gateway gives up first, so that its answer says whether the payment was accepted.
	waitMilliseconds := c.options.AttemptTimeout.Milliseconds() * 3 / 4
	for index, transaction := range transactions {
		// A transaction that fails to encode is sent as empty, and refused.
		raw, _ := transaction.MarshalBinary()
		calls[index] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{hexutil.Bytes(raw), waitMilliseconds}, Result: &answers[index]}
	}

	current, failOver := c.selectGateway()
	attemptContext, cancel := context.WithTimeout(ctx, c.options.AttemptTimeout)
	defer cancel()
	requestError := current.rpc.BatchCallContext(attemptContext, calls)
	for index, answer := range answers {
		result := &results[index]
		switch {
		case requestError != nil:
			result.err = requestError
		case calls[index].Error != nil:
			result.err = convertError(calls[index].Error)
		case answer.TransactionHash != transactions[index].Hash():
			result.err = errors.New("the receipt names another transaction")
		default:
			result.receipt = &Receipt{Hash: answer.TransactionHash, Confirmation: answer.Confirmation, Position: answer.convert()}
		}
		if getCode(result.err) == CodeExpired {
			*result = resolvePrunedSend(transactions[index].Hash(), result.err)
		} else if result.err != nil && !isDefinite(result.err) && ctx.Err() == nil {
			failOver(result.err)
		}
	}
	return results
}

// resolvePrunedSend takes a match as final, because the sender of a payment is its signer.
func resolvePrunedSend(hash common.Hash, pruned error) sendResult {
	position, err := resolvePruned(hash, pruned)
	if err != nil {
		return sendResult{err: err}
	}
	return sendResult{receipt: &Receipt{Hash: hash, Confirmation: StatusFinal, Position: position}}
}
