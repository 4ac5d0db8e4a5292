package startup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
)

func newWait(loadDuration time.Duration) (Wait, *trackertest.Peers) {
	peers := trackertest.New(3)
	return New(peers.Now, peers.Tracker, peers.Timeouts, loadDuration), peers
}

func TestLoadCountsTowardTheWait(t *testing.T) {
	w, peers := newWait(200 * time.Millisecond)
	require.Equal(t, w.GetStartTime()+peers.Timeouts.Interval, w.GetEndTime())
	w, peers = newWait(time.Minute)
	require.Equal(t, peers.Now+peers.Timeouts.MinListenDuration, w.GetEndTime())
	require.True(t, w.IsListening(w.GetEndTime()-1))
	require.False(t, w.IsListening(w.GetEndTime()))
}

func TestAnswersOfAllPeersEndTheWait(t *testing.T) {
	w, peers := newWait(0)
	peers.Answer(1, nil)
	w.RecordStep(peers.Now)
	require.True(t, w.IsListening(peers.Now), "a quorum does not suffice")
	peers.Answer(2, nil)
	w.RecordStep(peers.Now)
	require.False(t, w.IsListening(peers.Now))
}

func TestLongPauseRequiresNewAnswers(t *testing.T) {
	w, peers := newWait(0)
	peers.Answer(1, nil)
	peers.Answer(2, nil)
	peers.Now += peers.Timeouts.Interval
	_, isResumed := w.RecordStep(peers.Now)
	require.False(t, isResumed)

	peers.Now += peers.Timeouts.Interval + 1
	elapsed, isResumed := w.RecordStep(peers.Now)
	require.True(t, isResumed)
	require.Equal(t, peers.Timeouts.Interval+1, elapsed)
	require.Equal(t, peers.Now+peers.Timeouts.MaxSealLateness, w.GetEndTime())
	peers.Answer(1, nil)
	peers.Answer(2, nil)
	w.RecordStep(peers.Now)
	require.False(t, w.IsListening(peers.Now))
}

func TestFirstEntryShortensTheWaitOfANewChain(t *testing.T) {
	w, peers := newWait(0)
	w.BeginNewChain(peers.Now)
	now := peers.Now + 2*peers.Timeouts.Interval
	w.UpdateNewChain(now, false)
	require.True(t, w.IsNewChain())
	w.UpdateNewChain(now, true)
	require.False(t, w.IsNewChain())
	require.Equal(t, now+peers.Timeouts.MinListenDuration, w.GetEndTime())
}

func TestFirstSealIsLateOnlyWithoutTheStatusesOfAQuorum(t *testing.T) {
	w, peers := newWait(time.Second)
	lateAt := w.GetStartTime() + peers.Timeouts.MaxFirstSealDelay
	require.False(t, w.IsFirstSealLate(lateAt-1))
	require.True(t, w.IsFirstSealLate(lateAt))
	peers.Answer(1, nil)
	require.False(t, w.IsFirstSealLate(lateAt))
}
