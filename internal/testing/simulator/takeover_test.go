package simulator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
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

// getSealedHead returns the newest seal that the node's gateway shows.
func (n *node) getSealedHead() *chain.Entry { return n.follower.view.Sealed() }

// requireFinal checks that seal has become final unchanged.
func (s scenario) requireFinal(seal *chain.Entry) {
	s.t.Helper()
	if seal.Block > s.history.getFinalHeight() || s.history.blocks[seal.Block].SealEntry() != seal {
		s.t.Errorf("the solo seal %s did not become final", seal.Position())
	}
}

func TestTwoProducersLost(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 50 * millisecond, 150 * millisecond, 160 * millisecond, 300 * millisecond} {
		t.Run(fmt.Sprintf("%s apart", delay), func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed, offset := range listInstants() {
				s := newScenario(t, uint64(seed), nil)
				first := s.findLeader()
				s.advanceToSeal(offset)
				lose := []func(*node) func(){(*node).stop, (*node).pause}[seed%2]
				heals := []func(){lose(first)}
				s.advance(delay)
				second := s.cluster.findLeader()
				if second == nil {
					second = s.drawNode(s.producers &^ first.toSet())
				}
				heals = append(heals, lose(second))
				survivor := s.drawNode(s.producers &^ first.toSet() &^ second.toSet())
				s.advance(3500 * millisecond)
				seal := survivor.getSealedHead()
				if !seal.Solo {
					t.Fatalf("seed %d: the survivor shows %s, expected a solo seal", seed, seal.Position())
				}
				heals[seed/2%2]()
				s.advance(time.Duration(seed%3) * 700 * millisecond)
				heals[1-seed/2%2]()
				s.end()
				s.requireFinal(seal)
				figures.record("seal gap", s.history.worstSealGap)
			}
		})
	}
}

func TestSoloBlocksBecomeFinalAfterMinutes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 50 * millisecond })
	survivor := s.findFollower()
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(3 * time.Minute)
	seal := survivor.getSealedHead()
	start()
	t.Logf("block %d is final after %s", seal.Block, s.waitUntil("finality resumes", 2*time.Second, func() bool { return s.history.getFinalHeight() >= seal.Block }))
	s.end()
	s.requireFinal(seal)
}

// strandSurvivor kills two producers while the third lacks preconfirmed batches, and returns the last of those.
func (s scenario) strandSurvivor(survivorCut nodeSet) (survivor *node, lacked *entryRecord, start func()) {
	survivor = s.findFollower()
	heal := s.cut(survivor.toSet(), s.producers|survivorCut, false)
	s.advance(100 * millisecond)
	start = s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	heal()
	s.clients.avoided = s.producers &^ survivor.toSet()
	lacked = s.history.certified[len(s.history.certified)-1]
	if lacked.durableOn.contains(survivor) {
		s.t.Fatalf("%s holds %s", survivor, lacked.Position())
	}
	return survivor, lacked, start
}

func TestSurvivorHonorsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, nil)
		_, _, start := s.strandSurvivor(s.gateways)
		// Only the brokers hold the batches now.
		s.applyToEach(s.gateways, (*node).stop)()
		s.advance(3 * time.Second)
		start()
		s.end()
	}
}

// The checks of every run require that clients see the seals on time, and that no payment is accepted before it is on disk.
func TestSoloProducerWithAHungDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, nil)
		s.advance(time.Duration(seed) * 125 * millisecond)
		survivor := s.findFollower()
		start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
		s.advance(time.Duration(seed%2) * 2 * time.Second)
		heal, height := survivor.hangDisk(), survivor.getSealedHead().Block
		s.advance(5 * time.Second)
		if shown := survivor.getSealedHead().Block; shown < height+4 {
			t.Errorf("seed %d: the survivor shows block %d, 5 s after block %d", seed, shown, height)
		}
		heal()
		start()
		s.end()
	}
}

func TestBothFollowersLostAtAHandover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength = 1 })
		leader := s.findLeader()
		s.advanceToSeal(-10 * millisecond)
		start := s.applyToEach(s.producers&^leader.toSet(), (*node).stop)
		s.waitUntil("the leader hands over", 20*millisecond, func() bool { return leader.getProducerStatus().Role == rotation.RoleFollower })
		s.waitUntil("its seal is shown", 350*millisecond, func() bool { return leader.follower.view.SealedLength > 0 })
		start()
		s.end()
	}
}

