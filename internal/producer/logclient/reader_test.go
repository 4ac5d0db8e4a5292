package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestEvidenceIsFreshOnlyWhileAMajorityAnswers(t *testing.T) {
	l := newTestLog()
	for _, answeringCount := range []int{3, 2, 3} {
		l.answeringCount = answeringCount
		l.advance(2 * progressBound)
		require.Equal(t, answeringCount == 3, l.GetEvidence(l.now).IsFresh, "%d brokers answer", answeringCount)
	}
}

func TestRepeatedViewsProveNoFreshness(t *testing.T) {
	l := newTestLog()
	l.answeringCount = 0
	l.advance(2 * progressBound)
	for _, g := range l.gateways {
		for broker := range l.Genesis.BrokerKeys {
			l.view.Broker = uint8(broker)
			l.HandleView(l.now, g.address.Node, &l.view)
		}
	}
	require.False(t, l.GetEvidence(l.now).IsFresh)
}

func (l *testLog) takeFetch(t *testing.T) *wire.Fetch {
	t.Helper()
	require.Len(t, l.sent, 1)
	request, isFetch := l.sent[0].message.(*wire.Fetch)
	require.True(t, isFetch)
	l.sent = nil
	return request
}

func TestFetchMovesToTheNextBrokerAfterATimeoutOrAnEmptyResult(t *testing.T) {
	l := newTestLog()
	missing := l.branch.Fork(l.branch.Head()).Seal()
	l.view.Tip = missing.Position()
	l.advance(2 * readPeriod)
	require.Empty(t, l.sent, "the producer does not need the log")

	l.needsLog = true
	l.advance(fetchTimeout)
	first := l.takeFetch(t)
	require.Equal(t, missing.Position(), first.Target)
	l.advance(time.Millisecond)
	second := l.takeFetch(t)
	l.HandleFetchResult(l.now, &wire.FetchResult{ID: second.ID}, nil)
	l.advance(time.Millisecond)
	require.Equal(t, []uint8{1, 2, 3}, []uint8{first.Broker, second.Broker, l.takeFetch(t).Broker})

	l.Tree.Insert(missing)
	l.advance(2 * fetchTimeout)
	require.Empty(t, l.sent)
}
