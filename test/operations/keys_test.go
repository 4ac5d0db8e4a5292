package operations

import (
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// recordChange runs the steps of a change that producer-0 and producer-2 approve.
func (c *cluster) recordChange(path string, height uint64, flags ...string) {
	c.t.Helper()
	c.runCommand(append([]string{"change", "propose", path, "--dir", "cluster", "--height", fmt.Sprint(height)}, flags...)...)
	c.runCommand("change", "approve", path, "producer-0", "--dir", "cluster")
	for index := 2; index < len(c.producers); index += 2 {
		c.requireRefusal(fmt.Sprintf("it has %d approvals", index/2), "change", "submit", path, "--dir", "cluster")
		c.runCommand("change", "approve", path, c.producers[index], "--dir", "cluster")
	}
	c.runCommand("change", "submit", path, "--dir", "cluster", "--url", c.getRPCURL("gateway-0"))
}

func (c *cluster) replaceKey(name string, height uint64) {
	c.t.Helper()
	publicKey := strings.TrimSpace(c.runCommand("change", "new-key", name, "--dir", "cluster"))
	c.recordChange(name+".json", height, "--node", name, "--public-key", publicKey)
}

// payer pays with the SDK, and keeps both proofs of each payment in files.
type payer struct {
	*cluster
	client     *client.Client
	wallet     *client.Wallet
	proofPaths []string
}

func (c *cluster) newPayer() *payer {
	sdk, err := client.New([]string{c.getRPCURL("gateway-0")}, client.Options{})
	require.NoError(c.t, err)
	key, err := crypto.HexToECDSA(c.readFile("funding.key")[len("0x"):])
	require.NoError(c.t, err)
	wallet, err := sdk.NewWallet(c.t.Context(), key, client.WalletOptions{ChainID: c.topology.Genesis.ChainID})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { wallet.Close(); sdk.Close() })
	return &payer{cluster: c, client: sdk, wallet: wallet}
}

