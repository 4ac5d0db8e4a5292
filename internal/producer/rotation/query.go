package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Role returns the current role.
func (m *Machine) Role() Role { return m.election.Role() }

// Head returns the tip that the producer writes or follows.
func (m *Machine) Head() *chain.Entry { return m.head.Tip() }

// Incarnation returns the random number of this start.
func (m *Machine) Incarnation() uint64 { return m.incarnation }

// IsVoter reports whether recovery has finished.
func (m *Machine) IsVoter() bool { return m.acceptor.IsVoter() }

// State returns the state in memory.
func (m *Machine) State() State { return m.acceptor.Current().State }

// GetLeader returns the producer that leads or is about to, and the peer to reach it through. Both are
// this producer if it leads, and wire.NoProducer if it can reach no leader.
func (m *Machine) GetLeader(now monotime.Time) (leader, nextHop uint8) {
	if m.Role() != RoleFollower {
		return m.index, m.index
	}
	if p := m.election.FindCandidate(now); p != nil {
		return p.Index, p.Index
	}
	if leader, source := m.election.FindStreamSource(now); source != nil && source.Status.HearsReceiver {
		return leader, source.Index
	}
	return wire.NoProducer, wire.NoProducer
}

// NeedsLog reports whether the producer has lost touch with the quorum, so that the log may know more than it does.
// A peer that does not hear this producer relays nothing to it, and answers no fetch.
//
// A follower also needs it shortly before its deadline. A slow link may still be delivering the entries of a leader
// that has stopped, and no view would take a seal that lacks them.
func (m *Machine) NeedsLog(now monotime.Time) bool {
	if m.Role() != RoleFollower {
		return !m.hasRecentQuorumAck(now)
	}
	_, source := m.election.FindStreamSource(now)
	isLeaderSilent := now-m.election.GetLeaderSeenTime() > m.timeouts.PeerAckTimeout
	isDeadlineNear := m.SealTimer.GetDeadline()-now < m.timeouts.DeadlineFetchLead
	return isLeaderSilent || isDeadlineNear || (source != nil && !source.Status.HearsReceiver)
}

// GetMissing returns a position that the peer holds and that this producer needs, if there is one.
func (m *Machine) GetMissing(now monotime.Time, index uint8) (chain.Position, bool) {
	p := m.peers.Get(index)
	if !m.peers.IsReachable(now, p) || m.hasRecentQuorumAck(now) {
		return chain.Position{}, false
	}
	return m.catchUp.FindMissing(now, p, m.election.FindLiveLeader(now), m.acceptor.Accepted())
}
