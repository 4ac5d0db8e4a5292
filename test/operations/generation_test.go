package operations

import (
	"math/big"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

// clearRecoveryFlag restarts a replacement around clear-recovery-mark. Its gateway shows the survivor's chain a moment
// before its disk has it. The command then refuses, and says to let the producer copy the chain.
func (c *cluster) clearRecoveryFlag(name string) {
	c.t.Helper()
	arguments := []string{"clear-recovery-mark", "--config", getConfigurationPath(name), "--accept-data-loss"}
	c.stopNode(name)
	if output, err := c.newCommand(arguments...).CombinedOutput(); err != nil {
		require.Contains(c.t, string(output), "let it copy the chain first")
		c.startNode(name)
		c.waitForReport(name, "following the survivor", func(report *monitoring.Report) bool {
			return report.Gateway.FinalHeight > 0 && report.Gateway.SealedHeight > report.Gateway.FinalHeight+2
		})
		time.Sleep(time.Second)
		c.stopNode(name)
		c.runCommand(arguments...)
	}
	c.startNode(name)
}

// The survivor lacks final blocks that no node can supply. gateway-0 has applied them and stays in reach. gateway-1 and
// broker-0 know of them too, and return only after the procedure.
func TestTwoProducersLostWhileTheSurvivorWasBehind(t *testing.T) {
	c := createCluster(t, shortInterval)
	c.startAllNodes()
	const survivor, cleared = "producer-2", "producer-0"
	c.waitForFinalBlocks(survivor, 2)
	c.killNode(survivor)
	c.waitForFinalBlocks("gateway-0", 10)
	lost, err := c.newPayer().wallet.Pay(t.Context(), client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
	require.NoError(t, err)
	c.waitForFinalBlocks("gateway-0", 100)
	absent := []string{"gateway-1", "broker-0"}
	for _, name := range absent {
		require.NoError(t, c.processes[name].Process.Signal(syscall.SIGSTOP))
	}
	replaced := slices.Concat(producers[:2], brokers[1:])
	for _, name := range replaced {
		c.destroyMachine(name)
	}

	for _, name := range append(replaced, survivor) {
		c.startNode(name)
	}
	for _, name := range producers[:2] {
		c.waitForReport(name, "following the survivor", func(report *monitoring.Report) bool {
			return report.Gateway.FinalHeight > 0 && report.Gateway.SealedHeight > report.Gateway.FinalHeight+2
		})
	}
	c.clearRecoveryFlag(cleared)
	requireCurrentChain := func(gateway string) {
		c.waitUntilReady(gateway)
		c.waitForReport(gateway, "past the lost block", func(report *monitoring.Report) bool {
			return report.NotReadyReason == "" && report.Gateway.FinalHeight > lost.BlockNumber
		})
		c.waitForFinalBlocks(survivor, 5)
		require.Equal(t, c.getBlockHash(survivor, "", lost.BlockNumber), c.getBlockHash(gateway, "", lost.BlockNumber), gateway)
		require.Eventually(t, func() bool {
			var answer struct{ Status string }
			err := c.dialNode(gateway).Call(&answer, "zanzibar_getTransactionStatus", lost.Hash)
			return err == nil && answer.Status == "unknown"
		}, waitTimeout, pollPeriod, "%s must forget the lost payment", gateway)
	}
	requireCurrentChain("gateway-0")

	for _, name := range absent {
		require.NoError(t, c.processes[name].Process.Signal(syscall.SIGCONT))
	}
	// Its last report from before the pause is ready, and of the lost chain.
	require.Eventually(t, func() bool {
		hash, err := c.fetchBlockHash("gateway-1", "", lost.BlockNumber)
		return err == nil && hash == c.getBlockHash(survivor, "", lost.BlockNumber)
	}, waitTimeout, pollPeriod)
	requireCurrentChain("gateway-1")
}

// After a power loss, only the brokers' disks hold the blocks that the survivor has missed.
func TestTwoProducersLostKeepsWhatTheBrokersHold(t *testing.T) {
	c := createCluster(t)
	c.startAllNodes()
	const survivor, missedBlockCount = "producer-2", 5
	c.waitForFinalBlocks(survivor, 2)
	c.killNode(survivor)
	payer := c.newPayer()
	preconfirmed := map[common.Hash]client.Position{}
	var lastBlock uint64
	for deadline := time.Now().Add(waitTimeout); len(preconfirmed) < missedBlockCount; c.waitForFinalBlocks("gateway-0", 1) {
		require.True(t, time.Now().Before(deadline), "payments must be preconfirmed")
		receipt, err := payer.wallet.Pay(t.Context(), client.Transfer{To: common.Address{1}, Value: big.NewInt(1)})
		require.NoError(t, err)
		if receipt.Confirmation == client.StatusPreconfirmed {
			status, err := payer.client.WaitForFinal(t.Context(), receipt.Hash)
			require.NoError(t, err)
			if status.Position == receipt.Position {
				preconfirmed[receipt.Hash], lastBlock = receipt.Position, receipt.BlockNumber
			}
		}
	}
	for _, name := range slices.Concat(gateways, brokers) {
		c.killNode(name)
	}
	for _, name := range producers[:2] {
		c.destroyMachine(name)
	}

	for _, name := range slices.Concat([]string{survivor}, brokers, gateways, producers[:2]) {
		c.startNode(name)
	}
	for _, name := range producers[:2] {
		c.waitForReport(name, "following the survivor", func(report *monitoring.Report) bool {
			return report.Gateway.FinalHeight > 0 && report.Gateway.SealedHeight > max(lastBlock, report.Gateway.FinalHeight+2)
		})
	}
	c.clearRecoveryFlag("producer-0")
	for _, name := range producers {
		c.waitUntilReady(name)
	}
	c.waitForFinalBlocks("gateway-0", 2)
	for _, name := range []string{survivor, "gateway-0"} {
		c.requireFinalPayments(name, preconfirmed, false)
	}
}
