// Package startup holds the wait for all peers with which a producer begins, and begins again after a long pause.
// Meanwhile it neither leads nor promises, because the others may have gone on without it.
package startup

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
)

// Wait is that wait of one process.
type Wait struct {
	peers    *tracker.Tracker
	timeouts *timing.Timeouts
	// startedAt is the start of the process, before the state was loaded.
	startedAt   monotime.Time
	listenUntil monotime.Time
	steppedAt   monotime.Time
	// resumedAt is the end of the last long pause. Statuses from before it say nothing about the present.
	resumedAt monotime.Time
	// isNewChain is set during the first such wait of a chain, after which the first block is timed.
	isNewChain bool
}

// New returns the wait of a process that has taken loadDuration, until now, to load its state.
func New(now monotime.Time, peers *tracker.Tracker, timeouts *timing.Timeouts, loadDuration time.Duration) Wait {
	return Wait{
		peers: peers, timeouts: timeouts, startedAt: now - loadDuration, steppedAt: now,
		listenUntil: now + max(timeouts.Interval-loadDuration, timeouts.MinListenDuration),
	}
}

// GetStartTime returns when the process started.
func (w *Wait) GetStartTime() monotime.Time { return w.startedAt }

// GetEndTime returns when the wait ends, unless all peers answer before.
func (w *Wait) GetEndTime() monotime.Time { return w.listenUntil }

// GetStepTime returns the last argument of RecordStep.
func (w *Wait) GetStepTime() monotime.Time { return w.steppedAt }

// IsListening reports whether the wait lasts.
func (w *Wait) IsListening(now monotime.Time) bool { return now < w.listenUntil }

// IsNewChain reports whether this is the first wait of a chain that has no entry.
func (w *Wait) IsNewChain() bool { return w.isNewChain }

// BeginNewChain extends the wait to NewChainListenDuration.
func (w *Wait) BeginNewChain(now monotime.Time) {
	w.isNewChain = true
	w.listenUntil = now + w.timeouts.NewChainListenDuration
}

// UpdateNewChain ends the first wait of a chain. hasEntry says that the chain has begun without this producer.
func (w *Wait) UpdateNewChain(now monotime.Time, hasEntry bool) {
	if hasEntry {
		w.listenUntil = min(w.listenUntil, now+w.timeouts.MinListenDuration)
	}
	w.isNewChain = !hasEntry && w.IsListening(now)
}

// RecordStep returns the time since the last step, and whether that was so long that the wait begins again.
// It ends the wait once all peers have answered since the last such pause.
func (w *Wait) RecordStep(now monotime.Time) (elapsed time.Duration, isResumed bool) {
	elapsed = now - w.steppedAt
	w.steppedAt = now
	isResumed = elapsed > w.timeouts.Interval
	if isResumed {
		w.resumedAt = now
		w.listenUntil = max(w.listenUntil, now+w.timeouts.MaxSealLateness)
	}
	if w.IsListening(now) && w.peers.HasAll(w.hasAnsweredSinceResume) {
		w.listenUntil = now
	}
	return elapsed, isResumed
}

func (w *Wait) hasAnsweredSinceResume(p *tracker.Peer) bool {
	return p.HasAnswered() && monotime.Time(p.Status.EchoClock) >= w.resumedAt
}

// IsFirstSealLate reports whether a slow load has left no time for the timeouts of an election, and no quorum has sent
// a status.
func (w *Wait) IsFirstSealLate(now monotime.Time) bool {
	hasStatus := func(p *tracker.Peer) bool { return p.Status != nil }
	return now-w.startedAt >= w.timeouts.MaxFirstSealDelay && !w.peers.HasQuorum(hasStatus)
}
