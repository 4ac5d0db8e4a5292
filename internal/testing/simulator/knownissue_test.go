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

// A virtual machine returns to a snapshot of its disk and its memory. The only witness of its later votes is down.
func TestMachineThatIsRolledBackWithItsVoteNoteDoesNotVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	s.waitUntil("the note describes the disk", time.Second, func() bool { return second.disk.pending == nil })
	oldDisk, oldNote := second.disk.diskImage, second.voteNote
	s.finalizeWithout(third)
	leader.crash()
	second.replaceDisk("of the snapshot", oldDisk)
	second.voteNote = oldNote
	third.start()
	second.start()
	s.runFor(4 * time.Second)
	knownbug.ExpectFailure(t, "loss-10", func() error { return s.getExpectedViolation(CheckRecovery) })
}
