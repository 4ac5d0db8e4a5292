package readers

import (
	"math/big"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// The last producer was down while the blocks became final, and the brokers and the gateways have restarted since.
func TestLastProducerProvesTheBlocksOfRestartedBrokers(t *testing.T) {
	cluster := startDevnet(t, false)
	connection := newClient(t, cluster.GetNode("gateway-0").RPCURL)
	wallet := newWallet(t, connection, 0)
	genesisJSON, err := os.ReadFile(cluster.ReadManifest().GenesisFile)
	require.NoError(t, err)
	verifier, err := client.NewVerifier(genesisJSON)
	require.NoError(t, err)
	waitForBlocks := func(blockCount uint64) {
		height := uint64(getHeights(t, connection).FinalHeight) + blockCount
		isFinal := func() bool { return uint64(getHeights(t, connection).FinalHeight) >= height }
		require.Eventually(t, isFinal, testTimeout, pollInterval)
	}

	cluster.Fault("kill", "producer-0")
	waitForBlocks(2)
	receipt := pay(t, wallet, merchant)
	waitForBlocks(4)
	cluster.Fault("kill", "brokers,gateways")
	cluster.Fault("start", "brokers,gateways")
	// A preconfirmation shows that the brokers have the leader's heartbeats, and so its final height.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		later, err := wallet.Pay(t.Context(), client.Transfer{To: merchant, Value: big.NewInt(1)})
		require.NoError(collect, err)
		require.Equal(collect, client.StatusPreconfirmed, later.Confirmation)
	}, testTimeout, pollInterval)
	waitForBlocks(2)
	cluster.Fault("kill", "producer-1,producer-2")
	cluster.Fault("start", "producer-0")
	survivor := newClient(t, cluster.GetNode("producer-0").RPCURL)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		payment, _, err := survivor.ProvePayment(t.Context(), verifier, receipt.Hash)
		require.NoError(collect, err)
		require.Equal(collect, client.StatusFinal, payment.Status)
	}, testTimeout, pollInterval)
}
