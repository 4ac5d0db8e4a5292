// Package ranking orders the producers for handovers and takeovers: by resignation, then by fitness, then by leader
// priority. A wrong rank costs a handover or a slow turn, and affects neither safety nor the seal deadline.
package ranking

import (
	"log/slog"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/fitness"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/election"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/timing"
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

// Ranker holds what decides one producer's rank, and compares that rank with those in the statuses of its peers.
type Ranker struct {
	peers    *tracker.Tracker
	timeouts *timing.Timeouts
	logger   *slog.Logger

	fitness fitness.Monitor
	lag     replicationLag
	relays  relayDetector
	// nearQuorumAt is when the round trip to a quorum was last below DistantRoundTrip, or unknown.
	nearQuorumAt   monotime.Time
	isResigned     bool
	leaderPriority uint8
}

// New returns the ranker of a fit producer that starts at now.
func New(now monotime.Time, peers *tracker.Tracker, timeouts *timing.Timeouts, logger *slog.Logger) *Ranker {
	return &Ranker{
		peers: peers, timeouts: timeouts, logger: logger, nearQuorumAt: now,
		fitness: fitness.New(now, timeouts.Interval), relays: newRelayDetector(now, timeouts),
	}
}

// Sample is the state of the producer before a step.
type Sample struct {
	// Delay is the age of the owner's oldest unfinished work.
	Delay   time.Duration
	Role    election.Role
	IsVoter bool
	// IsLinkFull is set if the entries of a leader are queued on its link, which is a heavy load at any payment rate.
	IsLinkFull bool
	// PaymentCount is that of the last final block or of the open block, whichever is greater.
	PaymentCount uint64
	Promised     uint64
	// Committed is the newest position known to be committed, and Stored the accepted tip on the producer's disk.
	Committed, Stored chain.Position
}

// Observe updates the producer's fitness to lead.
func (r *Ranker) Observe(now monotime.Time, sample *Sample) {
	observation := fitness.Observation{Delay: r.measureDelay(now, sample)}
	observation.IsLeading = sample.Role != election.RoleFollower
	observation.IsLoadHeavy = sample.IsLinkFull ||
		float64(sample.PaymentCount) >= heavyPaymentRate*r.timeouts.Interval.Seconds()
	// An overloaded peer may well be silent for a while.
	observation.IsPeerOverloaded = r.peers.HasAny(func(p *tracker.Peer) bool {
		return p.Status != nil && p.Status.IsOverloaded && now-p.Link.GetLastArrival() < r.timeouts.BackoffReset
	})
	// The reference is the fastest quorum without this producer, so a slow minority does not excuse its own members.
	quorumSize := r.peers.Members().QuorumSize()
	observation.Reference, observation.HasReference = r.peers.GetQuorumValue(now, quorumSize, getReportedDelay)
	observation.ReferenceRoundTrip, _ = r.peers.GetQuorumValue(now, quorumSize, getReportedRoundTrip)
	observation.RoundTrip = r.getQuorumRoundTrip(now)
	if observation.RoundTrip < r.timeouts.DistantRoundTrip {
		r.nearQuorumAt = now
	}
	wasFit := r.fitness.IsFit()
	r.fitness.Observe(now, observation)
	if sample.Role == election.RoleLeader {
		r.relays.update(now)
	}
	if r.fitness.IsFit() != wasFit {
		r.logger.Info("fitness to lead changed",
			"fit", !wasFit, "mean_delay", r.fitness.GetMeanDelay(), "peer_delay", observation.Reference,
			"round_trip", observation.RoundTrip, "peer_round_trip", observation.ReferenceRoundTrip)
	}
}

// measureDelay returns the greater of sample.Delay and the replication lag of a follower.
func (r *Ranker) measureDelay(now monotime.Time, sample *Sample) time.Duration {
	if sample.Promised > sample.Committed.Epoch {
		// The producer may not accept those entries, so their age says nothing about it.
		r.lag = replicationLag{}
		return sample.Delay
	}
	lag := r.lag.measure(now, sample.Committed, sample.Stored)
	leader := r.peers.Get(r.peers.Members().GetEpochOwner(sample.Committed.Epoch))
	if leader == nil || !sample.IsVoter {
		return sample.Delay
	}
	// Another follower may report a commit before the entry has crossed a slow link, which the succession judges.
	return max(sample.Delay, lag-r.peers.Detector.EstimateTransit(&leader.Link))
}

func getReportedDelay(p *tracker.Peer) time.Duration {
	return monotime.FromMicroseconds(p.Status.Delay)
}

func getReportedRoundTrip(p *tracker.Peer) time.Duration {
	return monotime.FromMicroseconds(p.Status.QuorumRoundTrip)
}

func getNetRoundTrip(p *tracker.Peer) time.Duration { return p.Link.GetNetRoundTrip() }

// getQuorumRoundTrip returns the round trip to the nearest peers that complete a quorum, or 0 if none is in reach.
func (r *Ranker) getQuorumRoundTrip(now monotime.Time) time.Duration {
	roundTrip, _ := r.peers.GetQuorumValue(now, r.peers.Members().QuorumSize()-1, getNetRoundTrip)
	return roundTrip
}

// IsOnProbation reports whether the producer has recently been much slower than its peers.
func (r *Ranker) IsOnProbation() bool { return !r.fitness.IsFit() }

// GetFitness returns the verdict of the monitor. A producer that no gateway reaches would preconfirm nothing, so it is
// slow too. That causes no probation, through which the gateways would decide who leads after they have recovered.
func (r *Ranker) GetFitness() wire.Fitness {
	if r.relays.isRelayed {
		return wire.FitnessSlow
	}
	return r.fitness.GetVerdict()
}

// GetRank returns this producer's rank. Its peers count it as failed once its disk has, so it then ranks as resigned.
func (r *Ranker) GetRank(now monotime.Time) tracker.Rank {
	return tracker.NewRank(r.isResigned || r.peers.HasSlowOwnDisk(now), r.GetFitness(), r.leaderPriority)
}

// HasDistantQuorum reports whether every recent round trip to a quorum was long, as on a busy machine only some are.
func (r *Ranker) HasDistantQuorum(now monotime.Time) bool {
	return now-r.nearQuorumAt > r.timeouts.MaxStatusDelay
}

// Resign makes the producer hand over, and never lead again unless it is alone.
func (r *Ranker) Resign() { r.isResigned = true }

// ObserveProbe records a probe from sender, which is a gateway, a peer that relays it, or an embedded gateway.
func (r *Ranker) ObserveProbe(now monotime.Time, sender wire.Address, probe *wire.Probe) {
	r.relays.observeProbe(now, sender, probe)
}

// IsResigned reports whether Resign was called.
func (r *Ranker) IsResigned() bool { return r.isResigned }

// SetLeaderPriority sets the producer's priority from the settings of the current block.
func (r *Ranker) SetLeaderPriority(priority uint8) { r.leaderPriority = priority }

// FillStatus sets the fields of status from which the peers rank this producer.
func (r *Ranker) FillStatus(now monotime.Time, status *wire.PeerStatus) {
	status.Resigned = r.isResigned
	status.Fitness = r.GetFitness()
	status.IsOverloaded = r.fitness.IsOverloaded()
	status.LeaderPriority = r.leaderPriority
	status.QuorumRoundTrip = monotime.ToMicroseconds(r.getQuorumRoundTrip(now))
	status.Delay = monotime.ToMicroseconds(r.fitness.GetReportedDelay())
}