// The survivor is two blocks behind, so the mark of its open does not cover the newest preconfirmations.
func TestSurvivorThatIsBehindMarksEveryBlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newScenario(t, seed, allowVoids)
		survivor := s.findFollower()
		resume := survivor.pause()
		heal := s.cut(survivor.toSet(), s.producers|s.gateways, false)
		s.advance(2 * time.Second)
		start, lostAt := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop), s.now
		lacked := s.history.certified[len(s.history.certified)-1]
		resume()
		s.waitUntil("the survivor seals the preconfirmed block", lostAt+voidTimeout-s.now, func() bool { return survivor.getSealedHead().Block >= lacked.Block })
		entries := survivor.follower.view.GetEntries(lacked.Block)
		if mark, _ := chain.GetVoidMark(entries[len(entries)-1].Seal().Header); mark != (chain.VoidMark{Block: lacked.Block}) {
			t.Errorf("seed %d: block %d lacks %s and has the mark %v, expected index 0", seed, lacked.Block, lacked.Position(), mark)
		}
		heal()
		start()
		s.end()
	}
}

func TestSurvivorVoidsWithTheLogDown(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for seed := range uint64(8) {
		s := newScenario(t, seed, allowVoids)
		s.advance(time.Duration(seed) * 125 * millisecond)
		survivor, lacked, start := s.strandSurvivor(s.gateways)
		healLog := s.cut(survivor.toSet(), s.gateways, false)
		startBrokers, lostAt := s.applyToEach(s.brokers, (*node).stop), s.now
		s.waitUntil("the survivor goes solo", time.Second, func() bool { return survivor.getProducerStatus().Role == rotation.RoleSolo })
		healLog()
		for n := range s.iterate(s.gateways) {
			s.waitUntil(n.String()+" shows the void mark", lostAt+2*time.Second-s.now, func() bool {
				mark, isMarked := chain.GetVoidMark(n.getSealedHead().Seal().Header)
				return isMarked && mark.Block == lacked.Block && mark.Index <= lacked.FirstIndex
			})
		}
		var voided []*payment
		for _, p := range s.clients.payments {
			if len(p.calls) > 0 && s.gateways.contains(p.calls[0].node) && p.calls[0].record.Status == chainview.StatusPreconfirmed && !s.history.isAncestor(p.batches[0].Position(), survivor.getProducerStatus().Head) {
				voided = append(voided, p)
				if record, _ := p.calls[0].node.follower.machine.Replica().GetPayment(p.Hash, false); !slices.Contains(record.Voided, p.calls[0].record.Slot) {
					s.fail(CheckVoidReport, "seed %d: %s does not report the void of payment %s", seed, p.calls[0].node, p)
				}
			}
		}
		if len(voided) == 0 {
			t.Errorf("seed %d: no gateway preconfirmed a payment that the survivor lacks", seed)
		}
		for n := range s.iterate(s.gateways) {
			replica := n.follower.machine.Replica()
			for _, p := range voided {
				if record, _ := replica.GetPayment(p.Hash, false); replica.Tree().Get(p.batches[0].Hash) != nil && !slices.Contains(record.Voided, p.calls[0].record.Slot) {
					t.Errorf("seed %d: %s holds the batch of payment %s, and does not report its void", seed, n, p)
				}
			}
		}
		figures.record("void visible", s.now-lostAt)
		s.advance(3 * time.Second)
		// A gateway that starts after the void must report it too, which the checks of the end require.
		s.drawNode(s.gateways).stop()()
		start()
		startBrokers()
		s.end()
		if len(s.history.voids) == 0 || slices.ContainsFunc(voided, func(p *payment) bool { return !p.isFinal() }) {
			t.Errorf("seed %d: %d voids, expected some, and all their payments to be final", seed, len(s.history.voids))
		}
		figures.record("seal gap", s.history.worstSealGap)
	}
}

// The leader whose open made a void final may stop before its notices are stored anywhere else.
func TestVoidNoticesOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	survivor, _, start := s.strandSurvivor(s.gateways)
	healLog := s.cut(survivor.toSet(), s.gateways, false)
	s.advance(3 * time.Second)
	healNotices := s.addLinkFault("drop notices", linkFault{from: survivor.toSet(), to: s.producers, lossPercent: 100, matches: func(message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Append:
			return message.Entry.Kind == chain.KindNotice
		case *wire.FetchResult:
			return slices.ContainsFunc(message.Entries, func(entry *chain.Entry) bool { return entry.Kind == chain.KindNotice })
		default:
			return false
		}
	}})
	height := s.history.getFinalHeight()
	start()
	s.waitUntil("the solo blocks are final", time.Second, func() bool { return s.history.getFinalHeight() > height })
	startSurvivor := survivor.stop()
	healNotices()
	healLog()
	s.advance(2 * time.Second)
	startSurvivor()
	if s.end(); len(s.history.voids) == 0 {
		t.Error("no preconfirmation was voided")
	}
}

func TestCutLeaderYieldsToTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, limitToSingleLoss)
		s.advance(time.Duration(seed) * 125 * millisecond)
		leader := s.findLeader()
		heal := s.cut(leader.toSet(), s.producers, true)
		s.advance(2500 * millisecond)
		before := leader.getProducerStatus()
		s.advance(15 * time.Second)
		after := leader.getProducerStatus()
		if after.EntryCount != before.EntryCount || after.Final.Block+1 < s.history.getFinalHeight() {
			t.Errorf("seed %d: the cut leader wrote %d entries and reached block %d of %d",
				seed, after.EntryCount-before.EntryCount, after.Final.Block, s.history.getFinalHeight())
		}
		heal()
		s.end()
	}
}

func TestLongPartitionWithConflictingSpends(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod, parameters.irregularPercent = 20*millisecond, 30 })
	side := s.findLeader().toSet() | s.drawSubset(s.gateways, 2)
	heal := s.cut(side, (s.producers|s.brokers|s.gateways)&^side, true)
	s.advance(90 * time.Second)
	heal()
	s.end()
	if s.history.rejectionCount == 0 {
		t.Error("no accepted payment of the minority side was rejected")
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

func TestProducerReturnsBeforeItsTurn(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*node){
		"intact": (*node).crash, "empty": (*node).wipe,
		"restored": func(n *node) { n.rollBack(true) }, "rolled back": func(n *node) { n.rollBack(false) },
	}
	for name, lose := range losses {
		for seed, lead := range listMilliseconds(1, 3, 10, 30, 100, 400) {
			t.Run(fmt.Sprintf("%s/%s", name, lead), func(t *testing.T) {
				s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = logFaultSealGap, 1 })
				next := s.nodes[s.genesis.GetTurnOwner(7)]
				s.waitUntil("block 4 is final", 3*time.Second, func() bool { return s.history.getFinalHeight() == 4 })
				s.advance(500 * millisecond)
				if s.findLeader() == next {
					t.Fatalf("%s leads two blocks before its turn", next)
				}
				lose(next)
				s.advance(time.Second)
				s.advanceToSeal(-lead)
				next.start()
				since := s.now
				s.advance(3 * time.Second)
				s.end()
				s.requireP99(s.gateways, since, since+3*time.Second, 100*millisecond)
			})
		}
	}
}

func TestPowerLossEverywhere(t *testing.T) {
	t.Parallel()
	for seed, offset := range listInstants() {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.turnLength = 1 })
		s.advanceToSeal(offset)
		start := s.applyToEach(s.producers|s.brokers|s.gateways, (*node).stop)
		s.advance(time.Second)
		start()
		s.end()
	}
}

func TestRollingRestart(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToLogFaults)
	since := s.now
	for _, n := range s.nodes {
		s.clients.avoided = n.toSet()
		s.advance(100 * millisecond)
		if n.sealer != nil {
			n.resign()
			s.advance(100 * millisecond)
		}
		n.crash()
		s.advance(300 * millisecond)
		n.start()
		s.advance(1300 * millisecond)
	}
	until := s.now
	s.end()
	t.Logf("p99 %s", s.requireP99(s.producers|s.gateways, since, until, 100*millisecond))
}

func TestWallClockStep(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		s := newScenario(t, 1, limitToLogFaults)
		leader := s.findLeader()
		leader.wallClockOffset = step
		s.advance(time.Second)
		s.maxSealGap = singleLossSealGap
		start := leader.stop()
		s.advance(3 * time.Second)
		start()
		s.end()
		seal := s.history.blocks[2].SealEntry().Seal()
		if isAhead := time.Duration(seal.Header.Time)*time.Second > simulatedEpoch+s.now; isAhead != (step > 0) {
			t.Errorf("block 2 has timestamp %d after a step of %s", seal.Header.Time, step)
		}
	}
}

func TestSoloProducerGivesNoVerdict(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	survivor := s.findFollower()
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(2 * time.Second)
	unfunded := s.newPayment(s.newWallet(), 0, s.genesis.FeeAccount, 1, 0)
	s.submit(survivor, chainview.GoalAccepted, 5*time.Second, unfunded)
	s.waitUntil("the call ends", 5*time.Second, func() bool { return unfunded.calls[0].endedAt != 0 })
	if err := unfunded.calls[0].err; !errors.Is(err, chainview.ErrUnavailable) {
		t.Errorf("the call ended with %v, expected %v", err, chainview.ErrUnavailable)
	}
	start()
	s.end()
}

