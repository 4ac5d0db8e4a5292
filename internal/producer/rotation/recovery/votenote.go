package recovery

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
)

// Reasons why ConfirmDisk refuses.
var (
	ErrAlreadyVoter = errors.New("the producer already votes")
	ErrFlaggedDisk  = errors.New(
		"the disk was empty, restored, damaged or shown to be old, so only other producers can vouch for it")
	ErrNeverVoted = errors.New("the disk holds no vote, so only other producers can vouch for it")
)

// VoteNote is what a voter keeps outside its disk, in memory that outlives the process. It is stored before each write
// begins and again before the write's votes are sent, so a disk that is current holds either Durable or Writing.
//
// Only equality is proof. A note that a later run could not update then proves no disk but the one that it describes.
type VoteNote struct {
	Durable, Writing acceptor.Votes
}

func (r *Recovery) compareWithNote() {
	note, stored := r.options.VoteNote, r.options.Acceptor.Durable()
	if note == nil || stored.NeedsRecovery {
		return
	}
	votes := stored.GetVotes()
	// Durable is zero while the first write after a recovery is in progress.
	matchesDurable := votes == note.Durable && votes != acceptor.Votes{}
	r.isDiskCurrent = matchesDurable || votes == note.Writing
	if stored.LacksVotes(note.Durable) {
		r.options.Logger.Error("the disk lacks a vote that this machine has sent",
			"accepted", stored.Accepted, "noted", note.Durable.Accepted)
		r.recordLostVote()
	}
}

// GetVoteNote returns the note for the time in which writing is the newest checkpoint passed to the disk.
// It returns false if the stored note must stay.
func (r *Recovery) GetVoteNote(writing *acceptor.Checkpoint) (VoteNote, bool) {
	note := VoteNote{Writing: writing.GetVotes()}
	// Until the result of a recovery is durable, the disk may be an old one, and no vote of that result has been sent.
	if r.isDiskCurrent {
		note.Durable = r.options.Acceptor.Durable().GetVotes()
	}
	return note, writing.IsVoter
}

// HandleDurable must follow each call of that method of the acceptor.
func (r *Recovery) HandleDurable() {
	if r.options.Acceptor.Durable().IsVoter && r.options.Acceptor.IsVoter() {
		r.isDiskCurrent = true
	}
}

// IsDiskCurrent reports whether the disk is known to hold every vote that the producer has sent.
func (r *Recovery) IsDiskCurrent() bool { return r.isDiskCurrent }

func (r *Recovery) checkConfirmable() error {
	switch current := r.options.Acceptor.Current(); {
	case current.IsVoter:
		return ErrAlreadyVoter
	case current.NeedsRecovery:
		return ErrFlaggedDisk
	case current.Promised == 0 || current.IsAtGenerationStart():
		return ErrNeverVoted
	default:
		return nil
	}
}

// NeedsDiskConfirmation reports whether the producer has waited in vain for an answer that ConfirmDisk would replace.
func (r *Recovery) NeedsDiskConfirmation() bool {
	return !r.isDiskCurrent && r.isAnswerOverdue && r.checkConfirmable() == nil
}

// ConfirmDisk takes an operator's word that the disk is current, so that the answers of a quorum end this recovery.
func (r *Recovery) ConfirmDisk() error {
	if err := r.checkConfirmable(); err != nil {
		return err
	}
	r.isDiskCurrent = true
	r.options.Logger.Warn("an operator confirmed that the disk is current",
		"promised", r.options.Acceptor.Promised(), "accepted", r.options.Acceptor.Accepted())
	return nil
}
