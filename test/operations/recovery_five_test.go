package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// Two of five producers miss a key change and the newest blocks. The other three are then lost in a power failure.
func TestFiveProducersChangeAKeyAndRecoverFromALostMajority(t *testing.T) {
	c := createClusterOfSize(t, devnettest.BuildExecutable(t), 5, recoveryInterval)
	lost, survivors := c.producers[:3], c.producers[3:]
	c.startAllNodes()
	o := c.newObserver()
	o.payUntilFinal(1)
	for _, name := range survivors {
		c.killNode(name)
	}
	height := c.getFinalHeight("gateway-0") + 2*chain.MinNoticeBlockCount
	c.replaceKey("producer-1", height)
	c.publishChanges()
	c.waitUntilFinal(height)
	o.payUntilFinal(2)
	o.payUntilPreconfirmed()
	c.losePower(lost...)

	c.requireRefusal("majority of the producers has its disks",
		formatStepCommand("fence", "broker-0", "--lost", "producer-0,producer-1")...)
	output := c.recoverChain(lost)
	require.Contains(t, output, fullGuarantee)
	o.requireFinalBlocksKept(output)
	o.requireOutcome(output)
	c.auditProducers()
	require.Contains(t, c.runCommand("status", "--dir", "cluster"), "the loss of 2 of 5 working producers")

	// The three new disks form a quorum by themselves.
	for _, name := range survivors {
		c.killNode(name)
	}
	c.newObserver().payUntilFinal(1)
}
