package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxCandidacyIntervalCount bounds the wait for a candidate that holds this producer's promise.
const maxCandidacyIntervalCount = 2

// lostBlockIntervalCount is how long the first leader of a generation tries to get a final block of the previous one.
const lostBlockIntervalCount = 2

// election is the state of the choice of a leader.
type election struct {
	// leaderSeenAt is the last time at which another producer led or was about to. lastLeader is that producer.
	leaderSeenAt monotime.Time
	lastLeader   uint8
	promisedAt   monotime.Time

	// proposal is the epoch for which this producer asks for promises, or 0.
	proposal   uint64
	proposedAt monotime.Time
	// isHandover is set if the last leader chose the proposal.
	isHandover bool
	// handover is the epoch that this producer last handed over to.
	handover uint64
	// takeover is described at wire.Heartbeat.
	takeover uint64
	// contestedBlock is the greatest result of findContestedBlock.
	contestedBlock uint64
	// yieldedAt is when the gate last returned gate.Yield.
	yieldedAt monotime.Time

	// peerAckAt is when a voter last showed that it follows this leader.
	peerAckAt monotime.Time
	// heardAt is when a voter last reported a newly received status of this leader, without the time that the report was queued.
	heardAt monotime.Time
}

// isLeaseExpired reports whether this is a quorum leader whose peers may have taken over more than MaxStepDownDelay ago. Its successor
// may then have issued preconfirmations that a seal without a void mark would lack. peerAckAt cannot show this: it also advances
// with statuses that were queued during a pause, and with those of a peer that has stopped receiving.
func (m *Machine) isLeaseExpired(now monotime.Time) bool {
	return m.role == RoleLeader && now-m.election.heardAt > m.detector.GetTimeout()+m.timing.SoloTimeout
}

// hasRecentPeerAck reports whether this producer is a quorum leader that a voter follows.
func (m *Machine) hasRecentPeerAck(now monotime.Time) bool {
	return m.role == RoleLeader && now-m.election.peerAckAt < m.timing.PeerAckTimeout+m.detector.GetBackoff()
}

// findLiveLeader returns the peer that is a live quorum leader, or nil.
func (m *Machine) findLiveLeader(now monotime.Time) *peer {
	var leader *peer
	for index := range m.peers {
		p := &m.peers[index]
		if m.isReachable(now, p) && p.status.Leader == p.index && m.isFitToLead(p) &&
			(leader == nil || p.status.LeadingEpoch > leader.status.LeadingEpoch) && !m.isSuperseded(now, p) && !m.isClaimOutdated(now, p) {
			leader = p
		}
	}
	return leader
}

// isClaimOutdated reports whether the peer's statuses may be a whole block old, while a near peer knows no leader.
// A dead leader would otherwise look live for as long as its link delays them.
func (m *Machine) isClaimOutdated(now monotime.Time, p *peer) bool {
	if p.hasAnswered() && p.link.GetRoundTrip() < m.timing.Interval {
		return false
	}
	near := m.findNearVoter(now)
	return near != nil && near.status.Leader == wire.NoProducer
}

// isSuperseded reports whether the epoch that a peer claims to lead has been followed by one that this
// producer leads, or that the other peer was handed.
func (m *Machine) isSuperseded(now monotime.Time, p *peer) bool {
	return p.status.LeadingEpoch < m.acceptor.current.Promised && (m.role == RoleLeader || m.findCandidate(now) != nil)
}

// isOnSchedule reports whether a leader whose newest seal has that age is not yet late.
func (m *Machine) isOnSchedule(sealAge time.Duration) bool {
	return sealAge < m.timing.Interval+m.timing.MaxSealLateness
}

func (m *Machine) isFitToLead(p *peer) bool {
	return !m.hasSlowDisk(p) && m.isOnSchedule(monotime.FromMicroseconds(p.status.SealAge))
}

// findRelay returns a peer that hears a live leader that this producer does not hear, or nil.
func (m *Machine) findRelay(now monotime.Time) *peer {
	return m.findPeer(func(p *peer) bool {
		if !m.isReachable(now, p) || p.status.Leader == p.index {
			return false
		}
		leader := m.getPeer(p.status.Leader)
		// The peer's claim must be newer than the silence of the leader, or a dead leader would cost two timeouts.
		return leader != nil && !m.isReachable(now, leader) && p.link.GetLastArrival()-leader.link.GetLastArrival() > m.detector.GetTimeout()+m.timing.StatusPeriod
	})
}

