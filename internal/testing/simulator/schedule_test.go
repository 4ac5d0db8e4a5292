package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A slow link goes on delivering the statuses of a leader that has stopped.
func TestLateStatusesDoNotPostponeTheDeadline(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(240, 600, 2000) {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed := range uint64(10) {
				s := newScenario(t, seed, func(parameters *settings) {
					parameters.allowsVoids, parameters.turnLength, parameters.paymentPeriod = true, 1000, 50*millisecond
				})
				survivor := s.findFollower()
				heal := s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.producers, isTwoWay: true, delay: delay})
				s.advance(10*time.Second + time.Duration(seed)*100*millisecond)
				start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
				s.advance(3 * time.Second)
				heal()
				start()
				s.end()
				figures.record("seal gap", s.history.worstSealGap)
			}
		})
	}
}

// The deadline rests on the earliest time at which the leader can have sealed, which must leave room for long links.
func TestLongLinksCauseNoSoloSeal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
		heal := s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: 200 * millisecond})
		s.advance(4 * time.Second)
		soloOpenCount := s.history.soloOpenCount
		if s.advance(12 * time.Second); s.history.soloOpenCount > soloOpenCount {
			t.Errorf("seed %d: %d solo epochs began", seed, s.history.soloOpenCount-soloOpenCount)
		}
		heal()
		s.end()
	}
}

// Restarted producers date their last seal by heartbeats that a cut withheld, and their chain replaces the survivor's.
func TestRivalSealDoesNotPostponeTheSchedule(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, seed, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
			leader, survivor, third := s.listByRole()
			s.advanceToSeal(-300 * millisecond)
			healSurvivor := s.isolate(survivor)
			s.advanceToSeal(-5 * millisecond)
			healLog := s.cut(leader.toSet(), s.gateways, true)
			s.advance(30 * millisecond)
			start := s.applyToEach(leader.toSet()|third.toSet(), (*node).stop)
			s.advance(600*millisecond + time.Duration(seed)*20*millisecond)
			healLog()
			healSurvivor()
			start()
			s.advance(2 * time.Second)
			s.end()
		})
	}
}

// Long steps of a loaded leader look like pauses. Only the first may cost a takeover.
func TestLongStepsCauseNoDuel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 1000, 50*millisecond })
		takeoverCount := 0
		for range 6 {
			leader := s.findLeader()
			resume := leader.pause()
			s.advance(230 * millisecond)
			if s.cluster.findLeader() != nil {
				takeoverCount++
			}
			resume()
			s.advance(200 * millisecond)
		}
		if s.end(); takeoverCount > 1 {
			t.Errorf("seed %d: %d of 6 pauses caused a takeover", seed, takeoverCount)
		}
	}
}

// Both followers pass the deadline. The second has the first one's solo seal by then, and must not open epoch after epoch.
func TestOverdueLeaderCausesNoElectionLoop(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.allowsVoids, parameters.turnLength, parameters.paymentPeriod = true, 1000, 50*millisecond
		})
		leader, second, third := s.listByRole()
		healFirst := s.addLinkFault("delay", linkFault{from: leader.toSet(), to: second.toSet(), isTwoWay: true, delay: 240 * millisecond})
		healSecond := s.addLinkFault("delay", linkFault{from: leader.toSet(), to: third.toSet(), isTwoWay: true, delay: time.Duration(215+2*seed) * millisecond})
		s.advance(8 * time.Second)
		healFirst()
		healSecond()
		s.end()
	}
}

// The peers return with preconfirmed batches that the survivor's one solo block lacks, so that height is sealed again.
func TestSealingAHeightAgainDoesNotPostponeTheNext(t *testing.T) {
	t.Parallel()
	for _, outage := range listMilliseconds(100, 400, 700) {
		s := newScenario(t, 1, nil)
		healLog := s.cut(s.findFollower().toSet(), s.gateways, false)
		survivor, lacked, start := s.strandSurvivor(s.gateways)
		s.waitUntil("the survivor seals", time.Second, func() bool { return survivor.getSealedHead().Block == lacked.Block })
		shownAt := s.now
		s.advance(outage)
		start()
		s.waitUntil("the next height is shown", shownAt+1100*millisecond-s.now, func() bool { return survivor.getSealedHead().Block > lacked.Block })
		if len(s.history.seals[lacked.Block]) != 2 {
			t.Errorf("outage of %s: block %d has %d seals, expected 2", outage, lacked.Block, len(s.history.seals[lacked.Block]))
		}
		healLog()
		s.end()
	}
}

