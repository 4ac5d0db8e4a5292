package election

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
)

// GetTakeoverTime returns when this producer stops waiting for another to lead. turnOwner owns the turn of the open
// block, and ownRank is the rank of this producer.
func (e *Election) GetTakeoverTime(now monotime.Time, turnOwner uint8, ownRank tracker.Rank) monotime.Time {
	stagger := time.Duration(e.getTakeoverIndex(now, turnOwner, ownRank)) * e.timeouts.TakeoverStagger
	return e.leaderSeenAt + e.peers.Detector.GetTimeout() + stagger
}

// getTakeoverIndex returns the number of producers that have the right to replace the leader before this one.
// The order starts at turnOwner. A producer of a lower rank comes earlier, and the last leader comes last.
func (e *Election) getTakeoverIndex(now monotime.Time, turnOwner uint8, ownRank tracker.Rank) int {
	if e.members.ToleratesSeveralFailures() {
		return e.countPrecedingRivals(now, turnOwner, ownRank)
	}
	if e.lastLeader == e.self {
		return e.members.Size() - 1
	}
	rival := e.peers.Find(func(p *tracker.Peer) bool {
		return p.Index != e.lastLeader && e.peers.IsResponsiveVoter(now, p) && !p.Status.Resigned
	})
	switch {
	case rival != nil && ownRank < tracker.GetRank(rival.Status):
		return 0
	case rival != nil && ownRank > tracker.GetRank(rival.Status):
		return 1
	}
	index := 0
	for producer := range e.members.Members().AllFrom(turnOwner) {
		if producer == e.self {
			break
		}
		// A peer that sends but does not receive can collect no promise.
		p := e.peers.Get(producer)
		isSendOnly := e.peers.IsReachable(now, p) && !p.Status.HearsReceiver
		if producer != e.lastLeader && !isSendOnly {
			index++
		}
	}
	return index
}

// countPrecedingRivals is getTakeoverIndex for more than three members, where the stagger of each producer that is down
// would add up. It counts only the responsive voters that reach a quorum.
func (e *Election) countPrecedingRivals(now monotime.Time, turnOwner uint8, ownRank tracker.Rank) int {
	count := 0
	for _, p := range e.peers.List() {
		if p.Index == e.lastLeader || !e.peers.IsResponsiveVoter(now, p) || p.Status.Resigned || p.Status.LacksQuorum {
			continue
		}
		precedes := e.members.GetTakeoverRank(turnOwner, p.Index) < e.members.GetTakeoverRank(turnOwner, e.self)
		if rivalRank := tracker.GetRank(p.Status); rivalRank != ownRank {
			precedes = rivalRank < ownRank
		}
		if precedes || e.lastLeader == e.self {
			count++
		}
	}
	return count
}

// getQuorumRoundTrip returns the round trip to the nearest voters that complete a quorum.
func (e *Election) getQuorumRoundTrip(now monotime.Time) time.Duration {
	getRoundTrip := func(p *tracker.Peer) time.Duration { return p.Link.GetNetRoundTrip() }
	roundTrip, _ := e.peers.GetQuorumValue(now, e.members.QuorumSize()-1, getRoundTrip)
	return roundTrip
}
