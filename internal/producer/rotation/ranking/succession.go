package ranking

import (
	"math"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Tip is the epoch and the open block of a leader, with which a successor must have caught up.
type Tip struct {
	Epoch, Block uint64
}

// FindSuccessor returns the peer that should lead in place of this leader, or nil. Among the leader and the peers that
// can succeed it, that is the first of the least rank in rotation order from first.
func (r *Ranker) FindSuccessor(now monotime.Time, tip Tip, first uint8) *tracker.Peer {
	return r.findSuccessorBelow(now, tip, first, r.GetRank(now))
}

func (r *Ranker) findSuccessorBelow(now monotime.Time, tip Tip, first uint8, ownRank tracker.Rank) *tracker.Peer {
	var successor *tracker.Peer
	leastRank := tracker.Rank(math.MaxInt)
	for producer := range r.peers.Members().Members().AllFrom(first) {
		p, rank := r.peers.Get(producer), ownRank
		if p != nil {
			if !r.canSucceed(now, p, tip) {
				continue
			}
			rank = r.rankSuccessor(now, p)
		}
		if rank < leastRank {
			successor = p
			leastRank = rank
		}
	}
	return successor
}

// SelectNextLeader returns the producer for a new epoch that this leader needs anyway. That is itself, unless its links
// have just become slow, which is a likely reason for the followers' election.
func (r *Ranker) SelectNextLeader(now monotime.Time, tip Tip) uint8 {
	if !r.isDistant(now, r.getQuorumRoundTrip(now)) {
		return r.peers.Self()
	}
	successor := r.findSuccessorBelow(now, tip, r.peers.Self(), tracker.RankLastResort)
	if successor == nil {
		return r.peers.Self()
	}
	return successor.Index
}

// canSucceed reports whether p is live, caught up, reaches a quorum, and has a disk that lets it open in time.
func (r *Ranker) canSucceed(now monotime.Time, p *tracker.Peer, tip Tip) bool {
	if !r.peers.IsResponsiveVoter(now, p) || now-p.Link.GetLastArrival() >= r.timeouts.PeerAckTimeout {
		return false
	}
	isCaughtUp := p.Status.Ack.Epoch == tip.Epoch && p.Status.Ack.Block+1 >= tip.Block
	isFollowing := p.Status.Leader != wire.NoProducer
	canLead := !p.Status.Resigned && !p.Status.LacksQuorum
	return isCaughtUp && isFollowing && canLead && p.GetDiskLatency() < r.timeouts.SlowDisk/2
}

// rankSuccessor returns the rank of p as the successor of this leader.
func (r *Ranker) rankSuccessor(now monotime.Time, p *tracker.Peer) tracker.Rank {
	switch {
	case p.Status.Fitness >= wire.FitnessSlow || r.isDistant(now, getReportedRoundTrip(p)):
		// Only a leader that must go gains by that handover. Slow producers would otherwise pass the lead between them
		// before a distant, fit one has acknowledged any of their epochs.
		return tracker.RankLastResort
	case r.isVerdictDoubtful(now, p):
		return tracker.NewRank(false, wire.FitnessProbation, p.Status.LeaderPriority)
	default:
		return tracker.GetRank(p.Status)
	}
}

// isDistant reports whether a producer with that round trip to a quorum is about to find itself slow.
func (r *Ranker) isDistant(now monotime.Time, quorumRoundTrip time.Duration) bool {
	reference, _ := r.peers.GetQuorumValue(now, r.peers.Members().QuorumSize(), getReportedRoundTrip)
	return quorumRoundTrip-reference > r.timeouts.MaxHandoverDetour
}

// isVerdictDoubtful reports whether this leader has measured what p cannot have reported yet. A slow link delays the
// verdict too, and only a leader learns that the gateways do not reach it.
func (r *Ranker) isVerdictDoubtful(now monotime.Time, p *tracker.Peer) bool {
	if r.relays.isRelayed {
		return !r.relays.isRelay(now, p.Index)
	}
	return getNetRoundTrip(p)-r.getQuorumRoundTrip(now) > r.timeouts.MaxHandoverDetour
}

// DescribeEarlyHandover returns the reason, for the log, why this leader has a successor within its turn.
func (r *Ranker) DescribeEarlyHandover(now monotime.Time) string {
	switch {
	case r.isResigned || r.peers.HasSlowOwnDisk(now):
		return "shutting down or the disk is slow"
	case r.relays.isRelayed:
		return "the gateways reach only a peer"
	case !r.fitness.IsFit():
		return "this producer is much slower than its peers"
	default:
		return "a peer has a greater leader priority"
	}
}
