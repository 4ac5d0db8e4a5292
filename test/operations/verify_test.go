package operations

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// saveFinalityProof writes the proof of a recent payment to path.
func (c *cluster) saveFinalityProof(path string) {
	client, payment := c.dialNode("producer-0"), c.getRecentPayment("producer-0")
	var proof json.RawMessage
	require.Eventually(c.t, func() bool {
		return client.Call(&proof, "zanzibar_getPaymentProof", payment.Hash) == nil && gjson.GetBytes(proof, "header").Exists()
	}, waitTimeout, pollPeriod)
	c.writeFile(path, string(proof))
}

// The lost payment is in one of the heights that the restored chain seals with void marks, or above its head.
func TestFinalityProofThatARestoreLostIsBroken(t *testing.T) {
	c, load := startClusterUnderLoad(t)
	c.saveFinalityProof("kept.json")
	c.runCommand("backup", "--config", getConfigurationPath("producer-0"), "chain.backup")
	c.waitForFinalBlocks("producer-0", 2)
	c.saveFinalityProof("lost.json")
	load.finish()
	for _, name := range slices.Concat(producers, brokers, gateways) {
		c.destroyMachine(name)
	}
	c.restartChain("chain.backup")
	c.waitUntilReady("gateway-0")
	verify := []string{"verify", "--outcome", "--dir", "cluster", "--url", c.getRPCURL("gateway-0")}
	require.Contains(t, c.runCommand(append(verify, "kept.json")...), "outcome: honored")
	c.requireRefusal("the chain lacks the proven payment", append(verify, "lost.json")...)
}
