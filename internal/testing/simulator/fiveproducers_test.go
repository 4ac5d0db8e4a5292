package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSeedRange stops at the first violation.
func runSeedRange(t *testing.T, firstSeed uint64, seedCount int) *Summary {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	if testing.Short() {
		seedCount = max(1, seedCount/20)
	}
	return runSeedsUntilViolation(t, firstSeed, seedCount)
}

func TestRandomSeedsOfFiveProducers(t *testing.T) {
	const seedCount = 600
	summary := runSeedRange(t, FirstFiveProducerSeed, seedCount)
	if summary.SeedCount == seedCount && min(summary.SoloEpochs, summary.Voids, summary.Rejections, summary.Reads) == 0 {
		t.Errorf("the seeds left a part of the protocol unexercised: %+v", summary.Counts)
	}
}

func TestConfigurationChangesOfFiveProducers(t *testing.T) {
	t.Parallel()
	runSeedRange(t, FirstFiveProducerChangeSeed, 8)
}

func TestLossOfTheLeaderAndItsSuccessorVoidsNothingAndNeedsNoOperator(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for name, lose := range map[string]func(c *cluster, pair nodeSet) (heal func()){
		"killed": func(c *cluster, pair nodeSet) func() { return c.applyToEach(pair, (*node).stop) },
		"paused": func(c *cluster, pair nodeSet) func() { return c.applyToEach(pair, (*node).pause) },
		"cut":    func(c *cluster, pair nodeSet) func() { return c.partition(pair) },
		"wiped": func(c *cluster, pair nodeSet) func() {
			return c.applyToEach(pair, func(n *node) func() {
				n.wipe()
				n.voteNote = nil
				return n.start
			})
		},
	} {
		s := newScenario(t, 1, func(parameters *settings) {
			parameters.producerCount = 5
			parameters.maxSealGap = singleLossSealGap
		})
		leader := s.findLeader()
		heal := lose(s.cluster, leader.toSet()|s.nodes[(leader.index+1)%s.producerCount].toSet())
		figures.record(name, s.waitForPreconfirmation(500*millisecond))
		s.advance(2 * time.Second)
		heal()
		s.end()
	}
}

func TestFiveProducersRecoverFromALostMajority(t *testing.T) {
	t.Parallel()
	require.Positive(t, runSeedRange(t, FirstFiveProducerRecoverySeed, 12).Recoveries)
}

func TestTwoSlowProducersOfFiveBothLoseTheirTurns(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.producerCount = 5 })
	leader := s.findLeader()
	slow := leader.toSet() | s.nodes[(leader.index+1)%s.producerCount].toSet()
	heal := s.applyToEach(slow, func(n *node) func() { return n.slowDisk(80 * millisecond) })
	s.advance(time.Second)
	for range 2 * 5 * s.turnLength {
		s.advance(500 * millisecond)
		current := s.cluster.findLeader()
		require.False(t, current != nil && slow.contains(current), "%s leads with a slow disk", current)
	}
	heal()
	s.end()
}

// The gateways relay their probes through the follower with the lowest index, whether or not it could lead.
func TestLeaderThatNoGatewayHearsHandsOverAlthoughTheRelayCannotLead(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.producerCount = 5
		parameters.turnLength = 1000
	})
	leader, relay := s.findLeader(), s.nodes[0]
	if relay == leader {
		relay = s.nodes[1]
	}
	healDisk := relay.hangDisk()
	s.advance(time.Second)
	healLinks := s.addLinkFault("one-way cut", linkFault{from: leader.toSet(), to: s.gateways, isWithholding: true})
	s.advance(50 * millisecond)
	s.waitForPreconfirmation(450 * millisecond)
	healDisk()
	healLinks()
	s.end()
}