// Only the client links of the survivor work, so its sealer hears of final blocks only from its embedded gateway, and
// downloads them.
func TestSealerHearsOfFinalBlocksFromItsEmbeddedGateway(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
	survivor := s.findFollower()
	peers := s.producers &^ survivor.toSet()
	s.applyToEach(s.gateways, (*node).stop)
	s.addLinkFault("peer messages lost", linkFault{from: peers, to: survivor.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
		switch message.(type) {
		case *wire.PeerStatus, *wire.Append, *wire.Heartbeat:
			return true
		}
		return false
	}})
	s.advance(3 * time.Second)
	height := survivor.follower.getFinalHeight()
	if height != s.history.getFinalHeight() {
		t.Fatalf("the embedded gateway is at block %d, expected %d", height, s.history.getFinalHeight())
	}
	s.applyToEach(peers, (*node).stop)
	s.waitUntil("the survivor shows the next block", time.Second, func() bool { return survivor.getSealedHead().Block > height })
}

// A producer that starts in isolation knows no schedule, and shows the open block's height before the quorum seals it.
func TestLeaderTimesTheNextSealFromAnEarlySoloSeal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength, parameters.loadDuration = 1+seed%2*999, time.Second })
		s.advanceToSeal(20 * millisecond)
		early, finalHeight := s.findFollower(), s.history.getFinalHeight()
		heal := s.isolate(early)
		early.stop()()
		s.waitUntil("the isolated producer shows a seal", 800*millisecond, func() bool { return s.history.sealedHeight > finalHeight })
		heal()
		s.waitUntil("the next height is final", 1100*millisecond, func() bool { return s.history.getFinalHeight() > finalHeight+1 })
		s.end()
	}
}

// The followers would find every seal of that producer overdue, and show heights of their own ahead of it.
func TestProducerWithSlowLinksGetsNoTurn(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(450, 600, 750, 900) {
		for seed := range uint64(4) {
			s := newScenario(t, seed, func(parameters *settings) {
				parameters.maxSealGap, parameters.turnLength, parameters.paymentPeriod = singleLossSealGap, 4, 50*millisecond
			})
			_, _, slow := s.listByRole()
			heal := s.addLinkFault("delay", linkFault{from: s.producers, to: slow.toSet(), isTwoWay: seed%2 == 0, delay: delay})
			height := s.history.getFinalHeight()
			s.advance(14 * time.Second)
			if duration := s.history.finalAt[height+12] - s.history.finalAt[height]; (duration - 12*time.Second).Abs() > 50*millisecond {
				t.Errorf("delay of %s, seed %d: 12 blocks took %s", delay, seed, duration)
			}
			for _, block := range s.history.blocks[height+1:] {
				if block.SealEntry().Producer == uint8(slow.id.Index) {
					t.Errorf("delay of %s, seed %d: %s sealed block %d", delay, seed, slow, block.Number())
				}
			}
			heal()
			s.end()
		}
	}
}

// A follower that starts behind a slow link never sees the leader's statuses arrive sooner, so they pass for recent.
func TestDelayedStatusesOfADeadLeaderDelayNoTakeover(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, second, _ := s.listByRole()
	startSecond := second.stop()
	heal := s.addLinkFault("delay", linkFault{from: leader.toSet(), to: second.toSet(), delay: 2 * time.Second})
	s.advance(100 * millisecond)
	startSecond()
	s.advance(5 * time.Second)
	s.advanceToSeal(500 * millisecond)
	height, startLeader := s.history.getFinalHeight(), leader.stop()
	if s.advance(time.Second); s.history.getFinalHeight() == height {
		t.Errorf("no block after %d became final within 1 s of the leader's loss", height)
	}
	heal()
	startLeader()
	s.end()
}

