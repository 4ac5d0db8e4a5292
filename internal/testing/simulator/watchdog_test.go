package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// No disk completes a write, so the producers hear each other and never open an epoch. Only the watchdog seals.
func TestWatchdogSealsWhileAnElectionHangs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
		heal, start := s.applyToEach(s.producers, (*node).hangDisk), s.findLeader().stop()
		s.advance(4 * time.Second)
		heal()
		start()
		s.end()
	}
}

// Each case leaves a follower one route for the proofs of the leader's seals.
func TestProofsReachAFollowerByEveryRoute(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(s scenario, leader, follower *node){
		"through the other peer": func(s scenario, leader, follower *node) {
			s.applyToEach(s.gateways, (*node).stop)
			s.cut(leader.toSet(), follower.toSet(), false)
		},
		"through the log": func(s scenario, _, follower *node) { s.cut(follower.toSet(), s.producers, false) },
		"over links of 200 ms": func(s scenario, _, _ *node) {
			s.applyToEach(s.gateways, (*node).stop)
			s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: 200 * millisecond})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 1000, 50*millisecond })
			leader, follower, _ := s.listByRole()
			begin(s, leader, follower)
			s.advance(4 * time.Second)
			soloOpenCount := s.history.soloOpenCount
			if s.advance(12 * time.Second); s.history.soloOpenCount > soloOpenCount {
				t.Errorf("%d solo epochs began", s.history.soloOpenCount-soloOpenCount)
			}
		})
	}
}

// The leader's clock misses its pause, so it takes its last seal for more recent than it is.
func TestSuspendedLeaderCannotPostponeTheDeadline(t *testing.T) {
	t.Parallel()
	for seed, duration := range listMilliseconds(140, 400, 700) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 1000, 50*millisecond })
		leader, _, third := s.listByRole()
		start := third.stop()
		s.advanceToSeal(50 * millisecond)
		resume := leader.suspend()
		s.advance(duration)
		resume()
		s.advance(3 * time.Second)
		start()
		s.end()
	}
}

// The survivor gets 40 blocks of 60,000 payments at once, and its peers stop. Executing them takes 1.4 s.
func TestSurvivorSealsWhileItExecutesALongChain(t *testing.T) {
	t.Parallel()
	runLongChainTakeover(t, 40*time.Second).requireNoViolation()
}

// The survivor's own blocks are the only new ones until it has executed the chain.
func TestSurvivorServesItsBlocksWhileItExecutesALongerChain(t *testing.T) {
	t.Parallel()
	runLongChainTakeover(t, 70*time.Second).requireNoViolation()
}

func TestKnownIssueViewsStandStillWhileALongChainIsExecuted(t *testing.T) {
	t.Parallel()
	s := runLongChainTakeover(t, 130*time.Second)
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(0, "no view has had a new block") })
}

func runLongChainTakeover(t *testing.T, pauseDuration time.Duration) scenario {
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.allowsVoids, parameters.turnLength, parameters.paymentPeriod = true, 1000, 50*millisecond
		parameters.setPaymentRate(loadedPaymentRate)
	})
	sealer, survivor, third := s.listByRole()
	s.applyToEach(s.gateways|third.toSet(), (*node).stop)
	s.clients.avoided = (s.producers | s.gateways) &^ sealer.toSet()
	resume := survivor.pause()
	s.advance(pauseDuration)
	resume()
	s.advance(5 * millisecond)
	sealer.stop()
	height := s.history.sealedHeight
	for deadline := s.now + 4*time.Second; s.violation == nil && s.history.sealedHeight == height; s.runFor(millisecond) {
		// The watchdog's greatest timeout leaves this much of promisedSealGap for one step.
		const maxStepDuration = 50 * millisecond
		if duration := survivor.linkProcess.busyUntil - s.now; duration > maxStepDuration {
			s.fail(CheckCadence, "a step of %s takes %s, expected at most %s", survivor, duration, maxStepDuration)
		}
		if s.now >= deadline {
			s.fail(CheckProgress, "%s has not extended the whole chain", survivor)
		}
	}
	return s
}

// Each result is a large message, and the survivor's statuses wait behind it.
func TestProducersThatCopyASoloChainDoNotGoSolo(t *testing.T) {
	t.Parallel()
	for seed, delay := range listMilliseconds(300, 600) {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, uint64(seed), func(parameters *settings) {
				parameters.allowsVoids, parameters.paymentPeriod = true, 50*millisecond
				parameters.setPaymentRate(loadedPaymentRate)
			})
			survivor := s.findFollower()
			peers := s.producers &^ survivor.toSet()
			s.applyToEach(s.gateways, (*node).stop)
			start := s.applyToEach(peers, (*node).stop)
			s.advance(20 * time.Second)
			seal := survivor.getSealedHead()
			s.addLinkFault("slow results", linkFault{from: survivor.toSet(), to: peers, delay: delay, matches: func(message wire.Message) bool {
				_, isResult := message.(*wire.FetchResult)
				return isResult
			}})
			start()
			s.waitUntil("the solo chain is final", 15*time.Second, func() bool {
				for n := range s.iterate(peers) {
					if n.getProducerStatus().Role == rotation.RoleSolo {
						t.Fatalf("%s went solo at %s", n, s.now)
					}
				}
				return s.history.getFinalHeight() >= seal.Block
			})
			s.requireFinal(seal)
		})
	}
}

// Every step of the sole producer follows a pause.
func TestStarvedProducerSeals(t *testing.T) {
	t.Parallel()
	for seed, pauseDuration := range listMilliseconds(300, 1100) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.allowsVoids, parameters.paymentPeriod = true, 50*millisecond })
		survivor := s.findFollower()
		s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
		for range 12 {
			resume := survivor.pause()
			s.advance(pauseDuration)
			resume()
			if gap, limit := s.now-s.history.sealedAt, promisedSealGap+2*pauseDuration; gap > limit {
				t.Fatalf("no seal for %s with pauses of %s, expected at most %s", gap, pauseDuration, limit)
			}
		}
	}
}

// No peer hears the follower, so it gets no proof and seals a height early. It then misses the leader's seal of that height.
func TestFollowerSealPassesItsPublishedHeight(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.maxSealGap, parameters.turnLength, parameters.paymentPeriod = singleLossSealGap, 1000, 50*millisecond
	})
	leader, follower, _ := s.listByRole()
	s.applyToEach(s.gateways, (*node).stop)
	s.addLinkFault("one-way cut", linkFault{from: follower.toSet(), to: s.producers &^ follower.toSet(), lossPercent: 100})
	s.waitUntil("the follower seals", 2*time.Second, func() bool { return s.history.soloOpenCount > 0 })
	s.waitUntil("the follower seals early in a block", 10*time.Second, func() bool {
		h := &s.history
		return h.sealedHeight > h.getFinalHeight() && s.now-h.finalAt[h.getFinalHeight()] < 450*millisecond
	})
	s.advance(400 * millisecond)
	s.addLinkFault("link closed", linkFault{from: leader.toSet(), to: follower.toSet(), lossPercent: 100})
	s.advance(3 * time.Second)
}
