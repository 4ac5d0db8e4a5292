package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadedLedgerOfSeveralPagesFindsCreatesAndRevertsAccounts(t *testing.T) {
	for _, accountCount := range []int{9, int(recordsPerPage), 3*int(recordsPerPage) + 1} {
		original := newFundedLedger(t, uint64(accountCount))
		file := encodeSnapshot(t, original, 0)
		loaded, _, err := ReadSnapshot(bytes.NewReader(file), original.genesis)
		require.NoError(t, err)
		require.Equal(t, original.GetTotalSupply(), loaded.GetTotalSupply())
		for _, ledger := range []*Ledger{loaded.Clone(), loaded} {
			for nonce := range uint64(100) {
				mustApply(t, ledger, makePayment(0, uint64(accountCount)+nonce, nonce, 1))
			}
			ledger.Revert(0)
			for index := range accountCount {
				address, _ := original.GetAccountByIndex(index)
				if found, exists := ledger.accounts.findAccount(&address); !exists || int(found) != index {
					t.Fatalf("account %d of %d is found at %d, exists %t", index, accountCount, found, exists)
				}
			}
			require.True(t, bytes.Equal(file, encodeSnapshot(t, ledger, 0)))
		}
	}
}

func TestReadSnapshotChecksAccountsAcrossPages(t *testing.T) {
	for expected, corrupt := range map[error]func(first, last *accountRecord){
		ErrDuplicateAccount: func(first, last *accountRecord) { last.address = first.address },
		ErrSupplyOverflow:   func(first, last *accountRecord) { first.Balance[3], last.Balance[3] = 1<<63, 1<<63 },
	} {
		ledger := newFundedLedger(t, 2*uint64(recordsPerPage))
		corrupt(ledger.accounts.getRecord(0), ledger.accounts.getRecord(2*recordsPerPage-1))
		_, _, err := ReadSnapshot(bytes.NewReader(encodeSnapshot(t, ledger, 0)), ledger.genesis)
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, err, ErrCorruptSnapshot)
	}
}
