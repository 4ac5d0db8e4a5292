package rotation

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// replicationLag times one committed position at a time, from when this producer heard of it until it is on its disk.
type replicationLag struct {
	position chain.Position
	heardAt  monotime.Time
}

// measure returns for how long the producer has known of a committed position beyond stored.
func (l *replicationLag) measure(now monotime.Time, committed, stored chain.Position) time.Duration {
	if !l.position.Outranks(stored) {
		l.position = committed
		l.heardAt = now
	}
	return now - l.heardAt
}

// ObserveDelay updates the producer's fitness to lead. delay is the age of the owner's oldest unfinished work.
// The owner calls it before Step.
func (m *Machine) ObserveDelay(now monotime.Time, delay time.Duration) {
	observation := fitness.Observation{Delay: delay, IsLeading: m.Role() != RoleFollower}
	lag := m.lag.measure(now, m.finality.Committed(), m.acceptor.Durable().Accepted)
	if leader := m.peers.Get(m.members.GetEpochOwner(m.finality.Committed().Epoch)); leader != nil && m.IsVoter() {
		// Another follower may report a commit before the entry has crossed a slow link, which the succession judges.
		observation.Delay = max(delay, lag-m.peers.Detector.EstimateTransit(&leader.Link))
	}
	observation.Reference, observation.HasReference = m.getReferenceDelay(now)
	wasFit := m.fitness.IsFit()
	m.fitness.Observe(now, observation)
	if m.fitness.IsFit() != wasFit {
		m.logger.Info("fitness to lead changed",
			"fit", !wasFit, "mean_delay", m.fitness.GetMeanDelay(), "peer_delay", observation.Reference)
	}
}

// GetFitness returns a copy of the monitor of this producer's fitness to lead.
func (m *Machine) GetFitness() fitness.Monitor { return m.fitness }

// getReferenceDelay returns the delay of the fastest quorum without this producer, or of all peers in reach if they are
// fewer. So a slow minority does not excuse its own members.
func (m *Machine) getReferenceDelay(now monotime.Time) (_ time.Duration, hasPeer bool) {
	delays := make([]time.Duration, 0, membership.MaxSize)
	for _, p := range m.peers.List() {
		if m.peers.IsResponsiveVoter(now, p) {
			delays = append(delays, monotime.FromMicroseconds(p.Status.Delay))
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[min(len(delays), m.members.QuorumSize())-1], true
}
