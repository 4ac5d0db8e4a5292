// Package breaker is the progress breaker: a state machine that judges a remote node by the age of
// the progress that it has proven, never by whether calls to it succeed.
package breaker

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// Breaker is closed (healthy) while verified progress is recent. It opens the moment that the newest
// progress is older than the bound, and closes again after a run of recent progress. It starts open.
//
// Progress is dated by when the observer asked for it, or first knew that it was due, and not by when
// it arrived. A node that answers steadily but late is therefore stale too.
type Breaker struct {
	bound       time.Duration
	requiredRun int
	progressAt  monotime.Time
	runLength   int
}

// New returns an open breaker that closes after requiredRun observations with no lapse between them.
func New(bound time.Duration, requiredRun int) Breaker {
	return Breaker{bound: bound, requiredRun: requiredRun}
}

// SetBound replaces the bound, also for the progress that has been observed.
func (b *Breaker) SetBound(bound time.Duration) { b.bound = bound }

// Observe records verified evidence, received at now, that the node was current at provenAt.
// Evidence that is no newer than earlier evidence is not progress.
func (b *Breaker) Observe(now, provenAt monotime.Time) {
	if provenAt <= b.progressAt || provenAt > now {
		return
	}
	if b.GetProgressAge(now) > b.bound {
		b.runLength = 0
	}
	b.progressAt = provenAt
	if b.GetProgressAge(now) <= b.bound {
		b.runLength = min(b.runLength+1, b.requiredRun)
	}
}

// IsClosed reports whether the node is healthy at now.
func (b *Breaker) IsClosed(now monotime.Time) bool { return now <= b.GetExpiry() }

// GetExpiry returns the last time at which the breaker is closed without further progress, or 0.
func (b *Breaker) GetExpiry() monotime.Time {
	if b.runLength < b.requiredRun {
		return 0
	}
	return b.progressAt + b.bound
}

// GetProgressTime returns the date of the newest progress, or 0 if there was none.
func (b *Breaker) GetProgressTime() monotime.Time { return b.progressAt }

// GetProgressAge returns the age of the newest progress. It is at least monotime.Origin if there was none.
func (b *Breaker) GetProgressAge(now monotime.Time) time.Duration { return now - b.progressAt }
