package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/forkchoice"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// setHead moves the head to an entry that another producer may have written.
func (m *Machine) setHead(now monotime.Time, head *chain.Entry) {
	m.head = head
	if seal := m.tree.GetLastSeal(head); seal != m.lastSeal {
		m.lastSeal = seal
		m.lastSealDeadline = 0
		m.pacer.AdoptSeal(now, seal.Block)
	}
}

// selectParent returns the entry that an epoch would build on if best were the greatest accepted tip.
func (m *Machine) selectParent(now monotime.Time, best *chain.Entry) *chain.Entry {
	if m.soloTips.IsEmpty() {
		return best
	}
	return m.soloTips.SelectParent(best, m.clocks.GetMaxSoloTime(now, forkchoice.GetTimestamp(m.tree, best)))
}

func (m *Machine) isSoloChainPreferred(now monotime.Time, producer uint8) bool {
	preferred := m.selectParent(now, m.tree.Best())
	return preferred.Solo && preferred.Producer == producer && preferred != m.tree.Final()
}

// followHead moves the head of a follower to the chain that the parent rules would keep. Until the tree holds a live
// leader's open, that may be the solo chain on which the leader built: leaving it would mean executing all of it again.
func (m *Machine) followHead(now monotime.Time, hasLiveLeader bool) {
	best := m.tree.Best()
	leadsLaterEpoch := func(p *tracker.Peer) bool {
		return m.peers.IsReachable(now, p) && p.Status.LeadingEpoch > best.Epoch
	}
	if !hasLiveLeader || m.peers.HasAny(leadsLaterEpoch) {
		m.setHead(now, m.selectParent(now, best))
		return
	}
	// A seal at the deadline stays the head, and so visible to the gateways, until the leader writes again.
	isOwnSoloSeal := m.head == m.lastSeal && m.head.Solo && m.head.Producer == m.index
	if !isOwnSoloSeal || !m.tree.Contains(m.head, best.Position()) {
		m.setHead(now, best)
	}
	// A working quorum has issued preconfirmations, which an older solo chain must not void.
	committed := m.tree.Get(m.finality.Committed().Hash)
	if committed != nil && committed.Epoch == best.Epoch && committed.Count > 0 {
		m.soloTips.DropLacking(committed.Position())
	}
}

// ObservePositions records a committed and a final position that a producer has vouched for.
func (m *Machine) ObservePositions(committed, final chain.Position) {
	m.finality.Observe(committed, final)
	// An entry commits only once it is on the disk of its epoch's owner.
	if !m.IsVoter() && !committed.IsZero() && m.members.GetEpochOwner(committed.Epoch) == m.index {
		m.recovery.ObserveSentVotes(Votes{Accepted: committed})
	}
}

// ObserveFinalSeal records a seal of the tree that came from an archive, which holds only final blocks.
func (m *Machine) ObserveFinalSeal(seal *chain.Entry) { m.finality.ObserveArchivedSeal(seal) }

// ObserveGatewayFinal records a final seal of the embedded gateway. A head that lacks that seal moves to it.
func (m *Machine) ObserveGatewayFinal(final chain.Position) { m.finality.ObserveGatewayFinal(final) }

// GetNewFinal returns the newest final seal that the tree holds and has not finalized, or nil.
func (m *Machine) GetNewFinal() *chain.Entry { return m.finality.FindNewFinal() }

// FollowFinal must precede a move of the owner's ledger toward seal, a final seal of the tree that it has not applied.
func (m *Machine) FollowFinal(now monotime.Time, seal *chain.Entry) {
	if !m.tree.Contains(m.head, seal.Position()) {
		m.setHead(now, seal)
		m.election.StepDown("a final block replaced the local chain")
	}
}

// CheckFinalizable must precede each Tree.Finalize. It panics unless seal may be finalized.
func (m *Machine) CheckFinalizable(seal *chain.Entry) { m.finality.CheckFinalizable(seal) }

// HandleFinalized must follow each Tree.Finalize.
func (m *Machine) HandleFinalized(now monotime.Time) {
	m.soloTips.HandleFinalized()
	if final := m.tree.Final(); m.tree.Get(m.head.Hash) == nil || m.head.Sequence < final.Sequence {
		m.setHead(now, final)
	}
}

// IsBehind reports whether the producer knows of a final block that it lacks.
// Nothing that it sequences can then become final.
func (m *Machine) IsBehind() bool { return m.finality.IsBehind() }

// HandleCheckProgress counts an entry of block that waits for its authentication as a delivery by the log.
func (m *Machine) HandleCheckProgress(now monotime.Time, block uint64) {
	m.catchUp.RecordUnauthenticatedEntry(now, block)
}

func (m *Machine) isCopying(now monotime.Time) bool {
	return m.catchUp.IsCopying(now, m.head.Block, m.finality.Final())
}

// ObserveWallClocks records this producer's wall clock and that of the log, which may be 0, in Unix seconds.
func (m *Machine) ObserveWallClocks(unixTime, logUnixTime uint64) {
	m.clocks.Observe(unixTime, logUnixTime)
}

// SelectBlockTime returns the timestamp for the next block. hasSequenced says that this process has payments to date.
func (m *Machine) SelectBlockTime(now monotime.Time, hasSequenced bool) uint64 {
	return m.clocks.SelectBlockTime(now, m.lastSeal.Seal().Header.Time, hasSequenced)
}
