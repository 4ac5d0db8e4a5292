package walletapi

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// maxStatusAttempts bounds the reads of a payment whose view loses its quorum between the barrier and the read.
const maxStatusAttempts = 3

// findPayment returns the record of the payment that the call names, as the call's path shows it.
func (a *api) findPayment(call *jsonrpc.Call) (chainview.PaymentRecord, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return chainview.PaymentRecord{}, err
	}
	// A stock client takes an error for a failure of the payment, so a payment that is held as not final gets its null without a quorum.
	record, err := a.getProvenPayment(call, hash, chainview.StatusUnknown)
	if errors.Is(err, chainview.ErrUnavailable) && record.Payment != nil && !call.IsProvisional() && a.backend.GetFreshness().Delegating {
		err = nil
	}
	if record.Status == chainview.StatusProvisional && !call.IsProvisional() {
		record.Status = chainview.StatusAccepted
	}
	return record, err
}

func (a *api) getReceipt(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || !isSealed(record.Status) {
		return nil, err
	}
	baseFee, err := a.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	return appendReceipt(make([]byte, 0, receiptBytes), &record, baseFee), nil
}

func (a *api) getTransactionByHash(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	baseFee, err := a.getBaseFee(&record)
	if err != nil {
		return nil, err
	}
	return appendTransaction(make([]byte, 0, transactionBytes), &record, baseFee)
}

func (a *api) getRawTransaction(call *jsonrpc.Call) ([]byte, error) {
	record, err := a.findPayment(call)
	if err != nil || record.Payment == nil {
		return nil, err
	}
	return appendData(nil, "", record.Payment.Raw), nil
}

// getProvenPayment returns the record of a payment. On the default path, a status among negativeStatuses needs
// a quorum, because a solo leader may be cut off from a majority that has confirmed the payment.
// From a new solo view any other status waits for a quorum too, but is served without one.
func (a *api) getProvenPayment(call *jsonrpc.Call, hash common.Hash, negativeStatuses ...chainview.Status) (chainview.PaymentRecord, error) {
	for range maxStatusAttempts {
		record, err := a.backend.GetPayment(newRequest(call), hash)
		isPermanent := record.Status == chainview.StatusFinal || record.Status == chainview.StatusRejected
		needsQuorum := slices.Contains(negativeStatuses, record.Status)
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
	return appendStatus(make([]byte, 0, statusBytes), &record), nil
}
