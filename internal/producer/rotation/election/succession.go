package election

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Tip is the epoch and the open block of a leader, with which a successor must have caught up.
type Tip struct {
	Epoch, Block uint64
}

// Succession chooses the peer to which a leader hands over.
//
// It also records whether the gateways reach this producer. A leader that they reach only through a peer can seal but
// not preconfirm, so it hands over to that peer. An outage of the log relays no probe, and moves no lead.
type Succession struct {
	peers    *tracker.Tracker
	timeouts *timing.Timeouts
	// reachedAt is the last direct probe of a gateway that had not needed a relay shortly before.
	reachedAt monotime.Time
	// relayedAtByGateway and relayedAtByPeer hold the times of the last relayed probes.
	relayedAtByGateway map[wire.NodeID]monotime.Time
	relayedAtByPeer    [membership.IndexLimit]monotime.Time
	// isUnreachable is set from such a handover until reachedAt advances.
	isUnreachable bool
}

// NewSuccession returns the succession of a producer that starts at now.
func NewSuccession(now monotime.Time, peers *tracker.Tracker, timeouts *timing.Timeouts) Succession {
	return Succession{
		peers: peers, timeouts: timeouts, reachedAt: now, relayedAtByGateway: map[wire.NodeID]monotime.Time{},
	}
}

// ObserveProbe records a probe from sender, which is a gateway, a peer that relays it, or an embedded gateway.
func (s *Succession) ObserveProbe(now monotime.Time, sender wire.Address, probe *wire.Probe) {
	switch {
	case sender.Lane == wire.LanePeer && probe.Origin.Role == wire.RoleGateway:
		if p := s.peers.Get(uint8(sender.Node.Index)); p != nil {
			s.relayedAtByPeer[p.Index] = now
			s.relayedAtByGateway[probe.Origin] = now
		}
	case sender.Node.Role == wire.RoleGateway && now-s.relayedAtByGateway[sender.Node] > s.timeouts.TakeoverTimeout:
		s.reachedAt = now
		s.isUnreachable = false
	}
}

// IsUnreachable reports whether the peers should skip this producer's turns, because no gateway reaches it.
func (s *Succession) IsUnreachable() bool { return s.isUnreachable }

// canSucceed reports whether p is live, caught up, and has a disk that lets it open in time.
func (s *Succession) canSucceed(now monotime.Time, p *tracker.Peer, tip Tip) bool {
	if !s.peers.IsResponsiveVoter(now, p) || now-p.Link.GetLastArrival() >= s.timeouts.PeerAckTimeout {
		return false
	}
	isCaughtUp := p.Status.Ack.Epoch == tip.Epoch && p.Status.Ack.Block+1 >= tip.Block
	isFollowing := p.Status.Leader != wire.NoProducer
	return isCaughtUp && isFollowing && !p.Status.Resigned && p.GetDiskLatency() < s.timeouts.SlowDisk/2
}

// isPreferred reports whether p should get the lead from a leader that could also keep it.
func (s *Succession) isPreferred(now monotime.Time, p *tracker.Peer, tip Tip) bool {
	return s.canSucceed(now, p, tip) && !p.Status.Unfit && !s.peers.HasSlowLink(now, p)
}

// FindAtTurnEnd returns the first preferred peer from nextOwner on, or nil if this producer comes before it.
func (s *Succession) FindAtTurnEnd(now monotime.Time, tip Tip, nextOwner uint8) *tracker.Peer {
	for producer := range s.peers.Members().Members().AllFrom(nextOwner) {
		if p := s.peers.Get(producer); p == nil || s.isPreferred(now, p, tip) {
			return p
		}
	}
	return nil
}

// SelectEarly returns the peer to which the leader hands over before the end of its turn, and why, or nil.
// isResigned and isFit describe the leader.
func (s *Succession) SelectEarly(now monotime.Time, tip Tip, isResigned, isFit bool) (*tracker.Peer, string) {
	isPreferred := func(p *tracker.Peer) bool { return s.isPreferred(now, p, tip) }
	canSucceed := func(p *tracker.Peer) bool { return s.canSucceed(now, p, tip) }
	if isResigned || s.peers.HasSlowOwnDisk(now) {
		successor := s.peers.Find(isPreferred)
		if successor == nil {
			successor = s.peers.Find(canSucceed)
		}
		if successor != nil {
			return successor, "shutting down or the disk is slow"
		}
	} else if !isFit {
		if successor := s.peers.Find(isPreferred); successor != nil {
			return successor, "this producer is much slower than its peers"
		}
	}
	if now-s.reachedAt <= s.timeouts.TakeoverTimeout {
		return nil, ""
	}
	isRelay := func(p *tracker.Peer) bool { return now-s.relayedAtByPeer[p.Index] < s.timeouts.PeerAckTimeout }
	successor := s.peers.Find(func(p *tracker.Peer) bool { return isRelay(p) && canSucceed(p) })
	if successor == nil && s.peers.Members().ToleratesSeveralFailures() && s.peers.Find(isRelay) != nil {
		// The gateways use one relay, which may be the second faulty producer. A successor that they do not reach
		// either hands over in turn, and is skipped from then on.
		successor = s.peers.Find(canSucceed)
	}
	s.isUnreachable = s.isUnreachable || successor != nil
	return successor, "the gateways reach only a peer"
}
