package readers

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

func TestPreconfirmationOutlivesAGracefulStopOfAllNodes(t *testing.T) {
	requirePreconfirmationAfterRestart(t, "stop")
}

func TestPreconfirmationOutlivesACrashOfAllNodes(t *testing.T) {
	requirePreconfirmationAfterRestart(t, "kill")
}

// requirePreconfirmationAfterRestart ends all nodes with fault, just after a preconfirmation.
func requirePreconfirmationAfterRestart(t *testing.T, fault string) {
	cluster := startDevnet(t, false)
	connection := newClient(t, cluster.GetNode("producer-0").RPCURL)
	genesisJSON, err := os.ReadFile(cluster.ReadManifest().GenesisFile)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)

	// A payment at the start of a block leaves the stop time to precede the seal.
	wallet, sequence := newWallet(t, connection, 0), record(t, newClient(t, cluster.GetNode("gateway-0").RPCURL).FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}))
	sequence.waitForEvent(t, matchSeal(uint64(getHeights(t, connection).FinalHeight)+1))
	receipt := pay(t, wallet, merchant)
	for receipt.Confirmation != client.StatusPreconfirmed {
		receipt = pay(t, wallet, merchant)
	}
	cluster.Fault(fault, "producers,gateways,brokers")
	// Without the log, no certificate is issued again.
	cluster.Fault("start", "producers")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, _, err := connection.VerifyPayment(newContext(t), verifier, receipt.Hash)
		assert.NoError(collect, err)
	}, testTimeout, pollInterval)
}
