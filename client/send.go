package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
)

// Receipt is a gateway's report that a payment is preconfirmed or final. A Preconfirmation proves it.
type Receipt struct {
	// Hash is that of the transaction that executed. For an envelope it may be another than that of the one sent, and
	// it is zero if the block of that other one is pruned.
	Hash common.Hash
	// Confirmation is StatusPreconfirmed or StatusFinal.
	Confirmation Status
	Position
	// Logs is empty for a plain transfer, and in a receipt that a status has supplied.
	Logs []Log
}

// Log is an event of a payment, in Ethereum's encoding.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    hexutil.Bytes
}

// ListCreatedAssets returns the addresses of the assets that the payment has created, in the order of its calls.
func (r *Receipt) ListCreatedAssets() (assets []common.Address) {
	for _, log := range r.Logs {
		isCreation := len(log.Topics) == 2 && log.Topics[0] == contract.Authority.Events["AssetCreated"].ID
		if isCreation && log.Address == contract.AuthorityAddress {
			assets = append(assets, common.BytesToAddress(log.Topics[1][:]))
		}
	}
	return assets
}

// signedPayment is a *types.Transaction or a *SignedEnvelope.
type signedPayment interface {
	Hash() common.Hash
	Nonce() uint64
	Size() uint64
	MarshalBinary() ([]byte, error)
}

// sendResult is the answer to one transaction of one attempt.
type sendResult struct {
	receipt *Receipt
	err     error
}

// SendAndWait sends a signed transaction and waits until it is preconfirmed or final. It repeats the
// same bytes, which can never pay twice, until a gateway answers. A refusal is an *Error. After an attempt
// that may still lead to execution, a refusal is reported only once the payment is rejected, or a final block has
// given its nonce to another. If ctx ends first, if that takes 35 s, or if the history that would tell
// is pruned, the error wraps ErrOutcomeUnknown.
//
// A refusal that can end, such as a lack of funds, does not cancel the bytes: one request can be several attempts, and
// a paused gateway can deliver its copy later. Sign again only with the same nonce.
func (c *Client) SendAndWait(ctx context.Context, transaction *types.Transaction) (*Receipt, error) {
	var lastError error
	var firstRefusalTime time.Time
	var refusals refusalCounter
	mayBeForwarded := false
	for failureCount := 0; ; failureCount++ {
		result := c.attemptSend(ctx, []signedPayment{transaction})[0]
		denial := refusals.countAttempt(c, result.err)
		switch {
		case denial != nil && mayBeForwarded:
			return nil, fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, transaction.Hash(), denial)
		case denial != nil:
			return nil, denial
		case result.err == nil || errors.Is(result.err, ErrOutcomeUnknown):
			return result.receipt, result.err
		case !isDefinite(result.err):
			mayBeForwarded = mayBeForwarded || mayHaveForwarded(result.err)
		case !mayBeForwarded:
			return nil, result.err
		default:
			if confirmed := c.confirmOwnRefusal(ctx, transaction, result.err); confirmed != nil {
				return confirmed.receipt, confirmed.err
			}
			if firstRefusalTime.IsZero() {
				firstRefusalTime = time.Now()
			} else if time.Since(firstRefusalTime) > outcomeTimeout {
				return nil, fmt.Errorf("%w: %s: one attempt had no outcome, and later ones were refused: %s", ErrOutcomeUnknown, transaction.Hash(), result.err.Error())
			}
		}
		if ctx.Err() == nil || isDefinite(result.err) {
			lastError = result.err
		}
		if ctxtime.Sleep(ctx, computeResendDelay(failureCount, result.err)) != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrOutcomeUnknown, transaction.Hash(), describeCancellation(ctx, lastError))
		}
	}
}

// confirmOwnRefusal is confirmRefusal on a new view. It returns refusal at once for bytes that no node can ever take.
func (c *Client) confirmOwnRefusal(ctx context.Context, transaction *types.Transaction, refusal error) *sendResult {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return nil
	}
	raw, _ := transaction.MarshalBinary() // Empty bytes fail to parse.
	payment, err := chain.ParsePayment(genesis, raw)
	if err != nil || payment.RecoverSender(genesis.ChainID) != nil {
		return &sendResult{err: refusal}
	}
	view, err := c.waitForAccountView(ctx, payment.Sender)
	if err != nil {
		return nil
	}
	return view.confirmRefusal(ctx, transaction, refusal)
}

