package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// getKnownEpoch returns the greatest epoch of an entry that the producer holds or knows to be committed.
func (m *Machine) getKnownEpoch() uint64 {
	return max(m.finality.Committed().Epoch, m.tree.Best().Epoch)
}

// deferToBetterLeader makes a producer without a live leader step back for a solo leader, or for a faster disk.
func (m *Machine) deferToBetterLeader(now monotime.Time) {
	if p := m.election.FindSoloLeader(now); p != nil {
		if m.Role() == RoleSolo && (m.isCopyingLongerSoloChain(now, p) || m.head.IsSoloChainPreferred(now, p.Index)) {
			m.election.StepDown("another solo chain is preferred")
		}
		m.election.DeferToSoloLeader(now, p)
	}
	if m.peers.HasSlowOwnDisk(now) {
		m.election.Withdraw("the disk is slow")
		m.election.PostponeTakeover(now)
	}
}

func (m *Machine) isCopyingLongerSoloChain(now monotime.Time, p *tracker.Peer) bool {
	hasAllFinalBlocks := p.Status.Final.Block >= m.tree.Final().Block
	return m.catchUp.HasLongerSoloChain(p, m.head.Tip().Block) && hasAllFinalBlocks && m.isCopying(now)
}

func (m *Machine) getTakeoverTime(now monotime.Time) monotime.Time {
	return m.election.GetTakeoverTime(now, m.getNextTurnOwner(), m.Ranker.GetRank(now))
}

// isProposalDue reports whether to ask for promises.
func (m *Machine) isProposalDue(now monotime.Time) bool {
	if !m.IsVoter() || m.Ranker.IsResigned() || m.election.FindCandidate(now) != nil || m.isCopying(now) {
		return false
	}
	if m.Role() == RoleSolo || m.election.Proposal().Epoch != 0 {
		return true
	}
	// A follower that could not open at once would only hold up the other candidates.
	return now >= m.getTakeoverTime(now) && m.ledger.IsPrepared(m.head.Tip())
}

// isSoloDue reports whether a follower without a leader should stop waiting for a quorum.
func (m *Machine) isSoloDue(now monotime.Time) bool {
	isTimedOut := now >= m.getTakeoverTime(now)+m.timeouts.PromiseTimeout
	// The backoff and the stagger would otherwise leave a late seal to the watchdog.
	isSealLate := now-m.SealTimer.GetSealTime() >= m.timeouts.MaxSealLateness &&
		now-m.election.GetLeaderSeenTime() >= m.timeouts.TakeoverTimeout
	// With a slow disk, the next step would step down again.
	isFirstSealLate := m.startup.IsFirstSealLate(now) &&
		m.election.FindSoloLeader(now) == nil && !m.peers.HasSlowOwnDisk(now)
	if !isTimedOut && !isSealLate && !isFirstSealLate {
		return false
	}
	isAwaitingEntries := m.isCopying(now) || m.catchUp.IsAwaitingLog(now)
	return m.isUp() && !m.peers.HasResponsiveQuorum(now) && !isAwaitingEntries && m.ledger.IsPrepared(m.head.Tip())
}

func (m *Machine) openSolo(now monotime.Time, reason string) Action {
	m.head.Move(now, m.head.Tip())
	m.election.LeadSolo(m.random.Uint64(), reason)
	return Action{Kind: ActionOpen, Parent: m.head.Tip(), Epoch: m.head.Tip().Epoch, IsSolo: true}
}

// tryOpen returns the open of the proposed epoch once a quorum has promised it and the tree holds the greatest of its
// accepted tips and every block that is known to be final.
// It returns no action and true while the owner executes the parent.
func (m *Machine) tryOpen(now monotime.Time) (action Action, isElected bool) {
	proposal := m.election.Proposal()
	// oldLeader has handed over, and its last entries have not arrived.
	oldLeader := m.peers.Find(func(p *tracker.Peer) bool {
		return p.Status != nil && p.Status.Handover == proposal.Epoch && m.tree.Lacks(p.Status.Head)
	})
	if oldLeader != nil && m.peers.IsReachable(now, oldLeader) && now-proposal.At < m.timeouts.HandoverTimeout {
		// The promises of the others would do, but would abandon those entries.
		return Action{}, false
	}
	promises, hasQuorum := m.election.CollectPromises(now, func(best chain.Position) bool {
		isHeld := best == m.acceptor.Accepted() || !m.tree.Lacks(best)
		return isHeld && m.finality.Final().Block <= m.tree.Final().Block
	})
	if !hasQuorum || m.catchUp.IsFetchingSoloTips(now, proposal) {
		return Action{}, false
	}
	parent, best := m.head.SelectOpenParent(now, promises.Best)
	isOwnTip := m.Role() == RoleSolo && parent == m.head.Tip()
	isPrepared := isOwnTip || m.ledger.IsPrepared(parent)
	m.head.Move(now, parent)
	if !isPrepared {
		m.election.StepDown("the parent of the next epoch is not executed yet")
		return Action{}, true
	}
	m.election.Lead(promises, m.random.Uint64)
	m.lease.Start(now)
	if !proposal.IsHandover || oldLeader != nil {
		m.SealTimer.RecordTakeover(now)
	}
	return Action{
		Kind: ActionOpen, Parent: parent, Epoch: proposal.Epoch, ContestedBlock: m.SealTimer.GetContestedBlock(),
		Voided: m.tree.GetPath(m.tree.FindCommonAncestor(parent, best).Sequence, best),
	}, true
}
