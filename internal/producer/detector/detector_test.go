package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

var testConfig = Config{
	StatusPeriod: 25 * time.Millisecond, Timeout: 150 * time.Millisecond, MaxBackoff: 150 * time.Millisecond,
	BackoffReset: 5 * time.Second, MaxStatusDelay: 500 * time.Millisecond,
}

func toTime(milliseconds int) monotime.Time {
	return monotime.Origin + time.Duration(milliseconds)*time.Millisecond
}

func TestBackoffRisesUpToMaxBackoff(t *testing.T) {
	d := New(testConfig)
	for _, expectedMilliseconds := range []int64{50, 100, 150, 150} {
		d.RaiseBackoff(toTime(0))
		require.Equal(t, expectedMilliseconds, d.GetBackoff().Milliseconds())
	}
}

func TestShortSilenceRaisesTheTimeoutForAWhile(t *testing.T) {
	d, l := New(testConfig), &Link{}
	d.AdmitStatus(toTime(0), l, true)
	require.True(t, d.IsReachable(toTime(149), l))
	require.False(t, d.IsReachable(toTime(150), l))

	d.AdmitStatus(toTime(200), l, true)
	require.Equal(t, 250*time.Millisecond, d.GetTimeout())
	d.ExpireBackoff(toTime(5201))
	d.AdmitStatus(toTime(5201), l, true)
	require.Equal(t, 150*time.Millisecond, d.GetTimeout(), "a long silence was a real failure")
}

func TestWithheldStatusIsNotRecent(t *testing.T) {
	d, l := New(testConfig), &Link{}
	d.AdmitStatus(toTime(0), l, true)
	d.MeasureStatus(toTime(2000), l, toTime(25), toTime(0), false)
	require.False(t, d.IsRecent(toTime(2000), l, toTime(25)))
	d.MeasureStatus(toTime(2000), l, toTime(1990), toTime(0), false)
	require.True(t, d.IsRecent(toTime(2000), l, toTime(1990)))
}
