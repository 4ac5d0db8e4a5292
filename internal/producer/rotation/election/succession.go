package election

import (
	"math"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Tip is the epoch and the open block of a leader, with which a successor must have caught up.
type Tip struct {
	Epoch, Block uint64
}

// FindSuccessor returns the peer that should lead in place of this leader, or nil. Among the leader, whose rank is
// ownRank, and the peers that can succeed it, that is the first of the least rank in rotation order from first.
func (e *Election) FindSuccessor(
	now monotime.Time, tip Tip, first uint8, ownRank tracker.Rank, getRank func(*tracker.Peer) tracker.Rank,
) *tracker.Peer {
	var successor *tracker.Peer
	leastRank := tracker.Rank(math.MaxInt)
	for producer := range e.members.Members().AllFrom(first) {
		p, rank := e.peers.Get(producer), ownRank
		if p != nil {
			if !e.canSucceed(now, p, tip) {
				continue
			}
			rank = getRank(p)
		}
		if rank < leastRank {
			successor = p
			leastRank = rank
		}
	}
	return successor
}

// canSucceed reports whether p is live, caught up, and has a disk that lets it open in time.
func (e *Election) canSucceed(now monotime.Time, p *tracker.Peer, tip Tip) bool {
	if !e.peers.IsResponsiveVoter(now, p) || now-p.Link.GetLastArrival() >= e.timeouts.PeerAckTimeout {
		return false
	}
	isCaughtUp := p.Status.Ack.Epoch == tip.Epoch && p.Status.Ack.Block+1 >= tip.Block
	isFollowing := p.Status.Leader != wire.NoProducer
	return isCaughtUp && isFollowing && !p.Status.Resigned && p.GetDiskLatency() < e.timeouts.SlowDisk/2
}
