package simulator

import (
	"fmt"
	"testing"
	"time"
)

// runSurvivorAfterPause pauses a follower from pauseOffset to resumeOffset after a seal, and stops its peers 200 ms
// before it resumes. Only the log can supply the entries of the pause, with logDelay in each direction.
func runSurvivorAfterPause(t *testing.T, seed uint64, pauseOffset, resumeOffset, logDelay time.Duration) {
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
	s.end()
}

func TestSurvivorReadsTheLogAfterAShortPause(t *testing.T) {
	t.Parallel()
	for seed, resumeOffset := range listMilliseconds(700, 950, 1100, 1280) {
		for _, logDelay := range listMilliseconds(0, 20, 60) {
			t.Run(fmt.Sprintf("resume at %s, log delay of %s", resumeOffset, logDelay), func(t *testing.T) {
				t.Parallel()
				runSurvivorAfterPause(t, uint64(seed), 300*millisecond, resumeOffset, logDelay)
			})
		}
	}
}