// Only the gateways reach the solo producer again, so no peer dates the final block that replaces its chain.
func TestShownSoloSealTimesTheNextAfterItsReplacement(t *testing.T) {
	t.Parallel()
	for seed, offset := range listMilliseconds(50, 150, 250, 350) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = singleLossSealGap, 1000 })
		solo := s.findFollower().toSet()
		healPeers, healGateways := s.cut(solo, s.producers, false), s.cut(solo, s.gateways, false)
		s.advance(3 * time.Second)
		s.advanceToSeal(offset)
		height := s.history.sealedHeight
		healGateways()
		if s.advance(900*millisecond - offset); s.history.sealedHeight != height {
			t.Errorf("heal %s after the seal of block %d: block %d was shown within 900 ms of it", offset, height, s.history.sealedHeight)
		}
		healPeers()
		s.end()
	}
}

func TestProducerWithASlowLinkLeadsIfNoOtherCan(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		begin           func(s scenario, leader, slow, fast *node)
		isSlowSuccessor bool
	}{
		"the leader resigns":               {func(_ scenario, leader, _, _ *node) { leader.resign() }, false},
		"the fast peer has resigned too":   {func(s scenario, leader, _, fast *node) { fast.resign(); s.advance(20 * millisecond); leader.resign() }, true},
		"the gateways reach only the slow": {func(s scenario, _, slow, _ *node) { s.cut(s.gateways, s.producers&^slow.toSet(), false) }, true},
		"both links are slow at the turn's end": {func(s scenario, leader, _, fast *node) {
			s.addLinkFault("delay", linkFault{from: leader.toSet(), to: fast.toSet(), isTwoWay: true, delay: 190 * millisecond})
			s.advance(3 * time.Second)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 8, 20*millisecond })
			leader, slow, fast := s.listByRole()
			s.addLinkFault("delay", linkFault{from: leader.toSet(), to: slow.toSet(), isTwoWay: true, delay: 190 * millisecond})
			s.advance(2 * time.Second)
			test.begin(s, leader, slow, fast)
			s.waitUntil("another producer leads", 1500*millisecond, func() bool { return s.cluster.findLeader() != nil && s.cluster.findLeader() != leader })
			if successor := s.cluster.findLeader(); (successor == slow) != test.isSlowSuccessor {
				t.Errorf("%s leads, and %s has the slow link", successor, slow)
			}
		})
	}
}

// A short silence of its peers has raised the survivor's timeouts, and they stop just before the seal.
func TestSurvivorSealsBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
		survivor := s.findFollower()
		peers := s.producers &^ survivor.toSet()
		heal := s.addLinkFault("one-way cut", linkFault{from: peers, to: survivor.toSet(), lossPercent: 100})
		s.advance(230 * millisecond)
		heal()
		s.advance(time.Second)
		s.advanceToSeal(-20 * millisecond)
		height, start := s.history.sealedHeight, s.applyToEach(peers, (*node).stop)
		// The seal is written 250 ms late, and a probe then finds it. The first deadline is 100 ms later.
		s.waitUntil("the survivor shows the next block", 320*millisecond, func() bool { return s.history.sealedHeight > height })
		start()
		s.end()
	}
}

func TestWallClockStep(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		s := newScenario(t, 1, limitToLogFaults)
		leader := s.findLeader()
		leader.wallClockOffset = step
		steppedAt := s.now
		s.advance(time.Second)
		s.maxSealGap = singleLossSealGap
		start := leader.stop()
		s.advance(3 * time.Second)
		start()
		s.end()
		isStepUsed := false
		for _, block := range s.history.blocks[2:] {
			first, timestamp := s.history.entries[block.Entries[0].Hash], block.SealEntry().Seal().Header.Time
			isStepUsed = isStepUsed || first.writtenAt > steppedAt && uint16(first.Producer) == leader.id.Index
			if lead := time.Duration(timestamp)*time.Second - simulatedEpoch - first.writtenAt; lead.Abs() > time.Second {
				t.Errorf("block %d is dated %s ahead after a step of %s", block.Number(), lead, step)
			}
		}
		if !isStepUsed {
			t.Errorf("the leader dated no block after a step of %s", step)
		}
	}
}
