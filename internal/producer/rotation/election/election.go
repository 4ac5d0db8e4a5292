// Package election decides which producer tries to lead, and whom a producer promises to follow.
//
//  1. A producer that hears no live leader until its takeover time proposes its next epoch, if the pre-vote passes.
//  2. A voter promises the highest proposal, unless a live leader or another candidate stands in its way.
//  3. With the promises of a quorum the candidate promises the epoch itself, and opens it once all are on disk.
//
// In a handover the leader chooses the successor's epoch and promises it, and the others follow without a timeout.
// Timeouts decide only who tries. Safety rests on the acceptor and on CollectPromises.
package election

import (
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/acceptor"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Role is what a producer is doing.
type Role uint8

// The roles. A candidate is a follower or a solo leader with a proposal.
const (
	RoleFollower Role = iota
	RoleLeader
	RoleSolo
)

func (r Role) String() string { return [...]string{"follower", "leader", "solo"}[r] }

// Proposal is a request for promises. The zero value means "none".
type Proposal struct {
	Epoch uint64
	At    monotime.Time
	// IsHandover is set if the last leader chose the epoch.
	IsHandover bool
}

// Election is one producer's part in the choice of a leader.
type Election struct {
	members      membership.Configuration
	self         uint8
	peers        *tracker.Tracker
	acceptor     *acceptor.Acceptor
	timeouts     *timing.Timeouts
	onRoleChange func(role Role, reason string)

	// role is RoleLeader only in the epoch that the acceptor has promised.
	role Role
	// proposal is of an epoch of this producer that is not below the acceptor's promise.
	proposal Proposal
	// retryAt is the earliest time of the next proposal.
	retryAt monotime.Time
	// leaderSeenAt is the last time at which another producer led or was about to. lastLeader is that producer.
	leaderSeenAt monotime.Time
	lastLeader   uint8
	// relay is the peer through which this producer last followed a leader, or nil. relayPromise was its promise then.
	relay        *tracker.Peer
	relayPromise uint64
	promisedAt   monotime.Time
	// handover is the epoch that this producer last handed over to.
	handover uint64
	// takeover is described at wire.Heartbeat.
	takeover uint64
}

// New returns the election of a producer that starts at now as a follower.
func New(
	now monotime.Time, peers *tracker.Tracker, votes *acceptor.Acceptor, timeouts *timing.Timeouts,
	onRoleChange func(role Role, reason string),
) *Election {
	return &Election{
		members: peers.Members(), self: peers.Self(), peers: peers, acceptor: votes, timeouts: timeouts,
		onRoleChange: onRoleChange, leaderSeenAt: now, lastLeader: wire.NoProducer,
	}
}

// Role returns the current role.
func (e *Election) Role() Role { return e.role }

// Proposal returns the current proposal.
func (e *Election) Proposal() Proposal { return e.proposal }

// Takeover returns wire.Heartbeat.Takeover.
func (e *Election) Takeover() uint64 { return e.takeover }

// GetHandover returns the epoch that this producer's successor is to open, or 0.
func (e *Election) GetHandover() uint64 {
	if e.handover != e.acceptor.Promised() {
		return 0
	}
	return e.handover
}

func (e *Election) setRole(role Role, reason string) {
	if role != e.role {
		e.role = role
		e.onRoleChange(role, reason)
	}
}

// StepDown makes the producer a follower. It keeps its proposal.
func (e *Election) StepDown(reason string) { e.setRole(RoleFollower, reason) }

// Withdraw makes the producer a follower without a proposal.
func (e *Election) Withdraw(reason string) {
	e.StepDown(reason)
	e.proposal = Proposal{}
}

// StepDownAfterSilence ends a quorum epoch. The peers have had their timeouts, so this producer waits no further.
func (e *Election) StepDownAfterSilence(reason string) {
	e.StepDown(reason)
	e.leaderSeenAt = 0
}

// LeaveEpochsBelow raises the promise to epoch without a vote, and ends the leadership or the proposal of a lower one.
func (e *Election) LeaveEpochsBelow(now monotime.Time, epoch uint64) {
	if epoch <= e.acceptor.Promised() {
		return
	}
	e.acceptor.RaisePromised(epoch)
	if e.role == RoleLeader {
		e.StepDown("a higher epoch began")
		e.recordLeader(now, e.members.GetEpochOwner(epoch))
	}
	if e.proposal.Epoch < epoch {
		e.proposal = Proposal{}
	}
}

func (e *Election) promise(now monotime.Time, epoch uint64) {
	e.LeaveEpochsBelow(now, epoch)
	e.acceptor.Promise(epoch)
	e.promisedAt = now
}

// getNextEpoch returns the least epoch of producer above knownEpoch and every promise, or 0 if none is left.
func (e *Election) getNextEpoch(producer uint8, knownEpoch uint64) uint64 {
	epoch := max(knownEpoch, e.acceptor.Promised())
	for _, p := range e.peers.List() {
		if p.Status != nil {
			epoch = max(epoch, p.Status.Promised)
		}
	}
	if epoch > math.MaxUint64-membership.MaxSize {
		return 0
	}
	return e.members.GetNextEpoch(producer, epoch)
}

// Propose asks for promises, for a new epoch if the current proposal can no longer get them.
// knownEpoch is the greatest epoch of an entry that the producer holds or knows to be committed.
func (e *Election) Propose(now monotime.Time, knownEpoch uint64) {
	if e.isOutbidByUnreachableRival(now) {
		// A greater proposal at once would outbid that rival in turn, and split the voters again, without end.
		e.proposal = Proposal{}
		e.retryAt = now + e.timeouts.TakeoverTimeout + e.timeouts.PromiseTimeout + 2*e.getQuorumRoundTrip(now)
	}
	if now >= e.retryAt && (e.proposal.Epoch == 0 || e.isProposalObsolete(now)) && e.passesPreVote(now) {
		e.proposal = Proposal{Epoch: e.getNextEpoch(e.self, knownEpoch), At: now}
	}
}

// isOutbidByUnreachableRival reports whether a voter has promised a greater epoch than the proposal to a candidate that
// this producer has no link to. Of three members, that promise would have completed the rival's quorum.
func (e *Election) isOutbidByUnreachableRival(now monotime.Time) bool {
	if e.proposal.Epoch == 0 || !e.members.ToleratesSeveralFailures() {
		return false
	}
	return e.peers.HasAny(func(p *tracker.Peer) bool {
		if !e.peers.IsResponsiveVoter(now, p) || p.Status.Promised <= e.proposal.Epoch {
			return false
		}
		rival := e.peers.Get(e.members.GetEpochOwner(p.Status.Promised))
		return rival != nil && !e.peers.IsConnected(now, rival)
	})
}

// passesPreVote reports whether a quorum in reach knows no leader. Otherwise the proposal would collect the promises of
// a minority, which could then accept nothing in the running epoch. Of three members, one promise completes a quorum.
func (e *Election) passesPreVote(now monotime.Time) bool {
	return !e.members.ToleratesSeveralFailures() || e.peers.HasQuorum(func(p *tracker.Peer) bool {
		return e.peers.IsResponsiveVoter(now, p) && p.Status.Leader == wire.NoProducer
	})
}

// LacksQuorum returns wire.PeerStatus.LacksQuorum. Of three members, any two that hear each other are a quorum.
func (e *Election) LacksQuorum(now monotime.Time) bool {
	return e.members.ToleratesSeveralFailures() && !e.peers.HasResponsiveQuorum(now)
}

// DropHopelessProposal ends a proposal that only a minority can grant. Its promisers would wait for it, and refuse a
// candidate that reaches a quorum.
func (e *Election) DropHopelessProposal(now monotime.Time) {
	if now-e.proposal.At > e.timeouts.TakeoverTimeout && e.LacksQuorum(now) {
		e.proposal = Proposal{}
	}
}

// HasLockedOutFollower reports whether a voter follows this leader, but has promised a greater epoch that has not
// begun. It accepts nothing until the leader hands over, which one with the greatest priority would never do.
// Of three members, a leader without the other follower is about to step down anyway.
func (e *Election) HasLockedOutFollower(now monotime.Time) bool {
	isFollowing := func(p *tracker.Peer) bool { return e.peers.IsResponsiveVoter(now, p) && p.Status.Leader == e.self }
	isLockedOut := func(p *tracker.Peer) bool { return isFollowing(p) && p.Status.Promised > e.acceptor.Promised() }
	isAccepting := func(p *tracker.Peer) bool { return isFollowing(p) && !isLockedOut(p) }
	return e.peers.HasAny(isLockedOut) && (e.members.ToleratesSeveralFailures() || e.peers.HasQuorum(isAccepting))
}

// isProposalObsolete reports whether a voter in reach is past the proposal, or no quorum in reach can grant it.
func (e *Election) isProposalObsolete(now monotime.Time) bool {
	epoch := e.proposal.Epoch
	isPast := func(p *tracker.Peer) bool { return e.peers.IsResponsiveVoter(now, p) && p.Status.Promised > epoch }
	canGrant := func(p *tracker.Peer) bool { return e.peers.IsResponsiveVoter(now, p) && p.CanGrant(epoch) }
	return e.peers.HasAny(isPast) || (e.peers.HasResponsiveQuorum(now) && !e.peers.HasQuorum(canGrant))
}

// HandOver ends this leader's epoch, and promises and returns the next one of successor. It returns 0 if none is left.
// successor may be this producer. knownEpoch is described at Propose.
func (e *Election) HandOver(now monotime.Time, successor uint8, knownEpoch uint64, reason string) (promised uint64) {
	e.StepDown(reason)
	e.leaderSeenAt = now
	e.handover = e.getNextEpoch(successor, knownEpoch)
	if e.handover == 0 {
		return 0
	}
	e.promise(now, e.handover)
	if successor == e.self {
		e.proposal = Proposal{Epoch: e.handover, At: now, IsHandover: true}
	}
	return e.handover
}

// AnswerProposals joins a handover, or promises the highest proposal if nothing stands in its way. isCopying says
// that the producer still receives a chain which the next epoch should build on. The producer must be a voter.
// It returns the epoch that it has promised to another producer, or 0.
func (e *Election) AnswerProposals(now monotime.Time, isCopying bool) (promised uint64) {
	oldLeader := e.peers.Find(func(p *tracker.Peer) bool {
		return e.peers.IsReachable(now, p) && p.Status.Handover > e.acceptor.Promised()
	})
	if oldLeader != nil {
		return e.joinHandover(now, oldLeader)
	}
	var epoch uint64
	for _, p := range e.peers.List() {
		if e.peers.IsResponsiveVoter(now, p) && !e.peers.HasSlowDisk(p) {
			epoch = max(epoch, p.Status.Proposal)
		}
	}
	if epoch <= max(e.acceptor.Promised(), e.proposal.Epoch) {
		return 0
	}
	hasLeader := e.role == RoleLeader || e.FindLiveLeader(now) != nil
	hasCandidate := e.FindCandidate(now) != nil || e.isAboutToOpen(now)
	if hasLeader || hasCandidate || isCopying {
		return 0
	}
	e.promise(now, epoch)
	return epoch
}

func (e *Election) joinHandover(now monotime.Time, oldLeader *tracker.Peer) (promised uint64) {
	e.recordLeader(now, oldLeader.Index)
	e.takeover = oldLeader.Status.Takeover
	epoch := oldLeader.Status.Handover
	if e.members.GetEpochOwner(epoch) != e.self {
		e.promise(now, epoch)
		return epoch
	}
	// The old leader has stopped, so promising its own epoch early blocks nothing and saves one fsync.
	e.LeaveEpochsBelow(now, epoch)
	e.proposal = Proposal{Epoch: epoch, At: now, IsHandover: true}
	return 0
}

// isAboutToOpen reports whether a quorum has recently promised this producer's proposal, on disk or not. A promise that
// waits for a failed disk does not count, because the candidate would refuse the quorum that does not need that disk.
func (e *Election) isAboutToOpen(now monotime.Time) bool {
	hasPromised := func(p *tracker.Peer) bool {
		isWriteStalled := p.Status != nil && p.Status.Promise != e.proposal.Epoch && e.peers.HasSlowDisk(p)
		return e.peers.IsResponsiveVoter(now, p) && p.Status.Promised == e.proposal.Epoch && !isWriteStalled
	}
	return e.proposal.Epoch != 0 && now-e.proposal.At < e.timeouts.MaxCandidacy && e.peers.HasQuorum(hasPromised)
}

// Promises are those of a quorum for the current proposal.
type Promises struct {
	// Voters includes this producer.
	Voters membership.Set
	// Best is the greatest accepted tip of Voters. Its chain contains every entry that an earlier epoch has committed.
	Best chain.Position
}

// CollectPromises returns the promises of a quorum, and true, once all of them and this producer's own are on disk.
// It leaves out a peer unless canOpenOn accepts the greater of that peer's tip and this producer's.
func (e *Election) CollectPromises(now monotime.Time, canOpenOn func(best chain.Position) bool) (Promises, bool) {
	epoch := e.proposal.Epoch
	if epoch == 0 || !e.peers.HasQuorum(e.hasGrantedProposal) && !e.isAboutToOpen(now) {
		return Promises{}, false
	}
	// A candidate promises last, so that a proposal without support does not lock it out of a running epoch. It does
	// not wait for the voters' disks, so its write overlaps theirs.
	e.LeaveEpochsBelow(now, epoch)
	if e.acceptor.Durable().Promised < epoch {
		return Promises{}, false
	}
	own := e.acceptor.Accepted()
	promises := Promises{Voters: membership.NewSet(e.self), Best: own}
	for _, p := range e.peers.List() {
		if !e.hasGrantedProposal(p) || !canOpenOn(chain.MaxPosition(own, p.Status.Accepted)) {
			continue
		}
		promises.Voters = promises.Voters.With(p.Index)
		promises.Best = chain.MaxPosition(promises.Best, p.Status.Accepted)
		if e.members.HasQuorum(promises.Voters) {
			return promises, true
		}
	}
	return Promises{}, false
}

func (e *Election) hasGrantedProposal(p *tracker.Peer) bool {
	return p.HasValidVotes(e.acceptor.Current().DiskVersions[p.Index]) &&
		p.Status.Promise == e.proposal.Epoch && p.Status.Promised == e.proposal.Epoch
}

// Lead makes the producer the leader of its proposal. promises is the result of CollectPromises in this step.
// drawTakeover returns a random number.
func (e *Election) Lead(promises Promises, drawTakeover func() uint64) {
	epoch, current, durable := e.proposal.Epoch, e.acceptor.Current(), e.acceptor.Durable()
	isOwnEpoch := e.members.GetEpochOwner(epoch) == e.self && epoch > current.OwnTip.Epoch
	isPromised := current.IsVoter && current.Promised == epoch && durable.Promised == epoch
	hasQuorum := e.members.HasQuorum(promises.Voters) && !current.Accepted.Outranks(promises.Best)
	if !isOwnEpoch || !isPromised || !hasQuorum {
		invariant.Fail("producer %d opens epoch %d on %s, promised by %s of %s; "+
			"voter %t, votes %v, on disk %v, own tip %s",
			e.self, epoch, promises.Best, promises.Voters, e.members,
			current.IsVoter, current.GetVotes(), durable.GetVotes(), current.OwnTip)
	}
	reason := "handover"
	if !e.proposal.IsHandover {
		e.takeover = drawTakeover()
		reason = "takeover"
	}
	e.proposal = Proposal{}
	e.lastLeader = e.self
	e.setRole(RoleLeader, reason)
}

// LeadSolo makes the producer a solo leader. It keeps its proposal. takeover is a random number.
func (e *Election) LeadSolo(takeover uint64, reason string) {
	e.takeover = takeover
	e.lastLeader = e.self
	e.setRole(RoleSolo, reason)
}
