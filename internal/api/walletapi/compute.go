package walletapi

import (
	"encoding/json"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// maxLightPaymentBytes is the size of a payment up to which its encoding takes microseconds.
const maxLightPaymentBytes = 1024

// marshalInComputeSlot is json.Marshal for the result of a call that may have waited.
func marshalInComputeSlot(call *jsonrpc.Call, result any) ([]byte, error) {
	if err := call.AcquireComputeSlot(); err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

// acquireSlotForPayment must precede the encoding of the payment of record. One from the history takes no slot: the lookups
// bound the rate of those calls, and each would hold its own copy of the payment in the queue.
func (a *api) acquireSlotForPayment(call *jsonrpc.Call, record *chainview.PaymentRecord) error {
	isFromHistory := record.Status == chainview.StatusFinal && a.getHeldView().GetFinalBlock(record.Slot.Block) == nil
	if isFromHistory || len(record.Payment.Raw) <= maxLightPaymentBytes {
		return nil
	}
	return call.AcquireComputeSlot()
}
