package compatibility

import (
	"flag"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/client/payoutcsv"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	prunedFixtureDirectory = "testdata/pruned"
	retainedBlockCount     = 2
	salaryCount            = 20

	// These files are in the fixture's devnet directory.
	salariesName = "salaries.csv"
	journalName  = "salaries.journal"
)

var recordedPayroll = flag.String("payroll", "", "`path` of the recorded release's build of examples/payroll")

func TestPrunedChainOfEachReleaseOpensWhole(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(prunedFixtureDirectory, "*.tar.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster, recorded := startFixture(t, path)
			require.NotEmpty(t, recorded.PrunedPayments)
			for _, url := range slices.Concat(cluster.ListRPCURLs("gateway"), cluster.ListRPCURLs("producer")) {
				checkPrunedPayments(t, newClient(t, url), recorded.PrunedPayments)
			}
			checkPayrollResumes(t, cluster)
		})
	}
}

// checkPrunedPayments requires the position of each pruned payment, and the absence of one that was never made.
func checkPrunedPayments(t *testing.T, connection *client.Client, payments map[common.Hash]client.Position) {
	ctx := newContext(t)
	var receipt any
	for hash, position := range payments {
		expected := fmt.Sprintf("block %d at index %d,", position.BlockNumber, position.TransactionIndex)
		assert.ErrorContains(t, connection.Call(ctx, &receipt, "eth_getTransactionReceipt", hash), expected)
	}
	require.NoError(t, connection.Call(ctx, &receipt, "eth_getTransactionReceipt", common.Hash{1}))
	assert.Nil(t, receipt)
}

func checkPayrollResumes(t *testing.T, cluster *devnettest.Devnet) {
	ctx, connection := newContext(t), newClient(t, cluster.ListRPCURLs("gateway")...)
	salaries, err := payoutcsv.Read(openFile(t, filepath.Join(cluster.Directory, salariesName)))
	require.NoError(t, err)
	journalPath := filepath.Join(cluster.Directory, journalName)
	payerKey := allocation.DeriveDevnetKey(0)
	results, err := connection.RunPayouts(ctx, payerKey, journalPath, salaries, client.PayoutOptions{})
	require.NoError(t, err)
	require.Len(t, results, salaryCount)
	for index, salary := range salaries {
		var balance hexutil.Big
		require.NoError(t, connection.Call(ctx, &balance, "eth_getBalance", salary.To, "latest"))
		assert.True(t, results[index].IsPaid, salary.ID)
		assert.Equal(t, salary.Value, balance.ToInt(), salary.ID)
	}
}

// TestRecordPrunedFixture stores a chain whose payments are all pruned, and the journal of a killed payroll.
func TestRecordPrunedFixture(t *testing.T) {
	if *recordedRelease == "" {
		t.Skip("-record is not set")
	}
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, GatewayCount: 1})
	connection := newClient(t, cluster.ListRPCURLs("gateway")...)
	recorded := manifest{PrunedPayments: map[common.Hash]client.Position{}}
	for _, hash := range payMerchant(t, connection, 8) {
		status, err := connection.WaitForFinal(newContext(t), hash)
		require.NoError(t, err)
		recorded.PrunedPayments[hash] = status.Position
	}
	killPayrollMidway(t, cluster, connection)
	pruneAllPayments(t, cluster, connection)
	require.NoError(t, os.MkdirAll(prunedFixtureDirectory, 0o755))
	storeFixture(t, cluster, recorded, prunedFixtureDirectory)
}

// killPayrollMidway kills the payroll once it has paid a row, which its journal records only when that is final.
func killPayrollMidway(t *testing.T, cluster *devnettest.Devnet, connection *client.Client) {
	getEmployee := func(index int) common.Address { return common.Address{0xee, byte(index)} }
	salaries := []byte("address,amount\n")
	for index := range salaryCount {
		salaries = fmt.Appendf(salaries, "%s,%d\n", getEmployee(index), 1000+index)
	}
	salariesPath := filepath.Join(cluster.Directory, salariesName)
	journalPath := filepath.Join(cluster.Directory, journalName)
	require.NoError(t, os.WriteFile(salariesPath, salaries, 0o600))
	payroll := exec.Command(*recordedPayroll,
		"-url", cluster.ListRPCURLs("gateway")[0], "-file", salariesPath, "-journal", journalPath)
	require.NoError(t, payroll.Start())
	ctx := newContext(t)
	for balance := new(big.Int); balance.Sign() == 0; time.Sleep(pollInterval) {
		require.NoError(t, connection.Call(ctx, (*hexutil.Big)(balance), "eth_getBalance", getEmployee(0), "pending"))
	}
	require.NoError(t, payroll.Process.Kill())
	require.Error(t, payroll.Wait())
	journal, err := os.ReadFile(journalPath)
	require.NoError(t, err)
	require.Contains(t, string(journal), `"paid":false`)
}

// pruneAllPayments restarts the producers with a retention, and returns once they have deleted the earlier blocks.
func pruneAllPayments(t *testing.T, cluster *devnettest.Devnet, connection *client.Client) {
	waitForBlocks := func() {
		end := waitForHeights(t, connection, func(heights) bool { return true }).FinalHeight + retainedBlockCount
		waitForHeights(t, connection, func(current heights) bool { return current.FinalHeight > end })
	}
	waitForBlocks()
	// A start finishes the active block file, and only a finished one is deleted.
	cluster.Fault("stop", "producers")
	producers := cluster.ReadManifest().ListNodes("producer")
	for _, producer := range producers {
		configuration, err := os.ReadFile(producer.ConfigFile)
		require.NoError(t, err)
		configuration = fmt.Appendf(nil, "retention_blocks = %d\n%s", retainedBlockCount, configuration)
		require.NoError(t, os.WriteFile(producer.ConfigFile, configuration, 0o600))
	}
	cluster.Fault("start", "producers")
	cluster.WaitUntilPreconfirming()
	for _, producer := range producers {
		// A backup saves a snapshot, and the older of two snapshots keeps the blocks after it.
		for hasFirstBlock := true; hasFirstBlock; {
			runCommand(t, cluster, "backup", "--config", producer.ConfigFile, filepath.Join(t.TempDir(), backupName))
			waitForBlocks()
			paths, err := filepath.Glob(filepath.Join(producer.DataDirectory, "archive", "blocks", "000000000001-*"))
			require.NoError(t, err)
			hasFirstBlock = len(paths) > 0
		}
	}
}
