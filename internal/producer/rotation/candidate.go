package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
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
		if m.Role() == RoleSolo && (m.isCopyingLongerSoloChain(now, p) || m.isSoloChainPreferred(now, p.Index)) {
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
	return m.catchUp.HasLongerSoloChain(p, m.head.Block) && hasAllFinalBlocks && m.isCopying(now)
}

func (m *Machine) getTakeoverTime(now monotime.Time) monotime.Time {
	return m.election.GetTakeoverTime(now, m.getNextTurnOwner(), m.getRank(now))
}

// isProposalDue reports whether to ask for promises.
func (m *Machine) isProposalDue(now monotime.Time) bool {
	if !m.IsVoter() || m.isResigned || m.election.FindCandidate(now) != nil || m.isCopying(now) {
		return false
	}
	if m.Role() == RoleSolo || m.election.Proposal().Epoch != 0 {
		return true
	}
	// A follower that could not open at once would only hold up the other candidates.
	return now >= m.getTakeoverTime(now) && m.ledger.IsPrepared(m.head)
}

// isSoloDue reports whether a follower without a leader should stop waiting for a quorum.
func (m *Machine) isSoloDue(now monotime.Time) bool {
	isTimedOut := now >= m.getTakeoverTime(now)+m.timeouts.PromiseTimeout
	// The backoff and the stagger would otherwise leave a late seal to the watchdog.
	isSealLate := now-m.GetSealTime() >= m.timeouts.MaxSealLateness &&
		now-m.election.GetLeaderSeenTime() >= m.timeouts.TakeoverTimeout
	// A slow load has left no time for the timeouts of an election. With a slow disk, the next step would step down again.
	isFirstSealLate := now-m.startup.startedAt >= m.timeouts.MaxFirstSealDelay &&
		!m.peers.HasQuorum(func(p *tracker.Peer) bool { return p.Status != nil }) &&
		m.election.FindSoloLeader(now) == nil && !m.peers.HasSlowOwnDisk(now)
	if !isTimedOut && !isSealLate && !isFirstSealLate {
		return false
	}
	isAwaitingEntries := m.isCopying(now) || m.catchUp.IsCopyingLog(now)
	return m.isUp() && !m.peers.HasResponsiveQuorum(now) && !isAwaitingEntries && m.ledger.IsPrepared(m.head)
}

func (m *Machine) openSolo(now monotime.Time, reason string) Action {
	m.setHead(now, m.head)
	m.election.LeadSolo(m.random.Uint64(), reason)
	return Action{Kind: ActionOpen, Parent: m.head, Epoch: m.head.Epoch, IsSolo: true}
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
	if !hasQuorum || m.isFetchingSoloTips(now) {
		return Action{}, false
	}
	parent, best := m.selectOpenParent(now, promises)
	isOwnTip := m.Role() == RoleSolo && parent == m.head
	isPrepared := isOwnTip || m.ledger.IsPrepared(parent)
	m.setHead(now, parent)
	if !isPrepared {
		m.election.StepDown("the parent of the next epoch is not executed yet")
		return Action{}, true
	}
	m.election.Lead(promises, m.random.Uint64)
	m.lease.Start(now)
	if !proposal.IsHandover || oldLeader != nil {
		m.contestedBlock = max(m.contestedBlock, m.findContestedBlock(now))
	}
	return Action{
		Kind: ActionOpen, Parent: parent, Epoch: proposal.Epoch, ContestedBlock: m.contestedBlock,
		Voided: m.tree.GetPath(m.tree.FindCommonAncestor(parent, best).Sequence, best),
	}, true
}

// isFetchingSoloTips reports whether a candidate still waits for the solo tip of a peer that has promised its proposal.
// Several minorities may each have one, and the open would abandon those that the tree lacks. Of three members, the one
// promiser's tip is fetched before the proposal.
func (m *Machine) isFetchingSoloTips(now monotime.Time) bool {
	proposal := m.election.Proposal()
	if !m.members.ToleratesSeveralFailures() || proposal.IsHandover || now-proposal.At >= m.timeouts.CopyTimeout {
		return false
	}
	return m.peers.HasAny(func(p *tracker.Peer) bool {
		return m.peers.IsResponsiveVoter(now, p) && p.Status.Promise == proposal.Epoch && m.tree.Lacks(p.Status.Solo)
	})
}

// selectOpenParent returns the parent of a quorum open, and the entry of the greatest accepted tip in promises.
func (m *Machine) selectOpenParent(now monotime.Time, promises election.Promises) (parent, best *chain.Entry) {
	// A tip that the tree no longer holds is an ancestor of the final seal, or conflicts with it.
	best = m.tree.Get(promises.Best.Hash)
	if best == nil || best.Sequence < m.tree.Final().Sequence {
		best = m.tree.Final()
	}
	parent = m.selectParent(now, best)
	extension := m.tree.Best()
	if parent == best && extension.Epoch == best.Epoch && m.tree.Contains(extension, best.Position()) {
		parent = extension
	}
	// Any seal in the chain of best may be final.
	if seal := m.tree.GetLastSeal(best); !m.tree.Contains(parent, seal.Position()) {
		invariant.Fail("producer %d opens on %s, which lacks the seal %s of the greatest accepted tip %s",
			m.index, parent.Position(), seal.Position(), best.Position())
	}
	return parent, best
}

// findContestedBlock returns the newest block that a previous leader, which may be cut off, can seal before it notices
// a takeover at now, or 0. Such a seal has no void mark, and lacks all later payments. So the new leader preconfirms
// none up to that block, and seals it without waiting for its time.
func (m *Machine) findContestedBlock(now monotime.Time) uint64 {
	m.observeGreatestHeights()
	if m.isNewHeightOverdue(now) {
		greatestHeight, _ := m.pacer.GetGreatestHeight(now)
		return greatestHeight + 1
	}
	if m.GetSealTime()-now < m.timeouts.MaxStepDownDelay+m.peers.GetMaxRoundTrip() {
		return m.lastSeal.Block + 1
	}
	return 0
}
