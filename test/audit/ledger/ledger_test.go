package ledger_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/ledger"
	"github.com/zamora-pay/zanzibar/test/audit/record"
)

var authority, payer, payee, frozen = common.Address{1}, common.Address{2}, common.Address{3}, common.Address{4}

const timestamp, holdID, holdExpiry = 100, 7, 110

func newIntent(id record.PaymentID, sender common.Address, operations ...record.Operation) *record.Intent {
	return &record.Intent{
		ID: id, Sender: sender, FeePayer: sender, NonceKey: record.ExpiringNonceKey, Operations: operations,
	}
}

// newLedger has asset 1, of which payer has 30, and 20 more in a hold for payee. Intent 2 has executed.
func newLedger(t *testing.T) *ledger.Ledger {
	model := ledger.New(record.Genesis{Authority: authority, BaseFee: 1}, []common.Address{payer}, big.NewInt(1000))
	model.Timestamp = timestamp
	for _, intent := range []*record.Intent{
		newIntent(2, authority, record.Operation{Function: record.CreateAsset, Asset: 1, To: authority},
			record.Operation{Function: record.Mint, Asset: 1, To: payer, Amount: 50},
			record.Operation{Function: record.Freeze, From: frozen}),
		newIntent(4, payer, record.Operation{
			Function: record.Authorize, Asset: 1, To: payee, Amount: 20, Key: holdID, ExpiresAt: holdExpiry,
		}),
	} {
		_, err := model.ApplyIntent(intent)
		require.NoError(t, err)
	}
	return model
}

func TestCaptureRefundsTheHoldAndPaysThePayee(t *testing.T) {
	model := newLedger(t)
	effects, err := model.ApplyIntent(
		newIntent(6, payee, record.Operation{Function: record.Capture, From: payer, Key: holdID, Amount: 5}))
	require.NoError(t, err)
	require.Len(t, effects.Transfers, 2)
	for account, expected := range map[common.Address]int64{payer: 45, payee: 5, record.HoldsAddress: 0} {
		read := record.Operation{Function: record.BalanceOf, Asset: 1, From: account}
		require.Equal(t, expected, model.ReadValue(read).Int64())
	}
	model.Timestamp = holdExpiry
	_, err = model.ExpireHold(payer, holdID)
	require.ErrorContains(t, err, "is not open")
}

func TestHoldExpiresOnlyFromItsTime(t *testing.T) {
	model := newLedger(t)
	require.Empty(t, model.ListDueHolds(holdExpiry-1))
	require.Len(t, model.ListDueHolds(holdExpiry), 1)
	_, err := model.ExpireHold(payer, holdID)
	require.ErrorContains(t, err, "the hold expires at")
}

func TestFreezeThatChangesNothingHasNoEvent(t *testing.T) {
	model := newLedger(t)
	for index, step := range []struct {
		function record.Function
		expected []common.Address
	}{{record.Freeze, nil}, {record.Unfreeze, []common.Address{frozen}}, {record.Unfreeze, nil}} {
		operation := record.Operation{Function: step.function, From: frozen}
		effects, err := model.ApplyIntent(newIntent(record.PaymentID(6+2*index), authority, operation))
		require.NoError(t, err)
		require.Equal(t, step.expected, effects.EventAddresses, "step %d", index)
	}
}

func TestEachBrokenRuleIsReported(t *testing.T) {
	type operation = record.Operation
	for expected, intent := range map[string]*record.Intent{
		"has executed before":  newIntent(3, payer),
		"validBefore 100":      {Sender: payer, ValidBefore: timestamp},
		"validAfter 101":       {Sender: payer, ValidAfter: timestamp + 1},
		"the nonce is 1":       {Sender: payer, NonceKey: 5, Nonce: 1},
		"the balance is 9 ":    {Sender: payer, FeePayer: payee, Gas: 9},
		"is frozen":            {Sender: payer, FeePayer: frozen},
		"the balance is 1 ":    newIntent(6, payer, operation{Function: record.Transfer, Asset: 1, To: payee, Amount: 31}),
		"the allowance is":     newIntent(6, payee, operation{Function: record.TransferFrom, From: payer, Amount: 1}),
		"is not the issuer":    newIntent(6, payer, operation{Function: record.Burn, Asset: 1, Amount: 1}),
		"is not the authority": newIntent(6, payer, operation{Function: record.Unfreeze, From: frozen}),
		"is not frozen":        newIntent(6, authority, operation{Function: record.MoveFrozenFunds, From: payer}),
		"is not the payee":     newIntent(6, payer, operation{Function: record.Release, From: payer, Key: holdID}),
		"the capture is 21":    newIntent(6, payee, operation{Function: record.Capture, From: payer, Key: holdID, Amount: 21}),
		"ID is reserved":       newIntent(6, payer, operation{Function: record.Authorize, Key: holdID, ExpiresAt: 200}),
	} {
		_, err := newLedger(t).ApplyIntent(intent)
		require.ErrorContains(t, err, expected)
	}
}
