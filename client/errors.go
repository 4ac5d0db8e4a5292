package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
)

// The JSON-RPC error codes that have a meaning of their own.
const (
	// CodeNotConfirmed means that a payment is accepted, but was not confirmed in time.
	CodeNotConfirmed = 4
	// CodeNonceGap means that an earlier nonce of the sender is unused.
	CodeNonceGap = 6
	// CodeInvalidPayment means that a payment was refused; the message gives the reason.
	CodeInvalidPayment = -32000
	// CodeExpired means that a cursor or a block is no longer retained.
	CodeExpired = -32001
	// CodeOutcomeUnknown means that a payment was forwarded and got no answer.
	CodeOutcomeUnknown = -32002
	// CodeUnavailable means "not taken, try again or elsewhere".
	CodeUnavailable = -32005

	codeUnauthorized   = 4100
	codeInvalidRequest = -32600
	codeMethodNotFound = -32601
	codeInvalidParams  = -32602
)

// prunedMatchFormat starts the message for a hash that the index of the pruned blocks has. A node of an earlier release sends no data with it.
const prunedMatchFormat = "pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block %d at index %d"

var (
	// ErrOutcomeUnknown means that a payment may still be executed. Send the same signed transaction
	// again, or ask for its status. Never sign a second one for the same debt.
	ErrOutcomeUnknown = errors.New("the outcome of the payment is unknown")
	// ErrRejected means that an accepted payment became invalid and will never be executed.
	ErrRejected = errors.New("the payment was rejected")
	// ErrNoPreconfirmation means that the payment is unknown, or that no certificate covers it.
	ErrNoPreconfirmation = errors.New("the payment has no preconfirmation")
	// ErrPaymentPruned means that a pruned block held a payment whose hash has the same prefix. To the
	// signer, the payment is final. It proves nothing to a receiver, because a payer can construct a match.
	ErrPaymentPruned = errors.New("the hash matches a payment in a pruned block")
	// ErrChainReplaced means that the chain no longer holds a block that was final, because its
	// operator restored an older backup. Reconcile your records with the chain before you go on.
	ErrChainReplaced = errors.New("final blocks were lost")
	// ErrUnauthorized means that a token is missing, invalid or expired, or does not permit the call. It says
	// nothing about a payment that was sent earlier.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrPaymentTypesInactive means that the chain has only plain transfers.
	ErrPaymentTypesInactive = errors.New("the chain has not activated protocol version 2, which has the payment types")
	// ErrWalletClosed is the reason why a Wallet stopped after Close.
	ErrWalletClosed = errors.New("the wallet is closed")
	// ErrNoProgress is the failover reason for a gateway whose chain does not advance on schedule.
	ErrNoProgress = errors.New("the gateway's chain is not advancing")
)

// Error is a JSON-RPC error from a node.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (code %d)", e.Message, e.Code) }

func convertError(err error) error {
	rpcError, isRPCError := errors.AsType[rpc.Error](err)
	if !isRPCError {
		return err
	}
	converted := &Error{Code: rpcError.ErrorCode(), Message: rpcError.Error()}
	if withData, hasData := rpcError.(rpc.DataError); hasData {
		converted.Data = withData.ErrorData()
	}
	return converted
}

// getCode returns 0 for an error that no node sent.
func getCode(err error) int {
	if nodeError, isNodeError := errors.AsType[*Error](err); isNodeError {
		return nodeError.Code
	}
	return 0
}

// errorData is the data of a node's error, if that is an object.
type errorData struct {
	// Limit is the name of the limit that refused the call.
	Limit string
	// RetryAfterMilliseconds is the least pause before a call that was refused for overload is made again.
	RetryAfterMilliseconds uint16
	// NeedsToken is set if a poll was refused for a missing or expired token.
	NeedsToken bool
	// PrunedMatch is where a producer's index of the pruned blocks has the prefix of the payment's hash.
	PrunedMatch *positionJSON
}

