package proof

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
)

// ErrInvalidFinality reports a Finality that proves nothing. It also matches ErrInvalid.
var ErrInvalidFinality error = invalidFinalityError{}

type invalidFinalityError struct{}

func (invalidFinalityError) Error() string        { return "invalid finality proof" }
func (invalidFinalityError) Is(target error) bool { return errors.Is(ErrInvalid, target) }

// PaymentProof is the result of zanzibar_getPaymentProof. Exactly one field is set, and the JSON form is that of this field.
type PaymentProof struct {
	Preconfirmation *Preconfirmation
	Finality        *Finality
}

// Claim is the position that a proof of either kind states.
type Claim struct {
	TransactionHash               common.Hash
	BlockNumber, TransactionIndex hexutil.Uint64
}

// GetClaim returns what p states, whether or not p is valid.
func (p *PaymentProof) GetClaim() Claim {
	switch {
	case p.Finality != nil:
		return Claim{p.Finality.TransactionHash, p.Finality.BlockNumber, p.Finality.TransactionIndex}
	case p.Preconfirmation != nil:
		return Claim{p.Preconfirmation.TransactionHash, p.Preconfirmation.BlockNumber, p.Preconfirmation.TransactionIndex}
	}
	return Claim{}
}

// MarshalJSON implements json.Marshaler.
func (p PaymentProof) MarshalJSON() ([]byte, error) {
	if p.Finality != nil {
		return json.Marshal(p.Finality)
	}
	return json.Marshal(p.Preconfirmation)
}

// UnmarshalJSON implements json.Unmarshaler with ParsePaymentProof.
func (p *PaymentProof) UnmarshalJSON(contents []byte) error {
	parsed, err := ParsePaymentProof(contents)
	if err == nil {
		*p = *parsed
	}
	return err
}

// ParsePaymentProof decodes the JSON form of a proof of either kind. It refuses unknown fields and verifies nothing.
func ParsePaymentProof(contents []byte) (parsed *PaymentProof, err error) {
	var envelope struct{ Type json.RawMessage }
	parsed = new(PaymentProof)
	if json.Unmarshal(contents, &envelope) == nil && envelope.Type != nil {
		parsed.Finality, err = decodeStrictly[Finality](contents, ErrInvalidFinality)
	} else {
		parsed.Preconfirmation, err = Parse(contents)
	}
	if err != nil {
		return nil, err
	}
	return parsed, nil
}

// decodeStrictly decodes one JSON object that has no unknown, repeated or differently cased field. Its errors wrap sentinel.
func decodeStrictly[Proof any](contents []byte, sentinel error) (*Proof, error) {
	decoded := new(Proof)
	if err := strictjson.Unmarshal(contents, decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", sentinel, err)
	}
	return decoded, nil
}

// VerifyPaymentProof returns nil if p proves its Claim. Every other result matches ErrInvalid.
func (v *Verifier) VerifyPaymentProof(p *PaymentProof) error {
	switch {
	case p == nil:
		return v.Verify(nil)
	case p.Finality == nil:
		return v.Verify(p.Preconfirmation)
	case p.Preconfirmation != nil:
		return fmt.Errorf("%w: Preconfirmation is set too", ErrInvalidFinality)
	}
	if err := v.verifyFinality(p.Finality); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidFinality, err)
	}
	return nil
}
