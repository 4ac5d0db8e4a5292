package sequencer

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxRejectionBytes keeps chain.MaxNoticesPerEntry rejections within chain.MinRecordByteLimit.
const maxRejectionBytes = 144

// classifyRefusal returns the cause and the code of an error of the ledger's Execute or Check, or nil and 0 for nil.
func classifyRefusal(err error) (*rule.RefusalError, wire.RefusalCode) {
	cause, isRefusal := errors.AsType[*rule.RefusalError](err)
	switch {
	case !isRefusal:
		return nil, 0
	case cause.IsSpent():
		return cause, wire.RefusalNonceTooLow
	case errors.Is(err, rule.ErrNonceTooHigh):
		return cause, wire.RefusalNonceTooHigh
	case errors.Is(err, rule.ErrInsufficientFunds):
		return cause, wire.RefusalInsufficientFunds
	case errors.Is(err, chain.ErrFeeCapTooLow):
		return cause, wire.RefusalFeeCapTooLow
	case errors.Is(err, rule.ErrRejected):
		return cause, wire.RefusalRejected
	default:
		return cause, wire.RefusalFailed
	}
}

func newRefusal(payment *chain.Payment, cause *rule.RefusalError, code wire.RefusalCode) wire.Refusal {
	return wire.Refusal{
		Code:          code,
		Message:       cause.Error(),
		ExpectedNonce: cause.ExpectedNonce,
		Sender:        payment.Sender,
		Balance:       cause.Balance,
		ValidBefore:   cause.ValidBefore,
	}
}

// newRejection returns the notice that rejects request for cause, in the block of header.
func newRejection(request *Request, cause *rule.RefusalError, header *chain.EntryHeader) chain.Notice {
	reason := cause.Reason.Error()
	if request.ExecutedHash != (common.Hash{}) {
		reason = rule.NewDuplicateIntentError(request.ExecutedHash).Error()
	}
	notice := chain.Notice{Hash: request.Payment.Hash, Rejection: reason[:min(len(reason), maxRejectionBytes)]}
	if header.GetProtocolVersion() > chain.ProtocolVersion1 {
		notice.Sender = request.Payment.Sender
		if signed := request.Payment.Envelope; signed != nil {
			notice.IntentID = signed.IntentID
		}
	}
	return notice
}
