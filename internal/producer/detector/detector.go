// Package detector is the failure detector of a producer. It decides which peers are reachable, from the arrival of their statuses.
//
//  1. MeasureStatus updates the clock offset and the round trip of the peer's Link.
//  2. IsRecent excludes a status that was queued for too long to describe the present.
//  3. AdmitStatus makes the peer reachable for one timeout. A false suspicion adds a backoff to that timeout.
//  4. ExpireBackoff removes the backoff after BackoffReset without another false suspicion.
//
// The timeout stays between Timeout and Timeout+MaxBackoff. A wrong verdict costs a needless takeover or a late one,
// and affects neither safety nor promise 1.
package detector

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// clockOffsetCreepDivisor divides the time between two statuses to give the most by which the least clock
// offset rises. So a lasting change of link delay stops counting as delay, and a burst of old statuses does not.
const clockOffsetCreepDivisor = 4

// Config holds the durations of a Detector.
type Config struct {
	// StatusPeriod is the greatest time between two statuses of a peer.
	StatusPeriod time.Duration
	// Timeout is the silence after which a peer is unreachable, without backoff.
	Timeout time.Duration
	// MaxBackoff bounds the backoff, and BackoffReset is its lifetime.
	MaxBackoff, BackoffReset time.Duration
	// MaxStatusDelay is the queueing delay beyond which a status of a reachable peer is ignored.
	MaxStatusDelay time.Duration
}

// Detector holds the backoff, which all links of a producer share.
type Detector struct {
	config Config
	// backoff is added to the timeouts after a false suspicion, the last of which ended at backoffAt.
	backoff   time.Duration
	backoffAt monotime.Time
}

// Link is what the failure detector has measured of one peer.
type Link struct {
	// admittedAt is the arrival of the newest admitted status, and reachableSince the start of the current run of them.
	admittedAt, reachableSince monotime.Time
	// arrivedAt is the arrival of the last status, admitted or not.
	arrivedAt monotime.Time
	// leastClockOffset is the local time minus the peer's clock for a status with no queueing delay.
	leastClockOffset time.Duration
	// roundTrip includes the wait of an echo for the peer's next status.
	roundTrip time.Duration
	// netRoundTrip is that of the newest status, without that wait.
	netRoundTrip time.Duration
}

// GetLastArrival returns when the newest admitted status arrived.
func (l *Link) GetLastArrival() monotime.Time { return l.admittedAt }

// GetReachableSince returns when the peer last became reachable.
func (l *Link) GetReachableSince() monotime.Time { return l.reachableSince }

// GetRoundTrip returns the newest round trip, which includes the wait of an echo for the peer's next status.
func (l *Link) GetRoundTrip() time.Duration { return l.roundTrip }

// GetNetRoundTrip returns the newest round trip, less the time for which the peer held the echo.
func (l *Link) GetNetRoundTrip() time.Duration { return l.netRoundTrip }

// RecordEcho records a status that echoes the local time echoedAt, which had arrived at the peer echoDelay earlier.
func (l *Link) RecordEcho(now, echoedAt monotime.Time, echoDelay time.Duration) {
	l.netRoundTrip = max(0, now-echoedAt-echoDelay)
}

// GetUnqueuedArrival returns when the newest admitted status, sent at peerClock, would have arrived without queueing.
func (l *Link) GetUnqueuedArrival(peerClock monotime.Time) monotime.Time {
	return min(l.admittedAt, l.TranslateClock(peerClock))
}

// TranslateClock returns when any status that was sent at peerClock would arrive without queueing.
func (l *Link) TranslateClock(peerClock monotime.Time) monotime.Time {
	return peerClock + l.leastClockOffset
}

// ResetClockOffset records the first status of an incarnation of the peer, which it sent at peerClock.
func (l *Link) ResetClockOffset(now, peerClock monotime.Time) { l.leastClockOffset = now - peerClock }

// New returns a detector without backoff.
func New(config Config) Detector { return Detector{config: config} }

// GetBackoff returns what false suspicions have added to the timeout.
func (d *Detector) GetBackoff() time.Duration { return d.backoff }

// RaiseBackoff records a false suspicion that the caller has found.
func (d *Detector) RaiseBackoff(now monotime.Time) { d.setBackoff(now, d.backoff) }

// GetTimeout returns the silence after which a peer is unreachable.
func (d *Detector) GetTimeout() time.Duration { return d.config.Timeout + d.backoff }

func (d *Detector) IsReachable(now monotime.Time, l *Link) bool {
	return now-l.admittedAt < d.GetTimeout()
}

// EstimateTransit returns the time that a status of the peer spends on the link.
func (d *Detector) EstimateTransit(l *Link) time.Duration {
	return max(0, l.roundTrip-d.config.StatusPeriod) / 2
}

// MeasureStatus records the arrival of a status that the peer sent at peerClock. echoedAt is the local time that it echoes, or 0.
func (d *Detector) MeasureStatus(now monotime.Time, l *Link, peerClock, echoedAt monotime.Time, isNewEcho bool) {
	clockOffset := now - peerClock
	creep := min(now-l.arrivedAt, d.config.StatusPeriod) / clockOffsetCreepDivisor
	l.leastClockOffset, l.arrivedAt = min(l.leastClockOffset+creep, clockOffset), now
	roundTrip, maxRoundTrip := now-echoedAt, 2*d.config.MaxStatusDelay
	if roundTrip < maxRoundTrip {
		// The status is no older than its echo, even if the peer's clock has stood still.
		l.leastClockOffset = max(l.leastClockOffset, clockOffset-roundTrip)
	}
	if echoedAt != 0 && isNewEcho {
		// A peer that hears nothing repeats its last echo, which would look like an ever slower link.
		l.roundTrip = min(roundTrip, maxRoundTrip)
	}
}

// IsRecent reports whether a status that the peer sent at peerClock describes the present. A healed link may
// deliver statuses that it withheld, which must not pass for a live leader.
func (d *Detector) IsRecent(now monotime.Time, l *Link, peerClock monotime.Time) bool {
	queueingDelay := now - peerClock - l.leastClockOffset
	if d.IsReachable(now, l) {
		return queueingDelay < d.config.MaxStatusDelay
	}
	return queueingDelay < d.GetTimeout()
}

// AdmitStatus records a recent status. If it ends a short silence of a voter, that peer was only busy. An open is a
// long step on a loaded producer, so with the same timeouts each takeover would cause the next one.
func (d *Detector) AdmitStatus(now monotime.Time, l *Link, wasVoter bool) {
	if silence := now - l.admittedAt; !d.IsReachable(now, l) {
		if l.reachableSince = now; wasVoter && silence < d.config.MaxStatusDelay {
			d.setBackoff(now, silence-d.config.Timeout)
		}
	}
	l.admittedAt = now
}

// setBackoff makes the timeouts exceed their defaults by a margin more than excess.
func (d *Detector) setBackoff(now monotime.Time, excess time.Duration) {
	d.backoff, d.backoffAt = min(excess+d.config.MaxBackoff/3, d.config.MaxBackoff), now
}

// ExpireBackoff restores the default timeouts after BackoffReset without a false suspicion.
func (d *Detector) ExpireBackoff(now monotime.Time) {
	if now-d.backoffAt > d.config.BackoffReset {
		d.backoff = 0
	}
}
