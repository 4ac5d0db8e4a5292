package walletapi

import (
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// A solo producer shows a seal before it is on disk. A receipt promises an outcome for as long as a disk lives, so
// the payments of such a block get none until it is stored.

const storagePollInterval = 10 * time.Millisecond

var errUnstored = fmt.Errorf("%w: the payment is in a provisional block that is on no disk yet",
	chainview.ErrOutcomeUnknown)

// pauseForStorage pauses before another read of an unstored payment, or returns the error that ends the call.
func (a *api) pauseForStorage(call *jsonrpc.Call) error {
	if call.Stage() != jsonrpc.StageAlone {
		return jsonrpc.ErrNextStage
	}
	if time.Since(call.ArrivalTime()) > a.genesis.Scale(chainview.BriefOutageDuration) {
		return errUnstored
	}
	return ctxtime.Sleep(call.Context(), storagePollInterval)
}

// waitUntilStored returns nil once the payments of a provisional block may have receipts. A block is stored as a whole,
// so any of them shows that.
func (a *api) waitUntilStored(call *jsonrpc.Call, reference *blockReference) error {
	entries := reference.view.GetEntries(reference.number)
	if reference.published != nil {
		entries = reference.published.Entries
	}
	payment := chain.FindPayment(entries, chain.Slot{Block: reference.number})
	for payment != nil {
		request := newRequest(call)
		request.Detail = chainview.DetailPosition
		record, err := a.backend.GetPayment(request, payment.Hash)
		if isSealed(record.Status) && !record.IsUnstored {
			return nil
		}
		if err == nil {
			err = a.pauseForStorage(call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
