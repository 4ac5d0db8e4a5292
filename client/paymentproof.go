package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

type (
	// PaymentProof is a Preconfirmation or a FinalityProof: exactly one of its fields is set. Store it with encoding/json.
	PaymentProof = proof.PaymentProof
	// FinalityProof proves that the payment TransactionHash is at TransactionIndex of the final block BlockNumber.
	FinalityProof = proof.Finality
	// ProducerSignature is one producer's signature in a FinalityProof.
	ProducerSignature = proof.ProducerSignature
	// Claim is the payment and the position that a PaymentProof states.
	Claim = proof.Claim
)

var (
	// ErrNoProof means that the payment is unknown, void or rejected.
	ErrNoProof = errors.New("the payment is neither preconfirmed nor final")
	// ErrInvalidProof matches every error of Verifier.VerifyPaymentProof.
	ErrInvalidProof = proof.ErrInvalid
)

// VerifyPaymentProof returns nil if paymentProof, of either kind, proves the position of the payment with that hash.
func (v *Verifier) VerifyPaymentProof(paymentProof *PaymentProof, hash common.Hash) error {
	if err := v.proofs.VerifyPaymentProof(paymentProof); err != nil {
		return err
	}
	if proven := paymentProof.GetClaim().TransactionHash; proven != hash {
		return fmt.Errorf("%w: it is for payment %s, expected %s", ErrInvalidProof, proven, hash)
	}
	return nil
}

// GetPaymentProof returns the unverified proof for a preconfirmed or final payment, or ErrNoProof.
func (c *Client) GetPaymentProof(ctx context.Context, hash common.Hash) (*PaymentProof, error) {
	var paymentProof *PaymentProof
	if err := c.Call(ctx, &paymentProof, "zanzibar_getPaymentProof", hash); err != nil {
		return nil, err
	}
	if paymentProof == nil {
		return nil, fmt.Errorf("%w: %s", ErrNoProof, hash)
	}
	return paymentProof, nil
}

// ProvePayment fetches a preconfirmed or final payment and its proof, and checks both. Unlike an event or a receipt,
// the result needs no trust in the gateway: its fields come from the signed transaction whose hash the proof
// names. Its Status is StatusFinal for a FinalityProof, and otherwise StatusPreconfirmed.
func (c *Client) ProvePayment(ctx context.Context, verifier *Verifier, hash common.Hash) (*Payment, *PaymentProof, error) {
	paymentProof, err := c.GetPaymentProof(ctx, hash)
	if err != nil {
		return nil, nil, err
	}
	payment, err := c.fetchProvenPayment(ctx, verifier, paymentProof, hash)
	if err != nil {
		return nil, nil, err
	}
	return payment, paymentProof, nil
}

// fetchProvenPayment verifies paymentProof, and then fetches and checks the transaction that it names.
func (c *Client) fetchProvenPayment(ctx context.Context, verifier *Verifier, paymentProof *PaymentProof, hash common.Hash) (*Payment, error) {
	if err := verifier.VerifyPaymentProof(paymentProof, hash); err != nil {
		return nil, err
	}
	var raw *hexutil.Bytes
	if err := c.Call(ctx, &raw, "eth_getRawTransactionByHash", hash); err != nil {
		return nil, err
	}
	if raw == nil || crypto.Keccak256Hash(*raw) != hash {
		return nil, fmt.Errorf("the gateway did not send the transaction with hash %s", hash)
	}
	signed, err := chain.ParsePayment(verifier.genesis, *raw)
	if err == nil {
		err = signed.RecoverSender(verifier.genesis.ChainID)
	}
	if err != nil {
		return nil, fmt.Errorf("transaction %s: %w", hash, err)
	}
	claim, status := paymentProof.GetClaim(), StatusPreconfirmed
	if paymentProof.Finality != nil {
		status = StatusFinal
	}
	return &Payment{
		Hash: hash, From: signed.Sender, To: signed.To, Value: signed.Value.ToBig(), Status: status,
		Position: positionJSON{claim.BlockNumber, claim.TransactionIndex}.convert(),
	}, nil
}
