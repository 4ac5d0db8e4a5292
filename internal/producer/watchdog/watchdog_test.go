package watchdog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

const start = monotime.Origin

func at(milliseconds int) monotime.Time { return start + time.Duration(milliseconds)*time.Millisecond }

func TestDeadlineFollowsProofs(t *testing.T) {
	w := New(start, chain.NewDefaultGenesis(), 0)
	require.False(t, w.IsExpired(at(1349)))
	require.True(t, w.IsExpired(at(1350)))

	w.RecordProof(at(1010), Proof{Height: 1, At: at(990)})
	require.Equal(t, at(2340), w.GetDeadline(), "the deadline counts from the proof, not from its arrival")
	w.RecordProof(at(1500), Proof{Height: 1, At: at(990)})
	w.RecordProof(at(1500), Proof{Height: 2, At: at(1501)})
	require.Equal(t, at(2340), w.GetDeadline(), "a repeated proof and one in the future have no effect")

	w.RecordProof(at(2170), Proof{Height: 2, At: at(1800)})
	require.Equal(t, at(3220), w.GetDeadline(), "a transit of 370 ms is expected again")

	w.RecordPublication(at(2500), 3)
	w.RecordProof(at(3000), Proof{Height: 3, At: at(2990)})
	require.Equal(t, at(3850), w.GetDeadline(), "a peer's seal of the same height is no progress")
	require.Equal(t, Proof{Height: 3, At: at(2500)}, w.GetProof())
}

func TestSecondSealOfAHeightCountsOnlyAtTheDeadline(t *testing.T) {
	w := New(start, chain.NewDefaultGenesis(), 0)
	w.RecordPublication(at(400), 4)
	w.RecordPublication(at(1000), 4)
	require.Equal(t, at(1750), w.GetDeadline())
	w.RecordPublication(at(1750), 4)
	require.Equal(t, at(3100), w.GetDeadline())
}

func TestDeadlineNeverFallsAndStaysWithinThePromise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range uint8(membership.DefaultSize) {
		w, now, provenAt := New(start, chain.NewDefaultGenesis(), int(index)), start, start
		for range 10_000 {
			now += time.Duration(random.Int64N(int64(time.Second)))
			previous, height := w.GetDeadline(), random.Uint64N(4)
			switch random.IntN(8) {
			case 0:
				w.Restart(now)
				provenAt = now
			case 1:
				w.RecordPublication(now, height)
				provenAt = now
			default:
				proof := Proof{Height: height, At: now - time.Duration(random.Int64N(int64(3*time.Second)))}
				w.RecordProof(now, proof)
				provenAt = max(provenAt, proof.At)
			}
			require.GreaterOrEqual(t, w.GetDeadline(), previous)
			require.LessOrEqual(t, w.GetDeadline(), provenAt+1450*time.Millisecond)
		}
	}
}

func TestClockMapReturnsOnlyEarlierReadings(t *testing.T) {
	clocks := NewClockMap(time.Second)
	require.Zero(t, clocks.FindEarlierReading(start))
	for step := range 3 * sampleCount {
		clocks.Record(monotime.Time(step+1), at(10*step))
	}
	last := 3*sampleCount - 1
	require.EqualValues(t, last+1, clocks.FindEarlierReading(at(10*last)))
	require.EqualValues(t, last, clocks.FindEarlierReading(at(10*last)-1))
	require.Zero(t, clocks.FindEarlierReading(at(10*(last-sampleCount))), "the sample has been overwritten")
	require.Zero(t, clocks.FindEarlierReading(at(10*last)+time.Hour), "the reading is from another start of that node")
}

func TestProofOfTheStoredHeightIsNoProgress(t *testing.T) {
	w := New(start, chain.NewDefaultGenesis(), 0)
	w.RecordStoredHeight(4)
	w.RecordProof(at(100), Proof{Height: 3, At: at(-500)})
	w.RecordProof(at(900), Proof{Height: 4, At: at(890)})
	require.Equal(t, at(1350), w.GetDeadline())
	w.RecordProof(at(1000), Proof{Height: 5, At: at(990)})
	require.Equal(t, at(2340), w.GetDeadline())
}

func TestDeadlineForANewHeightIsStaggered(t *testing.T) {
	for index, deadline := range []monotime.Time{at(1450), at(1465), at(1480)} {
		w := New(start, chain.NewDefaultGenesis(), index)
		require.False(t, w.IsHeightExpired(deadline-1, 4, at(100)))
		require.True(t, w.IsHeightExpired(deadline, 4, at(100)))
	}
}

func TestPauseMovesTheDeadlineOnlyAsFarAsPeersReportSeals(t *testing.T) {
	w := New(start, chain.NewDefaultGenesis(), 0)
	w.RecordProof(at(1010), Proof{Height: 1, At: at(1000)})
	w.RecordReportedSeal(at(1200))
	require.Equal(t, at(2350), w.GetDeadline(), "a report counts only after a pause")

	w.RecordPause(at(2300))
	require.Equal(t, at(2400), w.GetDeadline())
	w.RecordBacklog(at(2380))
	require.Equal(t, at(2480), w.GetDeadline())
	w.RecordReportedSeal(at(2000))
	require.Equal(t, at(3350), w.GetDeadline())
	w.RecordReportedSeal(at(3000))
	w.RecordPause(at(3640))
	require.Equal(t, at(3650), w.GetDeadline(), "one timeout after the first pause is the limit")
}
