package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Probes are most of an idle cluster's work, so a link that answers promptly is probed only as often as its proof
// needs renewal. An unanswered or slow probe restores the shorter periods, which detect a failure.
// Each period is a multiple of the shorter ones, so one wake-up sends all probes. They scale with the interval.
const (
	leaderProbePeriod  = 25 * time.Millisecond
	probePeriod        = 50 * time.Millisecond
	relaxedProbePeriod = 100 * time.Millisecond
	// maxPromptRoundTrip is the greatest round trip of a link with relaxedProbePeriod.
	maxPromptRoundTrip = 40 * time.Millisecond
	// relaxedProofLifetime is how long a quorum's proof must still last to outlast relaxedProbePeriod and a round trip.
	// The next answer's age may be greater by the period of the producers' statuses.
	relaxedProofLifetime = relaxedProbePeriod + maxPromptRoundTrip + leaderProbePeriod
)

// probeTimer schedules the periodic probes of one link.
type probeTimer struct {
	// probedAt is 0 if a probe is due at once.
	probedAt monotime.Time
	// promptProbeAt is when the newest probe that was answered within maxPromptRoundTrip was sent.
	promptProbeAt monotime.Time
}

// isPrompt reports whether the newest probe was answered within maxPromptRoundTrip.
func (t *probeTimer) isPrompt() bool { return t.probedAt != 0 && t.promptProbeAt >= t.probedAt }

// getDueTime returns the first multiple of period after the newest probe.
func (t *probeTimer) getDueTime(period time.Duration) monotime.Time {
	return getNextMultiple(t.probedAt, period)
}

func getNextMultiple(after monotime.Time, period time.Duration) monotime.Time {
	return after.Truncate(period) + period
}

func (u *upstream) recordProbeAnswer(now, sentAt monotime.Time, timer *probeTimer) {
	if now-sentAt <= u.genesis.Scale(maxPromptRoundTrip) {
		timer.promptProbeAt = max(timer.promptProbeAt, sentAt)
	}
}

// hasPromptLeader reports whether leader promptly answered its newest probe as the live leader, and the view is fresh.
func (u *upstream) hasPromptLeader(now monotime.Time, leader uint8) bool {
	if leader == wire.NoProducer || leader != u.liveProducer {
		return false
	}
	link := &u.producers[leader]
	return link.isPrompt() && u.liveProbedAt >= link.probedAt && u.liveLeader.IsClosed(now)
}

// getProducerProbePeriod returns the period of the producer with that index, and by how much it is relaxed.
func (u *upstream) getProducerProbePeriod(now monotime.Time, index, nextHop uint8, hasPromptLeader bool) (period, extension time.Duration) {
	link := &u.producers[index]
	if period = probePeriod; index == nextHop || !u.liveLeader.IsClosed(now) {
		period = leaderProbePeriod
	}
	isInUse := u.owner.hasUnansweredPayments(index) || link.isOverloaded || index == nextHop && !u.owner.isIdle()
	needsRenewal := index == nextHop && u.quorumAge > u.freshnessBound-u.genesis.Scale(relaxedProofLifetime)
	if hasPromptLeader && link.isPrompt() && link.leader == nextHop && !isInUse && !needsRenewal {
		extension = relaxedProbePeriod - period
	}
	return u.genesis.Scale(period + extension), u.genesis.Scale(extension)
}

func (u *upstream) getBrokerProbePeriod(now monotime.Time, link *brokerLink) time.Duration {
	if link.isPrompt() && link.breaker.IsClosed(now) {
		return u.genesis.Scale(relaxedProbePeriod)
	}
	return u.genesis.Scale(probePeriod)
}

// getLeaderSilence returns the time since a live leader answered, less the time by which its probe was postponed.
func (u *upstream) getLeaderSilence(now monotime.Time) time.Duration {
	return now - u.liveAt - u.producers[u.liveProducer].periodExtension
}

// hasPendingWork reports whether any payment or abandoned batch is not yet final or refused.
func (t *tracker) hasPendingWork() bool {
	return len(t.byHash) > 0 || len(t.active) > 0 || len(t.released) > 0 ||
		len(t.abandoned.unclassified) > 0 || len(t.abandoned.openCounts) > 0
}
