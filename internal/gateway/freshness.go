package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// freshnessBound is how long after a probe was sent its answer proves freshness. It scales with the interval.
	freshnessBound = 250 * time.Millisecond
	// maxWaitingProofCount bounds the answers whose positions have not been applied.
	maxWaitingProofCount = 64
)

// Proofs are the times up to which a gateway's view is proven. Readers evaluate them when they answer.
type Proofs struct {
	// These are the expiries of the fields of chainview.Freshness.
	FinalUntil, ProvisionalUntil, PreconfirmingUntil, DelegatingUntil monotime.Time
	// The view holds all that was accepted before FinalBarrier, and all that a leader showed before ProvisionalBarrier.
	FinalBarrier, ProvisionalBarrier monotime.Time
	// NextSealAt is the earliest time at which a seal may exist that the view lacks.
	NextSealAt monotime.Time
	// ForkedUntil holds, for each producer, the latest time at which it may have held accepted payments that a barrier
	// view lacks. It is math.MaxInt64 while it still may, and outOfReach for a producer that does not answer.
	ForkedUntil [chain.ProducerCount]monotime.Time
	// ReportedAt holds the send time of the newest probe that each producer answered with a final block, and as a live
	// leader with a tip, that the view has applied. ForkedUntil says nothing about a later time.
	ReportedAt [chain.ProducerCount]monotime.Time
}

const outOfReach monotime.Time = math.MinInt64

// HasReportsSince reports whether every producer in reach has answered a probe that was sent at or after since.
func (p Proofs) HasReportsSince(since monotime.Time) bool {
	for index, reportedAt := range p.ReportedAt {
		if reportedAt < since && p.ForkedUntil[index] != outOfReach {
			return false
		}
	}
	return true
}

// IsInReach reports whether producer answers probes.
func (p Proofs) IsInReach(producer wire.NodeID) bool {
	return p.ForkedUntil[producer.Index] != outOfReach
}

// Evaluate returns the freshness at now.
func (p Proofs) Evaluate(now monotime.Time) chainview.Freshness {
	return chainview.Freshness{
		Final: now <= p.FinalUntil, Provisional: now <= p.ProvisionalUntil, Preconfirming: now <= p.PreconfirmingUntil, Delegating: now <= p.DelegatingUntil,
	}
}

// IsProven reports whether the view meets consistency at now, for a request that arrived at arrivedAt.
func (p Proofs) IsProven(now monotime.Time, consistency chainview.Consistency, arrivedAt monotime.Time) bool {
	freshUntil, barrier := p.FinalUntil, p.FinalBarrier
	if consistency.Provisional {
		freshUntil, barrier = p.ProvisionalUntil, p.ProvisionalBarrier
	}
	return now <= freshUntil && (!consistency.Barrier || barrier >= arrivedAt)
}

// proof is a leader's answer to a probe. It counts once the replica has applied position and finalized
// finalHeight. A replica that catches up may hold position only as part of a provisional block.
type proof struct {
	sentAt      monotime.Time
	position    chain.Position
	finalHeight uint64
	nextSealAt  monotime.Time
	isLive      bool
	isBarrier   bool
}

// GetProofs returns the proofs after the last Step.
func (m *Machine) GetProofs() Proofs {
	u := &m.upstream
	proofs := Proofs{
		FinalUntil: u.liveLeader.GetExpiry(), ProvisionalUntil: u.anyLeader.GetExpiry(),
		FinalBarrier: u.finalBarrier, ProvisionalBarrier: u.provisionalBarrier, NextSealAt: u.nextSealAt,
	}
	proofs.DelegatingUntil = m.getDelegationExpiry()
	for index := range u.producers {
		link, isOwn := &u.producers[index], m.id == wire.Producer(uint8(index))
		if proofs.ForkedUntil[index] = link.forkedUntil; link.unansweredProbeCount > maxUnansweredProbeCount && !isOwn {
			proofs.ForkedUntil[index] = outOfReach
		}
		proofs.ReportedAt[index] = link.appliedReportAt
	}
	if u.authority.isPreconfirming {
		proofs.PreconfirmingUntil = min(proofs.FinalUntil, m.getBrokerQuorumExpiry(proofs.FinalUntil))
	}
	return proofs
}

// getBrokerQuorumExpiry returns the time until which a majority of the brokers are proven to be reachable.
// An embedded gateway has no brokers, and relies on the leader's statement until fallback.
func (m *Machine) getBrokerQuorumExpiry(fallback monotime.Time) monotime.Time {
	if len(m.upstream.brokers) == 0 {
		return fallback
	}
	var buffer [chain.MaxBrokerCount]monotime.Time
	expiries := buffer[:len(m.upstream.brokers)]
	for index := range expiries {
		expiries[index] = m.upstream.brokers[index].breaker.GetExpiry()
	}
	slices.Sort(expiries)
	return expiries[len(expiries)-m.genesis.BrokerQuorum()]
}

// RequestBarrier asks for a proof from a probe that is sent at or after since.
func (m *Machine) RequestBarrier(since monotime.Time) {
	m.upstream.barrierRequestedAt = max(m.upstream.barrierRequestedAt, since)
}

func (m *Machine) addProof(answer proof) {
	u := &m.upstream
	u.waitingProofs = append(u.waitingProofs[max(0, len(u.waitingProofs)+1-maxWaitingProofCount):], answer)
}

func (m *Machine) hasApplied(answer *proof) bool {
	return m.replica.HasApplied(answer.position) && m.replica.View().Final.Block >= answer.finalHeight
}

// applyReports advances Proofs.ReportedAt.
func (m *Machine) applyReports() {
	for index := range m.upstream.producers {
		link := &m.upstream.producers[index]
		for reportIndex := range slices.Backward(link.waitingReports) {
			if report := &link.waitingReports[reportIndex]; m.hasApplied(report) {
				link.appliedReportAt = report.sentAt
				link.waitingReports = slices.Delete(link.waitingReports, 0, reportIndex+1)
				break
			}
		}
	}
}

func (m *Machine) applyProofs(now monotime.Time) {
	u := &m.upstream
	m.applyReports()
	u.waitingProofs = slices.DeleteFunc(u.waitingProofs, func(answer proof) bool {
		if !m.hasApplied(&answer) {
			return now-answer.sentAt > m.genesis.Interval()
		}
		u.anyLeader.Observe(now, answer.sentAt)
		u.nextSealAt = answer.nextSealAt
		if answer.isLive {
			u.liveLeader.Observe(now, answer.sentAt)
		}
		if answer.isBarrier {
			u.provisionalBarrier = max(u.provisionalBarrier, answer.sentAt)
			if answer.isLive {
				u.finalBarrier = max(u.finalBarrier, answer.sentAt)
			}
		}
		return true
	})
	if freshness := m.GetProofs().Evaluate(now); freshness != u.freshness {
		u.freshness = freshness
		m.logger.Info("freshness changed", "final", freshness.Final, "provisional", freshness.Provisional, "preconfirming", freshness.Preconfirming,
			"delegating", freshness.Delegating, "leader_progress_age", u.anyLeader.GetProgressAge(now), "leader_preconfirming", u.authority.isPreconfirming)
	}
}
