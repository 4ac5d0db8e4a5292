package rotation

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Reasons why ConfirmDisk refuses.
var (
	ErrAlreadyVoter = errors.New("the producer already votes")
	ErrFlaggedDisk  = errors.New("the disk was empty, restored, damaged or shown to be old, so it needs the answers of both other producers")
	ErrNeverVoted   = errors.New("the disk holds no vote, so it needs the answers of both other producers")
)

// Votes is the part of State that a disk must never forget.
type Votes struct {
	Promised uint64
	Accepted chain.Position
}

func (s *State) getVotes() Votes { return Votes{s.Promised, s.Accepted} }

// lacksVotes reports whether the state is older than votes that the producer has sent. An ack of a generation before
// that of the promise does not count: either the disk is newer than that ack, or an operator has given it up.
func (s *State) lacksVotes(sent Votes) bool {
	isAckBinding := chain.GetGeneration(sent.Accepted.Epoch) >= chain.GetGeneration(s.Promised)
	return sent.Promised > s.Promised || isAckBinding && sent.Accepted.Outranks(s.Accepted)
}

// isAtGenerationStart reports whether an operator has begun a generation on this disk, and the producer has not voted since.
func (s *State) isAtGenerationStart() bool {
	return s.Promised != 0 && chain.GetEpochInGeneration(s.Promised) == 0
}

// VoteNote is what a voter keeps outside its disk, in memory that outlives the process. It is stored before each write
// begins and again before the write's votes are sent, so a disk that is current holds either Durable or Writing.
//
// Only equality is proof. A note that a later run could not update then proves no disk but the one that it describes.
type VoteNote struct {
	Durable, Writing Votes
}

// diskProof is what a producer knows about the age of its disk without its peers.
type diskProof struct {
	// isCurrent is set if the durable checkpoint holds every vote that the producer has sent.
	isCurrent bool
	// isOld is set if the note has a vote that the disk lacks.
	isOld bool
}

// compareWithNote takes a nil note if there is none. An operator who cleared the recovery flag has accepted a loss, so that disk is never current.
func compareWithNote(state *State, note *VoteNote) diskProof {
	if note == nil || state.NeedsRecovery || state.Cleared {
		return diskProof{}
	}
	votes := state.getVotes()
	return diskProof{
		isCurrent: votes == note.Durable && votes != (Votes{}) || votes == note.Writing,
		isOld:     state.lacksVotes(note.Durable),
	}
}

// GetVoteNote returns the note for the time in which writing is the newest checkpoint passed to the disk. It returns false if the stored note must stay.
func (m *Machine) GetVoteNote(writing *Checkpoint) (VoteNote, bool) {
	note := VoteNote{Writing: writing.getVotes()}
	// Until the result of a recovery is durable, the disk may still be an old one, and no vote of that result has been sent.
	if m.recovery.disk.isCurrent {
		note.Durable = m.acceptor.durable.getVotes()
	}
	return note, writing.isVoter
}

// IsDiskCurrent reports whether the disk is known to hold every vote that the producer has sent.
func (m *Machine) IsDiskCurrent() bool { return m.recovery.disk.isCurrent }

func (m *Machine) checkConfirmable() error {
	switch state := &m.acceptor.current; {
	case m.recovery.isVoter:
		return ErrAlreadyVoter
	case state.NeedsRecovery || state.Cleared:
		return ErrFlaggedDisk
	case state.Promised == 0 || state.isAtGenerationStart():
		return ErrNeverVoted
	}
	return nil
}

// NeedsDiskConfirmation reports whether the producer has waited in vain for a peer's answer that ConfirmDisk would replace.
func (m *Machine) NeedsDiskConfirmation() bool {
	return !m.recovery.disk.isCurrent && m.recovery.lacksAnswer && m.checkConfirmable() == nil
}

// ConfirmDisk takes an operator's word that the disk is current, so that one peer's answer ends this recovery.
func (m *Machine) ConfirmDisk() error {
	err := m.checkConfirmable()
	if err == nil {
		m.recovery.disk.isCurrent = true
		m.logger.Warn("an operator confirmed that the disk is current", "promised", m.acceptor.current.Promised, "accepted", m.acceptor.current.Accepted)
	}
	return err
}
