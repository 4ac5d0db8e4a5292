package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fastjson"
)

func TestScanReceiptStartAgreesWithTheParser(t *testing.T) {
	for confirmation, isScanned := range map[string]bool{
		"preconfirmed": true, "final": true, "provisional": false, "finalized": false,
	} {
		start := `{"transactionHash":"0x` + strings.Repeat("ab", 32) + `","confirmation":"` + confirmation +
			`","blockNumber":"0x1f","transactionIndex":"0xa07"`
		outcome, slot, isReceipt := scanReceiptStart([]byte(start))
		require.Equal(t, isScanned, isReceipt, confirmation)
		if isReceipt {
			expectedOutcome, expectedSlot := classifySyncAnswer(fastjson.MustParse(`{"result":` + start + `}}`))
			require.Equal(t, expectedOutcome, outcome)
			require.Equal(t, expectedSlot, slot)
		}
		for length := range len(start) {
			_, _, isReceipt = scanReceiptStart([]byte(start[:length]))
			require.False(t, isReceipt, start[:length])
		}
	}
}
