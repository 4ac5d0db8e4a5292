package postgres

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
)

// addVersion2Memo adds a block with a transferWithMemo of type 2, and the effects that protocol version 2 gives it.
func (f *fixture) addVersion2Memo(sender uint64, memo common.Hash) {
	asset, receiver := effects.GetAssetAddress(1), allocation.DeriveDevnetAddress(0)
	input, err := contract.Asset.Pack("transferWithMemo", receiver, new(big.Int), memo)
	require.NoError(f, err)
	payment := f.network.SignPayment(sender, 0, asset, 0, input)
	payment.Effects = &effects.Effects{
		Sender: payment.Sender, FeePayer: payment.Sender, NextNonce: 1, GasUsed: payment.GasUsed,
		Transfers: []effects.Transfer{{
			From: payment.Sender, To: receiver, Asset: asset, Value: uint256.Int{},
			Memo: effects.LocateVersion2Memo(len(payment.Raw), len(input)),
		}},
	}
	f.branch.AddPayments(payment)
	f.branch.Seal()
}

func (f *fixture) testMemosOfEarlierRelease() {
	const activationHeight = 12
	f.network = chainfixture.NewVersion1Network(1)
	f.branch = f.network.NewBranch()
	f.branch.AddConfigChange(f.network.ChangeSetting(
		activationHeight, chain.SettingProtocolVersion, 0, chain.EncodeInteger(uint64(chain.ProtocolVersion2))))
	f.branch.SealUntil(activationHeight)
	var signedMemos []string
	for sender := range uint64(4) {
		memo := common.Hash{byte(1 + sender)}
		f.addVersion2Memo(sender, memo)
		signedMemos = append(signedMemos, fmt.Sprintf("%x", memo))
	}
	lastBlock := uint64(len(f.branch.Blocks) - 1)
	f.node = fakenode.Start(f.T, f.network, fakenode.Chain{Blocks: f.branch.Blocks})
	exportMemos := func(lastBlock uint64) []string {
		require.NoError(f, f.exportUntil(f.newOptions(), lastBlock))
		return pgtest.QueryColumn[string](f, f.connection,
			"SELECT encode(memo, 'hex') FROM zanzibar.transfers ORDER BY block_number")
	}
	require.Equal(f, signedMemos[:3], exportMemos(lastBlock-1))
	// A subscriber has the columns of schema.sql, and stops at any other.
	f.execute("CREATE PUBLICATION memos FOR ALL TABLES")
	for _, name := range pgtest.QueryColumn[string](f, f.connection, `SELECT attname::text
		FROM pg_publication_tables JOIN pg_attribute ON attrelid = (schemaname || '.' || tablename)::regclass
		WHERE attnum > 0`) {
		require.True(f, strings.Contains(schemaSQL, name), "schema.sql lacks the published column %s", name)
	}
	require.EqualValues(f, lastBlock-1, f.queryInteger("SELECT checked_block FROM zanzibar.memo_progress"))

	// This is what the earlier release leaves. The block of the first memo has been pruned since.
	f.execute("DROP TABLE zanzibar.memo_progress")
	f.execute("UPDATE zanzibar.transfers SET memo = sha256(memo)")
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks, OldestBlock: lastBlock - 2})
	require.Equal(f, signedMemos[1:], exportMemos(lastBlock)[1:])

	// After a rollback, that release adds rows and leaves the table.
	f.execute("UPDATE zanzibar.memo_progress SET checked_block = checked_block - 1")
	f.execute(fmt.Sprint("UPDATE zanzibar.transfers SET memo = sha256(memo) WHERE block_number = ", lastBlock))
	require.Equal(f, signedMemos[1:], exportMemos(lastBlock)[1:])

	// A crash of the database empties an unlogged table.
	f.execute("TRUNCATE zanzibar.memo_progress")
	f.execute("UPDATE zanzibar.transfers SET memo = sha256(memo)")
	require.Equal(f, signedMemos[1:], exportMemos(lastBlock)[1:])
}
