package rule

import (
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// The reasons of a RefusalError, beside chain.ErrFeeCapTooLow and go-ethereum's ErrTxTypeNotSupported. The message of a
// refusal starts with one of their texts, on which clients match. The first three are go-ethereum's.
//
// ErrNonceTooLow, ErrExpired and ErrRejected hold in every later state. A message states no balance, nonce, allowance
// or hold that the sender has no part in.
var (
	ErrNonceTooLow       = errors.New("nonce too low")
	ErrNonceTooHigh      = errors.New("nonce too high")
	ErrInsufficientFunds = errors.New("insufficient funds for gas * price + value")
	ErrRejected          = errors.New("permanently rejected")
	ErrExpired           = errors.New("expired")
	// ErrNotYetValid also refuses an expiring nonce whose validBefore is too far ahead.
	ErrNotYetValid           = errors.New("not yet valid")
	ErrFrozen                = errors.New("account is frozen")
	ErrUnauthorized          = errors.New("unauthorized")
	ErrInsufficientAllowance = errors.New("insufficient allowance")
	// ErrInvalidCall refuses an unknown function or asset, and arguments that the function does not accept.
	ErrInvalidCall = errors.New("invalid call")
	// ErrInvalidHold refuses a hold that is unknown, has ended, or has an ID that is in use.
	ErrInvalidHold = errors.New("invalid hold")
	ErrLimit       = errors.New("limit reached")
	// ErrIntentRejected refuses the other hashes of a rejected envelope, whose sender may have signed again.
	// Unlike ErrRejected it is no verdict on this hash, which needs a notice of its own if it was accepted.
	ErrIntentRejected = errors.New("rejected with another hash")
)

// ErrDuplicateIntent is the answer about a transaction whose intent has executed with another hash. Only a lookup shows
// that: the rule refuses it with ErrNonceTooLow or ErrExpired.
var ErrDuplicateIntent = errors.New("already executed")

// NewDuplicateIntentError returns the ErrDuplicateIntent that names the hash that executed.
func NewDuplicateIntentError(executedHash common.Hash) error {
	return fmt.Errorf("%w%s%s; do not pay again", ErrDuplicateIntent, executedHashIntroduction, executedHash)
}

const executedHashIntroduction = " as transaction "

// ParseExecutedHash returns the hash in a text that starts with that of NewDuplicateIntentError, or zero for any other.
func ParseExecutedHash(message string) common.Hash {
	rest, isDuplicate := strings.CutPrefix(message, ErrDuplicateIntent.Error()+executedHashIntroduction)
	if !isDuplicate {
		return common.Hash{}
	}
	hash, _, _ := strings.Cut(rest, ";")
	return common.HexToHash(hash)
}

// RefusalError says why a payment cannot be executed on a state.
type RefusalError struct {
	// Reason is one of the reasons above, or wraps one with details.
	Reason error
	// Rejection is the reason in the payment's rejection notice, if it has one. Reason is then ErrRejected, or IsSpent.
	Rejection string
	// Nonce is the payment's, and ExpectedNonce the next of its sequence.
	Nonce, ExpectedNonce uint64
	// Balance is the sender's, and Value and Fee are the payment's.
	Balance, Value, Fee uint256.Int
	// ValidBefore is the payment's, if Reason is ErrExpired.
	ValidBefore uint64
}

func (e *RefusalError) Error() string {
	if errors.Unwrap(e.Reason) != nil {
		return e.Reason.Error()
	}
	switch {
	case e.Rejection != "":
		return fmt.Sprintf("%s (%v)", e.Rejection, ErrRejected)
	case errors.Is(e.Reason, ErrExpired):
		return fmt.Sprintf("%v: validBefore is %d", e.Reason, e.ValidBefore)
	case errors.Is(e.Reason, ErrInsufficientFunds):
		cost := new(big.Int).Add(e.Value.ToBig(), e.Fee.ToBig())
		overshoot := new(big.Int).Sub(cost, e.Balance.ToBig())
		return fmt.Sprintf("%v: balance %s, tx cost %v, overshot %v", e.Reason, e.Balance.Dec(), cost, overshoot)
	default:
		return fmt.Sprintf("%v: next nonce %d, tx nonce %d", e.Reason, e.ExpectedNonce, e.Nonce)
	}
}

// IsSpent reports whether the payment's nonce is used or it has expired, so that no hash of its intent can execute.
func (e *RefusalError) IsSpent() bool {
	return errors.Is(e.Reason, ErrNonceTooLow) || errors.Is(e.Reason, ErrExpired)
}

func (e *RefusalError) Unwrap() error { return e.Reason }
