package compatibility

import (
	"fmt"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	// nextProtocolVersion is the first that the base lacks.
	nextProtocolVersion = chain.ProtocolVersion3
	// maxPreconfirmationPause is the target for a rolling upgrade without faults.
	maxPreconfirmationPause = 300 * time.Millisecond
)

// mixedNodes has some nodes of each role, so that every kind of link joins two builds.
var mixedNodes = []string{"gateway-0", "broker-0", "broker-1", "broker-2", "producer-0"}

// TestRollingUpgradeFromTheBase upgrades, goes back, upgrades again and activates the next protocol version.
func TestRollingUpgradeFromTheBase(t *testing.T) {
	c := startMixedCluster(t)
	var faultsBeganAt time.Duration
	var memoPayments []memoPayment
	payMemos := prepareMemoPayments(t, c)
	history := c.runUnderLoad(func() {
		nodes := c.listNodes()
		memoPayments = payMemos()
		c.waitForFinalBlock()
		c.replaceNodes(c.next, nodes)
		memoPayments = append(memoPayments, payMemos()...)
		c.checkVersions()
		c.checkLinkVersion("producer-1", wire.FormatVersion+1)
		c.waitForFinalBlock()

		faultsBeganAt = c.session.GetTime()
		c.replaceNodes(c.base, mixedNodes)
		c.checkVersions()
		c.injectFaults()
		c.replaceNodes(c.base, nodes)
		c.waitForFinalBlock()
		// The base executes the blocks of the next release again, and must get the same effects.
		runCommand(t, c.Devnet, "verify", "--dir", c.Directory)

		c.replaceNodes(c.next, mixedNodes)
		c.injectFaults()
		c.replaceNodes(c.next, nodes[1:])
		c.requireRefusedActivation(nodes[0])
		c.replaceNodes(c.next, nodes)
		c.activateNextVersion()
		memoPayments = append(memoPayments, payMemos()...)
	})
	checkFirstAttempts(t, history, faultsBeganAt)
	c.checkBaseIsRefused()
	c.Executable = c.next.executable
	runCommand(t, c.Devnet, "verify", "--dir", c.Directory)
	checkMemos(t, c.Devnet, memoPayments, true)
	// From the activation on, a block commits to the memo itself.
	activated, err := newClient(t, c.balancerURL).GetPaymentProof(newContext(t), memoPayments[len(memoPayments)-1].Hash)
	require.NoError(t, err)
	assert.Nil(t, activated.GetTransfers().Transaction)
}

// prepareMemoPayments funds an account that the load does not use, and returns a function that pays from it.
func prepareMemoPayments(t *testing.T, c *mixedCluster) func() []memoPayment {
	connection := newClient(t, c.balancerURL)
	key := allocation.DeriveDevnetKey(uint64(*walletCount))
	payer := allocation.DeriveDevnetAddress(uint64(*walletCount))
	asset, _ := createAsset(t, connection, payer)
	funding := client.NewTransferCall(client.NativeAsset, payer, big.NewInt(params.Ether), nil)
	_, err := connection.WaitForFinal(newContext(t), sendEnvelope(t, connection, issuerWallet, funding).Hash)
	require.NoError(t, err)
	return func() []memoPayment { return sendMemoPayments(t, c.Devnet, connection, key, asset) }
}

// BenchmarkRollingUpgrade upgrades, goes back and upgrades without faults. It needs an idle machine.
func BenchmarkRollingUpgrade(b *testing.B) {
	c := startMixedCluster(b)
	history := c.runUnderLoad(func() {
		for b.Loop() {
			for _, target := range []build{c.next, c.base, c.next} {
				c.replaceNodes(target, c.listNodes())
				c.waitForFinalBlock()
			}
		}
		c.activateNextVersion()
	})
	checkFirstAttempts(b, history, history.Duration)
	pause := report.MeasureLongestPause(history)
	b.ReportMetric(float64(pause), "pause-ms")
	assert.LessOrEqual(b, pause, report.ToMilliseconds(maxPreconfirmationPause), "longest pause of preconfirmations")
}

