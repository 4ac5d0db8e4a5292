// Package fitness decides whether a producer is fit to lead, from the latency that it would add to a payment
// compared with its peers: the wait of its work, and its round trip to a quorum.
//
// A wrong verdict costs a handover or a slow turn. It affects neither safety nor the seal deadline, and an unfit
// producer still votes, and leads if no other can.
//
// The package has no goroutine, clock, socket or file.
package fitness

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The durations are for a block interval of 1 s, and scale with it.
const (
	// MaxDelay caps one observation, so that a long stall leaves the mean as soon as a short one does.
	MaxDelay = 250 * time.Millisecond
	// meanWindow is the time constant of the mean delay, and leadWindow that of the decay of the mean at the end of a turn.
	meanWindow = 250 * time.Millisecond
	leadWindow = 8 * time.Second
	// A producer is slow while its latency exceeds both minSlowDelay and slowFactor times the reference.
	minSlowDelay = 10 * time.Millisecond
	slowFactor   = 3
	// roundTripAllowance is the excess over the peers' round trip that does not count as latency. A payment takes that
	// excess twice, so with minSlowDelay it stays within 80 ms.
	roundTripAllowance = 30 * time.Millisecond
	// minSlowDuration is how long a producer must be slow to become unfit. One stall of 80 ms does not suffice.
	minSlowDuration = 125 * time.Millisecond
	// A leader under a heavy load whose mean delay exceeds minOverloadDelay reports an overload for overloadDuration,
	// which outlasts two turns. The delay of a turn is still in the mean for up to leadAftermath.
	minOverloadDelay = 20 * time.Millisecond
	overloadDuration = 10 * time.Second
	leadAftermath    = time.Second
	// The first probation lasts minProbation. Each one doubles the next, up to maxProbation.
	minProbation = 3 * time.Second
	maxProbation = 96 * time.Second
	// probationDecayDivisor divides the time for which a producer is fit to give what comes off its next probation.
	probationDecayDivisor = 8
)

// Monitor holds one producer's verdict on itself.
//
//  1. The owner reports the age of its oldest unfinished work. The monitor keeps a time-weighted mean of that delay.
//  2. Its latency is that mean, plus the excess of its round trip to a quorum over that of its peers. A producer that
//     is slow becomes unfit. The reference is a quorum of its peers, so a load, a disk or a distance that slows a
//     majority alike makes none unfit.
//  3. A leader has more work than a follower. So a producer goes on reporting the delay of its last turn, and a
//     successor that is just as slow under the same load keeps the lead.
//  4. The delay of an overload grows faster than that report. So while a peer reports an overload, the delay of a turn
//     makes no producer unfit. An overload then costs one early handover, which shows that no producer is the cause.
//  5. An unfit producer is fit again after a probation, which elapses only at a latency under half of the limit.
type Monitor struct {
	interval   time.Duration
	observedAt monotime.Time
	// meanDelay is the current mean, and leadDelay the decayed mean of the last moment as the leader.
	meanDelay, leadDelay time.Duration
	// slowDuration is for how long the latency has exceeded its limit.
	slowDuration time.Duration
	// isSlow is set from the verdict until the latency is within its limit.
	isSlow bool
	// These are the ends of overloadDuration and of leadAftermath.
	overloadedUntil, leadAftermathUntil monotime.Time
	// probation is the remainder of the current probation, or 0 for a fit producer.
	probation, nextProbation time.Duration
}

// Observation is the state of a producer at one step.
type Observation struct {
	// Delay is the age of the oldest work that was unfinished just before the step.
	Delay time.Duration
	// Reference is the greatest GetReportedDelay in the fastest quorum of peers. It counts only if HasReference is set.
	Reference    time.Duration
	HasReference bool
	// RoundTrip is that to the nearest quorum, and ReferenceRoundTrip the greatest in the nearest quorum of peers.
	RoundTrip, ReferenceRoundTrip time.Duration
	// IsLoadHeavy is set if the chain's load may be more than a leader can take.
	// IsPeerOverloaded is IsOverloaded of any peer.
	IsLoadHeavy, IsPeerOverloaded bool
	IsLeading                     bool
}

// New returns the monitor of a fit producer of a chain with that block interval.
func New(now monotime.Time, interval time.Duration) Monitor {
	m := Monitor{interval: interval, observedAt: now}
	m.nextProbation = m.scale(minProbation)
	return m
}

