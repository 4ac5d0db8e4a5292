package election

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
)

// GetTakeoverTime returns when this producer stops waiting for another to lead. turnOwner owns the turn of the open
// block, and isFit is this producer's fitness to lead.
func (e *Election) GetTakeoverTime(now monotime.Time, turnOwner uint8, isFit bool) monotime.Time {
	stagger := time.Duration(e.getTakeoverRank(now, turnOwner, isFit)) * e.timeouts.TakeoverStagger
	return e.leaderSeenAt + e.peers.Detector.GetTimeout() + stagger
}

// getTakeoverRank returns the number of producers that have the right to replace the leader before this one.
// The order starts at turnOwner. A fit producer precedes an unfit one, and the last leader comes last.
func (e *Election) getTakeoverRank(now monotime.Time, turnOwner uint8, isFit bool) int {
	if e.members.ToleratesSeveralFailures() {
		return e.countPrecedingRivals(now, turnOwner, isFit)
	}
	if e.lastLeader == e.self {
		return e.members.Size() - 1
	}
	rival := e.peers.Find(func(p *tracker.Peer) bool {
		return p.Index != e.lastLeader && e.peers.IsResponsiveVoter(now, p) && !p.Status.Resigned
	})
	switch {
	case rival != nil && isFit && rival.Status.Unfit:
		return 0
	case rival != nil && !isFit && !rival.Status.Unfit:
		return 1
	}
	rank := 0
	for producer := range e.members.Members().AllFrom(turnOwner) {
		if producer == e.self {
			break
		}
		// A peer that sends but does not receive can collect no promise.
		p := e.peers.Get(producer)
		isSendOnly := e.peers.IsReachable(now, p) && !p.Status.HearsReceiver
		if producer != e.lastLeader && !isSendOnly {
			rank++
		}
	}
	return rank
}

// countPrecedingRivals is getTakeoverRank for more than three members, where the stagger of each producer that is down
// would add up. It counts only the responsive voters.
func (e *Election) countPrecedingRivals(now monotime.Time, turnOwner uint8, isFit bool) int {
	count := 0
	for _, p := range e.peers.List() {
		if p.Index == e.lastLeader || !e.peers.IsResponsiveVoter(now, p) || p.Status.Resigned {
			continue
		}
		precedes := e.members.GetTakeoverRank(turnOwner, p.Index) < e.members.GetTakeoverRank(turnOwner, e.self)
		if isRivalFit := !p.Status.Unfit; isRivalFit != isFit {
			precedes = isRivalFit
		}
		if precedes || e.lastLeader == e.self {
			count++
		}
	}
	return count
}