// A survivor that gets the last seal from a gateway learns nothing about its time.
func TestSurvivorDoesNotSealEarlyAfterAnUntimedSeal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.allowsVoids, parameters.turnLength = true, 1000 })
		survivor := s.findFollower()
		s.freeze(s.gateways)
		s.advance(time.Second)
		s.advanceToSeal(-50 * millisecond)
		height := survivor.getSealedHead().Block
		s.cut(survivor.toSet(), s.producers, true)
		s.advance(100 * millisecond)
		for _, other := range s.nodes[:chain.ProducerCount] {
			if other != survivor {
				other.stop()
			}
		}
		s.advance(800 * millisecond)
		if actual := survivor.getSealedHead().Block; actual != height+1 {
			t.Errorf("seed %d: the survivor shows block %d at 850 ms after block %d was due", seed, actual, height+1)
		}
		s.waitUntil("the survivor seals the next block", 300*millisecond, func() bool { return survivor.getSealedHead().Block >= height+2 })
	}
}

// Promise 1 counts from the start of the process, which includes the loading of the state.
func TestProducerThatStartsAloneSealsInTime(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for _, loadDuration := range listMilliseconds(0, 300, 700) {
		for seed := range uint64(12) {
			s := newScenario(t, seed, func(parameters *settings) { parameters.loadDuration = loadDuration })
			start := s.applyToEach(s.producers|[]nodeSet{0, s.brokers}[seed%2], (*node).stop)
			s.advance(2*time.Second + loadDuration)
			startedAt := s.now - loadDuration
			s.applyToEach(s.drawSubset(s.producers, 1+int(seed/6)), func(n *node) func() { n.start(); return func() {} })
			s.waitUntil("a producer seals", promisedSealGap-loadDuration, func() bool { return s.history.sealedAt > startedAt })
			figures.record("first seal", s.history.sealedAt-startedAt)
			s.advance(time.Second)
			start()
			s.end()
		}
	}
}

// The second answer may be the only witness of a rollback, so a slow load must not shorten the wait for it.
func TestSlowLoadDoesNotHastenTheVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.loadDuration = time.Second })
	_, second, third := s.listByRole()
	start := third.stop()
	second.stop()()
	if delay := s.waitUntil("the producer votes", 2*time.Second, func() bool { return second.votes.isVoter }); delay < 990*millisecond {
		t.Errorf("%s voted on one answer after %s, expected one interval", second, delay)
	}
	start()
	s.end()
}

func TestLeaderCutFromGatewaysHandsOver(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for seed, offset := range listInstants() {
		s := newScenario(t, uint64(seed), limitToLogFaults)
		s.advanceToSeal(offset)
		leader := s.findLeader()
		heal, since := s.cut(leader.toSet(), s.gateways, seed%2 == 0), s.now
		s.advance(20 * millisecond)
		figures.record("preconfirmations back", 20*millisecond+s.waitForPreconfirmation(380*millisecond))
		// This includes the next turn of the cut producer, if the instant is one of the first.
		s.advance(time.Duration(max(2, 13-seed)) * time.Second)
		heal()
		until := s.now
		s.end()
		latencies := s.listLatencies(s.gateways, since-50*millisecond, until, chainview.StatusPreconfirmed, chainview.StatusFinal)
		figures.record("slowest call", slices.Max(latencies))
		figures.record("later p99", s.requireP99(s.gateways, since+400*millisecond, until, 100*millisecond))
		if seed == 0 {
			s.waitUntil("the producer leads again", 13*time.Second, func() bool { return s.cluster.findLeader() == leader })
		}
	}
	if figures["slowest call"] > 400*millisecond {
		t.Errorf("the slowest call took %s, expected at most 400 ms", figures["slowest call"])
	}
}

// A gateway must not wait for an answer over a link that has fallen silent, although the leader stays the same.
func TestGatewayCutFromLeaderResendsThroughAPeer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = logFaultSealGap, 1000 })
	leader, gateway := s.findLeader(), s.drawSubset(s.gateways, 1)
	heal, since := s.cut(leader.toSet(), gateway, true), s.now
	s.advance(5 * time.Second)
	if s.findLeader() != leader {
		t.Errorf("%s handed over although other gateways reach it", leader)
	}
	heal()
	s.end()
	if slowest := slices.Max(s.listLatencies(gateway, since, since+time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)); slowest > 400*millisecond {
		t.Errorf("the slowest call took %s, expected at most 400 ms", slowest)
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

// I8: the solo seals on a disk may be of any age, so they prove no freshness before the producer has listened for its peers.
func TestStartingProducerDoesNotServeItsOldSoloSeals(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	solo := s.findLeader()
	heal := s.isolate(solo)
	s.advance(3 * time.Second)
	start := solo.stop()
	s.advance(10 * time.Second)
	start()
	for startedAt := s.now; s.now-startedAt < 500*millisecond; s.advance(millisecond) {
		if solo.follower.machine.GetProofs().Evaluate(solo.readClock()).Provisional {
			t.Fatalf("%s after its start, %s serves block %d as current, and block %d is final", s.now-startedAt, solo, solo.getSealedHead().Block, s.history.getFinalHeight())
		}
	}
	heal()
	s.end()
}
