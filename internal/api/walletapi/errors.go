package walletapi

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// codeNonceGap is from EIP-7966.
const codeNonceGap = 6

// overloadRetryMilliseconds is about the time in which a gateway that sheds load serves all that it has kept.
const overloadRetryMilliseconds = 100

var overloadRefusal = jsonrpc.Error{
	Code: jsonrpc.CodeUnavailable, Message: chainview.ErrOverloaded.Error(),
	Data: map[string]int{"retryAfterMilliseconds": overloadRetryMilliseconds},
}.Preencode()

// withReadErrors returns handler with the backend's errors converted to those of the API.
func withReadErrors(handler jsonrpc.Handler) jsonrpc.Handler {
	return func(call *jsonrpc.Call) ([]byte, error) {
		result, err := handler(call)
		if err != nil {
			return nil, convertReadError(err)
		}
		return result, nil
	}
}

func convertReadError(err error) error {
	switch {
	case errors.Is(err, chainview.ErrWouldWait):
		return jsonrpc.ErrNextStage
	case errors.Is(err, chainview.ErrOutcomeUnknown):
		return &jsonrpc.Error{Code: jsonrpc.CodeOutcomeUnknown, Message: err.Error()}
	case errors.Is(err, chainview.ErrPruned):
		return &jsonrpc.Error{Code: jsonrpc.CodeNotFound, Message: err.Error(), Data: encodePrunedMatch(err)}
	case errors.Is(err, chainview.ErrUnavailable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return &jsonrpc.Error{Code: jsonrpc.CodeUnavailable, Message: err.Error(), Data: encodePrunedMatch(err)}
	}
	return err
}

// encodePrunedMatch returns the data of an error, or nil unless a producer's pruned index matches the payment.
func encodePrunedMatch(err error) any {
	match, isMatch := errors.AsType[*chainview.PrunedMatchError](err)
	if !isMatch {
		return nil
	}
	return map[string]any{"prunedMatch": map[string]hexutil.Uint64{"blockNumber": hexutil.Uint64(match.Slot.Block), "transactionIndex": hexutil.Uint64(match.Slot.Index)}}
}

func convertRefusal(invalid *chainview.InvalidPaymentError, isSync bool) *jsonrpc.Error {
	if isSync && invalid.IsNonceGap {
		expectedNonce := hexutil.EncodeUint64(invalid.ExpectedNonce)
		return &jsonrpc.Error{Code: codeNonceGap, Message: invalid.Message, Data: expectedNonce}
	}
	return &jsonrpc.Error{Code: jsonrpc.CodeInvalidInput, Message: invalid.Message}
}

// convertSubmitError never reports "not taken" unless the backend said so.
func convertSubmitError(err error, hash common.Hash) error {
	switch {
	case errors.Is(err, chainview.ErrOverloaded):
		refusal := overloadRefusal
		refusal.DataIfRetried = hash
		return &refusal
	case errors.Is(err, chainview.ErrPruned):
		return convertReadError(err)
	case errors.Is(err, chainview.ErrNotConfirmed):
		return &jsonrpc.Error{Code: jsonrpc.CodeNotConfirmed, Message: err.Error(), Data: hash.Hex()}
	case errors.Is(err, chainview.ErrUnavailable) && !errors.Is(err, chainview.ErrOutcomeUnknown):
		return &jsonrpc.Error{Code: jsonrpc.CodeUnavailable, Message: err.Error(), DataIfRetried: hash.Hex()}
	}
	return &jsonrpc.Error{Code: jsonrpc.CodeOutcomeUnknown, Message: err.Error(), Data: hash.Hex()}
}
