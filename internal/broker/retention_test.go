package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// A start counts each stored entry as a record of its own, although one write may have held many.
func TestRestartedBrokerRetainsAsMuchAsOneThatWritesEachEntryAlone(t *testing.T) {
	const pageBytes, blockCount = 4096, 40
	running, blocks := newRecoveredBroker(blockCount)
	running.RetentionBytes, running.PageBytes, running.diskUsage.pageBytes = 20*pageBytes, pageBytes, pageBytes
	entries := slices.Concat(blocks...)
	for _, entry := range entries {
		running.now += time.Second / 3
		running.receiveEntries(honestGateway, entry)
		running.stepAndWrite()
	}
	running.prune(running.now)
	expected := running.tree.ListBlocks()
	require.Greater(t, len(expected), maxSparedBlockCount)
	require.Less(t, len(expected), blockCount)

	newest := blocks[blockCount-1]
	for name, first := range map[string][]*chain.Entry{"whole": entries, "partial": newest} {
		options := running.Options
		options.Entries, options.IsPartial = first, name == "partial"
		restarted := New(options)
		if options.IsPartial {
			restarted.HandleStored(running.now, entries[:len(entries)-len(newest)], true)
		}
		restarted.Step(running.now)
		require.Equal(t, expected, restarted.tree.ListBlocks(), name)
	}
}