// getErrorData returns the zero value for any other data, and for an error that no node sent.
func getErrorData(err error) errorData {
	var data errorData
	if nodeError, isNodeError := errors.AsType[*Error](err); isNodeError {
		if encoded, err := json.Marshal(nodeError.Data); err == nil && json.Unmarshal(encoded, &data) == nil {
			return data
		}
	}
	return errorData{}
}

// computeResendDelay is computeRetryDelay plus the pause that the refusal err asks for.
func computeResendDelay(failureCount int, err error) time.Duration {
	return computeRetryDelay(failureCount) + time.Duration(getErrorData(err).RetryAfterMilliseconds)*time.Millisecond
}

// isDefinite reports whether every gateway would give the same refusal.
func isDefinite(err error) bool {
	switch getCode(err) {
	case CodeNonceGap, CodeInvalidPayment, CodeExpired, codeMethodNotFound, codeInvalidParams:
		return true
	}
	return false
}

// isConclusive reports whether a call ends with err, instead of trying another gateway.
func isConclusive(err error) bool { return isDefinite(err) || errors.Is(err, ErrChainReplaced) }

// mayHaveForwarded reports whether a send that failed with err, which is not definite, can still lead to execution.
func mayHaveForwarded(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	isUnconnected := isNetworkError && networkError.Op == "dial"
	isRefusedWhole := errors.Is(err, errRequestTooLarge) || errors.Is(err, ErrUnauthorized)
	return !isUnconnected && !isRefusedWhole && getCode(err) != CodeUnavailable
}

// quoteError replaces an *Error of a read with its text, so that it does not pass for the refusal of a payment.
func quoteError(err error) error {
	if getCode(err) != 0 {
		return errors.New(err.Error())
	}
	return err
}

// markChainReplaced adds ErrChainReplaced to a node's refusal of a cursor from before a restore.
func markChainReplaced(err error) error {
	if getCode(err) == CodeExpired && strings.HasPrefix(err.Error(), "chain replaced") {
		return fmt.Errorf("%w: %w", ErrChainReplaced, err)
	}
	return err
}

// isReadLimitError also knows the error of an earlier release, which has no data.
func isReadLimitError(err error) bool {
	const limit = "max_client_reads_per_second"
	return getErrorData(err).Limit == limit || getCode(err) == CodeUnavailable && strings.HasPrefix(err.Error(), "limit exceeded: "+limit)
}

func isNonceTooLow(err error) bool { return strings.HasPrefix(err.Error(), "nonce too low") }

// resolvePruned interprets a node's CodeExpired about a payment. It returns the position of the pruned
// payment that matches hash. Otherwise the error wraps ErrOutcomeUnknown, and no *Error, which would pass for a refusal.
func resolvePruned(hash common.Hash, pruned error) (position Position, err error) {
	if match := getErrorData(pruned).PrunedMatch; match != nil {
		return match.convert(), nil
	}
	if _, err := fmt.Sscanf(pruned.Error(), prunedMatchFormat, &position.BlockNumber, &position.TransactionIndex); err != nil {
		return Position{}, fmt.Errorf("%w: %s: %s", ErrOutcomeUnknown, hash, pruned.Error())
	}
	return position, nil
}

// extractPrunedMatch returns err with CodeExpired if a producer's pruned index matches the payment, or else err.
// A gateway gives CodeUnavailable for such a payment while another producer, which may retain its block, is down.
func extractPrunedMatch(err error) error {
	if nodeError, _ := errors.AsType[*Error](err); getErrorData(err).PrunedMatch != nil {
		return &Error{Code: CodeExpired, Message: nodeError.Message, Data: nodeError.Data}
	}
	return err
}

// describeCancellation wraps the cause of ctx. lastError is only quoted, so that it does not pass for a definite *Error.
func describeCancellation(ctx context.Context, lastError error) error {
	if lastError == nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w; the last attempt failed with: %s", context.Cause(ctx), lastError.Error())
}
