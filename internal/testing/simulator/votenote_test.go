package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func requireConfirmResult(t *testing.T, n *node, expected error) {
	t.Helper()
	if err := n.sealer.machine.ConfirmDisk(); !errors.Is(err, expected) {
		t.Fatalf("ConfirmDisk of %s returned %v, expected %v", n, err, expected)
	}
}

// The only witness of the lost votes is down. The log was down during those votes, and has returned.
func TestUnwitnessedRollbackDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"rolled back", "rolled back and rebooted", "first data directory"} {
		t.Run(loss, func(t *testing.T) {
			s := newScenario(t, 1, nil)
			leader, second, third := s.listByRole()
			old := second.disk.diskImage
			startLog := s.finalizeWithout(third)
			startLeader := leader.stop()
			if loss == "first data directory" {
				old = diskImage{isInitialized: true}
			}
			second.replaceDisk(loss, old)
			if loss != "rolled back" {
				second.voteNote = nil
			}
			startLog()
			third.start()
			second.start()
			s.requireNoFinality(12 * time.Second)
			second.stop()()
			s.requireNoFinality(4 * time.Second)
			switch loss {
			case "rolled back":
				requireConfirmResult(t, second, rotation.ErrFlaggedDisk)
			case "first data directory":
				requireConfirmResult(t, second, rotation.ErrNeverVoted)
			}
			startLeader()
			s.end()
		})
	}
}

// A corrupt last record reads as a write that never completed, although its ack was sent.
func TestLostLastRecordDoesNotVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.allowsVoids = 1000, true })
	leader, second, third := s.listByRole()
	startThird := third.stop()
	s.advance(2 * time.Second)
	s.waitUntil("the last write is acknowledged", time.Second, func() bool {
		return second.disk.pending == nil && s.history.committed == second.disk.decodeState().Accepted
	})
	startLog := s.applyToEach(s.brokers|s.gateways, (*node).stop)
	startLeader := leader.stop()
	second.replaceDisk("corrupt", second.disk.backups[len(second.disk.backups)-2])
	startThird()
	second.start()
	s.advance(100 * millisecond)
	s.requireNoFinality(4 * time.Second)
	startLeader()
	startLog()
	s.end()
}

// The process may end before, during or after a write.
func TestKilledProducerRejoinsUnattendedWhileAPeerIsDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.paymentPeriod = 10 * millisecond })
		_, second, third := s.listByRole()
		startThird := third.stop()
		for range 2 {
			s.advance(time.Second)
			s.waitUntil("the disk has the chosen state", time.Second, func() bool { return (second.disk.pending != nil) == (seed%3 != 0) })
			second.stop()()
			s.advance(100 * millisecond)
			height := s.history.getFinalHeight()
			s.waitUntil("finality resumes", 3*time.Second, func() bool { return s.history.getFinalHeight() > height })
		}
		startThird()
		s.end()
	}
}

func TestRebootedProducerNeedsBothPeersOrAnOperator(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	_, second, third := s.listByRole()
	startThird := third.stop()
	second.crash()
	second.voteNote = nil
	second.start()
	s.advance(100 * millisecond)
	s.requireNoFinality(4 * time.Second)
	if !second.getProducerStatus().NeedsDiskConfirmation {
		t.Errorf("%s does not ask for a confirmation", second)
	}
	height := s.history.getFinalHeight()
	requireConfirmResult(t, second, nil)
	s.waitUntil("finality resumes", 2*time.Second, func() bool { return s.history.getFinalHeight() > height })
	requireConfirmResult(t, second, rotation.ErrAlreadyVoter)

	startThird()
	start := s.applyToEach(s.producers, func(n *node) func() {
		n.crash()
		n.voteNote = nil
		return n.start
	})
	start()
	s.end()
}

// The result of the recovery is not on the disk yet, so the note must not prove the old one.
func TestRollbackStaysUnprovenUntilItsRecoveryIsDurable(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	old := second.disk.diskImage
	startLog := s.finalizeWithout(third)
	second.replaceDisk("rolled back", old)
	second.voteNote = nil
	leader.stop()()
	third.start()
	second.start()
	s.waitUntil("the write after the recovery begins", 3*time.Second, func() bool { return second.voteNote != nil })
	if note, state := second.voteNote, old.decodeState(); note.Durable.Accepted == state.Accepted {
		t.Errorf("the note %+v proves the old disk", note)
	}
	startLog()
	s.end()
}

