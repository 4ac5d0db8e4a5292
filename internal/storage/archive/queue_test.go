package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// buildStoredEntries returns an entry store with the final blocks first to last.
func buildStoredEntries(final *archivetest.Chain, first, last uint64) StoredEntries {
	stored := StoredEntries{Final: final.Blocks[last].SealEntry().Position()}
	for _, block := range final.Blocks[first : last+1] {
		stored.Entries = append(stored.Entries, block.Entries...)
	}
	return stored
}

func TestBlocksBeforeASnapshotAreArchivedFromTheEntryStore(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 40)
	for name, lastStored := range map[string]uint64{"the store ends before the snapshot": 25, "the store passes the snapshot": 40} {
		t.Run(name, func(t *testing.T) {
			producer := startProducer(t, final, Options{}).advance(10)
			producer.stop()
			peer := startProducer(t, final, Options{RetentionBlocks: 1}).advance(30)
			options := Options{Directory: producer.options.Directory, Remote: newClient(final, peer.endpoint), NeedsSnapshot: true}
			producer = restoreProducer(t, final, options, buildStoredEntries(final, 8, lastStored))
			require.EqualValues(t, 30, producer.finalHeight.Load())
			require.EqualValues(t, 10, producer.DurableHeight(), "the entry store must keep blocks 11 to 30")
			producer.stop()

			producer = restoreProducer(t, final, Options{Directory: options.Directory}, buildStoredEntries(final, 8, lastStored)).run()
			archivetest.WaitUntil(t, func() bool { return producer.DurableHeight() == 30 })
			require.Equal(t, history.Coverage{{First: 1, Last: min(lastStored, 30)}}, producer.blocks.GetCoverage())
			for _, expected := range final.Blocks[11:26] {
				encoded, err := producer.ReadEncodedBlock(expected.Number())
				require.NoError(t, err)
				require.Equal(t, chain.MustEncodeRLP(expected), encoded)
			}
			location, err := producer.FindPayment(t.Context(), getFirstPayment(final, 20).Hash, 25)
			require.NoError(t, err)
			require.Equal(t, getFirstPayment(final, 20), location.Payment)
		})
	}
}

func TestStoredEntriesYieldOnlyWholeFinalBlocks(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 12)
	stored := buildStoredEntries(final, 7, 12)
	// Block 7 has lost its first entry, and block 12 is not known to be final.
	stored.Entries, stored.Final = stored.Entries[1:], final.Blocks[11].SealEntry().Position()
	require.Equal(t, final.Blocks[8:12], stored.listFinalBlocks(final.Blocks[9].SealEntry()))
}

func TestQueueIsFullOnlyWhileItsWriterStalls(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChain(t, 3)
	store := openStore(t, final, Options{})
	isFullAfter := func(delay time.Duration) bool { return store.queueSummary.Load().isFull(time.Now().Add(delay)) }
	appendBytes := func(number uint64, byteCount int) {
		entry := &chain.Entry{EntryHeader: chain.EntryHeader{Block: number, Count: 1}}
		for entry.EstimateMemory() < byteCount {
			entry.Count += 1 + entry.Count/16
		}
		store.Append(&chain.Block{Entries: []*chain.Entry{entry, final.Blocks[number].SealEntry()}})
	}
	appendBytes(1, maxStalledQueueBytes/2)
	require.False(t, isFullAfter(time.Hour))
	appendBytes(2, maxStalledQueueBytes/2)
	require.False(t, isFullAfter(-time.Hour))
	require.True(t, isFullAfter(writerStallTimeout))
	appendBytes(3, maxQueueBytes)
	require.True(t, isFullAfter(-time.Hour))
}
