package logclient

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/flow"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// leastLatencyWindow outlasts a rotation of the producers, so that each remembers its previous turn.
	leastLatencyWindow = 15 * time.Second
	// smoothingDivisor is the inverse of the weight of one sample in the mean.
	smoothingDivisor = 8
)

// ackLatency separates the time from an append to a majority of acks into the least time, which distance
// and disks explain, and the rest, which is spent in queues.
type ackLatency struct {
	mean  time.Duration
	least flow.RecentMinimum[time.Duration]
}

func (l *ackLatency) record(now monotime.Time, sample time.Duration) {
	l.least.Record(now, leastLatencyWindow, sample)
	l.mean = cmp.Or(l.mean, sample)
	l.mean += (sample - l.mean) / smoothingDivisor
}

func (l *ackLatency) getQueueingDelay() time.Duration {
	return max(0, l.mean-l.least.Get())
}

// GetQueueingDelay returns how long the recent appends have waited in queues. It is 0 while the log is unhealthy.
func (c *Client) GetQueueingDelay(now monotime.Time) time.Duration {
	if !c.IsPreconfirming(now) {
		return 0
	}
	// The least latency remembers a shorter route for up to two windows, and the round trip of the reads only for a second.
	latency := &c.writer.latency
	return min(latency.getQueueingDelay(), max(0, latency.mean-c.GetLeastRoundTrip()))
}
