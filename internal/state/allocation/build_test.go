package allocation

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

func TestDevnetKeyIsHashOfDecimalIndex(t *testing.T) {
	for index, preimage := range map[uint64]string{
		0: "zanzibar devnet wallet 0", 1999999: "zanzibar devnet wallet 1999999",
		1<<64 - 1: "zanzibar devnet wallet 18446744073709551615",
	} {
		expected, err := crypto.ToECDSA(crypto.Keccak256([]byte(preimage)))
		require.NoError(t, err)
		require.Equal(t, crypto.FromECDSA(expected), crypto.FromECDSA(DeriveDevnetKey(index)))
		require.Equal(t, crypto.PubkeyToAddress(expected.PublicKey), DeriveDevnetAddress(index))
	}
}

func TestBatchDerivationMatchesLibrary(t *testing.T) {
	expected := make([]common.Address, 2*walletsPerBatch+1)
	for index := range expected {
		expected[index] = DeriveDevnetAddress(uint64(index))
	}
	for _, walletCount := range []int{1, 500, walletsPerBatch, len(expected)} {
		require.Equal(t, expected[:walletCount], deriveAddresses(walletCount, func(int) {}))
	}
	// These counts select a window that does not divide the scalar evenly, and the widest window.
	wallets := make([]uint32, len(expected))
	for index := range wallets {
		wallets[index] = uint32(index)
	}
	for _, scalarCount := range []int{200_000, 2_000_000} {
		require.Equal(t, expected, NewDevnetKeyring(scalarCount).DeriveAddresses(wallets), "table for %d scalars", scalarCount)
	}
}

func TestBuildFundsWalletsAndRows(t *testing.T) {
	genesis, row := chain.NewDefaultGenesis(), Row{Address: common.Address{1}, Balance: *uint256.NewInt(7), Line: 2}
	var doneCounts []int
	built, err := Build(genesis, 3000, []Row{row}, func(done, total int) {
		require.Equal(t, 3001, total)
		doneCounts = append(doneCounts, done)
	})
	require.NoError(t, err)
	require.IsIncreasing(t, doneCounts)
	require.Equal(t, 3001, slices.Max(doneCounts))
	require.Equal(t, "3000000000000000000000000007", genesis.TotalSupply.Dec())

	var file bytes.Buffer
	require.NoError(t, built.WriteSnapshot(&file, genesis.BuildSeal(), 0))
	accounts, seal, err := ledger.ReadSnapshot(&file, genesis)
	require.NoError(t, err)
	require.Equal(t, seal.Seal().State, commitment.ComputeLattice(accounts))
	for address, expected := range map[common.Address]string{
		DeriveDevnetAddress(2999): "1000000000000000000000000", DeriveDevnetAddress(3000): "0", row.Address: "7",
	} {
		account, _ := accounts.GetAccount(address, 0)
		require.Equal(t, expected, account.Balance.Dec())
	}
}

func TestBuildAddsRowToWalletBalance(t *testing.T) {
	genesis, rows := chain.NewDefaultGenesis(), []Row{{Address: DeriveDevnetAddress(1), Balance: *uint256.NewInt(7), Line: 2}}
	accounts, err := Build(genesis, 3, rows, nil)
	require.NoError(t, err)
	require.EqualValues(t, 3, accounts.AccountCount())
	require.Equal(t, "3000000000000000000000007", genesis.TotalSupply.Dec())
	account, _ := accounts.GetAccount(rows[0].Address, 0)
	require.Equal(t, "1000000000000000000000007", account.Balance.Dec())
	require.Equal(t, "7", rows[0].Balance.Dec())
}

func TestBuildWithoutAccounts(t *testing.T) {
	genesis := chain.NewDefaultGenesis()
	accounts, err := Build(genesis, 0, nil, nil)
	require.NoError(t, err)
	require.Zero(t, accounts.AccountCount())
	require.Equal(t, chain.NewDefaultGenesis(), genesis)
}

func TestBuildRefusesInvalidAllocation(t *testing.T) {
	genesis := chain.NewDefaultGenesis()
	_, err := Build(genesis, 2, []Row{{Address: DeriveDevnetAddress(1), Line: 8}, {Address: DeriveDevnetAddress(1), Line: 9}}, nil)
	require.ErrorContains(t, err, "line 9: duplicate account")
	_, err = Build(genesis, 1, []Row{{Address: DeriveDevnetAddress(0), Balance: *new(uint256.Int).SetAllOne(), Line: 3}}, nil)
	require.ErrorContains(t, err, "line 3: total supply exceeds")
	_, err = Build(genesis, 1, []Row{{Balance: *new(uint256.Int).SetAllOne(), Line: 4}}, nil)
	require.ErrorContains(t, err, "line 4: total supply exceeds")
	_, err = Build(genesis, -1, nil, nil)
	require.ErrorContains(t, err, "wallet count is -1")
	require.Equal(t, chain.NewDefaultGenesis(), genesis)
}

func BenchmarkDeriveDevnetAddress(b *testing.B) {
	for index := uint64(0); b.Loop(); index++ {
		DeriveDevnetAddress(index)
	}
}

func BenchmarkBuild(b *testing.B) {
	for b.Loop() {
		accounts, err := Build(chain.NewDefaultGenesis(), 2_000_000, nil, nil)
		require.NoError(b, err)
		accounts.Close()
	}
}
