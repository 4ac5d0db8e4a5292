package rotation

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// heavyPaymentRate is the number of payments per second below which no delay is attributed to the load.
const heavyPaymentRate = 10_000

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
	paymentCount := max(m.tree.Final().Count, m.head.Count)
	observation.IsLoadHeavy = float64(paymentCount) >= heavyPaymentRate*m.timeouts.Interval.Seconds()
	// An overloaded peer may well be silent for a while.
	observation.IsPeerOverloaded = m.peers.HasAny(func(p *tracker.Peer) bool {
		return p.Status != nil && p.Status.IsOverloaded && now-p.Link.GetLastArrival() < m.timeouts.BackoffReset
	})
	lag := m.lag.measure(now, m.finality.Committed(), m.acceptor.Durable().Accepted)
	committedEpoch := m.finality.Committed().Epoch
	leader := m.peers.Get(m.members.GetEpochOwner(committedEpoch))
	if m.acceptor.Promised() > committedEpoch {
		// The producer may not accept those entries, so their age says nothing about it.
		m.lag = replicationLag{}
	} else if leader != nil && m.IsVoter() {
		// Another follower may report a commit before the entry has crossed a slow link, which the succession judges.
		observation.Delay = max(delay, lag-m.peers.Detector.EstimateTransit(&leader.Link))
	}
	// The reference is the fastest quorum without this producer, so a slow minority does not excuse its own members.
	quorumSize := m.members.QuorumSize()
	observation.Reference, observation.HasReference = m.peers.GetQuorumValue(now, quorumSize, getReportedDelay)
	observation.ReferenceRoundTrip, _ = m.peers.GetQuorumValue(now, quorumSize, getReportedRoundTrip)
	observation.RoundTrip = m.getQuorumRoundTrip(now)
	if observation.RoundTrip < m.timeouts.DistantRoundTrip {
		m.nearQuorumAt = now
	}
	wasFit := m.fitness.IsFit()
	m.fitness.Observe(now, observation)
	if m.Role() == RoleLeader {
		m.relays.update(now)
	}
	if m.fitness.IsFit() != wasFit {
		m.logger.Info("fitness to lead changed",
			"fit", !wasFit, "mean_delay", m.fitness.GetMeanDelay(), "peer_delay", observation.Reference,
			"round_trip", observation.RoundTrip, "peer_round_trip", observation.ReferenceRoundTrip)
	}
}

func getReportedDelay(p *tracker.Peer) time.Duration {
	return monotime.FromMicroseconds(p.Status.Delay)
}

func getReportedRoundTrip(p *tracker.Peer) time.Duration {
	return monotime.FromMicroseconds(p.Status.QuorumRoundTrip)
}

func getNetRoundTrip(p *tracker.Peer) time.Duration { return p.Link.GetNetRoundTrip() }

// getQuorumRoundTrip returns the round trip to the nearest peers that complete a quorum, or 0 if none is in reach.
func (m *Machine) getQuorumRoundTrip(now monotime.Time) time.Duration {
	roundTrip, _ := m.peers.GetQuorumValue(now, m.members.QuorumSize()-1, getNetRoundTrip)
	return roundTrip
}

// IsOnProbation reports whether the producer has recently been much slower than its peers.
func (m *Machine) IsOnProbation() bool { return !m.fitness.IsFit() }

// ApplySchedule takes the maximum round trip and this producer's leader priority from the settings of block.
func (m *Machine) ApplySchedule(schedule chain.Schedule, block uint64) {
	m.timeouts.ApplySchedule(schedule, block)
	m.leaderPriority = schedule.GetLeaderPriority(m.index, block)
}

// GetFitness returns the verdict of the monitor. A producer that no gateway reaches would preconfirm nothing, so it is
// slow too. That causes no probation, through which the gateways would decide who leads after they have recovered.
func (m *Machine) GetFitness() wire.Fitness {
	if m.relays.isRelayed {
		return wire.FitnessSlow
	}
	return m.fitness.GetVerdict()
}

// getRank returns this producer's rank. Its peers count it as failed once its disk has, so it then ranks as resigned.
func (m *Machine) getRank(now monotime.Time) tracker.Rank {
	return tracker.NewRank(m.isResigned || m.peers.HasSlowOwnDisk(now), m.GetFitness(), m.leaderPriority)
}

// rankSuccessor returns the rank of p as the successor of this leader.
func (m *Machine) rankSuccessor(now monotime.Time, p *tracker.Peer) tracker.Rank {
	switch {
	case p.Status.Fitness >= wire.FitnessSlow || m.isDistant(now, getReportedRoundTrip(p)):
		// Only a leader that must go gains by that handover. Slow producers would otherwise pass the lead between them
		// before a distant, fit one has acknowledged any of their epochs.
		return tracker.RankLastResort
	case m.isVerdictDoubtful(now, p):
		return tracker.NewRank(false, wire.FitnessProbation, p.Status.LeaderPriority)
	default:
		return tracker.GetRank(p.Status)
	}
}

// isDistant reports whether a producer with that round trip to a quorum is about to find itself slow.
func (m *Machine) isDistant(now monotime.Time, quorumRoundTrip time.Duration) bool {
	reference, _ := m.peers.GetQuorumValue(now, m.members.QuorumSize(), getReportedRoundTrip)
	return quorumRoundTrip-reference > m.timeouts.MaxHandoverDetour
}

// isVerdictDoubtful reports whether this leader has measured what p cannot have reported yet. A slow link delays the
// verdict too, and only a leader learns that the gateways do not reach it.
func (m *Machine) isVerdictDoubtful(now monotime.Time, p *tracker.Peer) bool {
	if m.relays.isRelayed {
		return !m.relays.isRelay(now, p.Index)
	}
	return getNetRoundTrip(p)-m.getQuorumRoundTrip(now) > m.timeouts.MaxHandoverDetour
}

func (m *Machine) describeEarlyHandover(now monotime.Time) string {
	switch {
	case m.isResigned || m.peers.HasSlowOwnDisk(now):
		return "shutting down or the disk is slow"
	case m.relays.isRelayed:
		return "the gateways reach only a peer"
	case !m.fitness.IsFit():
		return "this producer is much slower than its peers"
	default:
		return "a peer has a greater leader priority"
	}
}
