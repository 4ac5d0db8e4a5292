package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
)

const (
	// slowArchiveLagBlocks is the lag of the history from which a producer counts as stalled. It is well under the lag at which a leader refuses payments.
	slowArchiveLagBlocks = 8
	// sequencingAllowance is the time that a healthy leader's loop needs for one payment. See journal/fitness-to-lead.md.
	sequencingAllowance = 4 * time.Microsecond
)

// pendingWork is what the last step left to be done.
type pendingWork struct {
	// wakeAt is when the next step was due, or 0 before the first.
	wakeAt monotime.Time
	// writeStartedAt is the start of the write in progress, or 0.
	writeStartedAt monotime.Time
	// allowance is the time that the step may have spent on sequencing. Only a leader has that work, so it is no delay.
	allowance time.Duration
	// sequencedCount is the number of payments that this process had sequenced by the end of the step.
	sequencedCount uint64
}

// recordStep replaces the previous step with the one that is ending.
func (p *pendingWork) recordStep(wakeAt, writeStartedAt monotime.Time, sequencedCount uint64) {
	allowance := time.Duration(sequencedCount-p.sequencedCount) * sequencingAllowance
	*p = pendingWork{wakeAt: wakeAt, writeStartedAt: writeStartedAt, allowance: allowance, sequencedCount: sequencedCount}
}

// getDelay returns for how long the step at now, or a write, has been overdue.
func (p *pendingWork) getDelay(now monotime.Time) (delay time.Duration) {
	if p.wakeAt != 0 {
		delay = now - p.wakeAt
	}
	if p.writeStartedAt != 0 {
		delay = max(delay, now-p.writeStartedAt)
	}
	return max(delay-p.allowance, 0)
}

// measureDelay returns the age of the oldest work that was unfinished just before the step at now: that step itself, a write,
// a follower's signature checks, a leader's queue or link, or the history.
func (m *Machine) measureDelay(now monotime.Time) time.Duration {
	delay := m.pendingWork.getDelay(now)
	// A follower's loop has little to do, so only its checks show a lack of CPU time before its turn. A leader's own threads preempt its checks.
	if m.rotation.Role() == rotation.RoleFollower {
		delay = max(delay, m.environment.GetVerifierStallDuration())
	} else {
		delay = max(delay, m.measureQueueDelay(now), m.getReplicationDelay(now))
	}
	if m.isArchiveLagAbove(slowArchiveLagBlocks) {
		delay = max(delay, m.genesis.Scale(fitness.MaxDelay))
	}
	return delay
}

// measureQueueDelay returns the age of a leader's queue if more than a full batch waits, which shows that the leader is slower than its load.
func (m *Machine) measureQueueDelay(now monotime.Time) time.Duration {
	if m.sequencer.CountQueued() < sequencer.MaxBatchRequestCount {
		return 0
	}
	return m.sequencer.GetQueueAge(now)
}

// IsOnProbation reports whether the producer follows and is unfit to lead. Its route is then the gateways' last choice.
func (m *Machine) IsOnProbation() bool {
	return m.rotation.Ranker.IsOnProbation() && m.rotation.Role() == rotation.RoleFollower
}
