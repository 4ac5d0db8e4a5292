package postgres

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	testTimeout      = time.Minute
	testPollInterval = 20 * time.Millisecond
)

var testLayout = layout{
	partitionBlockCount: 7, minSnapshotDistance: 1, snapshotInterval: testPollInterval, stallTimeout: time.Second,
}

// fixture is a chain of 20 blocks, its node and an empty database.
type fixture struct {
	*testing.T
	network    *chainfixture.Network
	branch     *chainfixture.Branch
	node       *fakenode.Node
	url        string
	connection *pgx.Conn
	random     *rand.Rand
}

func TestExport(t *testing.T) {
	server := pgtest.Start(t, "fsync=off")
	for name, test := range map[string]func(*fixture){
		"balances at every block": (*fixture).testBalancesAtEveryBlock,
		"rows of a payment":       (*fixture).testRowsOfPayment,
		"released memos":          (*fixture).testMemosOfEarlierRelease,
		"end of a period":         (*fixture).testEndOfPeriod,
		"numeric":                 (*fixture).testNumeric,
		"other chain":             (*fixture).testOtherChain,
		"wrong opening balances":  (*fixture).testWrongOpeningBalances,
		"pruned history":          (*fixture).testPrunedHistory,
		"replaced chain":          (*fixture).testReplacedChain,
		"replaced and pruned":     (*fixture).testReplacedChainWithRetention,
		"second restore":          (*fixture).testSecondRestoreOfOneBackup,
		"publication":             (*fixture).testRewindWithPublication,
		"prepared schema":         (*fixture).testSchemaOfAnAdministrator,
		"internal error":          (*fixture).testInternalError,
		"outdated position":       (*fixture).testOutdatedPosition,
		"failed transaction":      (*fixture).testFailedTransaction,
		"paused exporter":         (*fixture).testPausedExporter,
		"long query":              (*fixture).testLongQuery,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, server))
		})
	}
}

func newFixture(t *testing.T, server *pgtest.Server) *fixture {
	f := &fixture{T: t, network: chainfixture.NewNetwork(1), random: rand.New(rand.NewPCG(1, 2))}
	f.branch = f.network.NewBranch()
	f.addBlocks(20)
	f.node = fakenode.Start(t, f.network, fakenode.Chain{Blocks: f.branch.Blocks})
	f.url = server.CreateDatabase(t)
	f.connection = pgtest.Connect(t, f.url)
	return f
}

func (f *fixture) drawTransfer() chainfixture.Transfer {
	return chainfixture.Transfer{
		Sender: f.random.Uint64N(chainfixture.WalletCount), Receiver: f.random.Uint64N(2 * chainfixture.WalletCount),
		Value: f.random.Int64N(1 << f.random.IntN(63)), Memo: make([]byte, f.random.IntN(3)),
	}
}

func (f *fixture) addBlocks(blockCount int) {
	for range blockCount {
		for range f.random.IntN(6) {
			f.branch.AddTransfers(f.drawTransfer(), f.drawTransfer())
			first, second := f.drawTransfer(), f.drawTransfer()
			second.Sender = first.Sender
			f.branch.AddSplit(first.Sender, f.drawTransfer().Sender, first, second)
		}
		f.branch.Seal()
	}
}

func (f *fixture) newOptions() Options {
	return Options{
		DatabaseURL: f.url, Source: fakenode.OpenSource(f, 0, f.node), Logger: fakenode.NewLogger(f),
		ReadAccounts: func() (*ledger.Ledger, error) { return f.network.CloneAccounts(), nil },
	}
}

func (f *fixture) exportUntil(options Options, lastBlock uint64) error {
	ctx, cancel := context.WithTimeout(f.Context(), testTimeout)
	defer cancel()
	options.LastBlock = &lastBlock
	return runWithLayout(ctx, options, testLayout)
}

func (f *fixture) queryInteger(query string, arguments ...any) int {
	f.Helper()
	return pgtest.QueryColumn[int](f, f.connection, query, arguments...)[0]
}

