package walletapi

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
)

// findPayment returns the record of the payment that the call names, as the call's path shows it.
func (a *api) findPayment(call *jsonrpc.Call) (chainview.PaymentRecord, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	finalHeight := a.getHeldView().Final.Block
	record, err := a.backend.GetPayment(newRequest(call), hash)
	if err != nil || record.Status == chainview.StatusFinal || call.IsProvisional() {
		return record, err
	}
	// A solo producer may have answered the barrier of GetPayment, and only a quorum can say that a
	// payment is not final.
	view, err := a.waitForBarrier(call)
	if err == nil && view.Final.Block > finalHeight {
		record, err = a.backend.GetPayment(newRequest(call), hash)
	}
	if record.Status == chainview.StatusProvisional {
		record.Status = chainview.StatusAccepted
	}
	return record, err
}

func (a *api) getReceipt(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || !isSealed(record.Status) {
		return nil, err
	}
	return appendReceipt(make([]byte, 0, receiptBytes), &record, a.genesis.BaseFee), nil
}

func (a *api) getTransactionByHash(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	return appendTransaction(make([]byte, 0, transactionBytes), &record, a.genesis.BaseFee)
}

func (a *api) getRawTransaction(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	return appendData(nil, "", record.Payment.Raw), nil
}

// getProvenPayment returns the record of a payment. On the default path, a status among negativeStatuses needs
// a quorum leader's word, because a solo leader may be cut off from a majority that has confirmed the payment.
// From a new solo view any other status waits for that word too, but stands without it.
func (a *api) getProvenPayment(call *jsonrpc.Call, hash common.Hash, negativeStatuses ...chainview.Status) (chainview.PaymentRecord, error) {
	record, err := a.backend.GetPayment(newRequest(call), hash)
	needsQuorum := slices.Contains(negativeStatuses, record.Status)
	if err != nil || !record.IsSoloView || call.IsProvisional() || !needsQuorum && !record.IsNewSoloView {
		return record, err
	}
	if _, err := a.waitForBarrier(call); err != nil {
		if !needsQuorum && errors.Is(err, chainview.ErrUnavailable) {
			return record, nil
		}
		return record, err
	}
	return a.backend.GetPayment(newRequest(call), hash)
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
	return appendStatus(make([]byte, 0, statusBytes), &record), nil
}
