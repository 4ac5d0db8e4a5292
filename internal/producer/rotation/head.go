package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// followHead moves the head of a follower to the chain that the parent rules would keep. Until the tree holds a live
// leader's open, that may be the solo chain on which the leader built: leaving it would mean executing all of it again.
func (m *Machine) followHead(now monotime.Time, hasLiveLeader bool) {
	leadsLaterEpoch := func(p *tracker.Peer) bool {
		return m.peers.IsReachable(now, p) && p.Status.LeadingEpoch > m.tree.Best().Epoch
	}
	if !hasLiveLeader || m.peers.HasAny(leadsLaterEpoch) {
		m.head.FollowPreferredChain(now)
		return
	}
	m.head.FollowLeader(now, m.finality.Committed())
}

// ObservePositions records a committed and a final position that a producer has vouched for.
func (m *Machine) ObservePositions(committed, final chain.Position) {
	m.finality.Observe(committed, final)
	// An entry commits only once it is on the disk of its epoch's owner.
	if !m.IsVoter() && !committed.IsZero() && m.members.GetEpochOwner(committed.Epoch) == m.index {
		m.recovery.ObserveSentVotes(Votes{Accepted: committed})
	}
}

// FollowFinal must precede a move of the owner's ledger toward seal, a final seal of the tree that it has not applied.
func (m *Machine) FollowFinal(now monotime.Time, seal *chain.Entry) {
	if !m.tree.Contains(m.head.Tip(), seal.Position()) {
		m.head.Move(now, seal)
		m.election.StepDown("a final block replaced the local chain")
	}
}

// HandleFinalized must follow each Tree.Finalize.
func (m *Machine) HandleFinalized(now monotime.Time) { m.head.HandleFinalized(now) }

// HandleCheckProgress counts an entry of block that waits for its authentication as a delivery by the log.
func (m *Machine) HandleCheckProgress(now monotime.Time, block uint64) {
	m.catchUp.RecordUnauthenticatedEntry(now, block)
}

func (m *Machine) isCopying(now monotime.Time) bool {
	return m.catchUp.IsCopying(now, m.head.Tip().Block, m.finality.Final())
}

// SelectBlockTime returns the timestamp for the next block. hasSequenced says that this process has payments to date.
func (m *Machine) SelectBlockTime(now monotime.Time, hasSequenced bool) uint64 {
	return m.Clocks.SelectBlockTime(now, m.head.LastSeal().Seal().Header.Time, hasSequenced)
}