func (f *fixture) execute(statement string) {
	f.Helper()
	_, err := f.connection.Exec(f.Context(), statement)
	require.NoError(f, err)
}

func (f *fixture) writeSnapshots() {
	config, err := pgx.ParseConfig(f.url)
	require.NoError(f, err)
	writer := &exporter{Options: f.newOptions(), config: config, layout: testLayout}
	require.NoError(f, writer.writeDueSnapshots(f.Context()))
}

// requireLedgerBalances compares get_balances with a ledger, at each block of the branch.
func (f *fixture) requireLedgerBalances() {
	accounts := f.network.CloneAccounts()
	defer accounts.Close()
	for number, block := range f.branch.Blocks {
		for index := 0; number > 0 && index < len(block.Entries); index++ {
			_, err := accounts.ApplyEntry(block.Entries[index])
			require.NoError(f, err)
		}
		var expected []string
		for index := range accounts.AccountCount() {
			address, account := accounts.GetAccountByIndex(index)
			if !account.Balance.IsZero() {
				expected = append(expected, fmt.Sprintf("%x %s", address, account.Balance.Dec()))
			}
		}
		require.ElementsMatch(f, expected, pgtest.QueryColumn[string](f, f.connection,
			"SELECT encode(address, 'hex') || ' ' || balance FROM zanzibar.get_balances($1)", number),
			"block %d", number)
	}
}

func (f *fixture) testBalancesAtEveryBlock() {
	// The fee and its account change at block 31.
	feeAccount := allocation.DeriveDevnetAddress(3)
	f.branch.AddConfigChange(f.network.ChangeSetting(31, chain.SettingFeeAccount, 0, feeAccount[:]))
	f.branch.AddConfigChange(f.network.ChangeSetting(31, chain.SettingBaseFee, 0, chain.EncodeInteger(12345)))
	f.addBlocks(20)
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks})
	for _, lastBlock := range []uint64{0, 6, 7, 7, 3, 25, 40} {
		require.NoError(f, f.exportUntil(f.newOptions(), lastBlock))
	}
	require.Equal(f, 2, f.queryInteger("SELECT json_array_length(config_changes) FROM zanzibar.export_state"))
	f.writeSnapshots()
	require.Greater(f, f.queryInteger("SELECT count(*) FROM zanzibar.snapshots"), 2)
	f.requireLedgerBalances()
}

func (f *fixture) testRowsOfPayment() {
	memo := []byte("\x00\xff\t\\N\n")
	hash := f.branch.AddSplit(1, 2,
		chainfixture.Transfer{Sender: 1, Receiver: 3, Value: 0},
		chainfixture.Transfer{Sender: 1, Receiver: 4, Value: 10_000, Memo: memo}).Payments()[0].Hash
	f.branch.Seal()
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks})
	require.NoError(f, f.exportUntil(f.newOptions(), 21))
	getAddress := allocation.DeriveDevnetAddress
	prefix := fmt.Sprintf(`21 0 \x%x \x%x %d \x%x \x%[1]x`,
		getAddress(1), getAddress(2), chainfixture.SplitGas*f.network.Genesis.BaseFee, common.Address{})
	require.Equal(f, []string{
		fmt.Sprintf(`%s \x%x 0`, prefix, getAddress(3)), fmt.Sprintf(`%s \x%x 10000 \x%x`, prefix, getAddress(4), memo),
	}, pgtest.QueryColumn[string](f, f.connection, `
		SELECT concat_ws(' ', block_number, payment_index, sender, fee_payer, fee, asset, from_address, to_address,
			amount, memo)
		FROM zanzibar.payments JOIN zanzibar.transfers USING (block_number, payment_index)
		WHERE hash = $1 ORDER BY transfer_index`, hash[:]))
}

