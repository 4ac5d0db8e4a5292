package client

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

type (
	// Preconfirmation proves that the payment TransactionHash was promised TransactionIndex of
	// BlockNumber. Store it with encoding/json. docs/verification.md describes all fields.
	Preconfirmation = proof.Preconfirmation
	// Statement is a producer's or a broker's signature in a Preconfirmation.
	Statement = proof.Statement
	// BrokerAck is one broker's Statement.
	BrokerAck = proof.BrokerAck
	// Path is a Merkle path in a Preconfirmation.
	Path = proof.Path
)

// ErrInvalidPreconfirmation is wrapped by every error of Verifier.Verify.
var ErrInvalidPreconfirmation = proof.ErrInvalid

// Verifier checks proofs offline. It is safe for concurrent use.
type Verifier struct {
	genesis *chain.Genesis
	proofs  *proof.Verifier
	// refreshTime is the start of the last Client.RefreshConfigChanges that succeeded, or nil.
	refreshTime atomic.Pointer[time.Time]
}

// NewVerifier returns the Verifier for the contents of a genesis file. Get that file from the
// chain's operator, not from a gateway: it is all that the Verifier trusts.
//
// It accepts a replaced key until it learns of the change. Client.ProvePayment fetches the changes. For offline
// checks, use LoadVerifier or LearnConfigChanges.
func NewVerifier(genesisJSON []byte) (*Verifier, error) {
	genesis, err := chain.ParseGenesis(genesisJSON)
	if err != nil {
		return nil, err
	}
	proofs, err := proof.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	return &Verifier{genesis: genesis, proofs: proofs}, nil
}

// Verify returns nil if a producer and a majority of the brokers signed the position of the payment with that hash.
func (v *Verifier) Verify(preconfirmation *Preconfirmation, hash common.Hash) error {
	return v.VerifyPaymentProof(&PaymentProof{Preconfirmation: preconfirmation}, hash)
}

// GetPreconfirmation returns the unverified proof for a payment, or ErrNoPreconfirmation.
func (c *Client) GetPreconfirmation(ctx context.Context, hash common.Hash) (*Preconfirmation, error) {
	var preconfirmation *Preconfirmation
	if err := c.Call(ctx, &preconfirmation, "zanzibar_getPreconfirmation", hash); err != nil {
		return nil, err
	}
	if preconfirmation == nil {
		return nil, fmt.Errorf("%w: %s", ErrNoPreconfirmation, hash)
	}
	return preconfirmation, nil
}

// VerifyPayment is ProvePayment for callers that need the preconfirmation. A payment can become final without
// one, and then the error is ErrNoPreconfirmation. The Status is StatusPreconfirmed, whatever has happened since.
func (c *Client) VerifyPayment(ctx context.Context, verifier *Verifier, hash common.Hash) (*Payment, *Preconfirmation, error) {
	payment, paymentProof, err := c.fetchProvenPayment(ctx, verifier, hash, func(ctx context.Context, hash common.Hash) (*PaymentProof, error) {
		preconfirmation, err := c.GetPreconfirmation(ctx, hash)
		return &PaymentProof{Preconfirmation: preconfirmation}, err
	})
	if err != nil {
		return nil, nil, err
	}
	return payment, paymentProof.Preconfirmation, nil
}

// Outcome says what became of a preconfirmation.
type Outcome string

// The outcomes. The first two can still change.
const (
	// OutcomePending means that the promised block is not final yet.
	OutcomePending Outcome = "pending"
	// OutcomeProvisionallyVoided means that a block that is not final yet voids the position.
	OutcomeProvisionallyVoided Outcome = "provisionally voided"
	// OutcomeHonored means that the final block holds the payment at the promised index, with the promised transfers.
	OutcomeHonored Outcome = "honored"
	// OutcomeVoided means that the final block publicly voids the position. The payment itself is
	// sequenced again or rejected: see Client.GetPaymentStatus.
	OutcomeVoided Outcome = "voided"
	// OutcomeBroken means that the final block neither honors nor voids the promise. For a verified
	// preconfirmation, that is evidence of a faulty cluster or a lying gateway.
	OutcomeBroken Outcome = "broken"
)

// minOutcomeSampleCount is about the number of answers that GetOutcome compares before it reports a block as not final.
const minOutcomeSampleCount = 6

