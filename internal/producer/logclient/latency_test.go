package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

func TestQueueingDelayExcludesALastingRoundTrip(t *testing.T) {
	var latency ackLatency
	now := monotime.Origin
	recordFor := func(duration, sample time.Duration) {
		for end := now + duration; now < end; now += 10 * time.Millisecond {
			latency.record(now, sample)
		}
	}

	recordFor(2*leastLatencyWindow, 30*time.Millisecond)
	require.Zero(t, latency.getQueueingDelay(), "distance is not queueing")

	recordFor(time.Second, 40*time.Millisecond)
	require.InDelta(t, 10*time.Millisecond, latency.getQueueingDelay(), float64(time.Millisecond))

	recordFor(2*leastLatencyWindow, 40*time.Millisecond)
	require.Less(t, latency.getQueueingDelay(), time.Microsecond, "a longer route becomes the new least latency")
}

func TestQueueingDelayExcludesARouteThatHasJustBecomeLonger(t *testing.T) {
	const roundTrip, queueingDelay = 30 * time.Millisecond, 5 * time.Millisecond
	l := newTestLog()
	for gateway := range l.roundTrips {
		l.roundTrips[gateway] = roundTrip
	}
	l.advance(leastLatencyWindow / 2)
	l.writer.latency = ackLatency{mean: roundTrip + queueingDelay}
	l.writer.latency.least.Record(l.now, leastLatencyWindow, time.Millisecond)
	require.InDelta(t, queueingDelay, l.GetQueueingDelay(l.now), float64(time.Millisecond))
}
