package compatibility

import (
	"encoding/csv"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// TestChainOfEachReleaseTakesChanges activates protocol version 3, replaces so many keys that no proof can do without
// a new one, and raises the fee and the gas limit.
func TestChainOfEachReleaseTakesChanges(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkChanges(t, path) })
	}
}

// approveChange returns the path of an approved change with these flags of "change propose".
func approveChange(t testing.TB, cluster *devnettest.Devnet, flags ...string) string {
	const noticeBlockCount = 15
	path := filepath.Join(t.TempDir(), "change.json")
	commands := [][]string{append([]string{"propose", path, "--notice", fmt.Sprint(noticeBlockCount)}, flags...)}
	for index := 0; index < cluster.ReadGenesis().Members().Size(); index += 2 {
		commands = append(commands, []string{"approve", path, fmt.Sprint("producer-", index)})
	}
	for _, arguments := range commands {
		runCommand(t, cluster, slices.Concat([]string{"change"}, arguments, []string{"--dir", cluster.Directory})...)
	}
	return path
}

func recordChange(t *testing.T, cluster *devnettest.Devnet, flags ...string) {
	runCommand(t, cluster, "change", "submit", approveChange(t, cluster, flags...), "--dir", cluster.Directory)
}

func replaceKeys(t *testing.T, cluster *devnettest.Devnet, names ...string) {
	for _, name := range names {
		recordChange(t, cluster, "--node", name, "--public-key", strings.TrimSpace(runCommand(t, cluster, "change", "new-key", name, "--dir", cluster.Directory)))
	}
}

func getLastChangeHeight(t *testing.T, connection *client.Client) hexutil.Uint64 {
	changes, err := connection.GetConfigChanges(newContext(t))
	require.NoError(t, err)
	return changes[len(changes)-1].Height
}

// waitForChanges returns the height of the last change, once that block is final.
func waitForChanges(t *testing.T, connection *client.Client) hexutil.Uint64 {
	height := getLastChangeHeight(t, connection)
	waitForHeights(t, connection, func(current heights) bool { return current.FinalHeight >= height })
	return height
}

const newGasLimit uint64 = 42_000_000_000

func checkGasLimitChanges(t *testing.T, connection *client.Client, height hexutil.Uint64, oldGasLimit uint64) {
	for number, expected := range map[hexutil.Uint64]uint64{height - 1: oldGasLimit, height: newGasLimit} {
		var header types.Header
		require.NoError(t, connection.Call(newContext(t), &header, "eth_getBlockByNumber", number, false))
		assert.Equal(t, expected, header.GasLimit)
	}
}

// checkActivationNeedsEveryNode stops a broker, whose support no leader checks.
func checkActivationNeedsEveryNode(t *testing.T, cluster *devnettest.Devnet) {
	path := approveChange(t, cluster, "--protocol-version", "3")
	cluster.Fault("kill", "broker-4")
	output, err := cluster.Run("change", "submit", path, "--dir", cluster.Directory)
	require.Error(t, err)
	require.Contains(t, fmt.Sprint(output, err), "broker-4 reports no protocol version")
	cluster.Fault("start", "broker-4")
}

func checkChanges(t *testing.T, fixturePath string) {
	cluster, recorded := startFixture(t, fixturePath)
	ctx, gateway, genesisPath := newContext(t), newClient(t, cluster.ListRPCURLs("gateway")...), cluster.ReadManifest().GenesisFile
	runInCluster := func(arguments ...string) string {
		return runCommand(t, cluster, append(arguments, "--dir", cluster.Directory)...)
	}
	checkActivationNeedsEveryNode(t, cluster)
	// The chain of one release passes through version 2, and the other chains of version 1 skip it.
	if filepath.Base(fixturePath) == "872b478.tar.gz" {
		recordChange(t, cluster, "--protocol-version", "2")
		waitForChanges(t, gateway)
		assert.Contains(t, runInCluster("status"), "Protocol version 2 is active.")
	}
	// The proofs carry the activation, because it precedes the key changes.
	recordChange(t, cluster, "--protocol-version", "3")
	activationHeight := getLastChangeHeight(t, gateway)
	replaceKeys(t, cluster, "producer-0", "producer-1", "broker-0", "broker-1", "broker-2")
	waitForHeights(t, gateway, func(current heights) bool { return current.FinalHeight >= activationHeight })
	assert.Contains(t, runInCluster("status"), "Protocol version 3 is active.")
	recordChange(t, cluster, "--block-gas-limit", fmt.Sprint(newGasLimit))
	gasLimitHeight := getLastChangeHeight(t, gateway)
	oldFee, feeAccount := cluster.ReadGenesis().BaseFee, common.Address{0xfe}
	recordChange(t, cluster, "--fee-account", feeAccount.Hex())
	recordChange(t, cluster, "--base-fee", fmt.Sprint(3*oldFee))
	height := waitForChanges(t, gateway)
	checkGasLimitChanges(t, gateway, gasLimitHeight, cluster.ReadGenesis().BlockGasLimit)

	newProofPath := filepath.Join(t.TempDir(), "proof.json")
	runInCluster("send", "--to", merchant.Hex(), "--proof", newProofPath)
	for _, path := range []string{newProofPath, filepath.Join(cluster.Directory, proofsName, recorded.AtEnd.Preconfirmed[0].Hex()+".json")} {
		runCommand(t, cluster, "verify", path, "--genesis", genesisPath)
	}
	runInCluster("verify")

	page, err := gateway.ListPayments(ctx, merchant, "")
	require.NoError(t, err)
	for index, expectedFee := range map[int]uint64{0: oldFee, len(page.Payments) - 1: 3 * oldFee} {
		var receipt types.Receipt
		payment := page.Payments[index]
		require.NoError(t, gateway.Call(ctx, &receipt, "eth_getTransactionReceipt", payment.Hash))
		assert.Equal(t, expectedFee, receipt.EffectiveGasPrice.Uint64())
		assert.Equal(t, new(big.Int).SetUint64(expectedFee*receipt.GasUsed), payment.Fee)
		runInCluster("verify", payment.Hash.Hex())
	}
	var history struct{ BaseFeePerGas []hexutil.Uint64 }
	require.NoError(t, gateway.Call(ctx, &history, "eth_feeHistory", "0x1", height-1))
	assert.Equal(t, []hexutil.Uint64{hexutil.Uint64(oldFee), hexutil.Uint64(3 * oldFee)}, history.BaseFeePerGas)

	rows, err := csv.NewReader(strings.NewReader(runInCluster("statement", feeAccount.Hex()))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 4, "the header, the opening balance, one block's fees and the closing balance")
	assert.Subset(t, rows[2], []string{"fee_income", fmt.Sprint(3 * oldFee * params.TxGas)})
}