// payAndProve returns the final receipt of a new payment.
func (p *payer) payAndProve() *types.Receipt {
	ctx := p.t.Context()
	confirmed, err := p.wallet.Pay(ctx, client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
	require.NoError(p.t, err)
	preconfirmation, err := p.client.GetPreconfirmation(ctx, confirmed.Hash)
	require.NoError(p.t, err)
	p.waitUntilFinal(confirmed.BlockNumber)
	finality, err := p.client.GetPaymentProof(ctx, confirmed.Hash)
	require.NoError(p.t, err)
	require.NotNil(p.t, finality.Finality)
	for _, proof := range []any{preconfirmation, finality} {
		encoded, err := json.Marshal(proof)
		require.NoError(p.t, err)
		path := fmt.Sprintf("proof-%d.json", len(p.proofPaths))
		p.writeFile(path, string(encoded))
		p.proofPaths = append(p.proofPaths, path)
	}
	var receipt *types.Receipt
	require.NoError(p.t, p.client.Call(ctx, &receipt, "eth_getTransactionReceipt", confirmed.Hash))
	return receipt
}

func (c *cluster) waitUntilFinal(height uint64) {
	c.t.Helper()
	c.waitForReport("gateway-0", fmt.Sprint("at final height ", height), func(report *monitoring.Report) bool { return report.Gateway.FinalHeight >= height })
}

func (c *cluster) waitForLogLine(name, pattern string) {
	c.t.Helper()
	c.waitForReport(name, "logging "+pattern, func(*monitoring.Report) bool {
		return regexp.MustCompile(pattern).MatchString(c.readFile(name + ".log"))
	})
}

// TestReplaceCompromisedKeysAndChangeTheFee follows "A key is compromised" in docs/runbook.md for producer-1, whose
// thief keeps running it. It also replaces the key of a running broker, the base fee and the fee account.
func TestReplaceCompromisedKeysAndChangeTheFee(t *testing.T) {
	const noticeBlockCount = 22
	c, load := startClusterUnderLoad(t)
	customer, baseFee, feeAccount := c.newPayer(), c.topology.Genesis.BaseFee, common.Address{0xfe}
	firstReceipt := customer.payAndProve()

	// The stolen machine gets none of the new files, and its bundle is for a new machine.
	bundle, stolen := filepath.Join(c.directory, "cluster/nodes/producer-1"), filepath.Join(c.directory, "stolen")
	c.stopNode("producer-1")
	require.NoError(t, os.CopyFS(stolen, os.DirFS(bundle)))
	for _, name := range []string{"node.key", "signing.key"} {
		require.NoError(t, os.Chmod(filepath.Join(stolen, name), 0o600))
	}
	require.NoError(t, os.RemoveAll(c.getDataPath("producer-1")))
	c.startProcess("producer-1", "producer", "--config", "stolen/node.toml")
	c.waitUntilReady("producer-1")
	c.runCommand("init", "revoke", "producer-1")
	for _, name := range slices.Concat([]string{"producer-0", "producer-2"}, gateways) {
		c.waitForLogLine(name, `link down.* remote=producer-1/.*revoked`)
	}
	c.killNode("producer-1")

	height := c.getFinalHeight("gateway-0") + noticeBlockCount
	c.replaceKey("producer-1", height)
	c.replaceKey("broker-0", height)
	c.recordChange("fee.json", height, "--base-fee", strconv.FormatUint(baseFee/4, 10))
	c.recordChange("account.json", height, "--fee-account", feeAccount.Hex())
	// The last change is a raise, which the SDK must sign for. It comes after the load, whose payments are signed in advance.
	c.recordChange("raise.json", height+10_000, "--base-fee", strconv.FormatUint(3*baseFee, 10))
	c.runCommand("change", "propose", "stolen.json", "--dir", "cluster", "--base-fee", "1")
	c.requireRefusal("whose private key nobody has", "change", "propose", "keyless.json", "--dir", "cluster", "--fee-account", chain.NewDefaultGenesis().FeeAccount.Hex())
	c.requireRefusal("whose private key is public", "change", "propose", "public.json", "--dir", "cluster", "--fee-account", allocation.DeriveDevnetAddress(7).Hex())
	c.requireRefusal("lacks", "change", "approve", "stolen.json", "producer-1", "--dir", "cluster", "--key-file", "stolen/signing.key")
	assert.Equal(t, baseFee, customer.payAndProve().EffectiveGasPrice.Uint64())

	// The new machine starts from a snapshot. So do the gateway and, from the gateways' announcements, the broker.
	c.destroyMachine("broker-1")
	c.destroyMachine("gateway-2")
	for _, name := range []string{"producer-1", "broker-1", "gateway-2"} {
		c.startNode(name)
		c.waitUntilReady(name)
	}
	// Both quorums now need the new keys.
	c.waitUntilFinal(height)
	for _, name := range []string{"producer-0", "broker-3", "broker-4"} {
		c.stopNode(name)
	}
	c.waitUntilLeading("producer-1")
	load.waitForConfirmations(gateways...)
	receipt := customer.payAndProve()
	assert.Equal(t, baseFee/4, receipt.EffectiveGasPrice.Uint64())
	balance, err := customer.client.GetBalance(t.Context(), feeAccount)
	require.NoError(t, err)
	assert.Positive(t, balance.Sign())
	assert.Zero(t, balance.Uint64()%(baseFee/4))
	var gasPrice hexutil.Uint64
	require.NoError(t, customer.client.Call(t.Context(), &gasPrice, "eth_gasPrice"))
	assert.EqualValues(t, 3*baseFee, gasPrice)
	require.NoError(t, customer.client.Call(t.Context(), &receipt, "eth_getTransactionReceipt", firstReceipt.TxHash))
	assert.Equal(t, baseFee, receipt.EffectiveGasPrice.Uint64())

	c.writeFile("changes.json", c.runCommand("change", "list", "--json", "--dir", "cluster"))
	require.FileExists(t, filepath.Join(c.directory, "cluster", "changes.json"), "change submit publishes the list")
	for index, path := range customer.proofPaths {
		assert.Equal(t, index >= 4, strings.Contains(c.readFile(path), string(chain.SettingProducerKey)), path)
		c.runCommand("verify", path, "--genesis", "cluster/genesis.json")
		c.runCommand("verify", path, "--genesis", "cluster/genesis.json", "--changes", "changes.json")
	}
	c.runCommand("verify", "--dir", "cluster", "--url", c.getRPCURL("gateway-0"))
	load.finish()

	// The stolen machine's key file is useless even with the chain's data.
	c.stopNode("producer-1")
	c.writeFile("cluster/nodes/producer-1/signing.key", c.readFile("stolen/signing.key"))
	c.requireRefusal("signing.key lacks key", "producer", "--config", getConfigurationPath("producer-1"))
}