// findCandidate returns the peer that holds this producer's promise and is opening its epoch, or nil.
func (m *Machine) findCandidate(now monotime.Time) *peer {
	p := m.getPeer(chain.GetEpochOwner(m.acceptor.current.Promised))
	if p == nil || m.acceptor.current.promise != m.acceptor.current.Promised || !m.isReachable(now, p) || m.hasSlowDisk(p) ||
		now-m.election.promisedAt > maxCandidacyIntervalCount*m.timing.Interval {
		return nil
	}
	isHandoverInTransit := now-m.election.promisedAt < p.link.GetRoundTrip()+m.timing.TakeoverTimeout && p.status.Promised < m.acceptor.current.Promised
	if p.status.Proposal == m.acceptor.current.Promised && p.status.HearsReceiver || isHandoverInTransit {
		return p
	}
	return nil
}

// findSoloLeader returns a peer that leads a solo epoch on schedule, or nil.
func (m *Machine) findSoloLeader(now monotime.Time) *peer {
	return m.findPeer(func(p *peer) bool { return m.isReachable(now, p) && p.status.LeadingSolo && m.isFitToLead(p) })
}

// isCopying reports whether the producer is still receiving a chain that it needs before it leads:
// a final block, or the solo chain of a peer.
func (m *Machine) isCopying(now monotime.Time) bool {
	// Final blocks come from any source, also while no peer's status is recent.
	isDownloading := m.known.Final.Block > m.tree.Final().Block+1 && m.IsBehind() && now-m.receivedAt < m.timing.CopyTimeout
	return isDownloading || m.findPeer(func(p *peer) bool {
		if m.hasLongerSoloChain(p) {
			// Whole blocks are in transit, and the peer's statuses wait behind them, so the timeout is one interval.
			return now-min(p.link.GetLastArrival(), max(m.receivedAt, p.link.GetReachableSince())) < m.timing.Interval
		}
		return m.isReachable(now, p) && now-max(m.receivedAt, p.link.GetReachableSince()) < m.timing.CopyTimeout &&
			(m.tree.Lacks(p.status.Solo) || m.tree.Lacks(p.status.Final) && p.status.Final.Block > m.tree.Final().Block+1)
	}) != nil
}

// hasLongerSoloChain reports whether the peer can supply a solo chain that is more than a block ahead of the head.
func (m *Machine) hasLongerSoloChain(p *peer) bool {
	return p.status != nil && p.status.HearsReceiver && p.status.Solo.Block > m.head.Block+1 && m.tree.Lacks(p.status.Solo)
}

// getOrder returns the number of producers that have the right to replace the leader before this one.
// The order starts at the owner of the open block's turn. A fit producer precedes an unfit one, and the last leader comes last.
func (m *Machine) getOrder(now monotime.Time) int {
	if m.election.lastLeader == m.index {
		return chain.ProducerCount - 1
	}
	if p := m.findOtherCandidate(now); p != nil && p.status.Unfit == m.fitness.IsFit() {
		if p.status.Unfit {
			return 0
		}
		return 1
	}
	order := 0
	for producer := m.genesis.GetTurnOwner(m.lastSeal.Block + 1); producer != m.index; producer = (producer + 1) % chain.ProducerCount {
		// A peer that sends but does not receive can collect no promise.
		if p := m.getPeer(producer); producer != m.election.lastLeader && (!m.isReachable(now, p) || p.status.HearsReceiver) {
			order++
		}
	}
	return order
}

// getNextEpoch returns the least epoch of producer above every epoch heard of.
func (m *Machine) getNextEpoch(producer uint8) uint64 {
	epoch := max(m.acceptor.current.Promised, m.known.Committed.Epoch, m.tree.Best().Epoch)
	for index := range m.peers {
		if status := m.peers[index].status; status != nil {
			epoch = max(epoch, status.Promised)
		}
	}
	for epoch++; chain.GetEpochOwner(epoch) != producer; epoch++ {
	}
	return epoch
}

func (m *Machine) givePromise(now monotime.Time, epoch uint64) {
	m.leaveEpochsBelow(epoch)
	m.acceptor.promiseEpoch(epoch)
	// The candidate may open without a lost final block of an earlier generation, so none may become final here from now on.
	m.known.EnterGeneration(epoch, m.tree.Final().Position())
	m.election.promisedAt = now
}

