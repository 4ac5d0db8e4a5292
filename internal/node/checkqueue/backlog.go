package checkqueue

import (
	"time"
)

const (
	// A burst may keep a queue busy for burstDuration. A queue that stands for longer is overloaded whenever it
	// holds more than overloadDelay of work, until it has not for burstDuration. The work is measured against
	// the rate of service, which suits any number of free cores.
	burstDuration = time.Second
	// overloadDelay outlasts a gateway's probe period, so the queue does not run empty before payments resume.
	overloadDelay = 75 * time.Millisecond
)

// backlogMonitor tells an overloaded queue from a burst.
type backlogMonitor struct {
	queuedCount int
	// busySince is when the queue was last empty.
	busySince, overloadedAt time.Time
	// servedCount counts from measuredAt. capacity is the count per overloadDelay in the period before.
	servedCount, capacity int
	measuredAt            time.Time
}

func (b *backlogMonitor) add(now time.Time, count int) {
	if b.queuedCount == 0 {
		b.busySince = now
	}
	b.queuedCount += count
}

func (b *backlogMonitor) serve(count int) {
	b.queuedCount, b.servedCount = b.queuedCount-count, b.servedCount+count
}

func (b *backlogMonitor) isRecentlyOverloaded(now time.Time) bool {
	return now.Sub(b.overloadedAt) < burstDuration
}

// isOverloaded must be called several times per overloadDelay.
func (b *backlogMonitor) isOverloaded(now time.Time) bool {
	if elapsed := now.Sub(b.measuredAt); elapsed >= overloadDelay {
		b.capacity, b.servedCount, b.measuredAt = int(time.Duration(b.servedCount)*overloadDelay/elapsed), 0, now
	}
	isOverloaded := b.queuedCount > b.capacity && (now.Sub(b.busySince) > burstDuration || b.isRecentlyOverloaded(now))
	if isOverloaded {
		b.overloadedAt = now
	}
	return isOverloaded
}
