package operations

import (
	"path/filepath"
	"slices"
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
