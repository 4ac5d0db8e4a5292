package walletapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/proof"
)

const (
	// maxCertificateWait bounds the wait for a certificate that is on its way.
	maxCertificateWait      = 250 * time.Millisecond
	certificatePollInterval = 5 * time.Millisecond
)

func (a *api) getPreconfirmation(call *jsonrpc.Call) ([]byte, error) {
	hash, err := parseHashParams(call)
	if err != nil {
		return nil, err
	}
	for {
		record, err := a.getProvenPayment(call, hash, chainview.StatusUnknown, chainview.StatusAccepted, chainview.StatusProvisional)
		if err != nil || record.Payment == nil || record.Status == chainview.StatusProvisional {
			return nil, err
		}
		preconfirmation, err := a.buildProof(call.Context(), &record)
		if err == nil {
			return json.Marshal(preconfirmation)
		}
		if !errors.Is(err, proof.ErrNotCovered) && !errors.Is(err, proof.ErrEntriesMissing) {
			return nil, err
		}
		isCertificateExpected := a.backend.GetFreshness().Preconfirming && record.Slot.Block >= a.getHeldView().Final.Block
		if !isCertificateExpected || time.Since(call.ArrivalTime()) > maxCertificateWait {
			if record.Status == chainview.StatusPreconfirmed {
				return nil, fmt.Errorf("%w: the proof is not complete on this node yet: %w", chainview.ErrUnavailable, err)
			}
			return nil, nil
		}
		time.Sleep(certificatePollInterval)
	}
}

func (a *api) buildProof(ctx context.Context, record *chainview.PaymentRecord) (*proof.Preconfirmation, error) {
	// While the log is stale, a certificate that the node still holds is not served as current.
	if record.Status == chainview.StatusAccepted {
		return nil, proof.ErrNotCovered
	}
	certificate, err := a.backend.GetCertificate(ctx, record.Slot.Block)
	if err != nil {
		return nil, err
	}
	if certificate == nil || record.Slot.Index >= certificate.Prefix.Position.Count {
		return nil, proof.ErrNotCovered
	}
	entries, err := a.loadEntries(ctx, a.getHeldView(), record.Slot.Block)
	if err != nil {
		return nil, err
	}
	preconfirmation, err := a.proofs.Build(entries, certificate, record.Slot.Index)
	if err == nil && preconfirmation.TransactionHash != record.Payment.Hash {
		// The payment's entry was abandoned after its record was read.
		return nil, proof.ErrNotCovered
	}
	return preconfirmation, err
}
