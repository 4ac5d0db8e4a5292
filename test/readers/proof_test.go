package readers

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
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
	cluster.Fault("pause", "gateway-0")
	// Probes carry a gateway's certificates for 5 s after it has lost the leader. With the log down, none is issued again.
	time.Sleep(6 * time.Second)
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
}
