package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Role returns the current role.
func (m *Machine) Role() Role { return m.role }

// Head returns the tip that the producer writes or follows.
func (m *Machine) Head() *chain.Entry { return m.head }

// Committed returns the newest position known to be committed.
func (m *Machine) Committed() chain.Position { return m.known.Committed }

// KnownFinal returns the newest seal known to be final, which the tree may lack.
func (m *Machine) KnownFinal() chain.Position { return m.known.Final }

// Incarnation returns the random number of this start.
func (m *Machine) Incarnation() uint64 { return m.incarnation }

// IsVoter reports whether recovery has finished.
func (m *Machine) IsVoter() bool { return m.recovery.isVoter }

// State returns the state in memory.
func (m *Machine) State() State { return m.acceptor.current.State }

// GetSealAge returns the estimated time since the height of the newest seal in the chain of Head was first sealed.
func (m *Machine) GetSealAge(now monotime.Time) time.Duration { return now - m.pacer.GetSealedTime() }

// GetSealTime returns when the next seal is due.
func (m *Machine) GetSealTime() monotime.Time { return m.pacer.GetDueTime() }

// GetRepeatTime returns when a quorum leader may seal the next height that another chain has sealed already.
func (m *Machine) GetRepeatTime() monotime.Time { return m.pacer.GetRepeatTime() }

// VerdictCounts returns how often the gate gave each verdict.
func (m *Machine) VerdictCounts() [gate.VerdictCount]uint64 { return m.verdictCounts }

// IsLive reports whether this producer is a quorum leader with a committed open and a recent peer ack.
func (m *Machine) IsLive(now monotime.Time) bool {
	return m.hasRecentPeerAck(now) && m.known.Committed.Epoch == m.acceptor.current.Promised
}

// FillHeartbeat sets the fields of heartbeat that the rotation decides.
func (m *Machine) FillHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	heartbeat.Producer, heartbeat.Incarnation, heartbeat.Epoch = m.index, m.incarnation, m.acceptor.current.ownTip.Epoch
	heartbeat.Live = m.IsLive(now)
	heartbeat.Solo = m.role != RoleFollower && !heartbeat.Live
	heartbeat.Takeover, heartbeat.TipIsSeal = m.election.takeover, m.head.Kind == chain.KindSeal
	heartbeat.Tip, heartbeat.Committed, heartbeat.Final = m.head.Position(), m.known.Committed, m.known.Final
	sealed, unstoredCount := m.getShownSeal(now)
	heartbeat.Sealed, heartbeat.UnstoredCount = sealed.Position(), unstoredCount
	heartbeat.SealAge = monotime.ToMicroseconds(max(m.GetSealAge(now), m.timing.Interval-max(0, m.getEarliestSealTime(now)-now)))
}

// GetLeader returns the producer that leads or is about to, and the peer to reach it through. Both are
// this producer if it leads, and wire.NoProducer if it can reach no leader.
func (m *Machine) GetLeader(now monotime.Time) (leader, nextHop uint8) {
	if m.role != RoleFollower {
		return m.index, m.index
	}
	if p := m.findCandidate(now); p != nil {
		return p.index, p.index
	}
	if leader, source := m.findStreamSource(now); source != nil && source.status.HearsReceiver {
		return leader, source.index
	}
	return wire.NoProducer, wire.NoProducer
}

// findStreamSource returns the leader that this follower hears of, and the peer that has its entries, or nil.
func (m *Machine) findStreamSource(now monotime.Time) (leader uint8, source *peer) {
	if p := m.findLiveLeader(now); p != nil {
		return p.index, p
	}
	if p := m.findRelay(now); p != nil {
		return p.status.Leader, p
	}
	if p := m.findSoloLeader(now); p != nil {
		return p.index, p
	}
	return wire.NoProducer, nil
}

// NeedsLog reports whether the producer has lost touch with the quorum, so that the log may know more than it does.
// A peer that does not hear this producer relays nothing to it, and answers no fetch.
func (m *Machine) NeedsLog(now monotime.Time) bool {
	if m.role != RoleFollower {
		return !m.hasRecentPeerAck(now)
	}
	_, source := m.findStreamSource(now)
	return now-m.election.leaderSeenAt > m.timing.PeerAckTimeout || source != nil && !source.status.HearsReceiver
}

// IsPeerConnected reports whether statuses pass in both directions between this producer and the peer.
func (m *Machine) IsPeerConnected(now monotime.Time, index uint8) bool {
	p := m.getPeer(index)
	return p != nil && m.isReachable(now, p) && p.status.HearsReceiver
}

// IsPeerSubscribed reports whether the peer has asked this producer to relay its leader's stream.
func (m *Machine) IsPeerSubscribed(now monotime.Time, index uint8) bool {
	p := m.getPeer(index)
	return p != nil && m.isReachable(now, p) && p.status.Subscribe
}

// GetMissing returns a position that the peer holds and that this producer needs, if there is one.
func (m *Machine) GetMissing(now monotime.Time, index uint8) (chain.Position, bool) {
	p := m.getPeer(index)
	if !m.isReachable(now, p) || m.hasRecentPeerAck(now) {
		return chain.Position{}, false
	}
	candidates := []chain.Position{p.status.Head}
	if leader := m.findLiveLeader(now); leader == nil {
		candidates = append(candidates, p.status.Accepted)
		// A peer whose head conflicts with the final seal has nothing to offer until it has moved.
		if p.status.Final.Block < m.tree.Final().Block && p.status.LeadingSolo && now-max(m.receivedAt, p.link.GetReachableSince()) > m.timing.CopyTimeout {
			candidates = candidates[1:]
		}
	} else if leader != p {
		return chain.Position{}, false
	}
	for _, position := range candidates {
		if m.tree.Lacks(position) && position != m.acceptor.current.Accepted {
			return position, true
		}
	}
	return chain.Position{}, false
}
