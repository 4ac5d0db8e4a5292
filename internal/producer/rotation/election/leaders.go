package election

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// FindLiveLeader returns the peer that is a live quorum leader, or nil.
func (e *Election) FindLiveLeader(now monotime.Time) *tracker.Peer {
	var leader *tracker.Peer
	for _, p := range e.peers.List() {
		claimsToLead := e.peers.IsReachable(now, p) && p.Status.Leader == p.Index && e.isKeepingUp(p)
		if !claimsToLead || e.isSuperseded(now, p) || e.isClaimOutdated(now, p) {
			continue
		}
		if leader == nil || p.Status.LeadingEpoch > leader.Status.LeadingEpoch {
			leader = p
		}
	}
	return leader
}

// isKeepingUp reports whether p has a disk and a seal schedule with which it may lead.
func (e *Election) isKeepingUp(p *tracker.Peer) bool {
	return !e.peers.HasSlowDisk(p) && e.timeouts.IsOnSchedule(monotime.FromMicroseconds(p.Status.SealAge))
}

// isSuperseded reports whether the epoch that p claims to lead has been followed by one that this producer leads or
// is about to open, or that another peer was handed. If this producer withdrew, no epoch would have a quorum.
func (e *Election) isSuperseded(now monotime.Time, p *tracker.Peer) bool {
	return p.Status.LeadingEpoch < e.acceptor.Promised() &&
		(e.role == RoleLeader || e.isAboutToOpen(now) || e.FindCandidate(now) != nil)
}

// isClaimOutdated reports whether the statuses of p may be a whole block old, while a near quorum knows no leader.
// A dead leader would otherwise look live for as long as its link delays them.
func (e *Election) isClaimOutdated(now monotime.Time, p *tracker.Peer) bool {
	if p.HasAnswered() && p.Link.GetRoundTrip() < e.timeouts.Interval {
		return false
	}
	return e.peers.HasQuorum(func(other *tracker.Peer) bool {
		return e.peers.IsNearVoter(now, other) && other.Status.Leader == wire.NoProducer
	})
}

// FindRelay returns a peer that hears a live leader that this producer does not hear, or nil.
func (e *Election) FindRelay(now monotime.Time) *tracker.Peer {
	// The peer's claim must be newer than the silence of the leader, or a dead leader would cost two timeouts.
	minLead := e.peers.Detector.GetTimeout() + e.timeouts.StatusPeriod
	return e.peers.Find(func(p *tracker.Peer) bool {
		if !e.peers.IsReachable(now, p) {
			return false
		}
		leader := e.peers.Get(p.Status.Leader)
		return leader != nil && !e.peers.IsReachable(now, leader) &&
			p.Link.GetLastArrival()-leader.Link.GetLastArrival() > minLead
	})
}

// FindCandidate returns the peer that holds this producer's promise and is opening its epoch, or nil.
func (e *Election) FindCandidate(now monotime.Time) *tracker.Peer {
	epoch, promiseAge := e.acceptor.Promised(), now-e.promisedAt
	if e.acceptor.Current().Promise != epoch || promiseAge > e.timeouts.MaxCandidacy {
		return nil
	}
	p := e.peers.Get(e.members.GetEpochOwner(epoch))
	if p == nil || !e.peers.IsReachable(now, p) || e.peers.HasSlowDisk(p) {
		return nil
	}
	isProposing := p.Status.Proposal == epoch && p.Status.HearsReceiver
	isHandoverInTransit := p.Status.Promised < epoch && promiseAge < p.Link.GetRoundTrip()+e.timeouts.TakeoverTimeout
	if !isProposing && !isHandoverInTransit {
		return nil
	}
	return p
}

// FindSoloLeader returns a peer that leads a solo epoch on schedule, or nil.
func (e *Election) FindSoloLeader(now monotime.Time) *tracker.Peer {
	return e.peers.Find(func(p *tracker.Peer) bool {
		return e.peers.IsReachable(now, p) && p.Status.LeadingSolo && e.isKeepingUp(p)
	})
}

// FindQuorumSource returns the live quorum leader that this producer hears of, and the peer that has its entries.
// Without one it returns wire.NoProducer and nil.
func (e *Election) FindQuorumSource(now monotime.Time) (leader uint8, source *tracker.Peer) {
	if p := e.FindLiveLeader(now); p != nil {
		return p.Index, p
	}
	if p := e.FindRelay(now); p != nil {
		return p.Status.Leader, p
	}
	return wire.NoProducer, nil
}

