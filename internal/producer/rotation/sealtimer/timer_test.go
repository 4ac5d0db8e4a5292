package sealtimer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker/trackertest"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const sealedHeight = 5

// testTimer is the timer of producer 0 of three, which has just written and published the seal of sealedHeight.
type testTimer struct {
	*Timer
	*trackertest.Peers
	lacksFinalBlock bool
}

func newTestTimer() *testTimer {
	timer := &testTimer{Peers: trackertest.New(3)}
	timer.Timer = New(timer.Now, Options{
		Genesis: chain.NewDefaultGenesis(), Peers: timer.Tracker, Timeouts: timer.Timeouts,
		Height: sealedHeight - 1, DueAt: timer.Now, IsBehind: func() bool { return timer.lacksFinalBlock },
	})
	timer.RecordOwnSeal(timer.Now, sealedHeight)
	timer.HandlePublished(timer.Now, sealedHeight)
	return timer
}

func TestSealIsDueAfterOneInterval(t *testing.T) {
	timer := newTestTimer()
	dueAt := timer.Now + timer.Timeouts.Interval
	require.False(t, timer.IsLeaderSealDue(dueAt-1) || timer.IsSoloSealDue(dueAt-1))
	require.True(t, timer.IsLeaderSealDue(dueAt) && timer.IsSoloSealDue(dueAt))
}

func TestEarlierSealOfAPeerAdvancesTheSchedule(t *testing.T) {
	const sealAge = 300 * time.Millisecond
	timer := newTestTimer()
	timer.Answer(1, func(status *wire.PeerStatus) {
		status.HeadSeal.Block = sealedHeight
		status.IsSealTimed = true
		status.SealAge = monotime.ToMicroseconds(sealAge)
	})
	timer.ObserveSealTimes(timer.Now)
	require.InDelta(t, sealAge, timer.GetSealAge(timer.Now), float64(time.Microsecond))
}

func TestLongerChainMakesTheSealDueUnlessAFinalBlockIsMissing(t *testing.T) {
	timer := newTestTimer()
	timer.Answer(1, func(status *wire.PeerStatus) { status.GreatestHeight = sealedHeight + 2 })
	timer.ObserveGreatestHeights()
	require.True(t, timer.IsLeaderSealDue(timer.Now) && timer.IsSoloSealDue(timer.Now))
	timer.lacksFinalBlock = true
	require.False(t, timer.IsLeaderSealDue(timer.Now) || timer.IsSoloSealDue(timer.Now))
}

func TestOnlyAQuorumLeaderSealsAPublishedHeightAtOnce(t *testing.T) {
	timer := newTestTimer()
	now := timer.Now + time.Millisecond
	timer.RecordProof(now, watchdog.Proof{Height: sealedHeight + 1, At: now})
	require.True(t, timer.IsLeaderSealDue(now))
	require.False(t, timer.IsSoloSealDue(now))
}

func TestTakeoverShortlyBeforeASealContestsItsBlock(t *testing.T) {
	timer := newTestTimer()
	now := timer.GetSealTime() - timer.Timeouts.MaxStepDownDelay
	timer.RecordTakeover(now)
	require.Zero(t, timer.GetContestedBlock())
	timer.RecordTakeover(now + 1)
	require.EqualValues(t, sealedHeight+1, timer.GetContestedBlock())
	require.True(t, timer.IsLeaderSealDue(now+1))
	timer.RecordOwnSeal(now+1, sealedHeight+1)
	require.False(t, timer.IsLeaderSealDue(now+2))
}

func TestProofOfASealBehindTheHeadDoesNotPostponeTheDeadline(t *testing.T) {
	timer := newTestTimer()
	deadline := timer.GetDeadline()
	timer.RecordProof(deadline, watchdog.Proof{Height: sealedHeight - 1, At: deadline})
	require.True(t, timer.IsExpired(deadline))
	timer.RecordProof(deadline, watchdog.Proof{Height: sealedHeight + 1, At: deadline})
	require.False(t, timer.IsExpired(deadline))
}

func TestFinalityIsOverdueAfterTheProvisionalDelay(t *testing.T) {
	timer := newTestTimer()
	require.False(t, timer.IsFinalityOverdue(timer.Now+timer.Timeouts.ProvisionalDelay-1))
	require.True(t, timer.IsFinalityOverdue(timer.Now+timer.Timeouts.ProvisionalDelay))
}

func TestEarliestSealTimeIsInTheFutureOnlyWhileAllPeersFollow(t *testing.T) {
	timer := newTestTimer()
	follow := func(status *wire.PeerStatus) {
		status.Leader = 0
		status.ProvenClock = uint64(timer.Now)
	}
	timer.Answer(1, follow)
	timer.Answer(2, nil)
	require.Equal(t, timer.Now, timer.GetEarliestSealTime(timer.Now))
	timer.Answer(2, follow)
	contestedAt := timer.GetSealTime() - timer.Timeouts.MaxScheduleSlip - timer.Timeouts.MaxStepDownDelay
	require.Equal(t, contestedAt, timer.GetEarliestSealTime(timer.Now))
}