// Both answers rule out nothing if the other holder of the lost votes is old too.
func TestTwoDisksThatAreKnownToBeOldNeedAnOperator(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	leader, second, third := s.listByRole()
	oldImages := map[*node]diskImage{leader: leader.disk.diskImage, second: second.disk.diskImage}
	s.finalizeWithout(third)
	for _, n := range []*node{leader, second} {
		n.replaceDisk("rolled back", oldImages[n])
	}
	for n := range s.iterate(s.producers) {
		n.start()
	}
	s.requireNoFinality(4 * time.Second)
	for n := range oldImages {
		if status := n.getProducerStatus(); status.IsVoter || !status.State.NeedsRecovery {
			t.Errorf("%s has voter %t and recovery flag %t, expected a flagged disk", n, status.IsVoter, status.State.NeedsRecovery)
		}
	}
}

// The replaced machine has kept its disk and its memory. The only witness of its replacement's last votes is down.
func TestReplacedMachineWithItsVoteNoteDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"empty disk", "copy of the disk"} {
		t.Run(replacement, func(t *testing.T) {
			s := newScenario(t, 1, nil)
			leader, second, third := s.listByRole()
			second.crash()
			oldDisk, oldNote := second.disk.diskImage, second.voteNote
			if replacement == "empty disk" {
				second.wipe()
			}
			second.voteNote = nil
			second.start()
			s.waitUntil("the replacement votes", 3*time.Second, func() bool { return second.getProducerStatus().IsVoter })
			startLog := s.finalizeWithout(third)
			startLeader := leader.stop()
			second.replaceDisk("of the replaced machine", oldDisk)
			second.voteNote = oldNote
			third.start()
			second.start()
			s.requireNoFinality(4 * time.Second)
			requireConfirmResult(t, second, rotation.ErrFlaggedDisk)
			startLeader()
			startLog()
			s.end()
		})
	}
}

// A peer that could forget the new disk in a crash would not expose the old one.
func TestRecoveryWaitsUntilBothPeersHaveStoredTheDiskVersion(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	_, second, third := s.listByRole()
	heal := third.hangDisk()
	second.crash()
	second.voteNote = nil
	second.start()
	s.advance(3 * time.Second)
	if status := second.getProducerStatus(); status.IsVoter || !status.NeedsDiskConfirmation {
		t.Errorf("%s has voter %t and asks for a confirmation %t, expected it to wait and ask", second, status.IsVoter, status.NeedsDiskConfirmation)
	}
	heal()
	s.end()
}

// The process of a replaced machine has kept running, and is shown the version of its replacement.
func TestRunningVoterThatWasReplacedRecoversAgain(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, second, third := s.listByRole()
	startThird := third.stop()
	s.advance(100 * millisecond)
	status := &wire.PeerStatus{}
	status.DiskVersions[leader.id.Index] = 1000
	leader.sealer.machine.HandleMessage(leader.readClock(), wire.Address{Node: third.id, Lane: wire.LanePeer}, status)
	s.advance(100 * millisecond)
	s.requireNoFinality(4 * time.Second)
	startThird()
	s.waitUntil("the producer votes again", 5*time.Second, func() bool { return leader.getProducerStatus().IsVoter })
	if version := second.disk.decodeState().DiskVersions[leader.id.Index]; version <= 1000 {
		t.Errorf("%s stores disk version %d of %s, expected one above 1000", second, version, leader)
	}
	s.end()
}

// The write ends after the producer has learned of its replacement, and holds an ack that it has not sent yet.
func TestReplacedProducerSendsNoVoteOfAWriteInProgress(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	_, second, third := s.listByRole()
	heal := second.hangDisk()
	s.advance(50 * millisecond)
	status := &wire.PeerStatus{}
	status.DiskVersions[second.id.Index] = 1000
	second.sealer.machine.HandleMessage(second.readClock(), wire.Address{Node: third.id, Lane: wire.LanePeer}, status)
	heal()
	s.waitUntil("the producer stops voting", time.Second, func() bool { return !second.getProducerStatus().IsVoter })
	s.waitUntil("the producer votes again", 5*time.Second, func() bool { return second.getProducerStatus().IsVoter })
	s.end()
}
