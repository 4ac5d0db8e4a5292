package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// maxIntakeTime is the wait inside an overloaded gateway above which a payment is refused.
	maxIntakeTime = 20 * time.Millisecond
	// intakeStandingDuration is how long every payment must have waited for more than maxIntakeTime before that is an overload.
	intakeStandingDuration = 150 * time.Millisecond
)

// intakeMonitor detects that the gateway itself is the bottleneck. Its backlog is then in its clients' sockets and
// before its event loop, where no route probe waits. A refusal costs less than a payment, so refusals drain that backlog.
//
// The backlog of a pause appears at once and then shrinks, and is not refused.
type intakeMonitor struct {
	// standingQueueTime is the wait of the payment at standingSince, and all since have been above maxIntakeTime. standingSince is otherwise 0.
	standingSince     monotime.Time
	standingQueueTime time.Duration
	limitedUntil      monotime.Time
}

// tryAdmit reports whether a payment that has waited in this node for queueTime may proceed. A refusal keeps the limit in force.
func (m *intakeMonitor) tryAdmit(now monotime.Time, queueTime time.Duration) bool {
	if queueTime <= maxIntakeTime {
		m.standingSince = 0
		return true
	}
	isStandingDue := m.standingSince != 0 && now-m.standingSince >= intakeStandingDuration
	if now < m.limitedUntil || isStandingDue && queueTime >= max(m.standingQueueTime+minGrowth, targetQueueTime) {
		m.standingSince, m.limitedUntil = 0, now+limitDuration
		return false
	}
	if m.standingSince == 0 || isStandingDue {
		m.standingSince, m.standingQueueTime = now, queueTime
	}
	return true
}
