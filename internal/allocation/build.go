// Package allocation builds the opening balances of a chain, from devnet wallets and from a CSV file.
package allocation

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/commitment"
	"github.com/zamora-pay/zanzibar/internal/ledger"
)

// Build funds the devnet wallets and rows, and sets genesis.State and genesis.TotalSupply.
func Build(genesis *chain.Genesis, walletCount int, rows []Row, progress func(done, total int)) (*ledger.Ledger, error) {
	accounts := ledger.New(genesis)
	for index := range walletCount {
		if err := accounts.Fund(DeriveDevnetAddress(uint64(index)), GetDevnetBalance()); err != nil {
			return nil, err
		}
	}
	for _, row := range rows {
		if err := accounts.Fund(row.Address, &row.Balance); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	lattice := commitment.ComputeLattice(accounts)
	genesis.State, genesis.TotalSupply = lattice[:], accounts.GetTotalSupply()
	if progress != nil {
		progress(walletCount+len(rows), walletCount+len(rows))
	}
	return accounts, nil
}
