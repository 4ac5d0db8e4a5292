package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// getExpectedViolation returns the violation of the run, or nil. One of another check fails the test.
func (s scenario) getExpectedViolation(expected Check) error {
	s.t.Helper()
	if s.violation == nil || s.violation.Check != expected {
		s.requireNoViolation()
		return nil
	}
	return s.violation
}

// The replaced machine has kept its disk and its memory. The only witness of its replacement's last votes is down.
func TestReplacedMachineWithItsVoteNoteDoesNotVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	second.crash()
	oldDisk, oldNote := second.disk.diskImage, second.voteNote
	second.wipe()
	second.voteNote = nil
	second.start()
	s.waitUntil("the replacement votes", 3*time.Second, func() bool { return !second.disk.isLost })
	s.finalizeWithout(third)
	leader.crash()
	second.replaceDisk("of the replaced machine", oldDisk)
	second.voteNote = oldNote
	third.start()
	second.start()
	s.runFor(4 * time.Second)
	knownbug.ExpectFailure(t, "loss-10", func() error { return s.getExpectedViolation(CheckRecovery) })
}

func TestFastClockOfAProducerThatStartsAloneDatesNoLaterBlock(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	wrong, _, _ := s.listByRole()
	startAll := s.applyToEach(s.producers, (*node).stop)
	wrong.wallClockOffset = 40 * 24 * time.Hour
	wrong.start()
	s.advance(4 * time.Second)
	wrong.wallClockOffset = 0
	startAll()
	s.advance(4 * time.Second)
	s.end()
	knownbug.ExpectFailure(t, "promise-12", func() error {
		seal := s.history.blocks[s.history.getFinalHeight()].SealEntry()
		if lead := time.Duration(seal.Seal().Header.Time)*time.Second - simulatedEpoch - s.now; lead > time.Minute {
			return fmt.Errorf("all three clocks are right, and block %d is dated %s ahead", seal.Block, lead)
		}
		return nil
	})
}

// A leader is cut off just before its seal. The other two preconfirm more payments in that block, and lose their disks.
func TestUncommittedSealThatOutlivesBothPeersHonorsOrVoids(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.allowsVoids = 1000, true })
	survivor, second, third := s.listByRole()
	block := s.history.getFinalHeight() + 1
	s.advanceToSeal(-200 * millisecond)
	heal := s.isolate(survivor)
	s.waitUntil("the other two preconfirm in the open block", time.Second, func() bool {
		return slices.ContainsFunc(s.history.certified, func(batch *entryRecord) bool { return batch.Block == block && int(batch.Producer) != survivor.index })
	})
	s.applyToEach(s.brokers|s.gateways, (*node).stop)
	for _, lost := range []*node{second, third} {
		lost.wipe()
		lost.voteNote, lost.votes = nil, voteRecord{}
	}
	s.advance(3 * time.Second)
	heal()
	second.start()
	third.start()
	s.advance(2 * time.Second)
	second.crash()
	state, _, err := (&producer.Stored{State: second.disk.state}).ClearRecoveryFlag(uint64((simulatedEpoch + s.now) / time.Second))
	if err != nil {
		t.Fatal(err)
	}
	second.disk.state, second.disk.isLost = state, false
	second.start()
	s.waitUntil("the survivor's block is final", 6*time.Second, func() bool { return s.history.getFinalHeight() >= block })
	if seal := s.history.blocks[block].SealEntry(); int(seal.Producer) != survivor.index {
		t.Fatalf("%s is final, expected the seal of %s", formatEntry(seal), survivor)
	}
	s.checkCertifiedBatches()
	knownbug.ExpectFailure(t, "promise-5", func() error { return s.getExpectedViolation(CheckPosition) })
}
