package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Each test here sets up the decisive state of a counterexample that the model checker found for a
// weaker form of the rotation rules.

// listByRole returns the leader, its successor and the third producer.
func (s scenario) listByRole() (leader, second, third *node) {
	leader = s.findLeader()
	return leader, s.nodes[(leader.index+1)%membership.DefaultSize], s.nodes[(leader.index+2)%membership.DefaultSize]
}

// isolate cuts a producer from every other node.
func (s scenario) isolate(n *node) (heal func()) {
	return s.cut(n.toSet(), s.producers|s.gateways, false)
}

// finalizeWithout finalizes a block while absent is down, and stops the log and the gateways, which witnessed it.
func (s scenario) finalizeWithout(absent *node) (startLog func()) {
	absent.crash()
	height := s.history.getFinalHeight()
	s.waitUntil("a block is final", 2*time.Second, func() bool { return s.history.getFinalHeight() > height })
	return s.applyToEach(s.gateways|s.brokers, (*node).stop)
}

func (s scenario) requireNoFinality(duration time.Duration) {
	s.t.Helper()
	height := s.history.getFinalHeight()
	if s.advance(duration); s.history.getFinalHeight() != height {
		s.t.Errorf("the final height rose from %d to %d without a quorum", height, s.history.getFinalHeight())
	}
}

// A solo chain that left the quorum chain without a solo open has no void mark for what it omits.
func TestUnmarkedDivergenceDoesNotWin(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	heal := s.isolate(leader)
	s.submitLargeBurst(leader, 1)
	s.advanceToSeal(-50 * millisecond)
	start := s.applyToEach(second.toSet()|third.toSet(), (*node).stop)
	s.advance(4 * time.Second)
	soloSeal, certified := leader.getSealedHead(), s.history.certified[len(s.history.certified)-1]
	if divergence := s.history.findDivergence(soloSeal.Position(), certified.Position()); divergence.Solo || certified.Epoch <= divergence.Epoch {
		t.Fatalf("the solo chain leaves the chain of %s with %s", certified.Position(), formatEntry(divergence.Entry))
	}
	heal()
	start()
	s.end()
}

// waitForEntryWrite runs until the disk of n is writing an entry, and not only a certificate.
func (s scenario) waitForEntryWrite(n *node) {
	s.t.Helper()
	s.waitUntil("an entry is being written", time.Second, func() bool {
		return n.disk.pending != nil && len(n.disk.pending.entries) > 0
	})
}

// Two followers' acks commit nothing while the leader's own write is in progress.
func TestCommitNeedsTheLeadersDisk(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	s.waitForEntryWrite(leader)
	heal := leader.hangDisk()
	s.advance(20 * millisecond)
	committed := s.history.committed
	s.advance(100 * millisecond)
	if head := second.getProducerStatus().State.Accepted; !head.Outranks(committed) || !s.history.entries[head.Hash].durableOn.contains(third) {
		t.Fatalf("the followers hold nothing after %s", committed)
	}
	if last := s.history.committed; last != committed {
		t.Errorf("%s was committed while the leader's disk hung", last)
	}
	heal()
	s.end()
}

// A lost disk and a producer that missed a final block must not form a quorum, even after a restart
// that finds the disk no longer empty.
func TestLostDiskDoesNotVoteOnOneAnswer(t *testing.T) {
	t.Parallel()
	losses := map[string]func(n *node, old diskImage){
		"wiped": func(n *node, _ diskImage) {
			n.wipe()
			// A vote note would expose the loss by itself.
			n.voteNote = nil
		},
		"restored": func(n *node, old diskImage) {
			old.needsRecovery = true
			n.replaceDisk("restored", old)
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 1, nil)
			leader, second, third := s.listByRole()
			old := second.disk.diskImage
			startLog := s.finalizeWithout(third)
			startLeader := leader.stop()
			lose(second, old)
			third.start()
			second.start()
			// This outlasts the ten intervals for which the producers of a new chain wait for each other.
			s.requireNoFinality(12 * time.Second)
			if len(second.disk.entries) == 0 {
				t.Fatalf("%s has stored nothing", second)
			}
			second.stop()()
			s.requireNoFinality(4 * time.Second)
			startLeader()
			startLog()
			s.end()
		})
	}
}

// A final block abandons the accepted tip of a peer, so nobody can supply that tip. A producer whose own
// tip is greater must finish its recovery without it.
func TestRecoveryDoesNotWaitForALesserAbandonedTip(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	s.advanceToSeal(-50 * millisecond)
	heal := s.isolate(leader)
	s.advanceToSeal(20 * millisecond)
	s.submitLargeBurst(leader, 1)
	s.advance(500 * millisecond)
	s.applyToEach(s.producers, (*node).stop)
	second.wipe()
	heal()
	// The old leader learns the final block before it may vote, and then recovers from the answer of the wiped peer.
	leader.start()
	s.advance(2 * time.Second)
	second.start()
	s.advance(time.Second)
	startSecond := second.stop()
	height, status := s.history.getFinalHeight(), leader.getProducerStatus()
	if tip := status.State.Accepted; !status.IsVoter || tip.Block <= height || s.history.isAncestor(s.history.blocks[height].SealEntry().Position(), tip) {
		t.Fatalf("%s has voter %t and tip %s, expected a voter with an abandoned tip after block %d", leader, status.IsVoter, tip, height)
	}
	third.start()
	s.waitUntil("a block is final", 3*time.Second, func() bool { return s.history.getFinalHeight() > height })
	startSecond()
	s.end()
}

