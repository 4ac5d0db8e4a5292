package readers

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
	auditrecord "github.com/zamora-pay/zanzibar/test/audit/record"
)

// TestProofThatOnlyAGatewayHoldsReachesEveryNode kills all producers while a certificate is in memory only.
func TestProofThatOnlyAGatewayHoldsReachesEveryNode(t *testing.T) {
	cluster := startDevnet(t, true)
	connection := newClient(t, cluster.GetNode("gateway-0").RPCURL)
	wallet := newWallet(t, connection, 0)
	genesisJSON, err := os.ReadFile(cluster.ReadManifest().GenesisFile)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)

	sequence := record(t, connection.FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}))
	sequence.waitForEvent(t, matchSeal(uint64(getHeights(t, connection).FinalHeight)+1))
	receipt := pay(t, wallet, merchant)
	for receipt.Confirmation != client.StatusPreconfirmed {
		receipt = pay(t, wallet, merchant)
	}
	cluster.Fault("kill", "producers,brokers,gateway-1,gateway-2")
	// Probes carry a gateway's certificates for 5 s after it has lost the leader. With the log down, none is issued again.
	const certificateOfferSeconds = 5
	holder := cluster.GetNode("gateway-0")
	require.Eventually(t, func() bool {
		metrics, err := auditrecord.FetchMetrics(t.Context(), holder.MetricsURL)
		return err == nil && slices.Max(metrics["zanzibar_leader_progress_age_seconds"]) > certificateOfferSeconds+1
	}, testTimeout, pollInterval)
	cluster.Fault("pause", holder.Name)
	cluster.Fault("start", "producers,gateway-1,gateway-2")
	restarted := newClient(t, cluster.GetNode("gateway-1").RPCURL)
	require.Eventually(t, func() bool { return uint64(getHeights(t, restarted).FinalHeight) > receipt.BlockNumber }, testTimeout, pollInterval)

	cluster.Fault("resume", "gateway-0")
	for _, address := range append(cluster.ListRPCURLs("gateway"), cluster.ListRPCURLs("producer")...) {
		node := newClient(t, address)
		require.Eventually(t, func() bool {
			_, _, err := node.VerifyPayment(newContext(t), verifier, receipt.Hash)
			return err == nil
		}, testTimeout, pollInterval, address)
	}

	t.Run("finality proofs", func(t *testing.T) { testFinalityProofs(t, cluster, verifier, receipt) })
}

// testFinalityProofs runs with the log down, so no new payment gets a preconfirmation.
func testFinalityProofs(t *testing.T, cluster *devnettest.Devnet, verifier *client.Verifier, old *client.Receipt) {
	requireFinalityProof := func(node string, receipt *client.Receipt) {
		payment, _, err := newClient(t, cluster.GetNode(node).RPCURL).ProvePayment(newContext(t), verifier, receipt.Hash)
		require.NoError(t, err, node)
		require.Equal(t, []any{client.StatusFinal, receipt.Position}, []any{payment.Status, payment.Position}, node)
	}
	directory, genesisPath, gatewayURL := t.TempDir(), cluster.ReadManifest().GenesisFile, cluster.GetNode("gateway-1").RPCURL
	runProgram(t, "../..", "go", "build", "-o", directory, "./examples/till")
	cursorPath, tillOutput := filepath.Join(directory, "till.cursor"), new(lockedOutput)
	till := exec.CommandContext(t.Context(), filepath.Join(directory, "till"), "-url", gatewayURL, "-genesis", genesisPath, "-address", merchant.Hex(), "-cursor", cursorPath)
	till.Stdout, till.Stderr = tillOutput, tillOutput
	require.NoError(t, till.Start())
	t.Cleanup(func() { _ = till.Wait() })
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.FileExists(t, cursorPath, tillOutput) }, testTimeout, pollInterval)

	cluster.Fault("kill", "producer-0")
	proofPath := filepath.Join(directory, "proof.json")
	output, err := cluster.Run("send", "--url", gatewayURL, "--from", "5", "--to", merchant.Hex(), "--value", "77", "--proof", proofPath)
	require.NoError(t, err, output)
	output, err = cluster.Run("verify", proofPath, "--genesis", genesisPath, "--dir", directory)
	require.NoError(t, err, output)
	assert.Regexp(t, `is final in block \d+, index 0\nsigned by: producer-\d, producer-\d\n`, output)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Regexp(t, `final: 0x\w+ of 77 is verified; release the goods`, tillOutput.String())
	}, testTimeout, pollInterval)

	recent := pay(t, newWallet(t, newClient(t, gatewayURL), 6), merchant)
	require.Equal(t, client.StatusFinal, recent.Confirmation)
	requireFinalityProof("gateway-1", recent)
	// No node is asked for the proof of this payment while a producer runs.
	newest := pay(t, newWallet(t, newClient(t, gatewayURL), 7), merchant)
	survivor := newClient(t, cluster.GetNode("producer-2").RPCURL)
	require.Eventually(t, func() bool { return uint64(getHeights(t, survivor).FinalHeight) > newest.BlockNumber+1 }, testTimeout, pollInterval)
	cluster.Fault("kill", "producer-1")
	for _, node := range []string{"producer-2", "gateway-0", "gateway-2"} {
		requireFinalityProof(node, old)
		requireFinalityProof(node, recent)
	}
	cluster.Fault("kill", "producer-2")
	requireFinalityProof("gateway-2", newest)
}
