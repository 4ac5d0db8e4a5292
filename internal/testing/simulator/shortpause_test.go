package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// runSurvivorAfterPause pauses a follower from pauseOffset to resumeOffset after a seal, and stops its peers 200 ms
// before it resumes. Only the log can supply the entries of the pause, with logDelay in each direction.
func runSurvivorAfterPause(t *testing.T, seed uint64, pauseOffset, resumeOffset, logDelay time.Duration) scenario {
	s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength = 1000 })
	survivor := s.findFollower()
	peers := s.producers &^ survivor.toSet()
	s.clients.avoided = survivor.toSet()
	s.advanceToSeal(pauseOffset)
	resume := survivor.pause()
	healCut := s.cut(survivor.toSet(), s.producers|s.gateways, false)
	s.advance(resumeOffset - pauseOffset - 200*millisecond)
	start := s.applyToEach(peers, (*node).stop)
	s.clients.avoided = peers
	s.advance(200 * millisecond)
	healCut()
	fault := linkFault{from: survivor.toSet(), to: s.gateways, isTwoWay: true, delay: logDelay}
	healDelay := s.addLinkFault("delay", fault)
	resume()
	s.advance(2500 * millisecond)
	healDelay()
	start()
	s.finish()
	return s
}

func TestSurvivorReadsTheLogAfterAShortPause(t *testing.T) {
	t.Parallel()
	s := runSurvivorAfterPause(t, 1, 300*millisecond, 1100*millisecond, 0)
	knownbug.ExpectFailure(t, "promise-73", func() error { return s.getExpectedViolation(CheckPosition) })
}