func (f *fixture) testEndOfPeriod() {
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	require.Equal(f, []int64{int64(f.branch.Blocks[20].SealEntry().Seal().Header.Time)}, pgtest.QueryColumn[int64](
		f, f.connection, "SELECT extract(epoch FROM time)::bigint FROM zanzibar.blocks WHERE number = 20"))
	// Two blocks share each second, and blocks 10 and 11 have the first second of February in Madrid.
	f.execute("UPDATE zanzibar.blocks SET time = '2027-01-31 22:59:55Z'::timestamptz + number / 2 * interval '1s'")
	require.Equal(f, 9, f.queryInteger("SELECT zanzibar.get_last_block_before('2027-02-01 Europe/Madrid')"))
	for query, expected := range map[string]string{
		"SELECT zanzibar.get_last_block_before('2027-02-01 UTC')": "the export has not reached end_time",
		"SELECT zanzibar.get_last_block_before('2027-01-01 UTC')": "the chain has no block before end_time",
		"SELECT zanzibar.get_balances(21)":                        "the export has no block 21",
		"SELECT zanzibar.get_balances(NULL)":                      "the export has no block",
		"SELECT zanzibar.get_open_holds(21)":                      "the export has no block 21",
	} {
		_, err := f.connection.Exec(f.Context(), query)
		require.ErrorContains(f, err, expected)
	}
}

func (f *fixture) testNumeric() {
	f.execute("CREATE SCHEMA zanzibar; CREATE TABLE zanzibar.amounts (ordinal integer, amount numeric)")
	var expected []string
	for exponent := range int64(257) {
		power := new(big.Int).Lsh(big.NewInt(1), uint(exponent))
		expected = append(expected, power.Sub(power, big.NewInt(1)).String(),
			new(big.Int).Exp(big.NewInt(10), big.NewInt(exponent%78), nil).String())
	}
	require.NoError(f, pgx.BeginFunc(f.Context(), f.connection, func(transaction pgx.Tx) error {
		return copyRows(f.Context(), transaction, "amounts", func(rows *rowWriter) (err error) {
			for index, amount := range expected {
				rows.addInteger(uint32(index))
				rows.addNumeric(*uint256.MustFromDecimal(amount))
				err = rows.endRow()
			}
			return err
		})
	}))
	require.Equal(f, expected,
		pgtest.QueryColumn[string](f, f.connection, "SELECT amount::text FROM zanzibar.amounts ORDER BY ordinal"))
}

func (f *fixture) testOtherChain() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	other := chainfixture.NewNetwork(2)
	options := f.newOptions()
	options.Source = fakenode.OpenSource(f, 0, fakenode.Start(f, other, fakenode.Chain{}))
	require.ErrorIs(f, f.exportUntil(options, 9), ErrOtherChain)
	f.execute(fmt.Sprintf("SELECT pg_advisory_lock(%d)", lockKey))
	require.ErrorIs(f, f.exportUntil(options, 9), ErrOtherChain)
	f.execute("UPDATE zanzibar.export_state SET schema_version = 2")
	require.ErrorContains(f, f.exportUntil(f.newOptions(), 9), "schema version 2, expected 1")
	require.Equal(f, 5, f.queryInteger("SELECT max(number) FROM zanzibar.blocks"))
}

func (f *fixture) testWrongOpeningBalances() {
	options := f.newOptions()
	options.ReadAccounts = func() (*ledger.Ledger, error) {
		accounts := f.network.CloneAccounts()
		return accounts, accounts.Fund(common.Address{1}, uint256.NewInt(1))
	}
	require.ErrorContains(f, f.exportUntil(options, 5), "do not give the state root of block 0")
	require.Zero(f, f.queryInteger("SELECT count(*) FROM pg_namespace WHERE nspname = 'zanzibar'"))
}

func (f *fixture) testPrunedHistory() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks, OldestBlock: 7})
	require.ErrorIs(f, f.exportUntil(f.newOptions(), 20), finalchain.ErrPruned)
	require.Equal(f, 5, f.queryInteger("SELECT max(number) FROM zanzibar.blocks"))
}