// checkFirstAttempts requires that no payment before faultsBeganAt had to be resent.
func checkFirstAttempts(t testing.TB, history *checker.History, faultsBeganAt time.Duration) {
	resentCount := 0
	for _, payment := range history.Payments {
		if payment.Flags&checker.FlagFailed != 0 {
			require.GreaterOrEqual(t, payment.ScheduledAt, faultsBeganAt, "a payment failed without a fault")
			resentCount++
		}
	}
	t.Logf("%d of %d payments were resent. The longest pause of preconfirmations was %s.",
		resentCount, len(history.Payments), report.MeasureLongestPause(history))
}

// checkLinkVersion requires that the newest link of a node has that message version.
func (c *mixedCluster) checkLinkVersion(name string, expected int) {
	log, err := os.ReadFile(c.GetNode(name).LogFile)
	require.NoError(c.t, err)
	const key = "message_version="
	newest := string(log[strings.LastIndex(string(log), key):])
	assert.Equal(c.t, fmt.Sprint(key, expected), strings.Fields(newest)[0], name)
}

// injectFaults makes nodes of each build take over from the other, and load the state and the history from it.
// Only producer-0 has the build of mixedNodes.
func (c *mixedCluster) injectFaults() {
	c.waitUntilReady(c.listNodes()...)
	c.waitForFinalBlock()
	killed := c.applyFault("kill", "leader,gateway-0,broker-0,broker-3")
	c.waitForPreconfirmation()
	for _, name := range killed {
		c.applyFault("start", name)
	}
	c.waitUntilReady(c.listNodes()...)

	// With producer-1 cut off, a majority of three producers needs both builds.
	c.applyFault("cut", "producer-1,gateway-1", "producers,brokers,gateways")
	c.waitForReport("gateway-1", func(report *monitoring.Report) bool { return report.NotReadyReason != "" })
	c.waitForFinalBlock()
	c.waitForPreconfirmation()
	c.applyFault("heal")
	c.waitForFinalBlock()
	c.waitUntilReady(c.listNodes()...)

	c.applyFault("wipe", "producer-0")
	c.startNode("producer-0", c.builds["producer-0"])
	c.waitForFinalBlock()
}

// approveActivation returns the arguments of the command that submits the next protocol version.
func (c *mixedCluster) approveActivation() []string {
	c.Executable = c.next.executable
	path := approveChange(c.t, c.Devnet, "--protocol-version", fmt.Sprint(nextProtocolVersion))
	return []string{"change", "submit", path, "--dir", c.Directory}
}

// requireRefusedActivation expects name to be the only node that runs the base.
func (c *mixedCluster) requireRefusedActivation(name string) {
	output, err := c.Run(c.approveActivation()...)
	require.Error(c.t, err, output)
	require.Regexp(c.t, `upgrade these:\n`+name+` supports versions up to \d\n$`, output)
}

// activateNextVersion returns when every node with a chain has a final block of the next protocol version.
func (c *mixedCluster) activateNextVersion() {
	runCommand(c.t, c.Devnet, c.approveActivation()...)
	c.Executable = c.base.executable
	output, err := c.Run("check-upgrade", "--dir", c.Directory)
	require.Error(c.t, err, "the way back must close with the submission")
	require.Contains(c.t, output, "does not support the chain's protocol version")
	for _, node := range c.ReadManifest().Nodes {
		if node.RPCURL != "" {
			c.waitForReport(node.Name, func(report *monitoring.Report) bool {
				return report.Gateway != nil && report.Gateway.ProtocolVersion == nextProtocolVersion
			})
		}
	}
	c.waitForPreconfirmation()
	c.waitForFinalBlock()
}

// checkBaseIsRefused starts the base on one node of each kind after the activation. Each must exit, and lose nothing.
func (c *mixedCluster) checkBaseIsRefused() {
	names := []string{"producer-2", "broker-4", "gateway-1", "gateway-2"}
	c.Fault("stop", strings.Join(names, ","))
	for _, name := range names {
		// The start itself fails only if the node exits early.
		_, _ = devnet.ApplyFault(c.t.Context(), c.Directory, "start", devnet.ProgramFlag, c.base.executable, name)
		require.Eventually(c.t, func() bool { return c.GetNode(name).State == devnet.StateStopped },
			conditionTimeout, pollInterval, "%s must exit", name)
		assert.Contains(c.t, devnet.ReadLogTail(c.GetNode(name).LogFile, 3), chain.ErrUnsupportedProtocolVersion.Error())
	}
	c.Fault("start", devnet.ProgramFlag, c.next.executable, strings.Join(names, ","))
	c.waitUntilReady(names...)
}
