package ledger

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

func makeTransfer(from, to, value uint64) effects.Transfer {
	return effects.Transfer{From: makeAddress(from), To: makeAddress(to), Value: *uint256.NewInt(value)}
}

// makeExplicitPayment returns a payment of sender with nonce 0 and a fee of 100, which feePayer pays.
func makeExplicitPayment(sender, feePayer uint64, transfers ...effects.Transfer) *chain.Payment {
	return &chain.Payment{Sender: makeAddress(sender), GasUsed: 100, Effects: &effects.Effects{
		Sender: makeAddress(sender), NextNonce: 1, FeePayer: makeAddress(feePayer), GasUsed: 100, Transfers: transfers,
	}}
}

func TestApplyEntryAppliesExplicitEffects(t *testing.T) {
	ledger := newFundedLedger(t, 2)
	// Account 7 is new. Account 0 sponsors it, and it passes on a part of what it takes from account 1.
	payment := makeExplicitPayment(7, 0, makeTransfer(1, 7, 50), makeTransfer(7, 8, 20), makeTransfer(7, 1, 5))
	version, err := ledger.ApplyEntry(makeBatch(payment))
	require.NoError(t, err)
	for index, expected := range map[uint64]uint64{0: openingBalance - 100, 1: openingBalance - 45, 7: 25, 8: 20} {
		requireBalance(t, ledger, makeAddress(index), version, expected)
	}
	requireBalance(t, ledger, ledger.genesis.FeeAccount, version, 100)
	sender, _ := ledger.GetAccount(makeAddress(7), version)
	require.EqualValues(t, 1, sender.Nonce)
}

func TestApplyEntryRefusesInapplicableEffectsAndChangesNothing(t *testing.T) {
	withAsset := makeExplicitPayment(1, 1, effects.Transfer{Asset: common.Address{1}})
	for message, payment := range map[string]*chain.Payment{
		"not the address of an asset": withAsset,
		"balance 0 of asset": makeExplicitPayment(1, 1, effects.Transfer{
			From: makeAddress(1), Asset: effects.GetAssetAddress(1), Value: uint256.Int{1},
		}),
		"balance 0, debit 100":    makeExplicitPayment(1, 9),
		"balance 5, debit 6":      makeExplicitPayment(1, 1, makeTransfer(1, 9, 5), makeTransfer(9, 1, 6)),
		"has nonce 0, expected 1": makeExplicitPayment(0, 0),
	} {
		ledger := newFundedLedger(t, 2)
		expected := encodeSnapshot(t, ledger, 0)
		_, err := ledger.ApplyEntry(makeBatch(makePayment(0, 1, 0, 1), payment))
		require.ErrorIs(t, err, ErrInapplicableEffects)
		require.ErrorContains(t, err, message)
		require.Equal(t, expected, encodeSnapshot(t, ledger, ledger.Checkpoint()), message)
	}
}

func TestExecuteEntryRunsTheRuleThatApplyEntrySkips(t *testing.T) {
	underpriced, rejected := makePayment(0, 1, 0, 1), makePayment(0, 1, 0, 1)
	underpriced.FeeCap = 0
	rejected.Hash = common.Hash{1}
	for expected, payment := range map[error]*chain.Payment{
		chain.ErrFeeCapTooLow: underpriced,
		ErrRejected:           rejected,
	} {
		ledger := newFundedLedger(t, 2)
		ledger.ApplyNotice(chain.Notice{Hash: rejected.Hash, Rejection: "nonce too low"})
		_, err := ledger.ExecuteEntry(makeBatch(payment))
		require.ErrorIs(t, err, expected)
		_, err = ledger.ApplyEntry(makeBatch(payment))
		require.NoError(t, err)
	}
}

func TestFeeAccountSpendsFeesOfItsOwnBatch(t *testing.T) {
	for _, processEntry := range []func(*Ledger, *chain.Entry) (Version, error){(*Ledger).ApplyEntry, (*Ledger).ExecuteEntry} {
		ledger := newFundedLedger(t, 1)
		// The three fees pay for this payment's value and fee exactly. Its own fee returns only afterwards.
		spending := makePayment(0, 5, 0, 2*21_000)
		spending.Sender = ledger.genesis.FeeAccount
		payments := []*chain.Payment{makePayment(0, 1, 0, 1), makePayment(0, 2, 1, 1), makePayment(0, 3, 2, 1), spending}
		version, err := processEntry(ledger, makeBatch(payments...))
		require.NoError(t, err)
		requireBalance(t, ledger, ledger.genesis.FeeAccount, version, 21_000)
		created, _ := ledger.GetAccountByIndex(2)
		require.Equal(t, ledger.genesis.FeeAccount, created, "the first fee creates the account")

		ledger.Revert(0)
		spending.Value.AddUint64(&spending.Value, 1)
		_, err = processEntry(ledger, makeBatch(payments...))
		require.ErrorContains(t, err, "insufficient funds")
	}
}

func TestPlainTransferAllocatesNothing(t *testing.T) {
	ledger, payment := newFundedLedger(t, 2), makePayment(0, 1, 0, 1)
	ledger.Share()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		mustApply(t, ledger, payment)
		payment.Nonce++
	}))
}
