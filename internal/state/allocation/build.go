// Package allocation builds the opening balances of a chain, from devnet wallets and from a CSV file.
package allocation

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// MaxWalletCount bounds the devnet wallets, which take about 75 bytes each in every ledger.
const MaxWalletCount = 500_000_000

// Build returns a ledger that funds the devnet wallets 0 to walletCount-1 and rows, and sets genesis.State
// and genesis.TotalSupply from it. progress may be nil. It is called on the caller's goroutine with a rising
// number of accounts, at most once per percent, and with done equal to total only when all work is finished.
func Build(genesis *chain.Genesis, walletCount int, rows []Row, progress func(done, total int)) (*ledger.Ledger, error) {
	if walletCount < 0 || walletCount > MaxWalletCount {
		return nil, fmt.Errorf("wallet count is %d, expected 0 to %d", walletCount, MaxWalletCount)
	}
	if progress == nil {
		progress = func(int, int) {}
	}
	total, reportedPercent := walletCount+len(rows), 0
	addresses := deriveAddresses(walletCount, func(done int) {
		if percent := 100 * done / total; percent > reportedPercent && done < total {
			reportedPercent = percent
			progress(done, total)
		}
	})
	accounts := ledger.New(genesis)
	if err := fundAccounts(accounts, addresses, rows); err != nil {
		accounts.Close()
		return nil, err
	}
	lattice := commitment.ComputeLattice(accounts)
	genesis.State, genesis.TotalSupply = lattice[:], accounts.GetTotalSupply()
	progress(total, total)
	return accounts, nil
}

// fundAccounts adds the balance of a row to that of a wallet with the same address.
func fundAccounts(accounts *ledger.Ledger, wallets []common.Address, rows []Row) error {
	rowIndexes := make(map[common.Address]int, len(rows))
	for index := range slices.Backward(rows) {
		rowIndexes[rows[index].Address] = index
	}
	walletBalance, isWallet := GetDevnetBalance(), make([]bool, len(rows))
	for index, address := range wallets {
		if rowIndex, hasRow := rowIndexes[address]; hasRow {
			isWallet[rowIndex] = true
		} else if err := accounts.Fund(address, walletBalance); err != nil {
			return fmt.Errorf("devnet wallet %d: %w", index, err)
		}
	}
	for index, row := range rows {
		if isWallet[index] {
			if _, isOverflow := row.Balance.AddOverflow(&row.Balance, walletBalance); isOverflow {
				return fmt.Errorf("line %d: %w: balance of %s", row.Line, ledger.ErrSupplyOverflow, row.Address)
			}
		}
		if err := accounts.Fund(row.Address, &row.Balance); err != nil {
			return fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	return nil
}
