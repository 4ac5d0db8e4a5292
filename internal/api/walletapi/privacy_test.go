package walletapi

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// A refusal that lost the start which the manual lists as temporary would tell the payer to sign again.
func TestRedactedRefusalStaysTemporary(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/outcomes.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(manual), "A refusal can end if its message starts with")
	list, _, _ := strings.Cut(section, "\n")
	starts := regexp.MustCompile("`([^`]+)`").FindAllStringSubmatch(list, -1)
	require.Greater(t, len(starts), 10)
	for _, start := range starts {
		assert.Contains(t, redactRefusal(start[1]+": details"), start[1])
	}
}
