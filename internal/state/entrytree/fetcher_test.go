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

	require.Equal(t, Outcome{ConnectedCount: len(branch.Entries) - 1}, fetcher.HandleResult(now, source.AnswerFetch(requests[0]), insertEntry))
	require.Equal(t, 2, countRequestsAt(now), "after a late result")
	require.Equal(t, Outcome{IsCurrent: true}, fetcher.HandleResult(now, source.AnswerFetch(requests[1]), insertEntry))
	require.Equal(t, 3, countRequestsAt(now), "after the current result")
	require.Equal(t, Outcome{IsCurrent: true, IsEmpty: true}, fetcher.HandleResult(now, &wire.FetchResult{ID: requests[2].ID}, insertEntry))
	require.Equal(t, 3, countRequestsAt(now+emptyResultDelay-1))
	require.Equal(t, 4, countRequestsAt(now+emptyResultDelay))
}
