package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// listInstants returns offsets from a seal: the whole block in steps of 50 ms, and the seal itself in steps of 0.5 ms.
func listInstants() (offsets []time.Duration) {
	step := 1
	if testing.Short() {
		step = 5
	}
	for offset := -475 * millisecond; offset < 500*millisecond; offset += time.Duration(step) * 50 * millisecond {
		offsets = append(offsets, offset)
	}
	for offset := -2 * millisecond; offset < 8*millisecond; offset += time.Duration(step) * millisecond / 2 {
		offsets = append(offsets, offset)
	}
	return offsets
}

func TestLeaderLost(t *testing.T) {
	t.Parallel()
	losses := map[string]func(leader *node) func(){
		"killed":         (*node).stop,
		"paused":         (*node).pause,
		"cut from peers": func(n *node) func() { return n.cluster.cut(n.toSet(), n.cluster.producers, true) },
		"cut from all":   func(n *node) func() { return n.cluster.cut(n.toSet(), n.cluster.producers|n.cluster.gateways, true) },
	}
	for name, begin := range losses {
		for _, turnLength := range []uint64{1, 4} {
			t.Run(fmt.Sprintf("%s, turn of %d", name, turnLength), func(t *testing.T) {
				t.Parallel()
				figures := newWorst(t)
				for seed, offset := range listInstants() {
					s := newScenario(t, uint64(seed), func(parameters *settings) {
						parameters.maxSealGap, parameters.turnLength = singleLossSealGap, turnLength
					})
					isLogDown, healLog := seed%3 == 2, func() {}
					if isLogDown {
						healLog = s.freeze(s.gateways)
					}
					leader := s.findLeader()
					s.advanceToSeal(offset)
					if current := s.cluster.findLeader(); current != nil {
						leader = current
					}
					heal := begin(leader)
					s.clients.avoided = leader.toSet()
					if !isLogDown {
						// Payments in flight can still be preconfirmed just after the fault.
						s.advance(20 * millisecond)
						figures.record("preconfirmations back", 20*millisecond+s.waitForPreconfirmation(380*millisecond))
					}
					height := s.history.getFinalHeight()
					s.waitUntil("the others finalize two blocks", 2300*millisecond, func() bool { return s.history.getFinalHeight() >= height+2 })
					heal()
					healLog()
					s.end()
					figures.record("seal gap", s.history.worstSealGap)
					for number := 2; number < len(s.history.finalAt); number++ {
						figures.record("final gap", s.history.finalAt[number]-s.history.finalAt[number-1])
					}
				}
				if figures["final gap"] > singleLossSealGap {
					t.Errorf("the worst gap between final blocks is %s, expected at most %s", figures["final gap"], singleLossSealGap)
				}
			})
		}
	}
}

// TestDegradedQuorum covers the faults under which a quorum exists, but is slow or indirect.
func TestDegradedQuorum(t *testing.T) {
	t.Parallel()
	faults := map[string]func(s scenario) func(){
		"one link cut": func(s scenario) func() { return s.cut(s.findLeader().toSet(), s.findFollower().toSet(), true) },
		"one direction cut": func(s scenario) func() {
			return s.addLinkFault("cut", linkFault{from: s.findLeader().toSet(), to: s.findFollower().toSet(), isWithholding: true})
		},
		"the leader cannot receive": func(s scenario) func() {
			return s.addLinkFault("cut", linkFault{from: s.producers, to: s.findLeader().toSet(), isWithholding: true})
		},
		"the leader cannot send": func(s scenario) func() {
			return s.addLinkFault("cut", linkFault{from: s.findLeader().toSet(), to: s.producers, isWithholding: true})
		},
		"200 ms round trips": func(s scenario) func() {
			return s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: 100 * millisecond})
		},
		"30% loss": func(s scenario) func() {
			return s.addLinkFault("loss", linkFault{from: s.producers, to: s.producers, lossPercent: 30})
		},
		"400 ms fsync at the leader": func(s scenario) func() { return s.findLeader().slowDisk(400 * millisecond) },
		"400 ms fsync everywhere": func(s scenario) func() {
			return s.applyToEach(s.producers, func(n *node) func() { return n.slowDisk(400 * millisecond) })
		},
		"the leader's disk hangs": func(s scenario) func() { return s.findLeader().hangDisk() },
		"both followers' disks are slow": func(s scenario) func() {
			return s.applyToEach(s.producers&^s.findLeader().toSet(), func(n *node) func() { return n.slowDisk(400 * millisecond) })
		},
	}
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed := range uint64(8) {
				s := newScenario(t, seed, func(parameters *settings) {
					parameters.turnLength, parameters.paymentPeriod = 1+seed%2*3, 10*millisecond
				})
				s.advance(time.Duration(seed) * 125 * millisecond)
				heal := begin(s)
				s.advance(3 * time.Second)
				const blockCount = 16
				height, openCount, soloOpenCount := s.history.getFinalHeight(), s.history.openCount, s.history.soloOpenCount
				s.advance(blockCount * time.Second)
				h := &s.history
				// A handover opens one epoch per turn.
				if h.getFinalHeight() < height+blockCount-1 || h.openCount-openCount > blockCount/int(s.turnLength)+2 || h.soloOpenCount > soloOpenCount {
					t.Errorf("seed %d: %d final blocks, %d quorum epochs and %d solo epochs in %d s",
						seed, h.getFinalHeight()-height, h.openCount-openCount, h.soloOpenCount-soloOpenCount, blockCount)
				}
				heal()
				s.end()
				figures.record("seal gap", h.worstSealGap)
			}
		})
	}
}

// The burst is still in the leader's queue, or on its way to the peers, at the seal and at the loss of the leader.
func TestBurstAtTheEndOfABlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.maxSealGap, parameters.turnLength = singleLossSealGap, 1+seed%2*3
		})
		leader := s.findLeader()
		s.advanceToSeal(-time.Duration(1+seed%4*6) * millisecond)
		burst := s.submitLargeBurst(s.drawNode(s.gateways), 4)
		for range 500 {
			burst = append(burst, s.newTransfer(drawElement(s.random, s.clients.wallets...), 0))
		}
		s.submit(s.drawNode(s.gateways), chainview.GoalConfirmed, 5*time.Second, burst[4:]...)
		s.advance(time.Duration(seed) * millisecond)
		heal := []func(*node) func(){(*node).stop, (*node).pause, s.isolate}[seed%3](leader)
		s.advance(2 * time.Second)
		heal()
		if s.end(); slices.ContainsFunc(burst, func(p *payment) bool { return !p.isFinal() }) {
			t.Errorf("seed %d: a payment of the burst is not final", seed)
		}
	}
}

// The candidate has promised its own epoch, so the old leader, which was only paused, has no quorum either.
func TestCandidateDoesNotWaitForAVoterWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for _, pauseDuration := range listMilliseconds(180, 260) {
		for followerOffset := range 2 {
			s := newScenario(t, 1, func(parameters *settings) {
				parameters.fsyncDuration = 10 * millisecond
				parameters.paymentPeriod = 20 * millisecond
			})
			leader := s.findLeader()
			s.runAfter(pauseDuration, leader.pause())
			s.advance(100 * millisecond)
			heal := s.nodes[(leader.index+1+followerOffset)%3].hangDisk()
			s.advance(100 * millisecond)
			figures.record("pause", s.waitForPreconfirmation(600*millisecond))
			heal()
			s.end()
		}
	}
}
