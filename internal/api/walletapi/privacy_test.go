package walletapi

import (
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

func TestRedactedRefusalKeepsWhatTheSDKsRead(t *testing.T) {
	feeError := chain.NewFeeCapError(1, 2)
	for expected, refusal := range map[string]*ledger.RefusalError{
		"nonce too high":                    {Reason: ledger.ErrNonceTooHigh, ExpectedNonce: 7},
		ledger.ErrInsufficientFunds.Error(): {Reason: ledger.ErrInsufficientFunds, Balance: *uint256.NewInt(7)},

		feeError.Error(): {Reason: feeError},
		feeError.Error() + " (permanently rejected)": {Reason: ledger.ErrRejected, Rejection: feeError.Error()},
	} {
		assert.Equal(t, expected, redactRefusal(refusal.Error()))
	}
}