// propose asks for promises, for a new epoch if the current proposal can no longer get one.
func (m *Machine) propose(now monotime.Time) {
	e := &m.election
	if e.proposal == 0 || m.isProposalObsolete(now) {
		e.proposal, e.proposedAt, e.isHandover = m.getNextEpoch(m.index), now, false
	}
}

// isProposalObsolete reports whether a voter in reach is past the proposal, or none of them can grant it.
func (m *Machine) isProposalObsolete(now monotime.Time) bool {
	proposal := m.election.proposal
	isPast := func(p *peer) bool { return m.isResponsiveVoter(now, p) && p.status.Promised > proposal }
	canGrant := func(p *peer) bool {
		return m.isResponsiveVoter(now, p) && (p.recoveredEpoch != proposal || p.status.Promise == proposal)
	}
	return m.findPeer(isPast) != nil || m.hasResponsiveVoter(now) && m.findPeer(canGrant) == nil
}

// withdrawProposal ends a candidacy. If the leader was only slow, the timeouts back off.
func (m *Machine) withdrawProposal(now monotime.Time, leader uint8) {
	e := &m.election
	if e.proposal != 0 && leader == e.lastLeader && now-e.proposedAt < m.timing.Interval {
		m.detector.RaiseBackoff(now)
	}
	e.proposal = 0
}

// answerProposals joins a handover, or promises the highest proposal if no leader or candidate stands in its way.
func (m *Machine) answerProposals(now monotime.Time) {
	e := &m.election
	if p := m.findPeer(func(p *peer) bool { return m.isReachable(now, p) && p.status.Handover > m.acceptor.current.Promised }); p != nil {
		e.lastLeader, e.leaderSeenAt, e.takeover = p.index, now, p.status.Takeover
		if epoch := p.status.Handover; chain.GetEpochOwner(epoch) != m.index {
			m.givePromise(now, epoch)
		} else {
			// The old leader has stopped, so promising its own epoch early blocks nothing and saves one fsync.
			m.leaveEpochsBelow(epoch)
			e.proposal, e.proposedAt, e.isHandover = epoch, now, true
		}
		return
	}
	if m.role == RoleLeader || m.findLiveLeader(now) != nil || m.findCandidate(now) != nil || m.isCopying(now) {
		return
	}
	hasSupport := e.proposal != 0 && now-e.proposedAt < maxCandidacyIntervalCount*m.timing.Interval &&
		m.findPeer(func(p *peer) bool { return m.isResponsiveVoter(now, p) && p.status.Promised == e.proposal }) != nil
	epoch := uint64(0)
	for index := range m.peers {
		if p := &m.peers[index]; m.isResponsiveVoter(now, p) && !m.hasSlowDisk(p) {
			epoch = max(epoch, p.status.Proposal)
		}
	}
	isAwaitingLostBlock := chain.GetGeneration(epoch) > m.known.GetGeneration() && m.isAwaitingFinal(now, epoch, m.acceptor.current.Accepted)
	if !hasSupport && !isAwaitingLostBlock && epoch > max(m.acceptor.current.Promised, e.proposal) {
		m.givePromise(now, epoch)
	}
}

// tryOpen returns the open of the proposed epoch once a peer's promise and this producer's own are on
// disk and the tree holds the greater of the two accepted tips. It returns no action and true while the owner executes the parent.
func (m *Machine) tryOpen(now monotime.Time) (Action, bool) {
	e := &m.election
	// oldLeader has handed over, and its last entries have not arrived.
	oldLeader := m.findPeer(func(p *peer) bool {
		return p.status != nil && p.status.Handover == e.proposal && m.tree.Lacks(p.status.Head)
	})
	if now-e.proposedAt < m.timing.SoloTimeout && oldLeader != nil && m.isReachable(now, oldLeader) {
		// The third producer's promise would do, but would abandon the last entries of the old leader.
		return Action{}, false
	}
	for index := range m.peers {
		p := &m.peers[index]
		if e.proposal == 0 || !p.hasAnswered() || !p.status.Voter || p.status.Promise != e.proposal || p.status.Promised != e.proposal {
			continue
		}
		m.leaveEpochsBelow(e.proposal)
		bestPosition := chain.MaxPosition(m.acceptor.current.Accepted, p.status.Accepted)
		if m.acceptor.durable.Promised < e.proposal || m.isAwaitingFinal(now, e.proposal, bestPosition) ||
			bestPosition != m.acceptor.current.Accepted && m.tree.Lacks(bestPosition) {
			continue
		}
		// A tip that the tree no longer holds is an ancestor of the final seal, or conflicts with it.
		best := m.tree.Get(bestPosition.Hash)
		if best == nil || best.Sequence < m.tree.Final().Sequence {
			best = m.tree.Final()
		}
		parent := m.selectParent(now, best)
		if extension := m.tree.Best(); parent == best && extension.Epoch == best.Epoch {
			parent = extension
		}
		if isOwnTip := m.role == RoleSolo && parent == m.head; !isOwnTip && !m.ledger.IsPrepared(parent) {
			m.setHead(now, parent)
			m.setRole(RoleFollower, "the parent of the next epoch is not executed yet")
			return Action{}, true
		}
		action := Action{Kind: ActionOpen, Parent: parent, Epoch: e.proposal}
		action.Voided = m.tree.GetPath(m.tree.FindCommonAncestor(parent, best).Sequence, best)
		reason := "handover"
		if !e.isHandover {
			e.takeover, reason = m.random.Uint64(), "takeover"
		}
		e.proposal, e.peerAckAt, e.heardAt = 0, now, now
		m.beginEpoch(now, RoleLeader, parent, reason)
		if !e.isHandover || oldLeader != nil {
			e.contestedBlock = max(e.contestedBlock, m.findContestedBlock(now))
		}
		action.ContestedBlock = e.contestedBlock
		return action, true
	}
	return Action{}, false
}