// A peer that has seen a vote which the disk lacks exposes a rollback without a recovery flag.
func TestRollbackIsDetectedByOneWitness(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, _ := s.listByRole()
	old := second.disk.diskImage
	s.advance(200 * millisecond)
	second.replaceDisk("rolled back", old)
	startLeader := leader.stop()
	second.start()
	started := second.incarnation
	s.requireNoFinality(4 * time.Second)
	if second.incarnation != started || !second.disk.decodeState().NeedsRecovery {
		t.Errorf("%s did not set its recovery flag", second)
	}
	startLeader()
	s.end()
}

// The only holder of the lost votes restarts after it has answered, and before its tip is copied.
func TestRecoveryAwaitsAnAnswerThatARestartRevoked(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength = 1000 })
	leader, second, third := s.listByRole()
	startThird := third.stop()
	old, oldNote := second.disk.diskImage, second.voteNote
	s.advance(3 * time.Second)
	second.replaceDisk("rolled back", old)
	// With a matching note, only the wait for the second answer holds the vote back.
	second.voteNote = oldNote
	leader.stop()()
	startThird()
	second.start()
	healResults := s.addLinkFault("results lost", linkFault{from: s.producers | s.gateways, to: second.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
		_, isResult := message.(*wire.FetchResult)
		return isResult
	}})
	s.advance(2 * millisecond)
	healResults()
	// The restarted leader is heard, but cannot answer yet.
	heal := s.addLinkFault("one-way cut", linkFault{from: s.producers, to: leader.toSet(), lossPercent: 100})
	leader.stop()()
	if s.advance(500 * millisecond); second.getProducerStatus().IsVoter {
		t.Errorf("%s votes without the answer of %s", second, leader)
	}
	heal()
	s.end()
}

// A leader sends before its own fsync, so a peer may hold more than its intact disk. That is no rollback.
func TestIntactDiskVotesOnOneAnswer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	s.waitForEntryWrite(leader)
	heal := leader.hangDisk()
	s.advance(50 * millisecond)
	leader.disk.pending = nil
	leader.crash()
	heal()
	if !second.getProducerStatus().State.Accepted.Outranks(leader.disk.decodeState().Accepted) {
		t.Fatalf("%s is not ahead of the leader's disk", second)
	}
	start, height := third.stop(), s.history.getFinalHeight()
	leader.start()
	s.waitUntil("finality resumes", 2*time.Second, func() bool { return s.history.getFinalHeight() > height })
	start()
	s.end()
}

// A promise, a handover and an open wait for the disk, so a power loss during that write forgets nothing that was sent.
func TestPowerLossDuringHandover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3 * 12) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 1, 10*millisecond })
		victim := s.nodes[seed%3]
		heal := victim.slowDisk(20 * millisecond)
		s.advanceToSeal(time.Duration(seed/3) * 5 * millisecond)
		victim.stop()()
		s.advance(300 * millisecond)
		heal()
		s.end()
	}
}

// Acks and recovery answers that a link withheld across a restart must not count afterwards.
func TestStatusesOfAnEarlierIncarnationAreFenced(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	healThird := s.isolate(third)
	release := s.addLinkFault("withhold", linkFault{from: second.toSet(), to: leader.toSet(), isWithholding: true})
	s.advance(50 * millisecond)
	committed, withheld := s.history.committed, s.network.faults[len(s.network.faults)-1].withheld
	if !second.votes.ack.Outranks(committed) {
		t.Fatalf("%s has acknowledged nothing after %s", second, committed)
	}
	s.network.faults[len(s.network.faults)-1].withheld = nil
	second.wipe()
	release()
	second.start()
	s.advance(10 * millisecond)
	for _, old := range withheld {
		s.transmit(old)
	}
	if s.advance(time.Second); s.history.committed != committed {
		t.Errorf("%s was committed on the ack of a wiped disk", s.history.committed)
	}
	healThird()
	s.end()
}

// A producer that has promised a higher epoch must not accept the old leader's entries.
func TestPromiseFencesTheOldLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	isStatus := func(message wire.Message) bool { _, isMatch := message.(*wire.PeerStatus); return isMatch }
	// The leader's entries arrive and its statuses do not. The candidate's open is late.
	healLeader := s.addLinkFault("drop statuses", linkFault{from: leader.toSet(), to: s.producers, lossPercent: 100, matches: isStatus})
	healDisk, epoch := second.slowDisk(100*millisecond), leader.getProducerStatus().State.Promised
	s.waitUntil("the third producer promises", time.Second, func() bool { return third.votes.promise > epoch })
	if role := leader.getProducerStatus().Role; role != rotation.RoleLeader {
		t.Fatalf("%s is a %s, expected it to go on writing", leader, role)
	}
	s.advance(time.Second)
	healLeader()
	healDisk()
	s.end()
}

func TestStaggeredFirstStartNeedsNoSoloEpoch(t *testing.T) {
	t.Parallel()
	s := startScenario(t, 1, nil)
	s.advance(20 * millisecond)
	for n := range s.iterate(s.producers) {
		n.crash()
		n.disk = disk{diskImage: diskImage{isInitialized: true}}
	}
	for n := range s.iterate(s.producers) {
		n.start()
		s.advance(2 * time.Second)
	}
	if s.end(); s.history.soloOpenCount > 0 {
		t.Errorf("%d solo epochs began", s.history.soloOpenCount)
	}
}

// A witness's first status changes the token, so it is no answer. It still proves the rollback.
func TestRollbackIsDetectedByOneStatus(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	old := second.disk.diskImage
	s.advance(200 * millisecond)
	second.replaceDisk("rolled back", old)
	startThird := third.stop()
	heal := s.addLinkFault("cut", linkFault{from: second.toSet(), to: s.producers, lossPercent: 100})
	second.start()
	if s.advance(100 * millisecond); !second.disk.decodeState().NeedsRecovery {
		t.Errorf("%s heard %s and did not set its recovery flag", second, leader)
	}
	heal()
	startThird()
	s.end()
}
