package ledger

import (
	"math"
	"math/big"
	"testing"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const openingBalance = 1e18

// newFundedLedger funds the addresses 0 to accountCount-1. The base fee is 1.
func newFundedLedger(t testing.TB, accountCount uint64) *Ledger {
	genesis := chain.NewDefaultGenesis()
	genesis.BaseFee = 1
	ledger := New(genesis)
	t.Cleanup(ledger.Close)
	for index := range accountCount {
		if err := ledger.Fund(makeAddress(index), uint256.NewInt(openingBalance)); err != nil {
			t.Fatal(err)
		}
	}
	return ledger
}

func makePayment(sender, to, nonce, value uint64) *chain.Payment {
	return &chain.Payment{Sender: makeAddress(sender), To: makeAddress(to), Nonce: nonce, Value: *uint256.NewInt(value), GasUsed: 21000, FeeCap: math.MaxUint64}
}

// makeBatch gives each plain transfer the transaction, from which ApplyEntry reads its effects.
func makeBatch(payments ...*chain.Payment) *chain.Entry {
	for _, payment := range payments {
		if payment.Effects == nil || payment.Raw == nil {
			signature := new(big.Int).Lsh(big.NewInt(1), 255)
			payment.Raw = chain.MustEncodeRLP([]any{
				payment.Nonce, payment.FeeCap, payment.GasUsed, payment.To, &payment.Value, "", uint64(1), signature, signature,
			})
		}
	}
	header := chain.EntryHeader{Kind: chain.KindBatch, Block: 1, ProtocolVersion: chain.ProtocolVersion2}
	return chain.NewBatch(header, payments, new(chain.Accumulator), chain.NullSigner{})
}

func mustApply(t testing.TB, ledger *Ledger, payment *chain.Payment) {
	if err := ledger.Execute(payment); err != nil {
		t.Fatal(err)
	}
}

func requireBalance(t *testing.T, ledger *Ledger, address common.Address, at Version, expected uint64) {
	if account, isReadable := ledger.GetAccount(address, at); !isReadable || account.Balance.CmpUint64(expected) != 0 {
		t.Helper()
		t.Fatalf("balance of %s at version %d is %s (readable %t), expected %d", address, at, &account.Balance, isReadable, expected)
	}
}

func TestRecordsFillOneCacheLine(t *testing.T) {
	require.EqualValues(t, 64, unsafe.Sizeof(accountRecord{}))
	require.EqualValues(t, 64, unsafe.Sizeof(undoRecord{}))
}

func TestRefusalsUseEthereumTextAndChangeNothing(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	mustApply(t, ledger, makePayment(0, 1, 0, 30_000))
	ledger.ApplyNotice(chain.Notice{Hash: common.Hash{1}, Rejection: "nonce too high: next nonce 0, tx nonce 9"})
	version := ledger.Checkpoint()

	rejected, overflowing := makePayment(0, 2, 0, 1), makePayment(1, 2, 0, 0)
	rejected.Hash = common.Hash{1}
	overflowing.Value.SetAllOne()
	for expected, payment := range map[string]*chain.Payment{
		"nonce too low: next nonce 1, tx nonce 0":                                              makePayment(0, 2, 0, 1),
		"nonce too high: next nonce 1, tx nonce 3":                                             makePayment(0, 2, 3, 1),
		"insufficient funds for gas * price + value: balance 30000, tx cost 30001, overshot 1": makePayment(1, 2, 0, 9001),
		"insufficient funds for gas * price + value: balance 0, tx cost 21000, overshot 21000": makePayment(7, 2, 0, 0),
		"insufficient funds for gas * price + value: balance 30000, tx cost 115792089237316":   overflowing,
		"nonce too high: next nonce 0, tx nonce 9 (permanently rejected)":                      rejected,
	} {
		require.ErrorContains(t, ledger.Execute(payment), expected)
	}
	var refusal *RefusalError
	require.ErrorAs(t, ledger.Check(makePayment(0, 2, 3, 1)), &refusal)
	require.EqualValues(t, 1, refusal.ExpectedNonce)
	require.Equal(t, version, ledger.Checkpoint())
	require.Equal(t, 3, ledger.AccountCount())
	require.NoError(t, ledger.Execute(makePayment(1, 2, 0, 9000)), "the exact balance suffices")
}

func TestFundRefusesInvalidAccount(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	require.ErrorIs(t, ledger.Fund(makeAddress(0), uint256.NewInt(1)), ErrDuplicateAccount)
	require.ErrorIs(t, ledger.Fund(makeAddress(1), new(uint256.Int).SetAllOne()), ErrSupplyOverflow)
	mustApply(t, ledger, makePayment(0, 0, 0, 1))
	require.ErrorContains(t, ledger.Fund(makeAddress(1), uint256.NewInt(1)), "past its genesis")
	require.Equal(t, uint256.NewInt(openingBalance), ledger.GetTotalSupply())
}

func TestApplyEntryIsAtomic(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	mustApply(t, ledger, makePayment(0, 1, 0, 5))
	_, err := ledger.ApplyEntry(makeBatch(makePayment(0, 1, 1, 10), makePayment(0, 2, 2, 10), makePayment(0, 2, 2, 10)))
	require.ErrorIs(t, err, ErrInapplicableEffects)
	require.ErrorContains(t, err, "payment 2 of block 1")
	require.Equal(t, 3, ledger.AccountCount())

	version, err := ledger.ApplyEntry(makeBatch(makePayment(0, 1, 1, 100)))
	require.NoError(t, err)
	requireBalance(t, ledger, makeAddress(1), version, 105)
	requireBalance(t, ledger, ledger.genesis.FeeAccount, version, 42000)
}

func TestApplyEntryAcceptsEveryKind(t *testing.T) {
	ledger, notices := newFundedLedger(t, 1), []chain.Notice{{Hash: common.Hash{1}, Voided: chain.Slot{Block: 4}}}
	version, err := ledger.ApplyEntry(chain.NewNoticeEntry(chain.EntryHeader{Kind: chain.KindNotice}, notices, chain.NullSigner{}))
	require.NoError(t, err)
	require.Equal(t, notices, ledger.GetNotices(common.Hash{1}, version))
	require.Empty(t, ledger.GetNotices(common.Hash{1}, 0))
	for _, entry := range []*chain.Entry{ledger.genesis.BuildSeal(), chain.NewOpen(chain.EntryHeader{Kind: chain.KindOpen}, chain.NullSigner{})} {
		actual, err := ledger.ApplyEntry(entry)
		require.NoError(t, err)
		require.Equal(t, version, actual)
	}
	_, err = ledger.ApplyEntry(chain.NewOpen(chain.EntryHeader{Kind: chain.KindSeal}, chain.NullSigner{}))
	require.ErrorIs(t, err, chain.ErrMalformedEntry)
}

func TestReleasedFutureAndClosedVersionsAreUnreadable(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	mustApply(t, ledger, makePayment(0, 1, 0, 5))
	version := ledger.Checkpoint()
	mustApply(t, ledger, makePayment(0, 1, 1, 5))
	ledger.Release(version + 100)
	requireBalance(t, ledger, makeAddress(1), version, 5)
	for _, unreadable := range []Version{0, version + 1} {
		_, isReadable := ledger.GetAccount(makeAddress(0), unreadable)
		require.False(t, isReadable)
		require.Panics(t, func() { ledger.Revert(unreadable) })
	}
	ledger.Close()
	_, isReadable := ledger.GetAccount(makeAddress(0), 0)
	require.False(t, isReadable)
}

func TestHotAccountIsReadableAtEveryVersion(t *testing.T) {
	// The journal spans the segments of all link levels.
	const paymentCount = 400_000
	ledger, versions := newFundedLedger(t, 2), []Version{0}
	for nonce := range uint64(paymentCount) {
		mustApply(t, ledger, makePayment(0, 1, nonce, 1))
		versions = append(versions, ledger.Checkpoint())
	}
	for appliedCount, version := range versions {
		requireBalance(t, ledger, makeAddress(1), version, openingBalance+uint64(appliedCount))
	}
	ledger.Release(ledger.Checkpoint())
	require.LessOrEqual(t, len(ledger.journal.chunks), 1)
}

func TestStaleUndoPositionIsIgnoredAfterWraparound(t *testing.T) {
	ledger := newFundedLedger(t, 4)
	mustApply(t, ledger, makePayment(0, 1, 0, 5))
	// Accounts 0 and 1 keep the positions 0 and 1, which now alias the records of accounts 2 and 3.
	ledger.journal.chunkList = chunkList[undoRecord]{start: 1 << 32, end: 1 << 32}
	version := ledger.Checkpoint()
	mustApply(t, ledger, makePayment(2, 3, 0, 7))
	requireBalance(t, ledger, makeAddress(1), version, openingBalance+5)
	mustApply(t, ledger, makePayment(0, 1, 1, 5))
	ledger.Revert(version)
	requireBalance(t, ledger, makeAddress(1), version, openingBalance+5)
}

func TestGrowthOutsideTheHeapSurvivesRevertAndClone(t *testing.T) {
	const accountCount = 400_000
	ledger, created := newFundedLedger(t, 1), uint64(0)
	createAccounts := func(count uint64) {
		for end := created + count; created < end; created++ {
			mustApply(t, ledger, makePayment(0, created+1, created, created+1))
		}
	}
	for created < accountCount {
		createAccounts(2000)
		version := ledger.Checkpoint()
		createAccounts(1500)
		ledger.Revert(version)
		ledger.Release(version)
		created -= 1500
		require.Less(t, 4*ledger.AccountCount(), 3*len(ledger.accounts.index.elements))
	}
	require.NotNil(t, ledger.accounts.index.mapping)
	clone := ledger.Clone()
	ledger.Close()
	for index := uint64(1); index <= accountCount; index++ {
		requireBalance(t, clone, makeAddress(index), clone.Checkpoint(), index)
	}
	requireBalance(t, clone, makeAddress(accountCount+1), clone.Checkpoint(), 0)
}

func TestRevertRemovesAccountsFromGrowingIndex(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	for nonce := uint64(0); ledger.accounts.movedCount < 100; nonce++ {
		mustApply(t, ledger, makePayment(0, 1000+nonce, nonce, 1))
	}
	ledger.Revert(0)
	for nonce := range uint64(500) {
		mustApply(t, ledger, makePayment(0, 1+nonce, nonce, 1))
	}
	for index := range uint64(500) {
		requireBalance(t, ledger, makeAddress(1+index), ledger.Checkpoint(), 1)
		requireBalance(t, ledger, makeAddress(1000+index), ledger.Checkpoint(), 0)
	}
}
