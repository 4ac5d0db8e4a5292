package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// advanceToNewHeight runs until offset after the next new height on any chain.
func (s scenario) advanceToNewHeight(offset time.Duration) {
	s.t.Helper()
	height := s.history.sealedHeight
	s.waitUntil("a chain has a new height", 2*time.Second, func() bool { return s.history.sealedHeight > height })
	s.advance(offset)
}

// Two disks hang, so no epoch opens, and the survivor's deadline is the first.
func TestProducerWithAHungDiskPassesTheGreatestHeight(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	_, second, _ := s.listByRole()
	survivor, heal := s.buildLongerAbandonedChain(60 * time.Second)
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.applyToEach(survivor.toSet()|second.toSet(), (*node).hangDisk)
	s.advanceToNewHeight(500 * millisecond)
	height := s.history.sealedHeight
	start()
	heal()
	if s.advance(time.Second); s.history.sealedHeight <= height {
		t.Errorf("the greatest height is %d, expected more than %d", s.history.sealedHeight, height)
	}
}

// The survivor has not received a status since its peers started, so its own statuses echo no token.
func TestLeaderTakesTheGreatestHeightFromAPeerThatCannotReceive(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	survivor, heal := s.buildLongerAbandonedChain(8 * time.Second)
	s.addLinkFault("one-way cut", linkFault{from: s.producers, to: survivor.toSet(), lossPercent: 100})
	s.advance(2 * time.Second)
	height := s.history.sealedHeight
	heal()
	s.waitUntil("a new height is final", 1500*millisecond, func() bool { return s.history.getFinalHeight() > height })
	s.advance(3 * time.Second)
}

// The survivor repeats its heights on the final chain, and then yields to a leader that it cannot inform.
// If that leader's next block is final by then, the survivor hears of it but cannot get it.
func TestRepeatedHeightsDoNotPostponeANewHeight(t *testing.T) {
	t.Parallel()
	for name, openBlockAge := range map[string]time.Duration{"holds the final block": 50 * millisecond, "lacks the final block": 900 * millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHeightScenario(t)
			_, _, survivor := s.listByRole()
			s.cut(survivor.toSet(), s.producers, false)
			healLog, finalHeight := s.cut(survivor.toSet(), s.gateways, false), s.history.getFinalHeight()
			s.waitUntil("the peers finalize a block", 2*time.Second, func() bool { return s.history.getFinalHeight() > finalHeight })
			s.advance(openBlockAge)
			resume := s.applyToEach(s.producers&^survivor.toSet(), (*node).suspend)
			s.advance(3 * time.Second)
			s.advanceToNewHeight(400 * millisecond)
			height := s.history.sealedHeight
			healLog()
			s.advance(400 * millisecond)
			s.addLinkFault("loss", linkFault{from: s.gateways, to: survivor.toSet(), lossPercent: 100, matches: func(message wire.Message) bool {
				_, isFetchResult := message.(*wire.FetchResult)
				return isFetchResult
			}})
			resume()
			if s.advance(800 * millisecond); s.history.sealedHeight <= height {
				t.Errorf("the greatest height is %d, expected more than %d", s.history.sealedHeight, height)
			}
		})
	}
}

// A restarted producer gets its chain late, so its deadline precedes its schedule. The disks hang just before that seal.
func TestUncommittedSealAtTheDeadlineIsShownAtOnce(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	restarted := s.nodes[2]
	restarted.crash()
	s.advance(3 * time.Second)
	s.advanceToSeal(500 * millisecond)
	startPeers, heal := s.applyToEach(s.producers&^restarted.toSet(), (*node).stop), s.isolate(restarted)
	restarted.start()
	s.advance(800 * millisecond)
	heal()
	s.advance(350 * millisecond)
	startPeers()
	s.advance(100 * millisecond)
	if leader := s.findLeader(); leader != restarted {
		t.Fatalf("%s leads, expected %s", leader, restarted)
	}
	s.applyToEach(s.producers, (*node).hangDisk)
	s.advance(time.Second)
}

// startBehindASoloLeader restarts a producer with an abandoned chain after a reboot, so that it cannot vote while third is down.
// The other peer will lead a solo epoch on the final chain, and the producer's deadline for a new height precedes that epoch's second seal.
func (s scenario) startBehindASoloLeader() (third *node) {
	s.t.Helper()
	_, third, _ = s.listByRole()
	survivor, heal := s.buildLongerAbandonedChain(8 * time.Second)
	third.crash()
	s.advance(100 * millisecond)
	survivor.crash()
	survivor.voteNote, third.voteNote = nil, nil
	heal()
	survivor.start()
	return third
}

// The disks that hang keep two producers from voting. All three are in touch, so no disk holds an entry that the follower lacks.
func TestFollowerOfASoloLeaderPassesTheGreatestHeight(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	leader := s.findLeader()
	third := s.startBehindASoloLeader()
	s.waitUntil("a peer leads a solo epoch", 1300*millisecond, func() bool { return leader.getProducerStatus().Role == rotation.RoleSolo })
	s.applyToEach(s.producers, (*node).hangDisk)
	third.start()
	s.advance(3 * time.Second)
}

// The producer that is down or cannot send may hold preconfirmed batches, which a second solo seal would void.
func TestKnownIssueFollowerWithoutAQuorumWaitsForTheSecondSoloSeal(t *testing.T) {
	t.Parallel()
	requireExactHeightExemption(t, func(s scenario) { s.startBehindASoloLeader() })
	requireExactHeightExemption(t, func(s scenario) {
		third := s.startBehindASoloLeader()
		s.addLinkFault("one-way cut", linkFault{from: third.toSet(), to: s.producers, lossPercent: 100})
		third.start()
	})
}

// The survivor's statuses are still in transit after the fault that delayed them has ended.
func TestKnownIssueGreatestHeightIsStillInTransit(t *testing.T) {
	t.Parallel()
	requireExactHeightExemption(t, func(s scenario) {
		survivor, heal := s.buildLongerAbandonedChain(8 * time.Second)
		healDelay := s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: s.producers, delay: 5 * time.Second})
		s.advance(2 * time.Second)
		heal()
		s.advance(100 * millisecond)
		healDelay()
	})
}

// A solo leader resumes from a suspension, and is on schedule by its own clock. The views follow it, and not the peer
// that seals at its deadline and steps back for its slow disk. No exemption covers this.
func TestKnownIssueViewsFollowASoloLeaderThatWasSuspended(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	s.forbidsHeightExemptions, s.allowsWithdrawnBlocks = false, true
	slow, _, suspended := s.listByRole()
	heal := s.isolate(suspended)
	s.applyToEach(s.producers&^suspended.toSet(), (*node).stop)
	s.advanceToNewHeight(0)
	s.advanceToNewHeight(50 * millisecond)
	resume := suspended.suspend()
	heal()
	slow.voteNote = nil
	slow.slowDisk(900 * millisecond)
	slow.start()
	s.advance(1900 * millisecond)
	resume()
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(2*time.Second, "no view has had a new block") })
}

// requireExactHeightExemption expects a late height in the 4 s after inject, and no violation with the exemptions.
func requireExactHeightExemption(t *testing.T, inject func(s scenario)) {
	t.Helper()
	strict := newHeightScenario(t)
	inject(strict)
	knownbug.ExpectFailure(t, "promise-11", func() error { return strict.findViolation(4*time.Second, noNewHeight) })
	exempt := newHeightScenario(t)
	exempt.forbidsHeightExemptions = false
	inject(exempt)
	exempt.advance(4 * time.Second)
}
