package ledger

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The reasons of a RefusalError, beside chain.ErrFeeCapTooLow. Clients match on the first three texts, which are go-ethereum's.
var (
	ErrNonceTooLow       = errors.New("nonce too low")
	ErrNonceTooHigh      = errors.New("nonce too high")
	ErrInsufficientFunds = errors.New("insufficient funds for gas * price + value")
	ErrRejected          = errors.New("permanently rejected")
	// ErrUnknownPaymentType refuses a payment with explicit effects, which no rule of this version computes.
	ErrUnknownPaymentType = errors.New("payment type has no rule in this version")
)

// RefusalError says why a payment cannot be executed on the newest state.
type RefusalError struct {
	Reason error
	// Rejection is the reason in the payment's rejection notice, if Reason is ErrRejected.
	Rejection string
	// Nonce is the payment's, and ExpectedNonce the next of its sender.
	Nonce, ExpectedNonce uint64
	// Balance is the sender's, and Value and Fee are the payment's.
	Balance, Value, Fee uint256.Int
}

func (e *RefusalError) Error() string {
	switch {
	case errors.Is(e.Reason, ErrRejected):
		return fmt.Sprintf("%s (%v)", e.Rejection, e.Reason)
	case errors.Is(e.Reason, chain.ErrFeeCapTooLow), errors.Is(e.Reason, ErrUnknownPaymentType):
		return e.Reason.Error()
	case errors.Is(e.Reason, ErrInsufficientFunds):
		cost := new(big.Int).Add(e.Value.ToBig(), e.Fee.ToBig())
		overshoot := new(big.Int).Sub(cost, e.Balance.ToBig())
		return fmt.Sprintf("%v: balance %s, tx cost %v, overshot %v", e.Reason, e.Balance.Dec(), cost, overshoot)
	default:
		return fmt.Sprintf("%v: next nonce %d, tx nonce %d", e.Reason, e.ExpectedNonce, e.Nonce)
	}
}

func (e *RefusalError) Unwrap() error { return e.Reason }