func (m *Monitor) scale(duration time.Duration) time.Duration {
	return multiplyByRatio(duration, m.interval, time.Second)
}

func multiplyByRatio(duration, numerator, denominator time.Duration) time.Duration {
	return time.Duration(float64(duration) * float64(numerator) / float64(denominator))
}

// Observe advances the monitor to now.
func (m *Monitor) Observe(now monotime.Time, observation Observation) {
	elapsed := max(now-m.observedAt, 0)
	m.observedAt = now
	// The age grew from 0 or from Delay-elapsed, so this is its mean since the last observation.
	growth := min(observation.Delay, elapsed)
	delay := min(multiplyByRatio(observation.Delay-growth/2, growth, max(elapsed, 1)), m.scale(MaxDelay))
	m.meanDelay += multiplyByRatio(delay-m.meanDelay, elapsed, elapsed+m.scale(meanWindow))
	if observation.IsLeading {
		m.observeTurn(observation.IsLoadHeavy)
	} else {
		m.leadDelay -= multiplyByRatio(m.leadDelay, elapsed, elapsed+m.scale(leadWindow))
	}

	limit := max(m.scale(minSlowDelay), slowFactor*observation.Reference)
	distance := m.measureDistance(&observation)
	// The peers' delay excuses no distance, so that counts against minSlowDelay whatever the limit is.
	weightedDistance := multiplyByRatio(distance, limit, m.scale(minSlowDelay))
	latency := m.meanDelay + weightedDistance
	m.slowDuration += elapsed
	if !observation.HasReference || latency <= limit {
		m.slowDuration = 0
		m.isSlow = false
	}
	minDuration := m.scale(minSlowDuration)
	if distance > 0 {
		// When all links slow down together, the peers' reports of that come up to a round trip after the first sign.
		minDuration += observation.RoundTrip
	}
	hasLasted := m.slowDuration >= minDuration
	// The mean of a new leader includes its waits for the previous one's entries, which ended with the handover.
	isSlow := hasLasted && (!observation.IsLeading || observation.Delay+weightedDistance > limit)
	isExcused := observation.IsPeerOverloaded && now < m.leadAftermathUntil && distance <= limit
	m.isSlow = m.isSlow || isSlow
	switch {
	case m.IsFit() && isSlow && !isExcused:
		m.probation, m.nextProbation = m.nextProbation, min(2*m.nextProbation, m.scale(maxProbation))
	case m.IsFit():
		m.nextProbation = max(m.nextProbation-elapsed/probationDecayDivisor, m.scale(minProbation))
	case latency <= limit/2:
		m.probation = max(m.probation-elapsed, 0)
	case isSlow:
		// A producer that flaps must not collect its probation in the gaps.
		m.probation = max(m.probation, m.nextProbation/2)
	}
}

// measureDistance returns the part of the round trip that neither the peers' round trip nor the own delay explains.
func (m *Monitor) measureDistance(observation *Observation) time.Duration {
	explained := observation.ReferenceRoundTrip + m.scale(roundTripAllowance) + 2*m.meanDelay
	return max(0, observation.RoundTrip-explained)
}

func (m *Monitor) observeTurn(isLoadHeavy bool) {
	m.leadDelay = m.meanDelay
	m.leadAftermathUntil = m.observedAt + m.scale(leadAftermath)
	if isLoadHeavy && m.meanDelay > m.scale(minOverloadDelay) {
		m.overloadedUntil = m.observedAt + m.scale(overloadDuration)
	}
}

// IsOverloaded reports whether the producer has recently been too slow for a heavy load as the leader.
func (m *Monitor) IsOverloaded() bool { return m.observedAt < m.overloadedUntil }

// IsFit reports whether the producer should take its turns.
func (m *Monitor) IsFit() bool { return m.probation == 0 }

// GetVerdict returns the fitness that the producer reports.
func (m *Monitor) GetVerdict() wire.Fitness {
	switch {
	case m.IsFit():
		return wire.FitnessFit
	case m.isSlow:
		return wire.FitnessSlow
	default:
		return wire.FitnessProbation
	}
}

// GetMeanDelay returns the current mean of the observed delays.
func (m *Monitor) GetMeanDelay() time.Duration { return m.meanDelay }

// GetReportedDelay returns the delay with which the peers compare theirs.
func (m *Monitor) GetReportedDelay() time.Duration { return max(m.meanDelay, m.leadDelay) }
