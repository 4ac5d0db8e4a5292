package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
)

// slowArchiveLagBlocks is the lag of the history from which a producer counts as stalled. It is well under the lag at which a leader refuses payments.
const slowArchiveLagBlocks = 8

// pendingWork is what the last step left to be done.
type pendingWork struct {
	// wakeAt is when the next step was due, or 0 before the first.
	wakeAt    monotime.Time
	isWriting bool
}

// measureDelay returns the age of the oldest work that was unfinished just before the step at now: that step itself, a write, or the history.
func (m *Machine) measureDelay(now monotime.Time) (delay time.Duration) {
	if m.pendingWork.wakeAt != 0 {
		delay = max(now-m.pendingWork.wakeAt, 0)
	}
	if m.pendingWork.isWriting {
		delay = max(delay, m.storage.queue.GetLatency(now))
	}
	if m.tree.Final().Block > m.environment.GetArchivedHeight()+slowArchiveLagBlocks {
		delay = max(delay, m.genesis.Scale(fitness.MaxDelay))
	}
	return delay
}
