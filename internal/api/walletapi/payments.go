package walletapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const methodGetStatus = "zanzibar_getTransactionStatus"

// maxStatusAttempts bounds the reads of a payment whose view loses its quorum between the barrier and the read.
const maxStatusAttempts = 3

// findPayment returns the record of the payment that the call names, as the call's path shows it.
//
// A stock client takes an error for a failure of the payment. So a payment that is held as not final gets its answer
// without a quorum, and after a brief outage.
func (a *api) findPayment(call *jsonrpc.Call, detail chainview.Detail) (chainview.PaymentRecord, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	record, err := a.getDetailedPayment(call, hash, detail, chainview.StatusUnknown)
	if errors.Is(err, chainview.ErrUnavailable) && detail == chainview.DetailPosition && !isHeld(&record) && a.backend.GetFreshness().Provisional {
		// A solo producer may hold the payment in a batch that it has not sealed yet.
		record, err = a.getDetailedPayment(call, hash, chainview.DetailContent, chainview.StatusUnknown)
	}
	for errors.Is(err, chainview.ErrUnavailable) && isHeld(&record) {
		if record.Payment != nil && !call.IsProvisional() && a.backend.GetFreshness().Delegating {
			err = nil
		} else if a.waitDuringBriefOutage(call) {
			record, err = a.getDetailedPayment(call, hash, detail, chainview.StatusUnknown)
		} else {
			break
		}
	}
	if record.Unplaced != nil && !call.Grant().Covers(record.Unplaced.Sender) {
		record.Unplaced = a.addSignedEffects(record.Unplaced)
	}
	if err := authorizePayment(call, cmp.Or(record.Payment, record.Unplaced)); err != nil {
		return chainview.PaymentRecord{}, err
	}
	if record.Status == chainview.StatusProvisional && !call.IsProvisional() {
		record.Status = chainview.StatusAccepted
	}
	return record, err
}

// isHeld reports whether the node or a producer is known to have the payment of record.
func isHeld(record *chainview.PaymentRecord) bool {
	return record.Unplaced != nil || record.Status != "" && record.Status != chainview.StatusUnknown
}

// findContent is findPayment with the payment in the record whether or not the chain holds it. The caller must not block after it.
func (a *api) findContent(call *jsonrpc.Call) (chainview.PaymentRecord, error) {
	record, err := a.findPayment(call, chainview.DetailContent)
	if record.Unplaced != nil {
		record.Payment, record.Slot = record.Unplaced, chain.Slot{Block: a.getHeldView().Final.Block + 1}
	}
	if err == nil && record.Payment != nil {
		err = a.acquireSlotForPayment(call, &record)
	}
	return record, err
}

// getReceipt answers null for every payment that is not sealed, so it needs no producer to tell unknown from accepted.
func (a *api) getReceipt(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call, chainview.DetailPosition)
	if err == nil && isUnsettled(&record) && a.mayScanOversizedBlock(call) {
		record, err = a.waitForSeal(call)
	}
	// viem takes a null receipt of a payment in a block for a failure, so the call waits for the disk.
	for err == nil && isSealed(record.Status) && record.IsUnstored {
		if err = a.pauseForStorage(call); err == nil {
			record, err = a.findPayment(call, chainview.DetailPosition)
		}
	}
	if err != nil || !isSealed(record.Status) {
		return nil, err
	}
	baseFee, err := a.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	shown := newVisibility(call.Grant(), record.Payment)
	return appendVisibleReceipt(make([]byte, 0, receiptBytes), &record, baseFee, shown), nil
}

func (a *api) getTransactionByHash(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findContent(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	baseFee, err := a.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	shown := newVisibility(call.Grant(), record.Payment)
	return appendVisibleTransaction(make([]byte, 0, transactionBytes), &record, baseFee, shown, selectedByHash)
}

func (a *api) getRawTransaction(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findContent(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	if !newVisibility(call.Grant(), record.Payment).showsAll {
		return nil, call.Authorize(record.Payment.Sender)
	}
	return appendData(nil, "", record.Payment.Raw), nil
}

// getProvenPayment returns the record of a payment. On the default path, a status among negativeStatuses needs
// a quorum, because a solo leader may be cut off from a majority that has confirmed the payment.
// From a new solo view any other status waits for a quorum too, but is served without one.
func (a *api) getProvenPayment(call *jsonrpc.Call, hash common.Hash, negativeStatuses ...chainview.Status) (chainview.PaymentRecord, error) {
	return a.getDetailedPayment(call, hash, chainview.DetailStatus, negativeStatuses...)
}

func (a *api) getDetailedPayment(call *jsonrpc.Call, hash common.Hash, detail chainview.Detail, negativeStatuses ...chainview.Status) (chainview.PaymentRecord, error) {
	request := newRequest(call)
	request.Detail = detail
	for range maxStatusAttempts {
		record, err := a.backend.GetPayment(request, hash)
		isPermanent := record.Status == chainview.StatusFinal || record.Status == chainview.StatusRejected
		needsQuorum := slices.Contains(negativeStatuses, record.Status) && (detail != chainview.DetailContent || record.Unplaced == nil)
		if err != nil || record.HasQuorum || isPermanent || call.IsProvisional() || !needsQuorum && !record.IsNewSoloView {
			return record, err
		}
		if _, err := a.waitForBarrier(call); !needsQuorum && errors.Is(err, chainview.ErrUnavailable) {
			return record, nil
		} else if err != nil {
			return record, err
		}
	}
	return chainview.PaymentRecord{}, fmt.Errorf("%w: the quorum was lost during each of %d reads", chainview.ErrUnavailable, maxStatusAttempts)
}

func (a *api) getTransactionStatus(call *jsonrpc.Call) ([]byte, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return nil, err
	}
	record, err := a.getProvenPayment(call, hash, chainview.StatusUnknown, chainview.StatusAccepted)
	if err != nil {
		return nil, err
	}
	redactReason(call.Grant(), &record)
	status := appendStatus(make([]byte, 0, statusBytes), &record, record.FinalTimestamp)
	if record.Payment != nil && record.Payment.Hash != hash {
		// hash is the intent ID of that envelope.
		status = append(appendData(status[:len(status)-len("}")], `,"executedHash":`, record.Payment.Hash[:]), '}')
	}
	return status, nil
}
