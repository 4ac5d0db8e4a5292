package client

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// maxTransactionAttempts is the number of requests for a transaction, after which its proof is requested again.
const maxTransactionAttempts = 4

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

	errMissingTransaction = errors.New("the gateway did not send the transaction with hash")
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

// GetPaymentProof returns the unverified proof for a preconfirmed or final payment, or ErrNoProof. That error takes
// about one block interval, because it needs a gateway whose chain is advancing.
func (c *Client) GetPaymentProof(ctx context.Context, hash common.Hash) (*PaymentProof, error) {
	var view *FinalView
	for failureCount, call := 0, c.Call; ; failureCount++ {
		var paymentProof *PaymentProof
		err := call(ctx, &paymentProof, "zanzibar_getPaymentProof", hash)
		if err != nil || paymentProof != nil {
			return paymentProof, err
		}
		if view == nil {
			if view, err = c.WaitForFinalView(ctx); err != nil {
				return nil, err
			}
			call = view.Call
		}
		status, err := view.getPaymentStatus(ctx, hash)
		if err != nil {
			return nil, err
		}
		if status.Status == StatusRejected || status.HasQuorum && (status.Status == StatusUnknown || status.Status == StatusVoid) {
			return nil, fmt.Errorf("%w: %s", ErrNoProof, hash)
		}
		if err := c.waitAfterMissingAnswer(ctx, failureCount, fmt.Errorf("payment %s is %s, and the gateway sent no proof", hash, status.Status)); err != nil {
			return nil, err
		}
	}
}

// ProvePayment fetches a preconfirmed or final payment and its proof, and checks both. Unlike an event or a receipt,
// the result needs no trust in the gateway: its fields come from the signed transaction whose hash the proof
// names. Its Status is StatusFinal for a FinalityProof, and otherwise StatusPreconfirmed. A payment that is not a plain
// transfer has the Transfers that the proof discloses, and no FeePayer. It has From only beside To.
// It keeps the configuration changes of verifier current, and fails if it cannot: see RefreshConfigChanges.
func (c *Client) ProvePayment(ctx context.Context, verifier *Verifier, hash common.Hash) (*Payment, *PaymentProof, error) {
	return c.fetchProvenPayment(ctx, verifier, hash, c.GetPaymentProof)
}

// fetchProvenPayment verifies the proof from getProof, and then fetches and checks the transaction that it names.
// It leaves a gateway whose answer fails a check, so that the caller's next try reaches another.
func (c *Client) fetchProvenPayment(
	ctx context.Context, verifier *Verifier, hash common.Hash, getProof func(context.Context, common.Hash) (*PaymentProof, error),
) (*Payment, *PaymentProof, error) {
	// The gateway that is asked for the transaction may be behind the one that sent the proof, or the payment may
	// have been voided since. Only a new request for the proof tells which.
	for {
		paymentProof, err := getProof(ctx, hash)
		if err != nil {
			return nil, nil, err
		}
		blockNumber := uint64(paymentProof.GetClaim().BlockNumber)
		if err := c.RefreshConfigChangesForBlock(ctx, verifier, blockNumber); err != nil {
			return nil, nil, err
		}
		if err := verifier.VerifyPaymentProof(paymentProof, hash); err != nil {
			c.leaveGateway(err)
			return nil, nil, err
		}
		payment, err := c.describeProvenPayment(ctx, verifier, paymentProof)
		if err == nil {
			return payment, paymentProof, nil
		}
		if !errors.Is(err, errMissingTransaction) || ctx.Err() != nil {
			return nil, nil, err
		}
	}
}

// describeProvenPayment takes a verified proof, and fetches the transaction if the proof does not suffice.
func (c *Client) describeProvenPayment(
	ctx context.Context, verifier *Verifier, paymentProof *PaymentProof,
) (*Payment, error) {
	if paymentProof.GetTransfers() != nil {
		if err := c.CompleteProof(ctx, verifier, paymentProof); err != nil {
			return nil, err
		}
		payment := describeProvenTransfers(paymentProof)
		payment.IsMemoUnproven = verifier.NeedsTransaction(paymentProof)
		if payment.IsMemoUnproven {
			payment.Transfers[0].Memo = nil
		}
		return payment, nil
	}
	raw, err := c.fetchTransaction(ctx, paymentProof.GetClaim().TransactionHash)
	if err != nil {
		return nil, err
	}
	return decodeProvenPayment(verifier, paymentProof, raw)
}

// fetchTransaction returns the signed bytes with that hash. After maxTransactionAttempts answers of null, the error is
// errMissingTransaction.
func (c *Client) fetchTransaction(ctx context.Context, hash common.Hash) ([]byte, error) {
	missing := fmt.Errorf("%w %s", errMissingTransaction, hash)
	for failureCount := range maxTransactionAttempts {
		var raw *hexutil.Bytes
		if err := c.Call(ctx, &raw, "eth_getRawTransactionByHash", hash); err != nil {
			return nil, err
		}
		if raw != nil && crypto.Keccak256Hash(*raw) != hash {
			err := errors.New(missing.Error() + ": it sent another")
			c.leaveGateway(err)
			return nil, err
		}
		if raw != nil {
			return *raw, nil
		}
		if err := c.waitAfterMissingAnswer(ctx, failureCount, missing); err != nil {
			return nil, err
		}
	}
	return nil, missing
}

// decodeProvenPayment takes a verified proof and the transaction that it names.
func decodeProvenPayment(verifier *Verifier, paymentProof *PaymentProof, raw []byte) (*Payment, error) {
	payment := describeProvenPosition(paymentProof)
	signed, err := chain.ParsePayment(verifier.genesis, raw)
	if err == nil {
		err = signed.RecoverSender(verifier.genesis.ChainID)
	}
	if err != nil {
		return nil, fmt.Errorf("transaction %s: %w", payment.Hash, err)
	}
	payment.From = signed.Sender
	payment.To = signed.To
	payment.Value = signed.Value.ToBig()
	payment.Memo = append([]byte(nil), signed.GetMemo()...)
	return payment, nil
}

// describeProvenTransfers takes a verified proof that has transfers. Such a proof does not show who signed.
func describeProvenTransfers(paymentProof *PaymentProof) *Payment {
	payment := describeProvenPosition(paymentProof)
	payment.Value = new(big.Int)
	payment.Transfers = []PaymentTransfer{}
	for _, transfer := range paymentProof.GetTransfers().Disclosed {
		payment.Transfers = append(payment.Transfers, PaymentTransfer{
			Index: uint64(transfer.Index), From: transfer.From, To: transfer.To, Asset: transfer.Asset,
			Value: (*uint256.Int)(transfer.Value).ToBig(), Memo: transfer.Memo,
		})
	}
	if len(payment.Transfers) == 1 && payment.Transfers[0].Asset == NativeAsset && payment.Transfers[0].From != HoldsAddress {
		only := payment.Transfers[0]
		payment.From, payment.To, payment.Value, payment.Memo = only.From, only.To, only.Value, only.Memo
	}
	return payment
}

func describeProvenPosition(paymentProof *PaymentProof) *Payment {
	claim := paymentProof.GetClaim()
	payment := &Payment{
		Hash: claim.TransactionHash, Status: StatusPreconfirmed,
		Position: positionJSON{claim.BlockNumber, claim.TransactionIndex}.convert(),
	}
	if paymentProof.Finality != nil {
		payment.Status = StatusFinal
	}
	return payment
}
