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
		m.SealTimer.RecordReceivedSeal(now, entry.Block)
	}
	m.head.RecordReceivedEntry(entry)
	m.accept(entry)
}

// HandleOwnEntry records an entry that this leader wrote, connected and queued for the disk.
func (m *Machine) HandleOwnEntry(now monotime.Time, entry *chain.Entry) {
	m.head.RecordOwnEntry(now, entry)
	if !entry.Solo {
		m.acceptor.RecordOwnTip(entry.Position())
		m.accept(entry)
	}
	if entry.Kind == chain.KindSeal {
		m.SealTimer.RecordOwnSeal(now, entry.Block)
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
	m.election.LeaveEpochsBelow(m.startup.GetStepTime(), entry.Epoch)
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
	if m.head.Tip().Solo && m.head.Tip() != m.tree.Final() {
		solo = m.head.Tip().Position()
	}
	return m.acceptor.TakeCheckpoint(m.head.Tip().Position(), solo)
}

// HandleDurable records that checkpoint is on disk.
func (m *Machine) HandleDurable(checkpoint Checkpoint) {
	m.acceptor.HandleDurable(&checkpoint)
	m.recovery.HandleDurable()
	m.updateCommitted()
}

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
	adopted, isDone := m.recovery.Step(now, answers, m.startup.IsListening(now))
	if !isDone {
		return
	}
	m.acceptor.StartVoting(adopted)
	m.logger.Info("recovery finished",
		"answer_count", len(answers), "promised", m.acceptor.Promised(), "accepted", m.acceptor.Accepted())
}
