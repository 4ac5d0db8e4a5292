package check

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

func TestInvalidCallNeedsADocumentedReason(t *testing.T) {
	const timestamp, holdID = 100, 7
	type operation = record.Operation
	payer, c := common.Address{1}, &checker{}
	for _, amount := range []uint64{21, 20, 22} {
		hold := operation{Function: record.Authorize, Key: holdID, Amount: amount}
		c.Intents = append(c.Intents, record.Intent{Sender: payer, Operations: []operation{hold}})
	}
	c.indexHolds()
	for name, testCase := range map[string]struct {
		operation operation
		expected  bool
	}{
		"expiresAt has passed":       {operation{Function: record.Authorize, ExpiresAt: timestamp}, true},
		"expiresAt is in the future": {operation{Function: record.Authorize, ExpiresAt: timestamp + 4}, false},
		"capture above the hold":     {operation{Function: record.Capture, From: payer, Key: holdID, Amount: 21}, true},
		"capture of the whole hold":  {operation{Function: record.Capture, From: payer, Key: holdID, Amount: 20}, false},
		"capture of an unknown hold": {operation{Function: record.Capture, From: payer, Amount: 21}, false},
		"release":                    {operation{Function: record.Release, From: payer, Key: holdID}, false},
	} {
		intent := &record.Intent{Operations: []operation{testCase.operation}}
		isPossible := c.isPossibleReason(intent, "invalid call", int64(timestamp*time.Second))
		require.Equal(t, testCase.expected, isPossible, name)
	}
}
