package entrytree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestPeerFetchRunsToTheEndOfTheBlock(t *testing.T) {
	const entryBytes = maxFetchBytes / 4
	branch := chainfixture.NewNetwork(1).NewBranch()
	source, requester := NewRooted(branch.Entries[0]), NewRooted(branch.Entries[0])
	for _, entryCount := range []int{1, 11, 40} {
		for range entryCount - 1 {
			branch.AddTransfers(chainfixture.Transfer{Sender: 1})
		}
		branch.Seal()
	}
	for _, entry := range branch.Entries[1:] {
		if entry.Kind != chain.KindOpen {
			entry.Encoded = make([]byte, entryBytes)
		}
		source.Insert(entry)
	}
	// Blocks 1 and 2, then block 3 in two parts.
	for _, expectedBytes := range []int{12 * entryBytes, maxPeerFetchBytes, 12 * entryBytes} {
		known := []chain.Position{requester.Best().Position()}
		byteCount := 0
		for _, entry := range source.AnswerPeerFetch(&wire.Fetch{Target: branch.Head().Position(), Known: known}).Entries {
			byteCount += len(entry.Encoded)
			requester.Insert(entry)
		}
		require.InDelta(t, expectedBytes, byteCount, entryBytes/2)
	}
	require.False(t, requester.Lacks(branch.Head().Position()))

	request := &wire.Fetch{Target: branch.Head().Position(), Known: []chain.Position{branch.Entries[1].Position()}}
	for maxBytes, expectedCount := range map[uint64]int{1: 1, 2*entryBytes + 1: 2} {
		request.MaxBytes = maxBytes
		require.Len(t, source.AnswerPeerFetch(request).Entries, expectedCount, "MaxBytes %d", maxBytes)
	}
}

func TestRootedTreeKeepsSecondsOfAFastStreamAfterAGap(t *testing.T) {
	const entryCount, entryBytes = 100, 1 << 20
	branch := chainfixture.NewNetwork(1).NewBranch()
	padding := make([]byte, entryBytes)
	for range entryCount {
		branch.AddTransfers(chainfixture.Transfer{Sender: 1})
	}
	tree := NewRooted(branch.Entries[0])
	for _, entry := range branch.Entries[2:] {
		entry.Encoded = padding
		require.Empty(t, tree.Insert(entry))
	}
	require.Len(t, tree.Insert(branch.Entries[1]), len(branch.Entries)-1)
}
