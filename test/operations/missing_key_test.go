package operations

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

// The first change names a key that producer-1 never gets, and broker-0 gets no new key at all.
func TestNodesThatLackAKey(t *testing.T) {
	const noticeBlockCount = 18
	c := createCluster(t)
	c.startAllNodes()
	height := c.getFinalHeight("gateway-0") + noticeBlockCount
	for _, name := range []string{"producer-1", "broker-0"} {
		publicKey := c.runCommand("change", "new-key", name, "--dir", "cluster", "--key-file", name+"-uninstalled.key")
		c.recordChange(name+"-uninstalled.json", height, "--node", name, "--public-key", strings.TrimSpace(publicKey))
	}
	c.replaceKey("producer-1", height+1)

	c.waitUntilFinal(height + 2)
	require.Error(t, c.signalProcess("producer-1", syscall.SIGTERM))
	require.Contains(t, c.readFile("producer-1.log"), "signing.key lacks key")
	c.waitForReport("broker-0", "unready", func(report *monitoring.Report) bool { return strings.Contains(report.NotReadyReason, "signing key") })

	c.startNode("producer-1")
	c.waitUntilReady("producer-1")
}