// GetOutcome asks a gateway whether the chain kept a preconfirmation.
func (c *Client) GetOutcome(ctx context.Context, preconfirmation *Preconfirmation) (Outcome, error) {
	block, index := preconfirmation.BlockNumber, preconfirmation.TransactionIndex
	promised := positionJSON{block, index}.convert()
	status, err := c.GetPaymentStatus(ctx, preconfirmation.TransactionHash)
	if err != nil {
		return "", err
	}
	// Another gateway may already hold the block as final.
	if coversBlock := func(status *PaymentStatus) bool { return status.FinalHeight >= uint64(block) }; !status.isPermanent() && !coversBlock(status) {
		status = MergeStatus(status, c.sampleStatuses(ctx, preconfirmation.TransactionHash, max(1, minOutcomeSampleCount/len(c.gateways)), coversBlock))
	}
	if status.Position == promised && status.Status == StatusFinal {
		return c.compareFinalTransfers(ctx, preconfirmation)
	}
	if status.Position == promised && status.Status != StatusVoid && !slices.Contains(status.Voided, promised) {
		return OutcomePending, nil
	}
	var marks []struct {
		FirstIndex hexutil.Uint64
		Final      bool
	}
	if err := c.Call(ctx, &marks, "zanzibar_getVoids", block, block); err != nil {
		return "", err
	}
	isMarked, isListed := len(marks) > 0 && marks[0].FirstIndex <= index, slices.Contains(status.Voided, promised)
	// Only the status itself can say that the final block lacks the payment. Another call may reach a node that is further.
	isFinal := status.FinalHeight >= uint64(block) || status.Status == StatusFinal && status.BlockNumber >= uint64(block)
	switch {
	case !isFinal && (isMarked || isListed):
		return OutcomeProvisionallyVoided, nil
	case !isFinal:
		return OutcomePending, nil
	case isListed || isMarked && marks[0].Final:
		return OutcomeVoided, nil
	case len(marks) > 0 && marks[0].Final:
		return OutcomeBroken, nil
	}
	// The node that listed the marks may lack the final block.
	header, err := c.fetchFinalHeader(ctx, block)
	if err != nil {
		return "", err
	}
	if mark, hasMark := chain.GetVoidMark(header); hasMark && uint64(mark.Index) <= uint64(index) {
		return OutcomeVoided, nil
	}
	return OutcomeBroken, nil
}

// compareFinalTransfers returns the outcome of a payment that is final at its promised position. After a void it may
// have executed there again, on another state.
func (c *Client) compareFinalTransfers(ctx context.Context, preconfirmation *Preconfirmation) (Outcome, error) {
	promised := preconfirmation.Transfers
	if promised == nil {
		return OutcomeHonored, nil
	}
	header, err := c.fetchFinalHeader(ctx, preconfirmation.BlockNumber)
	if err != nil {
		return "", err
	}
	mark, hasMark := chain.GetVoidMark(header)
	if !hasMark || uint64(mark.Index) > uint64(preconfirmation.TransactionIndex) {
		return OutcomeHonored, nil
	}
	errNotFinal := fmt.Errorf("the gateway lacks the finality proof of %s", preconfirmation.TransactionHash)
	for failureCount := 0; ; failureCount++ {
		served, err := c.GetPaymentProof(ctx, preconfirmation.TransactionHash)
		if err != nil {
			return "", err
		}
		if served.Finality != nil {
			final := served.Finality.Transfers
			if final != nil && final.Count == promised.Count && final.Root == promised.Root {
				return OutcomeHonored, nil
			}
			return OutcomeVoided, nil
		}
		if err := c.waitAfterMissingAnswer(ctx, failureCount, errNotFinal); err != nil {
			return "", err
		}
	}
}

// fetchFinalHeader returns the number and the extra data of a block that is known to be final.
func (c *Client) fetchFinalHeader(ctx context.Context, number hexutil.Uint64) (*types.Header, error) {
	for failureCount := 0; ; failureCount++ {
		var header *struct{ ExtraData hexutil.Bytes }
		if err := c.Call(ctx, &header, headerMethod, number); err != nil {
			return nil, err
		} else if header != nil {
			return &types.Header{Number: new(big.Int).SetUint64(uint64(number)), Extra: header.ExtraData}, nil
		}
		if err := c.waitAfterMissingAnswer(ctx, failureCount, fmt.Errorf("the gateway lacks the final block %d", number)); err != nil {
			return nil, err
		}
	}
}
