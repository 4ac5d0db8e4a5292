package operations

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
)

// Only the brokers outlive the changes of two producers' keys. The lost keys never sign a block.
func TestBrokersDropTheKeyChangesOfTwoLostProducers(t *testing.T) {
	const survivor, distantHeight = "producer-2", 1_000_000
	c := createCluster(t)
	waitForStoredChanges := func(changeCount int) {
		for _, name := range brokers {
			require.Eventually(t, func() bool {
				changes, _ := changefile.Read(filepath.Join(c.getDataPath(name), "config-changes.json"))
				return len(changes) == changeCount
			}, waitTimeout, pollPeriod, "%s must store %d changes", name, changeCount)
		}
	}
	c.startAllNodes()
	c.waitForFinalBlocks(survivor, 2)
	c.killNode(survivor)
	c.replaceKey("producer-0", distantHeight)
	c.replaceKey("producer-1", distantHeight)
	waitForStoredChanges(2)
	for _, name := range brokers {
		c.killNode(name)
	}
	for _, name := range slices.Concat(producers[:2], gateways) {
		c.destroyMachine(name)
	}

	for _, name := range producers {
		c.startNode(name)
	}
	for _, name := range producers[:2] {
		c.waitForReport(name, "following the survivor", func(report *monitoring.Report) bool {
			return report.Gateway.FinalHeight > 0 && report.Gateway.SealedHeight > report.Gateway.FinalHeight+2
		})
	}
	c.clearRecoveryFlag("producer-0")
	for _, name := range producers {
		c.waitUntilReady(name)
	}
	c.waitForFinalBlocks(survivor, 2)
	for _, name := range slices.Concat(gateways, brokers) {
		c.startNode(name)
	}
	for _, name := range gateways {
		c.waitUntilReady(name)
	}
	c.replaceKey("broker-0", distantHeight)
	waitForStoredChanges(1)
}