// FindStreamSource is FindQuorumSource for a leader that may be solo.
func (e *Election) FindStreamSource(now monotime.Time) (leader uint8, source *tracker.Peer) {
	if leader, source := e.FindQuorumSource(now); source != nil {
		return leader, source
	}
	if p := e.FindSoloLeader(now); p != nil {
		return p.Index, p
	}
	return wire.NoProducer, nil
}

// GetLeaderSeenTime returns the last time at which another producer led or was about to.
func (e *Election) GetLeaderSeenTime() monotime.Time { return e.leaderSeenAt }

// PostponeTakeover makes the takeover timeout count from no earlier than from.
func (e *Election) PostponeTakeover(from monotime.Time) { e.leaderSeenAt = max(e.leaderSeenAt, from) }

func (e *Election) recordLeader(seenAt monotime.Time, leader uint8) {
	e.leaderSeenAt = seenAt
	e.lastLeader = leader
}

// FollowLiveLeader makes the producer a follower if it hears of a live quorum leader, and reports whether it does.
// Otherwise it waits for the candidate that holds its promise.
func (e *Election) FollowLiveLeader(now monotime.Time) bool {
	leader, source := e.FindQuorumSource(now)
	if source == nil || e.isClaimBeforeHandover(leader, source) {
		e.adoptRelayTimeout(now)
		if p := e.FindCandidate(now); p != nil {
			e.PostponeTakeover(p.Link.GetLastArrival())
		}
		return false
	}
	if e.proposal.Epoch != 0 && leader == e.lastLeader && now-e.proposal.At < e.timeouts.Interval {
		// The leader was only slow.
		e.peers.Detector.RaiseBackoff(now)
	}
	e.Withdraw("another producer is a live leader")
	e.recordLeader(source.Link.GetLastArrival(), leader)
	e.relay = nil
	if source.Index != leader {
		e.relay = source
		e.relayPromise = source.Status.Promised
	}
	return true
}

// isClaimBeforeHandover reports whether source, which reports leader, cannot know of the handover to this producer.
// It still reports the leader that has handed over, or it has stopped and its last status names an earlier one.
func (e *Election) isClaimBeforeHandover(leader uint8, source *tracker.Peer) bool {
	if e.proposal.Epoch == 0 || !e.proposal.IsHandover {
		return false
	}
	isOlderStatus := source.Index != leader && source.GetStatusTime() < e.proposal.At
	return leader == e.lastLeader || isOlderStatus
}

// adoptRelayTimeout ends the takeover timeout if the relay has lost its leader and promised no successor. The relay
// has waited a timeout itself. One with a greater backoff reports a dead leader for longer than this producer would, so
// a second timeout would follow the longest one. Of three members, the relay is the only other candidate.
func (e *Election) adoptRelayTimeout(now monotime.Time) {
	relay := e.relay
	e.relay = nil
	if relay == nil || !e.members.ToleratesSeveralFailures() || !e.peers.HasResponsiveQuorum(now) {
		return
	}
	hasTimedOut := relay.Status.Leader == wire.NoProducer && relay.Status.Promised == e.relayPromise
	if hasTimedOut && e.peers.IsResponsiveVoter(now, relay) {
		e.leaderSeenAt = min(e.leaderSeenAt, now-e.peers.Detector.GetTimeout())
	}
}

// DeferToSoloLeader makes a follower wait for p, a solo leader, unless a quorum can form only without it.
// A solo leader that reaches a quorum is the better candidate, because its open loses none of its blocks.
func (e *Election) DeferToSoloLeader(now monotime.Time, p *tracker.Peer) {
	hasPromisedOwnProposal := e.proposal.Epoch == e.acceptor.Promised()
	isBetterCandidate := e.peers.IsResponsiveVoter(now, p) && !p.Status.LacksQuorum && !hasPromisedOwnProposal
	if e.role == RoleFollower && (isBetterCandidate || !e.peers.HasResponsiveQuorum(now)) {
		e.proposal = Proposal{}
		e.recordLeader(max(e.leaderSeenAt, p.Link.GetLastArrival()), p.Index)
	}
}
