package flow

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// leastRoundTripPeriod is the least time for which a queue is told from a longer route.
const leastRoundTripPeriod = 10 * time.Second

// QueueMeter measures the queue of a link by the round trips of small messages. The zero value shows none.
type QueueMeter struct {
	least  RecentMinimum[time.Duration]
	newest time.Duration
}

// RecordRoundTrip records the answer to a message that was sent at sentAt.
func (m *QueueMeter) RecordRoundTrip(now, sentAt monotime.Time) {
	m.newest = now - sentAt
	m.least.Record(now, leastRoundTripPeriod, m.newest)
}

// GetLeastRoundTrip returns the round trip without a queue.
func (m *QueueMeter) GetLeastRoundTrip() time.Duration { return m.least.Get() }

// GetDelay returns for how long the newest answer has waited in queues.
func (m *QueueMeter) GetDelay() time.Duration { return m.newest - m.least.Get() }