// confirmRefusal returns the result of a payment that was refused after an attempt with an open outcome, or nil
// while the payment may still be executed.
func (v *accountView) confirmRefusal(ctx context.Context, transaction *types.Transaction, refusal error) *sendResult {
	switch outcome, _ := v.getOutcome(ctx, transaction); { // An error leaves the outcome open.
	case outcome.isFinal:
		return &sendResult{receipt: &Receipt{Hash: transaction.Hash(), Confirmation: StatusFinal, Position: outcome.position}}
	case outcome.isDead:
		return &sendResult{err: refusal}
	case outcome.undecidable != nil:
		return &sendResult{err: outcome.undecidable}
	}
	return nil
}

// countRequestPayments returns how many of the first of totalCount payments fit into one request.
func (c *Client) countRequestPayments(totalCount int, getTransaction func(index int) signedPayment) (count int) {
	maxCount := min(totalCount, c.getMaxBatchCalls())
	for byteCount := uint64(0); count < maxCount && byteCount < maxRequestBytes; count++ {
		byteCount += getTransaction(count).Size()
	}
	return count
}

// attemptSend sends transactions to the current gateway in one request, and leaves that gateway
// unless it answers all of them definitely.
func (c *Client) attemptSend(ctx context.Context, transactions []signedPayment) []sendResult {
	type receiptJSON struct {
		positionJSON
		TransactionHash common.Hash
		Confirmation    Status
		Logs            []Log
		// SentHash is set if the payment has executed with another hash.
		SentHash common.Hash `json:"sentTransactionHash"`
	}
	answers := make([]receiptJSON, len(transactions))
	calls := make([]*batchCall, len(transactions))
	results := make([]sendResult, len(transactions))
	// The gateway gives up first, so that its answer says whether the payment was accepted.
	waitMilliseconds := c.options.AttemptTimeout.Milliseconds() * 3 / 4
	for index, transaction := range transactions {
		// A transaction that fails to encode is sent as empty, and refused.
		raw, _ := transaction.MarshalBinary()
		calls[index] = &batchCall{method: "eth_sendRawTransactionSync", params: []any{hexutil.Bytes(raw), waitMilliseconds}, result: &answers[index]}
	}

	// The results hold every error. The first that is not definite only causes the failover.
	_ = c.runAttempt(ctx, func(attemptContext context.Context, current *gateway) (failure error) {
		current.callBatch(withOptionalToken(attemptContext), calls)
		for index, answer := range answers {
			result := &results[index]
			switch {
			case calls[index].err != nil:
				result.err = calls[index].err
			case cmp.Or(answer.SentHash, answer.TransactionHash) != transactions[index].Hash():
				result.err = errors.New("the receipt names another transaction")
			case answer.Confirmation == StatusProvisional:
				result.err = errors.New("the receipt is provisional, and its block may be abandoned")
			default:
				result.receipt = &Receipt{
					Hash: answer.TransactionHash, Confirmation: answer.Confirmation, Position: answer.convert(),
				}
				if len(answer.Logs) > 0 {
					result.receipt.Logs = answer.Logs
				}
			}
			if getCode(result.err) == CodeExpired {
				*result = resolvePrunedSend(transactions[index], result.err)
			} else if failure == nil && !isDefinite(result.err) {
				failure = result.err
			}
		}
		return failure
	})
	return results
}

// resolvePrunedSend takes a match as final, because the sender of a payment is its signer. The match of an envelope may
// be that of its intent, which leaves the hash unknown.
func resolvePrunedSend(transaction signedPayment, pruned error) sendResult {
	position, err := resolvePruned(transaction.Hash(), pruned)
	if err != nil {
		return sendResult{err: err}
	}
	receipt := &Receipt{Confirmation: StatusFinal, Position: position}
	if _, isEnvelope := transaction.(*SignedEnvelope); !isEnvelope {
		receipt.Hash = transaction.Hash()
	}
	return sendResult{receipt: receipt}
}
