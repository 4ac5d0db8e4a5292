package entrytree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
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
	var fetcher Fetcher
	// Blocks 1 and 2, then block 3 in two parts. The timeout grows with the previous result.
	for _, expected := range []struct {
		byteCount int
		timeout   time.Duration
	}{{12 * entryBytes, time.Second}, {maxPeerFetchBytes, 3 * time.Second}, {12 * entryBytes, 7 * time.Second}} {
		result := source.AnswerPeerFetch(fetcher.newRequest(monotime.Origin, time.Second, requester, branch.Head().Position(), nil))
		require.Equal(t, monotime.Origin+expected.timeout, fetcher.nextAt)
		fetcher.recordResult(monotime.Origin, result)
		require.InDelta(t, expected.byteCount, fetcher.lastByteCount, entryBytes/2)
		for _, entry := range result.Entries {
			requester.Insert(entry)
		}
	}
	require.False(t, requester.Lacks(branch.Head().Position()))
	later := monotime.Origin + time.Minute
	fetcher.newRequest(later, time.Second, requester, branch.Head().Position(), nil)
	require.Equal(t, later+time.Second, fetcher.nextAt, "the first request of a later fetch")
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
