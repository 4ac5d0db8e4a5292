package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Role returns the current role.
func (m *Machine) Role() Role { return m.election.Role() }

// Head returns the tip that the producer writes or follows.
func (m *Machine) Head() *chain.Entry { return m.head }

// Committed returns the newest position known to be committed.
func (m *Machine) Committed() chain.Position { return m.finality.Committed() }

// KnownFinal returns the newest seal known to be final, which the tree may lack.
func (m *Machine) KnownFinal() chain.Position { return m.finality.Final() }

// Incarnation returns the random number of this start.
func (m *Machine) Incarnation() uint64 { return m.incarnation }

// IsVoter reports whether recovery has finished.
func (m *Machine) IsVoter() bool { return m.acceptor.IsVoter() }

// State returns the state in memory.
func (m *Machine) State() State { return m.acceptor.Current().State }

// GetSealAge returns the estimated time since the height of the newest seal in the chain of Head was first sealed.
func (m *Machine) GetSealAge(now monotime.Time) time.Duration { return now - m.pacer.GetSealedTime() }

// GetSealTime returns when the next seal is due.
func (m *Machine) GetSealTime() monotime.Time { return m.pacer.GetDueTime() }

// GetRepeatTime returns when a quorum leader may seal the next height that another chain has sealed already.
func (m *Machine) GetRepeatTime() monotime.Time { return m.pacer.GetRepeatTime() }

// VerdictCounts returns how often the gate gave each verdict.
func (m *Machine) VerdictCounts() [gate.VerdictCount]uint64 { return m.verdictCounts }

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
	isDeadlineNear := m.watchdog.GetDeadline()-now < m.timeouts.DeadlineFetchLead
	return isLeaderSilent || isDeadlineNear || (source != nil && !source.Status.HearsReceiver)
}

// IsConnectedToQuorum reports whether statuses pass in both directions to enough peers for a quorum.
func (m *Machine) IsConnectedToQuorum(now monotime.Time) bool {
	return m.peers.HasQuorum(func(p *tracker.Peer) bool { return m.peers.IsConnected(now, p) })
}

// IsPeerConnected reports whether statuses pass in both directions between this producer and the peer.
func (m *Machine) IsPeerConnected(now monotime.Time, index uint8) bool {
	p := m.peers.Get(index)
	return p != nil && m.peers.IsConnected(now, p)
}

// IsPeerSubscribed reports whether the peer has asked this producer to relay its leader's stream.
func (m *Machine) IsPeerSubscribed(now monotime.Time, index uint8) bool {
	p := m.peers.Get(index)
	return p != nil && m.peers.IsReachable(now, p) && p.Status.Subscribe
}

// GetMissing returns a position that the peer holds and that this producer needs, if there is one.
func (m *Machine) GetMissing(now monotime.Time, index uint8) (chain.Position, bool) {
	p := m.peers.Get(index)
	if !m.peers.IsReachable(now, p) || m.hasRecentQuorumAck(now) {
		return chain.Position{}, false
	}
	isMissing := func(position chain.Position) bool {
		return m.tree.Lacks(position) && position != m.acceptor.Accepted()
	}
	if leader := m.election.FindLiveLeader(now); leader != nil {
		return p.Status.Head, leader == p && isMissing(p.Status.Head)
	}
	// A peer whose head conflicts with the final seal has nothing to offer until it has moved.
	isHeadAbandoned := p.Status.LeadingSolo && p.Status.Final.Block < m.tree.Final().Block &&
		now-m.catchUp.GetProgressTime(p) > m.timeouts.CopyTimeout
	if !isHeadAbandoned && isMissing(p.Status.Head) {
		return p.Status.Head, true
	}
	return p.Status.Accepted, isMissing(p.Status.Accepted)
}
