package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/recovery"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// HandleReceivedEntry records an entry from the network that was connected in the tree and queued for the disk.
func (m *Machine) HandleReceivedEntry(now monotime.Time, entry *chain.Entry) {
	m.catchUp.RecordEntry(now)
	if entry.Kind == chain.KindSeal {
		m.pacer.RecordHeight(entry.Block, now)
	}
	m.soloTips.Record(entry)
	m.accept(entry)
}

// HandleOwnEntry records an entry that this leader wrote, connected and queued for the disk.
func (m *Machine) HandleOwnEntry(now monotime.Time, entry *chain.Entry) {
	m.head = entry
	if entry.Kind == chain.KindOpen {
		m.setHead(now, entry)
	}
	m.soloTips.Record(entry)
	if !entry.Solo {
		m.acceptor.RecordOwnTip(entry.Position())
		m.accept(entry)
	}
	if entry.Kind == chain.KindSeal {
		m.lastSeal = entry
		m.lastSealDeadline = m.watchdog.GetDeadline()
		m.pacer.RecordOwnSeal(now, entry.Block)
		m.handOverAtTurnEnd(now)
	}
}

// accept votes for an entry of the tree, if the acceptor may.
func (m *Machine) accept(entry *chain.Entry) {
	if !m.acceptor.CanAccept(entry) {
		return
	}
	if m.tree.Get(entry.Hash) == nil {
		invariant.Fail("producer %d accepts %s, which is not connected to the final seal %s",
			m.index, entry.Position(), m.tree.Final().Position())
	}
	m.election.LeaveEpochsBelow(m.steppedAt, entry.Epoch)
	m.acceptor.Accept(entry)
	m.finality.RecordVote(entry.Epoch)
}

// updateCommitted applies the commit rule to the epoch that this producer opened last.
func (m *Machine) updateCommitted() {
	m.finality.Observe(m.commits.FindCommitted(m.acceptor.Durable().OwnTip), chain.Position{})
}

// NeedsWrite reports whether a vote or a change of State waits for the disk.
func (m *Machine) NeedsWrite() bool { return m.acceptor.NeedsWrite() }

// TakeCheckpoint returns the state for a write that includes every entry handled so far.
func (m *Machine) TakeCheckpoint() Checkpoint {
	var solo chain.Position
	if m.head.Solo && m.head != m.tree.Final() {
		solo = m.head.Position()
	}
	return m.acceptor.TakeCheckpoint(m.head.Position(), solo)
}

// HandleDurable records that checkpoint is on disk.
func (m *Machine) HandleDurable(checkpoint Checkpoint) {
	m.acceptor.HandleDurable(&checkpoint)
	m.recovery.HandleDurable()
	m.updateCommitted()
}

// GetVoteNote returns the note for the time in which writing is the newest checkpoint passed to the disk.
// It returns false if the stored note must stay.
func (m *Machine) GetVoteNote(writing *Checkpoint) (VoteNote, bool) {
	return m.recovery.GetVoteNote(writing)
}

// IsDiskCurrent reports whether the disk is known to hold every vote that the producer has sent.
func (m *Machine) IsDiskCurrent() bool { return m.recovery.IsDiskCurrent() }

// NeedsDiskConfirmation reports whether the producer has waited in vain for an answer that ConfirmDisk would replace.
func (m *Machine) NeedsDiskConfirmation() bool { return m.recovery.NeedsDiskConfirmation() }

// ConfirmDisk takes an operator's word that the disk is current, so that the answers of a quorum end this recovery.
func (m *Machine) ConfirmDisk() error { return m.recovery.ConfirmDisk() }

func (m *Machine) stepRecovery(now monotime.Time) {
	answers := make([]recovery.Answer, 0, membership.MaxSize)
	for _, p := range m.peers.List() {
		if p.HasAnswered() {
			answers = append(answers, recovery.Answer{
				Peer: p.Index, ArrivedAt: p.Link.GetLastArrival(),
				Promised: max(p.Status.HighestEpoch, p.Status.SeenPromise), Accepted: p.Status.Accepted,
				NeedsRecovery: p.Status.NeedsRecovery, IsProven: p.HasDurableVote(),
				StoredDiskVersion: p.Status.StoredDiskVersion,
			})
		}
	}
	adopted, isDone := m.recovery.Step(now, answers, m.startup.isListening(now))
	if !isDone {
		return
	}
	m.acceptor.StartVoting(adopted)
	m.logger.Info("recovery finished",
		"answer_count", len(answers), "promised", m.acceptor.Promised(), "accepted", m.acceptor.Accepted())
}
