package postgres

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// replaceChain publishes a new chain from commonBlock to lastBlock, and returns options that accept the loss.
func (f *fixture) replaceChain(commonBlock, lastBlock, oldestBlock uint64) Options {
	f.branch = fakenode.ForkGeneration(f.branch, commonBlock)
	f.addBlocks(int(lastBlock - commonBlock))
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks, OldestBlock: oldestBlock})
	options := f.newOptions()
	options.AcceptLossAfter = &commonBlock
	return options
}

func (f *fixture) testReplacedChainWithRetention() {
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	require.ErrorIs(f, f.exportUntil(f.replaceChain(11, 21, 13), 21), finalchain.ErrPruned)
	require.NoError(f, f.exportUntil(f.replaceChain(11, 21, 12), 21))
	f.requireLedgerBalances()
}

func (f *fixture) testSecondRestoreOfOneBackup() {
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	require.NoError(f, f.exportUntil(f.replaceChain(17, 21, 0), 21))
	lostHash := f.branch.Head().Seal().BlockHash
	options := f.replaceChain(17, 22, 0)
	require.ErrorContains(f, f.exportUntil(options, 22), fmt.Sprint("--accept-loss-after 17 --lost-hash ", lostHash))
	options.LostHash = lostHash
	require.NoError(f, f.exportUntil(options, 22))
}

func (f *fixture) testRewindWithPublication() {
	f.execute("CREATE PUBLICATION warehouse FOR ALL TABLES")
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
	f.writeSnapshots()
	require.NoError(f, f.exportUntil(f.replaceChain(3, 21, 0), 21))
	f.requireLedgerBalances()
}

func (f *fixture) testSchemaOfAnAdministrator() {
	f.execute("CREATE ROLE exporter LOGIN; CREATE SCHEMA zanzibar AUTHORIZATION exporter")
	options := f.newOptions()
	options.DatabaseURL = strings.Replace(f.url, "postgres@", "exporter@", 1)
	require.NoError(f, f.exportUntil(options, 20))
}

func (f *fixture) testInternalError() {
	require.NoError(f, f.exportUntil(f.newOptions(), 1))
	f.execute(`CREATE SEQUENCE attempts;
		CREATE FUNCTION fail_once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('attempts') = 1 THEN RAISE 'tuple concurrently updated' USING ERRCODE = 'XX000'; END IF;
			RETURN NEW;
		END $$;
		CREATE TRIGGER fail_once BEFORE UPDATE ON zanzibar.export_state FOR EACH ROW EXECUTE FUNCTION fail_once()`)
	require.NoError(f, f.exportUntil(f.newOptions(), 20))
}

func TestSecondHostIsTriedWhileTheFirstIsSilent(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	f := newFixture(t, pgtest.Start(t, "fsync=off"))
	options := f.newOptions()
	options.DatabaseURL = strings.Replace(f.url, "host=", "host=127.0.0.1,", 1) +
		fmt.Sprintf("&port=%d,5432&sslmode=disable", silent.Addr().(*net.TCPAddr).Port)
	require.NoError(t, f.exportUntil(options, 1))
}
