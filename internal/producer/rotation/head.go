package rotation

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// setHead moves the head to an entry that another producer may have written.
func (m *Machine) setHead(now monotime.Time, head *chain.Entry) {
	m.head = head
	if seal := m.tree.GetLastSeal(head); seal != m.lastSeal {
		m.lastSeal, m.lastSealDeadline = seal, 0
		m.pacer.AdoptSeal(now, seal.Block)
	}
}

// followHead moves the head of a follower to the chain that the parent rules would keep. Until the tree holds a live leader's
// open, that may be the solo chain on which the leader built: leaving it would mean executing all of it again.
func (m *Machine) followHead(now monotime.Time, hasLiveLeader bool) {
	best := m.tree.Best()
	if !hasLiveLeader || m.findPeer(func(p *peer) bool { return m.isReachable(now, p) && p.status.LeadingEpoch > best.Epoch }) != nil {
		m.setHead(now, m.selectParent(now, best))
		return
	}
	// A seal at the deadline stays the head, and so visible to the gateways, until the leader writes again.
	if isOwnExtension := m.head == m.lastSeal && m.head.Solo && m.head.Producer == m.index && m.tree.Contains(m.head, best.Position()); !isOwnExtension {
		m.setHead(now, best)
	}
	if committed := m.tree.Get(m.known.Committed.Hash); committed != nil && committed.Epoch == best.Epoch && committed.Count > 0 {
		// A working quorum has issued preconfirmations, which an older solo chain must not void.
		m.soloTips = slices.DeleteFunc(m.soloTips, func(tip *chain.Entry) bool { return !m.tree.Contains(tip, committed.Position()) })
	}
}

// FollowFinal must precede a move of the owner's ledger toward seal, a final seal of the tree that it has not applied.
func (m *Machine) FollowFinal(now monotime.Time, seal *chain.Entry) {
	if !m.tree.Contains(m.head, seal.Position()) {
		m.setHead(now, seal)
		m.setRole(RoleFollower, "a final block replaced the local chain")
	}
}

// HandleFinalized must follow each Tree.Finalize.
func (m *Machine) HandleFinalized(now monotime.Time) {
	final := m.tree.Final()
	isAbandoned := func(entry *chain.Entry) bool { return m.tree.Get(entry.Hash) == nil }
	m.soloTips = slices.DeleteFunc(m.soloTips, func(tip *chain.Entry) bool { return isAbandoned(tip) || tip.Sequence <= final.Sequence })
	if isAbandoned(m.head) || m.head.Sequence < final.Sequence {
		m.setHead(now, final)
	}
}

// IsBehind reports whether the producer knows of a final block that it lacks. Nothing that it sequences can then become final.
func (m *Machine) IsBehind() bool { return m.tree.Lacks(m.known.Final) }
