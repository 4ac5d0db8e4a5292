package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// replicationLag times one committed position at a time, from when this producer heard of it until it is on its disk.
type replicationLag struct {
	position chain.Position
	heardAt  monotime.Time
}

// measure returns for how long the producer has known of a committed position beyond stored.
func (l *replicationLag) measure(now monotime.Time, committed, stored chain.Position) time.Duration {
	if !l.position.Outranks(stored) {
		l.position, l.heardAt = committed, now
	}
	return now - l.heardAt
}

// ObserveDelay updates the producer's fitness to lead. delay is the age of the owner's oldest unfinished work. The owner calls it before Step.
func (m *Machine) ObserveDelay(now monotime.Time, delay time.Duration) {
	observation := fitness.Observation{Delay: delay, IsLeading: m.role != RoleFollower}
	lag := m.replicationLag.measure(now, m.known.Committed, m.acceptor.durable.Accepted)
	if leader := m.getPeer(chain.GetEpochOwner(m.known.Committed.Epoch)); leader != nil && m.recovery.isVoter {
		// The other follower may report a commit before the entry has crossed a slow link, which hasSlowLink judges.
		observation.Delay = max(delay, lag-m.detector.EstimateTransit(&leader.link))
	}
	for index := range m.peers {
		if p := &m.peers[index]; m.isResponsiveVoter(now, p) {
			observation.Reference, observation.HasReference = max(observation.Reference, monotime.FromMicroseconds(p.status.Delay)), true
		}
	}
	wasFit := m.fitness.IsFit()
	if m.fitness.Observe(now, observation); m.fitness.IsFit() != wasFit {
		m.logger.Info("fitness to lead changed", "fit", !wasFit, "mean_delay", m.fitness.GetMeanDelay(), "peer_delay", observation.Reference)
	}
}

// GetFitness returns a copy of the monitor of this producer's fitness to lead.
func (m *Machine) GetFitness() fitness.Monitor { return m.fitness }

// isPreferredSuccessor reports whether the peer should get the lead from a leader that could also keep it.
func (m *Machine) isPreferredSuccessor(now monotime.Time, p *peer) bool {
	return m.isFitSuccessor(now, p) && !p.status.Unfit && !m.hasSlowLink(now, p)
}

// findEarlySuccessor returns the peer to which this leader hands over before the end of its turn, and why, or nil.
func (m *Machine) findEarlySuccessor(now monotime.Time) (successor *peer, reason string) {
	mustHandOver := m.isResigned || m.hasSlowOwnDisk(now)
	if !mustHandOver && m.fitness.IsFit() {
		return nil, ""
	}
	successor = m.findPeer(func(p *peer) bool { return m.isPreferredSuccessor(now, p) })
	if !mustHandOver {
		return successor, "this producer is much slower than its peers"
	}
	if successor == nil {
		successor = m.findPeer(func(p *peer) bool { return m.isFitSuccessor(now, p) })
	}
	return successor, "shutting down or the disk is slow"
}

// findOtherCandidate returns the responsive voter that is not the last leader, and so competes in a takeover, or nil.
func (m *Machine) findOtherCandidate(now monotime.Time) *peer {
	return m.findPeer(func(p *peer) bool {
		return p.index != m.election.lastLeader && m.isResponsiveVoter(now, p) && !p.status.Resigned
	})
}
