package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isMarkingResults reports whether the API of n would add "stale": true to a result.
func isMarkingResults(n *node) bool {
	return !n.follower.machine.GetProofs().Evaluate(n.readClock()).HasQuorumProof()
}

func TestStaleMarkBeginsWithinTheFreshnessBound(t *testing.T) {
	t.Parallel()
	const freshnessBound = 250 * millisecond
	for _, offset := range listMilliseconds(0, 10, 35, 60, 85) {
		s := newQuietScenario(t)
		s.advance(offset)
		leader := s.findLeader()
		resume := s.applyToEach(s.producers&^leader.toSet(), (*node).pause)
		s.advance(freshnessBound)
		for n := range s.iterate(s.gateways | leader.toSet()) {
			require.True(t, isMarkingResults(n), "%s, offset %s", n, offset)
		}
		resume()
		s.endWithLoad()
	}
}

// A leader without a quorum answers barriers alone, so a null at /provisional needs the mark from the first one.
func TestStaleMarkCoversEveryBarrierWithoutAQuorum(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	leader, gateway := s.findLeader(), s.drawNode(s.gateways)
	resume := s.applyToEach(s.producers&^leader.toSet(), (*node).pause)
	pausedAt := gateway.readClock()
	s.waitUntil("a barrier of the leader alone", time.Second, func() bool {
		return gateway.follower.machine.GetProofs().ProvisionalBarrier > pausedAt
	})
	require.True(t, isMarkingResults(gateway))
	resume()
	s.endWithLoad()
}

func TestHealthyClusterMarksNoResultAsStale(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(0, 20) {
		for _, isIdle := range []bool{true, false} {
			s := newScenario(t, 1, allowVoids)
			s.clients.isStopped = isIdle
			s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: delay})
			s.advance(2 * time.Second)
			// This spans three handovers.
			for endAt := s.now + 12*time.Second; s.now < endAt; s.advance(millisecond) {
				for n := range s.iterate(s.gateways | s.producers) {
					freshness := n.follower.machine.GetProofs().Evaluate(n.readClock())
					if freshness.QuorumLapsed || delay == 0 && !freshness.Final {
						t.Fatalf("%s marks results at %s, with delay %s and isIdle %t", n, s.now, delay, isIdle)
					}
				}
			}
		}
	}
}
