package client

import (
	"context"
	"errors"
	"fmt"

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

	codeMethodNotFound = -32601
	codeInvalidParams  = -32602
)

var (
	// ErrOutcomeUnknown means that a payment may still be executed. Send the same signed transaction
	// again, or ask for its status. Never sign a second one for the same debt.
	ErrOutcomeUnknown = errors.New("the outcome of the payment is unknown")
	// ErrRejected means that an accepted payment became invalid and will never be executed.
	ErrRejected = errors.New("the payment was rejected")
	// ErrNoPreconfirmation means that the payment is unknown, or that no certificate covers it.
	ErrNoPreconfirmation = errors.New("the payment has no preconfirmation")
	// ErrPaymentPruned means that a payment is final in a block that is no longer retained. Its payer
	// must not pay again. It proves nothing to a receiver, because nodes keep only a prefix of such a hash.
	ErrPaymentPruned = errors.New("the payment is final, and its block is pruned")
	// ErrChainReplaced means that the chain no longer holds a block that was final, because its
	// operator restored an older backup. Reconcile your records with the chain before you go on.
	ErrChainReplaced = errors.New("the chain was replaced")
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

// isDefinite reports whether every gateway would give the same refusal.
func isDefinite(err error) bool {
	switch getCode(err) {
	case CodeNonceGap, CodeInvalidPayment, CodeExpired, codeMethodNotFound, codeInvalidParams:
		return true
	}
	return false
}

// resolvePruned interprets a node's CodeExpired about a payment. It returns the position of a payment
// that is final. Otherwise the error wraps ErrOutcomeUnknown, and no *Error, which would pass for a refusal.
func resolvePruned(hash common.Hash, pruned error) (position Position, err error) {
	if _, err := fmt.Sscanf(pruned.Error(), "pruned: the payment is final in block %d at index %d", &position.BlockNumber, &position.TransactionIndex); err != nil {
		return Position{}, fmt.Errorf("%w: %s: %s", ErrOutcomeUnknown, hash, pruned.Error())
	}
	return position, nil
}

// describeCancellation wraps the cause of ctx. lastError is only quoted, so that it does not pass for a definite *Error.
func describeCancellation(ctx context.Context, lastError error) error {
	if lastError == nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w; the last attempt failed with: %s", context.Cause(ctx), lastError.Error())
}
