package archiveclient

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestRangeDownloadLeavesASourceThatStartsToLead(t *testing.T) {
	t.Parallel()
	const height = 10
	final := archivetest.NewChain(t, height)
	store := final.Serve(t, height, 1)
	for name, test := range map[string]struct {
		producerCount uint8
		// handoverCount is the number of requests during which the asked producer becomes the leader.
		handoverCount   int
		expectedSources []uint8
	}{
		"no handover":             {producerCount: 2, expectedSources: []uint8{1}},
		"two handovers":           {producerCount: 2, handoverCount: 2, expectedSources: []uint8{1, 0, 1}},
		"only the leader answers": {producerCount: 1, expectedSources: []uint8{0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var leader uint8
			var sources []uint8
			var endpoints []archiveapi.Endpoint
			for index := range test.producerCount {
				endpoints = append(endpoints, serveInMemory(store, func() {
					if sources = append(sources, index); len(sources) <= test.handoverCount {
						leader = index
					}
				}))
			}
			client := newTestClient(final, endpoints...)
			client.getLeader = func() (wire.NodeID, bool) { return wire.Producer(leader), true }
			pipeline := client.StreamBlocks(t.Context(), 1, height, chain.DecodeBlock)
			defer pipeline.Close()
			for number := 1; number <= height; number++ {
				block, err := pipeline.TakeBlock()
				require.NoError(t, err, name)
				require.Equal(t, final.Blocks[number].SealEntry().Hash, block.SealEntry().Hash, name)
			}
			require.Equal(t, test.expectedSources, sources, name)
		})
	}
}