func (f *fixture) testReplacedChain() {
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	for _, commonBlock := range []uint64{19, 9, 0} {
		f.writeSnapshots()
		f.execute("TRUNCATE zanzibar.replaced_blocks, zanzibar.replaced_transfers")
		height := len(f.branch.Blocks) - 1
		lostCount := f.queryInteger("SELECT count(*) FROM zanzibar.transfers WHERE block_number > $1", commonBlock)
		f.branch = fakenode.ForkGeneration(f.branch, commonBlock)
		f.addBlocks(height + 1 - int(commonBlock))
		f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks})

		options := f.newOptions()
		for _, options.AcceptLossAfter = range []*uint64{nil, new(commonBlock + 1)} {
			require.ErrorContains(f, f.exportUntil(options, uint64(height+1)),
				fmt.Sprintf("--accept-loss-after %d,", commonBlock))
			require.Equal(f, height, f.queryInteger("SELECT max(number) FROM zanzibar.blocks"))
		}
		options.AcceptLossAfter = &commonBlock
		require.NoError(f, f.exportUntil(options, uint64(height+1)))
		require.Equal(f, height-int(commonBlock), f.queryInteger("SELECT count(*) FROM zanzibar.replaced_blocks"))
		require.Equal(f, lostCount, f.queryInteger("SELECT count(*) FROM zanzibar.replaced_transfers"))
		f.writeSnapshots()
		f.requireLedgerBalances()
		require.Equal(f, f.queryInteger("SELECT sum(balance_count) FROM zanzibar.snapshots"),
			f.queryInteger("SELECT count(*) FROM zanzibar.snapshot_balances"))
	}
}

// testOutdatedPosition is an exporter that has lost its lock, or whose database has lost its last commits.
func (f *fixture) testOutdatedPosition() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	writer := &exporter{Options: f.newOptions(), layout: testLayout}
	for _, parent := range []int{4, 8} {
		position := finalchain.GetPosition(f.branch.Blocks[parent].SealEntry())
		err := writer.storeBlocks(f.Context(), f.connection, position, f.branch.Blocks[parent+1:][:2])
		require.ErrorContains(f, err, "the last block of the database is no longer")
		require.False(f, isPermanent(err))
	}
	require.Equal(f, 6, f.queryInteger("SELECT count(*) FROM zanzibar.blocks"))
}

// testFailedTransaction ends the session amid the last table of a transaction, three times.
func (f *fixture) testFailedTransaction() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	f.execute(`CREATE SEQUENCE attempts;
		CREATE FUNCTION end_session() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('attempts') <= 3 THEN PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(10); END IF;
			RETURN NULL;
		END $$;
		CREATE TRIGGER end_session AFTER INSERT ON zanzibar.hold_events EXECUTE FUNCTION end_session()`)
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	require.Equal(f, 4, f.queryInteger("SELECT last_value FROM attempts"))
	f.requireLedgerBalances()
}

// testLongQuery holds the locks of a report while the export creates partitions.
func (f *fixture) testLongQuery() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	f.execute("BEGIN; SELECT zanzibar.get_balances(5), zanzibar.get_open_holds(5)")
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
}

// testPausedExporter holds the lock and the position amid a COPY, where no timeout of the server applies.
func (f *fixture) testPausedExporter() {
	require.NoError(f, f.exportUntil(f.newOptions(), 5))
	paused := pgtest.Connect(f, f.url)
	_, err := paused.Exec(f.Context(), "SELECT pg_advisory_lock($1)", lockKey)
	require.NoError(f, err)
	_, err = paused.Exec(f.Context(), "BEGIN; UPDATE zanzibar.export_state SET block_hash = ''")
	require.NoError(f, err)
	rows, resume := io.Pipe()
	copyResult := make(chan error, 1)
	go func() {
		_, err := paused.PgConn().CopyFrom(f.Context(), rows, "COPY zanzibar.payments FROM STDIN")
		copyResult <- err
	}()
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	require.NoError(f, resume.Close())
	require.Error(f, <-copyResult)
	f.requireLedgerBalances()
}
