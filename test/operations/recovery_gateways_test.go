package operations

import (
	"math/big"
	"slices"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// No evidence names the lost blocks, so the new chain is 100 blocks shorter than that of a gateway that returns later.
func TestGatewayThatIsFarAheadOfARecoveredChainForgetsItsBlocks(t *testing.T) {
	const absent = "gateway-1"
	c := createCluster(t, shortInterval)
	c.startAllNodes()
	c.publishChanges()
	c.waitForFinalBlocks(survivor, 2)
	c.killNode(survivor)
	c.waitForFinalBlocks(absent, 10)
	payment, err := c.newPayer().wallet.Pay(t.Context(), client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
	require.NoError(t, err)
	c.waitForFinalBlocks(absent, 100)
	lostHash := c.getBlockHash(absent, "", payment.BlockNumber)
	lostHeight := c.getFinalHeight(absent)
	require.NoError(t, c.processes[absent].Process.Signal(syscall.SIGSTOP))
	destroyed := slices.Concat(lostProducers, brokers, []string{"gateway-0", "gateway-2"})
	for _, name := range destroyed {
		c.destroyMachine(name)
	}
	lost := append(destroyed, absent)
	c.fenceNodes(lost)
	require.Contains(t, c.runCommand(formatPlanCommand(lost)...), "Guarantee: none")
	c.applyPlan()
	c.waitUntilFinal(payment.BlockNumber)

	require.NoError(t, c.processes[absent].Process.Signal(syscall.SIGCONT))
	require.Eventually(t, func() bool {
		var answer struct{ Status string }
		err := c.dialNode(absent).Call(&answer, "zanzibar_getTransactionStatus", payment.Hash)
		return err == nil && answer.Status == "unknown"
	}, waitTimeout, pollPeriod, "%s must forget the lost payment", absent)
	require.Less(t, c.getFinalHeight(absent), lostHeight, "it must not wait until the new chain has passed its own")
	c.waitUntilReady(absent)
	currentHash := c.getBlockHash(survivor, "", payment.BlockNumber)
	require.NotEqual(t, lostHash, currentHash)
	require.Equal(t, currentHash, c.getBlockHash(absent, "", payment.BlockNumber))
}
