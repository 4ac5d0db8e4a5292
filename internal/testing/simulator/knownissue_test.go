package simulator

import (
	"testing"
	"time"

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
