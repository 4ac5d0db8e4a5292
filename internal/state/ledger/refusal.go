package ledger

import "github.com/zamora-pay/zanzibar/internal/protocol/rule"

// RefusalError is the error of Execute and Check.
type RefusalError = rule.RefusalError

// The reasons for which a plain transfer is refused. Package rule has all reasons.
var (
	ErrNonceTooLow       = rule.ErrNonceTooLow
	ErrNonceTooHigh      = rule.ErrNonceTooHigh
	ErrInsufficientFunds = rule.ErrInsufficientFunds
	ErrRejected          = rule.ErrRejected
)
