package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
)

// The three holders of a preconfirmation restart on empty disks and copy the older entries of the other two.
// The operator does not know that, and omits them from --lost.
func TestRecoverTakesNoGuaranteeFromRefilledBrokers(t *testing.T) {
	c, o := startWithLaggingSurvivor(t)
	o.payUntilFinal(1)
	for _, name := range brokers[3:] {
		c.killNode(name)
	}
	o.payUntilPreconfirmed()
	c.losePower(slices.Concat(lostProducers, brokers[:3], gateways)...)
	for _, name := range brokers {
		c.startNode(name)
	}
	for _, name := range brokers {
		require.Eventually(t, func() bool {
			contents, err := entrystore.Read(filepath.Join(c.getDataPath(name), "entries"), nil)
			isFirst := func(entry *chain.Entry) bool { return entry.Block == 1 }
			return err == nil && slices.ContainsFunc(contents.Entries, isFirst)
		}, waitTimeout, pollPeriod, "%s must hold block 1", name)
	}
	c.collectNodes(gateways...)
	c.fenceNodes(lostProducers)
	output := c.runCommand(formatPlanCommand(lostProducers)...)
	require.Contains(t, output, "Guarantee: none after block")
	require.Contains(t, output, "original disk reaches back to the root: 2.")
}

func (c *cluster) waitForStoredChanges(changeCount int, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.Eventually(c.t, func() bool {
			changes, _ := changefile.Read(filepath.Join(c.getDataPath(name), "config-changes.json"))
			return len(changes) == changeCount
		}, waitTimeout, pollPeriod, "%s must store %d changes", name, changeCount)
	}
}

// Only brokers 3 and 4 outlive a change of a producer's key. Broker 3 is fenced too late for the plan, and must drop
// that change. Broker 4 stays down until a second recovery collects it.
func TestSecondRecoveryIgnoresTheKeyChangeThatTheFirstGaveUp(t *testing.T) {
	c, _ := startWithLaggingSurvivor(t)
	height := c.getFinalHeight("gateway-0") + 2*chain.MinNoticeBlockCount
	c.replaceKey("producer-0", height)
	// The change is never published.
	require.NoError(t, os.Remove(filepath.Join(c.directory, "cluster", "changes.json")))
	c.waitForStoredChanges(1, brokers...)
	c.losePower(slices.Concat(lostProducers, brokers[:3], gateways)...)
	lost := slices.Concat(lostProducers, brokers, gateways)
	c.fenceNodes(lost, brokers[3:]...)
	c.runCommand(formatPlanCommand(lost)...)
	for _, name := range slices.Concat(producers, brokers[:3]) {
		c.runCommand(formatStepCommand("apply", name)...)
	}
	for _, name := range slices.Concat(producers, brokers[:3], gateways) {
		c.startNode(name)
	}
	c.waitUntilFinal(height)
	c.runCommand(formatStepCommand("fence", "broker-3", "--lost", strings.Join(lost, ","))...)
	c.startNode("broker-3")
	c.waitForStoredChanges(0, "broker-3")
	c.waitUntilReady("broker-3")

	c.killNode(survivor)
	o := c.newObserver()
	o.payUntilFinal(2)
	o.payUntilPreconfirmed()
	c.losePower(lostProducers...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, evidenceDirectory)))
	output := c.recoverChain(lostProducers)
	require.Contains(t, output, fullGuarantee)
	o.requireFinalBlocksKept(output)
	o.requireOutcome(output)
	c.waitForStoredChanges(0, brokers...)
	c.auditProducers()
}
