package readerapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func FuzzParseCursor(f *testing.F) {
	codec := newCursorCodec(network.Genesis.ComputeHash(), "sequence")
	f.Add(codec.formatCursor(position{Block: 7, FinalCount: 3}))
	f.Add(codec.formatCursor(position{Block: 7, Head: head{ID: entryID{1}, Block: 8, Count: 2, Solo: true}}))
	f.Fuzz(func(t *testing.T, cursor string) {
		if at, err := codec.parseCursor(cursor); err == nil {
			again, err := codec.parseCursor(codec.formatCursor(at))
			require.NoError(t, err)
			require.Equal(t, at, again)
		}
	})
}

func FuzzParseOptions(f *testing.F) {
	f.Add("sequence", `{"fromBlock":"0x1","encoding":"protobuf"}`)
	f.Add("payments", `{"cursor":"AQ","addresses":["0x00000000000000000000000000000000000000aa"]}`)
	f.Fuzz(func(t *testing.T, name, optionsJSON string) {
		if parsed, err := parseOptions(name, optionsJSON, DefaultLimits()); err == nil {
			require.Equal(t, name == "payments", len(parsed.addresses) > 0)
			require.False(t, parsed.cursor != nil && parsed.fromBlock != nil)
		}
	})
}

// FuzzWalk starts from positions that a client can forge, since a cursor is not authenticated.
// Every walk must end, without a panic.
func FuzzWalk(f *testing.F) {
	abandoned := network.NewBranch()
	for range 2 {
		addBatch(abandoned, 2, 1)
		abandoned.Seal()
	}
	solo := abandoned.Fork(addBatch(abandoned, 2, 1))
	addBatch(abandoned, 2, 1)
	solo.OpenSoloEpoch()
	for range 2 {
		addBatch(solo, 2, 2)
		solo.Seal()
	}
	displaced := bytecache.New[entryID, *chain.Entry](maxDisplacedBytes)
	entries := append(abandoned.Entries, solo.Entries...)
	for _, entry := range entries {
		displaced.Add(getEntryID(entry.Hash), entry, 1)
	}
	current := snapshot{View: solo.BuildView(solo.Head())}
	current.freshness.Provisional, current.freshness.Preconfirming = true, true
	getEntries := func(block uint64) ([]*chain.Entry, error) { return current.GetEntries(block), nil }
	codec := newCursorCodec(network.Genesis.ComputeHash(), "sequence")

	f.Add(uint64(3), uint32(0), uint8(7), uint64(3), uint32(1), uint32(4), uint64(1), false)
	f.Add(uint64(1), uint32(9), uint8(2), ^uint64(0), uint32(0), uint32(0), uint64(1), true)
	f.Fuzz(func(t *testing.T, block uint64, finalCount uint32, entryIndex uint8, headBlock uint64, offset, count uint32, epoch uint64, isSolo bool) {
		start, err := codec.parseCursor(codec.formatCursor(position{Block: block, FinalCount: finalCount, Head: head{
			ID: getEntryID(entries[int(entryIndex)%len(entries)].Hash), Block: headBlock, Offset: offset, Count: count, Epoch: epoch, Solo: isSolo,
		}}))
		if err != nil {
			return
		}
		discard := func(event) error { return nil }
		for _, visitor := range []visitor{
			&sequenceVisitor{encoding: jsonEncoding{}, cursors: codec, getEntries: getEntries, emit: discard},
			&paymentVisitor{cursors: codec, filter: addressSet{getAddresses(1)[0]: {}}, getEntries: getEntries, emit: discard},
		} {
			walk, at := &walk{snapshot: current, isProvisional: true, getEntries: getEntries, displaced: displaced}, start
			for stepCount, hasMore := 0, true; hasMore; stepCount++ {
				require.Less(t, stepCount, 10)
				at, hasMore, err = walk.step(at, visitor)
				require.NoError(t, err)
			}
		}
	})
}