// findContestedBlock returns the newest block that a previous leader, which may be cut off, can seal before it notices a takeover
// at now, or 0. Such a seal has no void mark, and lacks all later payments. So the new leader preconfirms none up to that block,
// and seals it without waiting for its time.
func (m *Machine) findContestedBlock(now monotime.Time) uint64 {
	m.observeGreatestHeights()
	if m.isNewHeightOverdue(now) {
		greatestHeight, _ := m.pacer.GetGreatestHeight(now)
		return greatestHeight + 1
	}
	if m.GetSealTime()-now < m.timing.MaxStepDownDelay+max(m.peers[0].link.GetRoundTrip(), m.peers[1].link.GetRoundTrip()) {
		return m.lastSeal.Block + 1
	}
	return 0
}

// isAwaitingFinal reports whether the open of epoch must wait for a final block. In a new generation, an operator
// has accepted that the block may be lost. The wait then ends once no node supplies quorum entries, if the tree holds best.
func (m *Machine) isAwaitingFinal(now monotime.Time, epoch uint64, best chain.Position) bool {
	isLost := chain.GetGeneration(epoch) > m.known.GetGeneration() && m.IsBehind() && !m.tree.Lacks(best) &&
		now-m.quorumEntryAt > lostBlockIntervalCount*m.timing.Interval
	return m.known.Final.Block > m.tree.Final().Block && !isLost
}

func (m *Machine) beginEpoch(now monotime.Time, role Role, parent *chain.Entry, reason string) {
	m.setHead(now, parent)
	m.election.lastLeader = m.index
	m.setRole(role, reason)
}

// handOverAtTurnEnd passes the lead, after a seal, to the first fit producer from the next turn's owner on.
// A leader that repeats heights keeps the lead, as each handover would interrupt the gateways' streams and the preconfirmations.
func (m *Machine) handOverAtTurnEnd(now monotime.Time) {
	if m.role != RoleLeader || m.isNewHeightOverdue(now) {
		return
	}
	for producer := m.genesis.GetTurnOwner(m.head.Block + 1); producer != m.index; producer = (producer + 1) % chain.ProducerCount {
		if p := m.getPeer(producer); m.isPreferredSuccessor(now, p) {
			m.handOver(now, p, "the turn ended")
			return
		}
	}
}

// isFitSuccessor reports whether the peer is live, caught up, and has a disk that lets it open in time.
func (m *Machine) isFitSuccessor(now monotime.Time, p *peer) bool {
	return m.isResponsiveVoter(now, p) && now-p.link.GetLastArrival() < m.timing.PeerAckTimeout && !p.status.Resigned &&
		p.status.Ack.Epoch == m.acceptor.current.Promised && p.status.Ack.Block+1 >= m.head.Block &&
		p.status.Leader != wire.NoProducer && monotime.FromMicroseconds(p.status.DiskLatency) < m.timing.SlowDisk/2
}

func (m *Machine) handOver(now monotime.Time, successor *peer, reason string) {
	m.setRole(RoleFollower, reason)
	m.election.handover, m.election.leaderSeenAt = m.getNextEpoch(successor.index), now
	m.givePromise(now, m.election.handover)
}
