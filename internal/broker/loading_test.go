package broker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestStartNeedsTheTipAndItsAncestorsInItsBlock(t *testing.T) {
	b, blocks := newTestBroker(2)
	// A repair writes the older block last.
	stored := slices.Concat(blocks[1], blocks[0])
	b.receiveEntries(honestGateway, stored...)
	b.stepAndWrite()
	require.True(t, CanStartWith(stored, b.record))
	require.False(t, CanStartWith(stored[1:], b.record))
	require.False(t, CanStartWith(blocks[0], b.record))
	require.False(t, CanStartWith(stored, nil), "a store of an earlier release has no state")
}

func TestLoadingBrokerDoesNotDenyAnOlderBlock(t *testing.T) {
	b, blocks := newTestBroker(3)
	options := b.Options
	options.Entries, options.IsPartial = slices.Concat(blocks[0][1:], blocks[1]), true
	b.Machine = New(options)
	fetchBlock := func(block []*chain.Entry) []wire.Message {
		b.sent = nil
		b.HandleMessage(b.now, honestGateway, &wire.Fetch{Target: block[2].Position(), WithinBlock: true})
		return b.sent
	}
	newSignedResult := func(entries []*chain.Entry) *wire.FetchResult {
		result := &wire.FetchResult{Entries: entries}
		result.TLSSignature = b.SignWithTLSKey(result.GetTLSStatement())
		return result
	}
	require.Empty(t, fetchBlock(blocks[0]))
	require.Equal(t, []wire.Message{newSignedResult(blocks[1])}, fetchBlock(blocks[1]))
	require.Equal(t, []wire.Message{&wire.FetchResult{}}, fetchBlock(blocks[2]))

	b.HandleStored(b.now, blocks[0][:1], true)
	require.Equal(t, []wire.Message{newSignedResult(blocks[0])}, fetchBlock(blocks[0]))
}

func TestEntryThatWaitedForAStoredParentIsWritten(t *testing.T) {
	b, blocks := newTestBroker(2)
	options := b.Options
	options.Entries, options.IsPartial = blocks[1], true
	b.Machine = New(options)
	b.receiveEntries(honestGateway, blocks[0][2])
	b.HandleStored(b.now, blocks[0][:2], true)
	b.stepAndWrite()
	require.Equal(t, blocks[0][2:], b.written)
}

func TestStoredEntryOfATrimmedBlockIsNotAcknowledgedWithoutAWrite(t *testing.T) {
	b, blocks := newTestBroker(minRetainedBlockCount + 2)
	options := b.Options
	options.Entries, options.IsPartial = slices.Concat(blocks[1:]...), true
	b.Machine = New(options)
	// This step permits the store to delete the first two blocks.
	b.stepAndWrite()
	b.HandleStored(b.now, blocks[0], true)
	b.receiveEntries(honestGateway, slices.Concat(blocks[0], blocks[1])...)
	b.stepAndWrite()
	require.Equal(t, slices.Concat(blocks[0], blocks[1]), b.written)
}

func TestSalvagedEntriesAreWrittenAgain(t *testing.T) {
	b, blocks := newTestBroker(1)
	b.HandleSalvaged(b.now, blocks[0])
	b.stepAndWrite()
	require.Equal(t, blocks[0], b.written)
}
