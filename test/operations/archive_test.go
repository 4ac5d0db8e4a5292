package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

const shortInterval = "block_interval_milliseconds = 100"

// The archives are put back to an earlier copy, so that only the entry stores hold the newer final blocks, as after full disks.
func TestFinalBlocksSurviveInTheEntryStores(t *testing.T) {
	for name, keepsSnapshots := range map[string]bool{"after the archive": false, "before a snapshot": true} {
		t.Run(name, func(t *testing.T) {
			c := createCluster(t, shortInterval)
			c.startAllNodes()
			copies := t.TempDir()
			for _, name := range producers {
				c.stopNode(name)
			}
			for _, name := range producers {
				require.NoError(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(filepath.Join(c.getDataPath(name), "archive"))))
				c.startNode(name)
			}
			c.waitForFinalBlocks("gateway-0", 100)
			height := c.getFinalHeight("gateway-0")
			hashes := map[uint64]string{}
			for number := uint64(1); number <= height; number++ {
				hashes[number] = c.getBlockHash("gateway-0", "", number)
			}
			for _, name := range producers {
				// A backup saves a snapshot.
				c.runCommand("backup", "--force", "--config", getConfigurationPath(name), name+".backup")
			}
			for _, node := range c.topology.ListNodes() {
				c.killNode(node.String())
			}
			for _, name := range producers {
				archive, earlier := filepath.Join(c.getDataPath(name), "archive"), filepath.Join(copies, name)
				if keepsSnapshots {
					require.NoError(t, os.RemoveAll(filepath.Join(earlier, "snapshots")))
					require.NoError(t, os.Rename(filepath.Join(archive, "snapshots"), filepath.Join(earlier, "snapshots")))
				}
				require.NoError(t, os.RemoveAll(archive))
				require.NoError(t, os.Rename(earlier, archive))
			}

			c.startAllNodes()
			for _, name := range producers {
				c.waitForReport(name, "holding every block", func(report *monitoring.Report) bool {
					return report.Gateway.FinalHeight > height && report.Producer.MissingBlockCount == 0 && report.Producer.ArchiveLag < 10
				})
				for number, expected := range hashes {
					require.Equal(t, expected, c.getBlockHash(name, "", number), "block %d on %s", number, name)
				}
			}
		})
	}
}

func TestBackupOfAReplacedChainIsNotServed(t *testing.T) {
	c := createCluster(t, shortInterval)
	c.startAllNodes()
	for _, path := range []string{"earlier.backup", "later.backup"} {
		c.waitForFinalBlocks("producer-0", 20)
		c.runCommand("backup", "--force", "--config", getConfigurationPath("producer-0"), path)
	}
	for _, node := range c.topology.ListNodes() {
		c.destroyMachine(node.String())
	}
	c.restartChain("earlier.backup")
	// A recovered producer needs the answer of producer-2, which is about to be destroyed.
	for _, name := range producers {
		c.waitUntilReady(name)
	}
	c.waitForFinalBlocks("producer-0", 2)

	configuration := getConfigurationPath("producer-2")
	offerReplacedChain := func() {
		c.destroyMachine("producer-2")
		countRefusals := func() int { return strings.Count(c.readFile("producer-2.log"), "holds another chain") }
		earlierCount := countRefusals()
		c.runCommand("restore", "--config", configuration, "later.backup")
		c.startNode("producer-2")
		require.Eventually(t, func() bool { return countRefusals() > earlierCount }, waitTimeout, pollPeriod)
	}
	offerReplacedChain()
	c.waitForFinalBlocks("producer-0", 2)

	// Two peers would stop any disk of another chain. One must suffice for a restored disk.
	c.stopNode("producer-1")
	offerReplacedChain()
	c.startNode("producer-1")
	c.waitForFinalBlocks("producer-0", 2)

	c.destroyMachine("producer-2")
	c.runCommand("restore", "--config", configuration, "earlier.backup")
	c.startNode("producer-2")
	c.waitUntilReady("producer-2")
}

func TestOldDiskOfAReplacedChainIsStoppedByOnePeer(t *testing.T) {
	c := createCluster(t, shortInterval)
	c.startAllNodes()
	c.waitForFinalBlocks("producer-0", 5)
	c.runCommand("backup", "--force", "--config", getConfigurationPath("producer-0"), "chain.backup")
	lostHeight := c.getFinalHeight("producer-0") + 5
	c.waitForReport("producer-2", "past the backup", func(report *monitoring.Report) bool { return report.Gateway.FinalHeight > lostHeight })
	c.stopNode("producer-2")
	oldDisk := c.getDataPath("producer-2") + ".old"
	require.NoError(t, os.Rename(c.getDataPath("producer-2"), oldDisk))
	for _, node := range c.topology.ListNodes() {
		if name := node.String(); name != "producer-2" {
			c.destroyMachine(name)
		}
	}
	c.restartChain("chain.backup")
	c.waitForFinalBlocks("producer-0", 5)
	c.stopNode("producer-1")
	c.destroyMachine("producer-2")
	require.NoError(t, os.Rename(oldDisk, c.getDataPath("producer-2")))
	countRefusals := func() int { return strings.Count(c.readFile("producer-2.log"), "holds another chain") }

	c.startNode("producer-2")
	require.Eventually(t, func() bool { return countRefusals() > 0 }, waitTimeout, pollPeriod, "a running peer stops the start")
	c.killNode("producer-2")

	c.stopNode("producer-0")
	earlierCount := countRefusals()
	c.startNode("producer-2")
	c.waitForReport("producer-2", "running alone", func(report *monitoring.Report) bool { return report.Producer != nil })
	c.startNode("producer-0")
	require.Eventually(t, func() bool { return countRefusals() > earlierCount }, waitTimeout, pollPeriod, "a peer that returns stops the running producer")
}
