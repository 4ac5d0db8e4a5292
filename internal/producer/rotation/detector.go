package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// clockOffsetCreepDivisor divides the time between two statuses to give the most by which the least clock
// offset rises. So a lasting change of link delay stops counting as delay, and a burst of old statuses does not.
const clockOffsetCreepDivisor = 4

// failureDetector decides which peers are reachable, from the arrival of their statuses. A wrong verdict
// costs a needless takeover or a late one, and affects neither safety nor promise 1.
type failureDetector struct {
	timing *Timing
	// backoff is added to the timeouts after a false suspicion, the last of which ended at backoffAt.
	backoff   time.Duration
	backoffAt monotime.Time
}

// link is what the failure detector has measured of one peer.
type link struct {
	// heardAt is the arrival of the newest admitted status, and heardSince the start of the current run of them.
	heardAt, heardSince monotime.Time
	// arrivedAt is the arrival of the last status, admitted or not.
	arrivedAt monotime.Time
	// leastClockOffset is the local time minus the peer's clock for a status with no queueing delay.
	leastClockOffset time.Duration
	// roundTrip includes the wait of an echo for the peer's next status.
	roundTrip time.Duration
}

// getTimeout returns the silence after which a peer is unreachable.
func (d *failureDetector) getTimeout() time.Duration { return d.timing.TakeoverTimeout + d.backoff }

func (d *failureDetector) isReachable(now monotime.Time, l *link) bool {
	return now-l.heardAt < d.getTimeout()
}

// estimateTransit returns the time that a status of the peer spends on the link.
func (d *failureDetector) estimateTransit(l *link) time.Duration {
	return max(0, l.roundTrip-d.timing.StatusPeriod) / 2
}

// measureStatus records the arrival of a status that the peer sent at peerClock. echoedAt is the local time that it echoes, or 0.
func (d *failureDetector) measureStatus(now monotime.Time, l *link, peerClock, echoedAt monotime.Time, isNewEcho bool) {
	clockOffset := now - peerClock
	creep := min(now-l.arrivedAt, d.timing.StatusPeriod) / clockOffsetCreepDivisor
	l.leastClockOffset, l.arrivedAt = min(l.leastClockOffset+creep, clockOffset), now
	roundTrip, maxRoundTrip := now-echoedAt, 2*d.timing.MaxStatusDelay
	if roundTrip < maxRoundTrip {
		// The status is no older than its echo, even if the peer's clock has stood still.
		l.leastClockOffset = max(l.leastClockOffset, clockOffset-roundTrip)
	}
	if echoedAt != 0 && isNewEcho {
		// A peer that hears nothing repeats its last echo, which would look like an ever slower link.
		l.roundTrip = min(roundTrip, maxRoundTrip)
	}
}

// isRecent reports whether a status that the peer sent at peerClock describes the present. A healed link may
// deliver statuses that it withheld, which must not pass for a live leader.
func (d *failureDetector) isRecent(now monotime.Time, l *link, peerClock monotime.Time) bool {
	queueingDelay := now - peerClock - l.leastClockOffset
	if d.isReachable(now, l) {
		return queueingDelay < d.timing.MaxStatusDelay
	}
	return queueingDelay < d.getTimeout()
}

// admitStatus records a recent status. If it ends a short silence of a voter, that peer was only busy. An open is a
// long step on a loaded producer, so with the same timeouts each takeover would cause the next one.
func (d *failureDetector) admitStatus(now monotime.Time, l *link, wasVoter bool) {
	if silence := now - l.heardAt; !d.isReachable(now, l) {
		if l.heardSince = now; wasVoter && silence < d.timing.MaxStatusDelay {
			d.setBackoff(now, silence-d.timing.TakeoverTimeout)
		}
	}
	l.heardAt = now
}

// setBackoff makes the timeouts exceed their defaults by a margin more than excess.
func (d *failureDetector) setBackoff(now monotime.Time, excess time.Duration) {
	d.backoff, d.backoffAt = min(excess+d.timing.MaxBackoff/3, d.timing.MaxBackoff), now
}

// expireBackoff restores the default timeouts after BackoffReset without a false suspicion.
func (d *failureDetector) expireBackoff(now monotime.Time) {
	if now-d.backoffAt > d.timing.BackoffReset {
		d.backoff = 0
	}
}
