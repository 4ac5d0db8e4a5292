package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
)

// startup is the wait for all peers with which a producer begins, and begins again after a long pause. Meanwhile it
// neither leads nor promises, because the others may have gone on without it.
type startup struct {
	timeouts *timing.Timeouts
	// startedAt is the start of the process, before the state was loaded.
	startedAt   monotime.Time
	listenUntil monotime.Time
	// resumedAt is the end of the last long pause. Statuses from before it say nothing about the present.
	resumedAt monotime.Time
	// isNewChain is set during the first such wait of a chain, after which the first block is timed.
	isNewChain bool
	// hadRecoveryFlag is the recovery flag as it was loaded.
	hadRecoveryFlag bool
}

func newStartup(now monotime.Time, timeouts *timing.Timeouts, loadDuration time.Duration, isFlagged bool) startup {
	return startup{
		timeouts: timeouts, startedAt: now - loadDuration, hadRecoveryFlag: isFlagged,
		listenUntil: now + max(timeouts.Interval-loadDuration, timeouts.MinListenDuration),
	}
}

func (s *startup) isListening(now monotime.Time) bool { return now < s.listenUntil }

// stopListening records that all peers have answered since resumedAt.
func (s *startup) stopListening(now monotime.Time) { s.listenUntil = min(s.listenUntil, now) }

func (s *startup) beginNewChain(now monotime.Time) {
	s.isNewChain = true
	s.listenUntil = now + s.timeouts.NewChainListenDuration
}

// updateNewChain ends the first wait of a chain. hasEntry says that the chain has begun without this producer.
func (s *startup) updateNewChain(now monotime.Time, hasEntry bool) {
	if hasEntry {
		s.listenUntil = min(s.listenUntil, now+s.timeouts.MinListenDuration)
	}
	s.isNewChain = !hasEntry && s.isListening(now)
}

func (s *startup) resume(now monotime.Time) {
	s.resumedAt = now
	s.listenUntil = max(s.listenUntil, now+s.timeouts.MaxSealLateness)
}
