package walletapi

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// finishAsExecuted answers the send of a transaction whose intent is final with another hash, executedHash. A stock
// client takes any refusal for a failure and pays again, so the call succeeds like a resend of the other transaction.
func (s *sendCall) finishAsExecuted(executedHash common.Hash) {
	if s.submission.Goal == chainview.GoalAccepted {
		s.call.Finish(appendData(nil, "", executedHash[:]), nil)
		return
	}
	// The caller may be the event loop, and the lookup may ask a producer.
	go func() {
		receipt, err := s.encodeExecutedReceipt(executedHash)
		if err != nil {
			err = convertSubmitError(fmt.Errorf("%w: already executed as transaction %s, so do not pay again; "+
				"its receipt is out of reach: %s",
				chainview.ErrOutcomeUnknown, executedHash, err.Error()), executedHash)
		}
		s.call.Finish(receipt, err)
	}()
}

func (s *sendCall) encodeExecutedReceipt(executedHash common.Hash) ([]byte, error) {
	request := newRequest(s.call)
	request.WaitLimit = chainview.WaitUnlimited
	record, err := s.api.backend.GetPayment(request, executedHash)
	if err != nil {
		return nil, err
	}
	if record.Status != chainview.StatusFinal {
		return nil, fmt.Errorf("it is %s on this node", record.Status)
	}
	baseFee, err := s.api.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	receipt := appendVisibleReceipt(nil, &record, baseFee, newSubmitterVisibility(s.call.Grant(), record.Payment))
	receipt = appendData(receipt[:len(receipt)-len("}")], `,"sentTransactionHash":`, s.submission.Payment.Hash[:])
	return append(receipt, duplicateMark...), nil
}
