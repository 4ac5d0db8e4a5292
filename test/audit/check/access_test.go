package check

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

var (
	coveredAddress, otherAddress = common.Address{1}, common.Address{2}
	paymentHash                  = common.Hash{3}
)

// newAccessChecker has paymentHash in block 1, listed for party, and the empty block 2. Without an intent, the
// payment is the expiry of a hold.
func newAccessChecker(intent *record.Intent, party common.Address) *checker {
	c := &checker{}
	c.Plan.Access = &record.Access{Addresses: []common.Address{coveredAddress}}
	c.Blocks = []record.Block{{}, {Number: 1, PaymentCount: 1, Hashes: []common.Hash{paymentHash}}, {Number: 2}}
	c.listings = map[common.Address][]common.Hash{party: {paymentHash}}
	if intent != nil {
		c.intents = map[record.PaymentID]*record.Intent{intent.ID: intent}
		c.intentsByHash = map[common.Hash]*record.Intent{paymentHash: intent}
	}
	return c
}

func newAuthorityIntent(function record.Function, account common.Address) *record.Intent {
	return &record.Intent{
		ID: record.FirstIntentID, Hash: paymentHash, Sender: common.Address{9},
		Operations: []record.Operation{{Function: function, From: account}},
	}
}

func newIndexProbe(block uint32, result string) record.AccessProbe {
	return record.AccessProbe{Credential: record.AddressToken, Block: block, Probe: record.Probe{
		Method: "eth_getTransactionByBlockNumberAndIndex", Result: json.RawMessage(result),
	}}
}

func TestFirstTransactionIsNullOnlyInAnEmptyBlock(t *testing.T) {
	c := newAccessChecker(nil, coveredAddress)
	for block, expected := range map[uint32]bool{0: false, 1: false, 2: true, 3: false} {
		require.Equal(t, expected, c.isAllowedAnswer(newIndexProbe(block, "null")), "block %d", block)
	}
}

func TestOnlyAPartyReadsAnExpiryOrAMoveOfFrozenFunds(t *testing.T) {
	for name, intent := range map[string]*record.Intent{
		"expiry": nil, "moveFrozenFunds": newAuthorityIntent(record.MoveFrozenFunds, otherAddress),
	} {
		t.Run(name, func(t *testing.T) {
			format := `{"hash":"%s","from":"` + record.HoldsAddress.Hex() + `","input":"%s","redacted":true}`
			probe := newIndexProbe(1, fmt.Sprintf(format, paymentHash, "0x"))
			c := newAccessChecker(intent, coveredAddress)
			require.True(t, c.isAllowedAnswer(probe))
			require.False(t, newAccessChecker(intent, otherAddress).isAllowedAnswer(probe), "no party is covered")
			require.False(t, c.isAllowedAnswer(newIndexProbe(1, fmt.Sprintf(format, paymentHash, "0x01"))), "has input")
			probe.Block = 2
			require.False(t, c.isAllowedAnswer(probe), "is in another block")
			probe.Block, probe.Credential = 1, record.NoToken
			require.False(t, c.isAllowedAnswer(probe), "has no token")
		})
	}
}

func TestFreezeIsRefusedToItsAccountOnlyWithoutAnEvent(t *testing.T) {
	intent := newAuthorityIntent(record.Freeze, coveredAddress)
	probe := record.AccessProbe{Credential: record.AddressToken, Probe: record.Probe{
		ID: intent.ID, Method: record.MethodReceipt, ErrorCode: unauthorizedCode, Error: "unauthorized",
	}}
	require.True(t, newAccessChecker(intent, intent.Sender).isAllowedAnswer(probe))
	require.False(t, newAccessChecker(intent, coveredAddress).isAllowedAnswer(probe))
}
