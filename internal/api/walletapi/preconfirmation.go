package walletapi

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

const (
	// maxCertificateWait bounds the wait for a certificate that is on its way.
	maxCertificateWait      = 250 * time.Millisecond
	certificatePollInterval = 5 * time.Millisecond
)

// errProofWithheld keeps promise 5: a certificate that the node still holds is not served as current.
var errProofWithheld = fmt.Errorf("%w: the payment's proof is served once the log is fresh or the block is final", chainview.ErrUnavailable)

func (a *api) getPreconfirmation(call *jsonrpc.Call) ([]byte, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return nil, err
	}
	for {
		record, err := a.locatePayment(call, hash)
		if err != nil || record.Payment == nil {
			return nil, err
		}
		preconfirmation, err := a.buildProof(call, &record)
		if preconfirmation != nil {
			return encodePreconfirmation(call, preconfirmation)
		}
		isCertificateExpected := a.backend.GetFreshness().Preconfirming && record.Slot.Block >= a.getHeldView().Final.Block
		if !isCertificateExpected || time.Since(call.ArrivalTime()) > maxCertificateWait {
			return nil, err
		}
		time.Sleep(certificatePollInterval)
	}
}

// locatedPayment is what a proof needs of a payment. Payment has only its hash, so that a call which waits for a proof
// holds no signed bytes.
type locatedPayment struct {
	chainview.PaymentRecord
	// leaf is what the block commits to.
	leaf common.Hash
	// transfers discloses those that the caller may read. It is nil for a plain transfer.
	transfers *proof.Transfers
}

func (a *api) locatePayment(call *jsonrpc.Call, hash common.Hash) (locatedPayment, error) {
	record, err := a.getDetailedPayment(call, hash, chainview.DetailProof,
		chainview.StatusUnknown, chainview.StatusAccepted, chainview.StatusVoid, chainview.StatusProvisional)
	if err := authorizePayment(call, record.Payment); err != nil {
		return locatedPayment{}, err
	}
	located := locatedPayment{PaymentRecord: record}
	if payment := record.Payment; payment != nil {
		visibility := newVisibility(call.Grant(), payment)
		located.Payment = &chain.Payment{Hash: payment.Hash}
		located.leaf = payment.ComputeLeaf()
		view := a.getHeldView()
		activeVersion := view.GetSchedule(a.genesis).GetProtocolVersion(view.Final.Block)
		located.transfers = proof.DescribeTransfers(payment, activeVersion, func(transfer *chain.SaltedTransfer) bool {
			return visibility.showsTransfer(transfer.From, transfer.To)
		})
	}
	return located, err
}

// buildProof returns neither a proof nor an error only if no certificate is known to cover the payment.
func (a *api) buildProof(call *jsonrpc.Call, record *locatedPayment) (*proof.Preconfirmation, error) {
	if finalHeight := a.getHeldView().Final.Block; record.Status == chainview.StatusFinal && record.Slot.Block > finalHeight {
		// A peer's history supplied the record.
		return nil, fmt.Errorf("%w: the payment is in block %d, and this node is at block %d", chainview.ErrUnavailable, record.Slot.Block, finalHeight)
	}
	found, err := a.backend.FindCertificate(call.Context(), record.Slot, record.leaf)
	var preconfirmation *proof.Preconfirmation
	heldEntries := a.getHeldView().GetEntries(record.Slot.Block)
	switch {
	case err != nil || found.IsEmpty() && record.Status != chainview.StatusPreconfirmed:
		return nil, err
	case record.Status == chainview.StatusAccepted || record.Status == chainview.StatusProvisional:
		return nil, errProofWithheld
	case len(found.Detached) > 0:
		preconfirmation, err = a.proofs.BuildDetached(found.Detached[0], record.Slot.Index)
	case len(heldEntries) > 0:
		preconfirmation, err = a.proofs.Build(heldEntries, found.Attached, record.Slot.Index)
	default:
		preconfirmation, err = a.buildArchivedProof(call, found.Attached, record.Slot)
		if err != nil && !errors.Is(err, proof.ErrNotCovered) && !errors.Is(err, proof.ErrEntriesMissing) {
			return nil, err
		}
	}
	if err == nil && preconfirmation.TransactionHash != record.leaf {
		// The payment's entry was abandoned after its record was read.
		err = proof.ErrNotCovered
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the proof is not complete on this node yet: %w", chainview.ErrUnavailable, err)
	}
	preconfirmation.TransactionHash = record.Payment.Hash
	preconfirmation.Transfers = record.transfers
	preconfirmation.AttachConfigChanges(a.getHeldView().GetSchedule(a.genesis))
	return preconfirmation, nil
}

// buildArchivedProof is buildArchivedFinality for a preconfirmation. certificate may be nil.
func (a *api) buildArchivedProof(
	call *jsonrpc.Call, certificate *chain.Certificate, slot chain.Slot,
) (*proof.Preconfirmation, error) {
	if certificate != nil && slot.Block <= a.getHeldView().Final.Block {
		paths, err := a.backend.GetPaymentPaths(newRequest(call), slot, proof.ListLeafCounts(certificate))
		if err == nil {
			return proof.BuildFromPaths(paths, certificate)
		}
		if !errors.Is(err, chainview.ErrUnknownArchiveMethod) {
			return nil, err
		}
	}
	load := &blockLoad{api: a, call: call}
	defer load.finish()
	return a.proofs.LoadAndBuild(certificate, slot.Index,
		func() ([]*chain.Entry, error) { return load.getEntries(call.Context(), a.getHeldView(), slot.Block) })
}
