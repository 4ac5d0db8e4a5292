package entrytree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

type requestRecorder []*wire.Fetch

func (r *requestRecorder) Send(_ wire.Address, message wire.Message) {
	*r = append(*r, message.(*wire.Fetch))
}

func TestFetcherKeepsOneRequestOutstandingAndUsesLateResults(t *testing.T) {
	branch := chainfixture.NewNetwork(1).NewBranch()
	source, requester := NewRooted(branch.Entries[0]), NewRooted(branch.Entries[0])
	branch.Seal()
	for _, entry := range branch.Entries[1:] {
		source.Insert(entry)
	}
	var fetcher Fetcher
	var requests requestRecorder
	countRequestsAt := func(now monotime.Time) int {
		fetcher.Step(now, requester, &requests, func() (Attempt, bool) {
			return Attempt{Target: branch.Head().Position(), Timeout: time.Second}, true
		})
		return len(requests)
	}
	insertEntry := func(entry *chain.Entry) int { return len(requester.Insert(entry)) }

	now := monotime.Origin + time.Second
	require.Equal(t, 1, countRequestsAt(monotime.Origin))
	require.Equal(t, 1, countRequestsAt(now-1))
	require.Equal(t, 2, countRequestsAt(now), "after the timeout")

	byteCount := len(branch.Entries[1].Encoded) + len(branch.Head().Encoded)
	require.Equal(t, Outcome{ConnectedCount: len(branch.Entries) - 1, ByteCount: byteCount}, fetcher.HandleResult(now, source.AnswerFetch(requests[0]), insertEntry))
	require.Equal(t, 2, countRequestsAt(now), "after a late result")
	require.Equal(t, Outcome{IsCurrent: true, ByteCount: byteCount}, fetcher.HandleResult(now, source.AnswerFetch(requests[1]), insertEntry))
	require.Equal(t, 3, countRequestsAt(now), "after the current result")
	require.Equal(t, Outcome{IsCurrent: true, IsEmpty: true}, fetcher.HandleResult(now, &wire.FetchResult{ID: requests[2].ID}, insertEntry))
	require.Equal(t, 3, countRequestsAt(now+emptyResultDelay-1))
	require.Equal(t, 4, countRequestsAt(now+emptyResultDelay))
}

// testFetch drives a Fetcher whose sources never answer by themselves.
type testFetch struct {
	Fetcher
	tree     *Tree
	now      monotime.Time
	requests requestRecorder
}

func newTestFetch() *testFetch {
	return &testFetch{tree: NewRooted(chainfixture.NewNetwork(1).Genesis.BuildSeal()), now: monotime.Origin}
}

// advance steps the fetcher for duration. selectSource gets the number of requests so far.
func (f *testFetch) advance(duration time.Duration, selectSource func(requestCount int) wire.NodeID) {
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		f.Step(f.now, f.tree, &f.requests, func() (Attempt, bool) {
			return Attempt{Source: wire.Address{Node: selectSource(len(f.requests))}, Timeout: 30 * time.Millisecond}, true
		})
	}
}

func TestFetcherRepeatsARequestOnlyOnceAnEchoProvesItLost(t *testing.T) {
	f, peer := newTestFetch(), wire.Address{Node: wire.Producer(1)}
	selectPeer := func(int) wire.NodeID { return peer.Node }
	f.advance(300*time.Millisecond, selectPeer)
	require.Len(t, f.requests, 1)

	f.ObserveEcho(f.now, peer, 0, monotime.Origin-time.Millisecond)
	f.ObserveEcho(f.now, wire.Address{Node: wire.Producer(2)}, 0, f.now)
	f.advance(300*time.Millisecond, selectPeer)
	require.Len(t, f.requests, 1, "after the echo of an earlier message, and one of another link")

	f.ObserveEcho(f.now, peer, 0, monotime.Origin+time.Millisecond)
	f.advance(50*time.Millisecond, selectPeer)
	require.Len(t, f.requests, 2)
}

func TestFetcherAsksFurtherSourcesWithABackoff(t *testing.T) {
	f := newTestFetch()
	f.advance(900*time.Millisecond, func(requestCount int) wire.NodeID { return wire.Gateway(uint16(requestCount)) })
	require.Len(t, f.requests, 5, "at 0, 30, 90, 210 and 450 ms")
}
