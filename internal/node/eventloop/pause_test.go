package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestOnlyAStepWithTicksHasARunDuration(t *testing.T) {
	var detector PauseDetector
	startedAt, endedAt := monotime.Origin+time.Second, monotime.Origin+2*time.Second
	for now := monotime.Origin; now < endedAt; now += pauseTickPeriod {
		detector.recordTick(now)
	}
	require.Equal(t, time.Second, detector.MeasureRunDuration(startedAt, endedAt))

	resumedAt := endedAt + time.Second
	require.Zero(t, detector.MeasureRunDuration(endedAt, resumedAt), "the step ends before the next tick")
	detector.recordTick(resumedAt)
	require.Zero(t, detector.MeasureRunDuration(endedAt, resumedAt), "the step ends after that tick")
	require.Equal(t, time.Millisecond, detector.MeasureRunDuration(resumedAt, resumedAt+time.Millisecond))
}
