package walletapi

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

const (
	// maxPaymentProofWait bounds the wait for an accepted payment to be confirmed. It scales with the
	// interval, and exceeds the greatest gap between two seals.
	maxPaymentProofWait = 2 * time.Second
	// The pause between two attempts is the time waited so far, divided by proofPollDivisor.
	proofPollDivisor = 16
)

var errNotConfirmed = fmt.Errorf("%w: the payment is accepted, and has a proof once it is preconfirmed or final", chainview.ErrUnavailable)

// getPaymentProof answers null only for a payment that is unknown, void or rejected. An accepted payment may have been
// preconfirmed under a certificate that this node lacks, so the call waits for that certificate or for the final block.
func (a *api) getPaymentProof(call *jsonrpc.Call) ([]byte, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return nil, err
	}
	for {
		record, err := a.locatePayment(call, hash)
		if err != nil || record.Payment == nil && record.Status != chainview.StatusAccepted {
			return nil, err
		}
		if record.Status == chainview.StatusFinal {
			return a.encodeFinalPaymentProof(call, &record)
		}
		if record.Status == chainview.StatusPreconfirmed {
			var preconfirmation *proof.Preconfirmation
			if preconfirmation, err = a.buildProof(call, &record); preconfirmation != nil {
				return encodePreconfirmation(call, preconfirmation)
			}
		}
		elapsed := time.Since(call.ArrivalTime())
		if elapsed > a.genesis.Scale(maxPaymentProofWait) || ctxtime.Sleep(call.Context(), max(certificatePollInterval, elapsed/proofPollDivisor)) != nil {
			return nil, cmp.Or(err, errNotConfirmed)
		}
	}
}

// encodeFinalPaymentProof returns the finality proof, or the preconfirmation if two producers' signatures are out of reach.
func (a *api) encodeFinalPaymentProof(call *jsonrpc.Call, record *locatedPayment) ([]byte, error) {
	finality, err := a.buildFinalityProof(call, record)
	if err == nil {
		return marshalInComputeSlot(call, finality)
	}
	if errors.Is(err, chainview.ErrUnavailable) {
		if preconfirmation, _ := a.buildProof(call, record); preconfirmation != nil {
			return encodePreconfirmation(call, preconfirmation)
		}
	}
	return nil, err
}

func (a *api) buildFinalityProof(call *jsonrpc.Call, record *locatedPayment) (*proof.Finality, error) {
	schedule, err := a.getSchedule(&record.PaymentRecord)
	if err != nil {
		return nil, err
	}
	seal, err := a.backend.GetFinalSeal(newRequest(call), record.Slot.Block)
	if err != nil {
		return nil, err
	}
	certificate, err := a.backend.GetFinalityCertificate(call.Context(), chain.SummarizeBlock(seal))
	if err != nil {
		return nil, err
	}
	var finality *proof.Finality
	if block := a.getHeldView().GetFinalBlock(seal.Block); block != nil && block.SealEntry().Hash == seal.Hash {
		finality, err = a.proofs.BuildHeldFinality(block, certificate.Signatures, record.Slot.Index)
	} else {
		finality, err = a.buildArchivedFinality(call, seal, certificate.Signatures, record.Slot)
	}
	if errors.Is(err, proof.ErrNotCovered) || err == nil && finality.TransactionHash != record.leaf {
		return nil, fmt.Errorf("%w: block %d of the history does not hold the payment at index %d", chainview.ErrUnavailable, seal.Block, record.Slot.Index)
	}
	if err == nil {
		finality.TransactionHash = record.Payment.Hash
		finality.Transfers = record.transfers
		finality.AttachConfigChanges(schedule)
	}
	return finality, err
}

// buildArchivedFinality returns the proof of a payment whose block has left the view. It downloads the block only if no
// producer that can send the payment's path answers.
func (a *api) buildArchivedFinality(
	call *jsonrpc.Call, seal *chain.Entry, signatures []chain.FinalitySignature, slot chain.Slot,
) (*proof.Finality, error) {
	paths, err := a.backend.GetPaymentPaths(newRequest(call), slot, []uint32{seal.Count})
	if err == nil {
		return proof.BuildFinalityFromPaths(paths, seal, signatures)
	}
	if !errors.Is(err, chainview.ErrUnknownArchiveMethod) {
		return nil, err
	}
	load := &blockLoad{api: a, call: call}
	defer load.finish()
	return a.proofs.BuildFinality(seal, signatures, slot.Index,
		func() ([]*chain.Entry, error) { return load.getFinalEntries(call.Context(), seal.Block) })
}
