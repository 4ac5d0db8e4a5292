package gateway

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxForwardingLag is the number of final blocks that the view may lack while the node forwards payments that need a quorum.
	maxForwardingLag = 4
	// maxWaitingProofCount bounds the answers whose positions have not been applied.
	maxWaitingProofCount = 64
)

// Proofs are the times up to which a gateway's view is proven. Readers evaluate them when they answer.
type Proofs struct {
	// These are the expiries of the fields of chainview.Freshness.
	FinalUntil, ProvisionalUntil, PreconfirmingUntil, DelegatingUntil, RecentUntil monotime.Time
	// QuorumUntil is freshnessBound after the time for which the leader had the proof of a quorum. FinalUntil counts from
	// the leader's answer instead, so it adds the time that the leader needs to notice a loss.
	QuorumUntil monotime.Time
	// ForwardingUntil is the time up to which the node may forward a payment that needs a quorum, or holds it for a handover, as far as it knows now.
	ForwardingUntil monotime.Time
	// FollowingUntil is freshnessBound after the view last caught up with a leader's answer, however late that answer was.
	FollowingUntil monotime.Time
	// The view holds all that was accepted before FinalBarrier, and all that a leader showed before ProvisionalBarrier.
	FinalBarrier, ProvisionalBarrier monotime.Time
	// NextSealAt is the earliest time at which a seal may exist that the view lacks.
	NextSealAt monotime.Time
	// Holders has an element for each of Members.
	Members membership.Configuration
	Holders [membership.IndexLimit]HolderEvidence
	Pending PendingEvidence
	// IsViewBehind is set while the view lacks more than maxForwardingLag blocks that are known to be final.
	IsViewBehind bool
	// FreshnessBound is how long after a probe was sent its answer proves freshness.
	FreshnessBound time.Duration
}

// Evaluate returns the freshness at now.
func (p Proofs) Evaluate(now monotime.Time) chainview.Freshness {
	return chainview.Freshness{
		Final: now <= p.FinalUntil, Provisional: now <= p.ProvisionalUntil, Preconfirming: now <= p.PreconfirmingUntil, Delegating: now <= p.DelegatingUntil,
		Recent: now <= p.RecentUntil, Behind: p.IsViewBehind && now > p.FinalUntil,
		QuorumLapsed: now > p.QuorumUntil && now <= p.FinalUntil,
	}
}

// IsProven reports whether the view meets consistency at now, for a request that arrived at arrivedAt.
func (p Proofs) IsProven(now monotime.Time, consistency chainview.Consistency, arrivedAt monotime.Time) bool {
	freshUntil := p.FinalUntil
	if consistency.Provisional {
		freshUntil = p.ProvisionalUntil
	}
	isFresh := now <= freshUntil
	if !consistency.Barrier {
		return isFresh
	}
	if consistency.Pending && !p.HoldsAcceptedPayments(arrivedAt) {
		return false
	}
	return p.GetBarrier(consistency) >= arrivedAt && (isFresh || consistency.AllowsLateBarrier)
}

// GetBarrier returns the barrier that counts for consistency.
func (p Proofs) GetBarrier(consistency chainview.Consistency) monotime.Time {
	if consistency.Provisional {
		return p.ProvisionalBarrier
	}
	return p.FinalBarrier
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
	// quorumAt is a time at which a quorum followed the leader. It is valid if isLive is set.
	quorumAt monotime.Time
}

// GetProofs returns the proofs after the last Step.
func (m *Machine) GetProofs() Proofs {
	return m.upstream.getProofs()
}

func (u *upstream) getProofs() Proofs {
	proofs := Proofs{
		FinalUntil: u.liveLeader.GetExpiry(), ProvisionalUntil: u.anyLeader.GetExpiry(),
		FinalBarrier: u.finalBarrier, ProvisionalBarrier: u.provisionalBarrier, NextSealAt: u.nextSealAt, FollowingUntil: u.followingUntil,
	}
	proofs.DelegatingUntil, proofs.ForwardingUntil = u.getDelegationExpiry(), max(u.getForwardingExpiry(), u.handoverSeenAt)
	proofs.RecentUntil = u.provenUntil + u.genesis.Scale(chainview.BriefOutageDuration)
	proofs.FreshnessBound = u.freshnessBound
	proofs.Members = u.genesis.Members()
	proofs.Holders = u.getHolderEvidence()
	proofs.IsViewBehind = u.isViewBehind()
	proofs.Pending = u.getPendingEvidence(proofs.Holders[:])
	if u.viewLeader.isLive {
		proofs.QuorumUntil = u.quorumAt + u.freshnessBound
	}
	if u.viewLeader.isPreconfirming {
		proofs.PreconfirmingUntil = min(proofs.FinalUntil, u.getBrokerQuorumExpiry(proofs.FinalUntil))
	}
	return proofs
}

// hasQuorumLeader reports whether a live leader has answered recently. Unlike a proof, the answer may have taken long.
func (u *upstream) hasQuorumLeader(now monotime.Time) bool { return now <= u.getQuorumLeaderExpiry() }

func (u *upstream) getQuorumLeaderExpiry() monotime.Time {
	return u.liveAt + u.producers[u.liveProducer].periodExtension + u.freshnessBound
}

func (u *upstream) isViewBehind() bool {
	return u.replica.KnownFinal().Block > u.replica.View().Final.Block+maxForwardingLag
}

// getForwardingExpiry returns Proofs.ForwardingUntil.
func (u *upstream) getForwardingExpiry() monotime.Time {
	if u.isViewBehind() {
		return u.liveLeader.GetExpiry()
	}
	return max(u.getQuorumLeaderExpiry(), u.getDelegationExpiry())
}

// getBrokerQuorumExpiry returns the time until which a majority of the brokers are proven to be reachable.
// An embedded gateway has no brokers, and relies on the leader's statement until fallback.
func (u *upstream) getBrokerQuorumExpiry(fallback monotime.Time) monotime.Time {
	if len(u.brokers) == 0 {
		return fallback
	}
	var buffer [chain.MaxBrokerCount]monotime.Time
	expiries := buffer[:len(u.brokers)]
	for index := range expiries {
		expiries[index] = u.brokers[index].breaker.GetExpiry()
	}
	slices.Sort(expiries)
	return expiries[len(expiries)-u.genesis.BrokerQuorum()]
}

// RequestBarrier asks for a proof from a probe that is sent at or after since.
func (m *Machine) RequestBarrier(since monotime.Time) {
	m.upstream.requestBarrier(since)
}

func (u *upstream) requestBarrier(since monotime.Time) {
	u.barrierRequestedAt = max(u.barrierRequestedAt, since)
}

func (u *upstream) addProof(answer proof) {
	u.waitingProofs = append(u.waitingProofs[max(0, len(u.waitingProofs)+1-maxWaitingProofCount):], answer)
}

// observeExpiredAnswer records an answer that is too old to be a proof. A producer that far from the leader still follows the
// chain, and forwards its abandoned payments. heartbeat may be nil.
func (u *upstream) observeExpiredAnswer(now monotime.Time, heartbeat *wire.Heartbeat) {
	if u.id.Role == wire.RoleProducer && heartbeat != nil && u.isCurrentLiveLeader(heartbeat) && u.replica.KnownFinal().Block <= u.replica.View().Final.Block {
		u.followingUntil = now + u.freshnessBound
	}
}

func (u *upstream) hasApplied(answer *proof) bool {
	return u.replica.HasApplied(answer.position) && u.replica.View().Final.Block >= answer.finalHeight
}

// updateFreshnessBound applies the bound of the final view. A proof counts only once the view has the leader's final
// block, so none is judged by a bound that the chain had replaced by then.
func (u *upstream) updateFreshnessBound() {
	view := u.replica.View()
	bound := view.GetFinalSchedule(u.genesis).GetFreshnessBound(view.Final.Block + 1)
	if bound == u.freshnessBound {
		return
	}
	u.freshnessBound = bound
	u.liveLeader.SetBound(bound)
	u.anyLeader.SetBound(bound)
	u.liveClaims.SetBound(bound)
	for index := range u.brokers {
		u.brokers[index].breaker.SetBound(bound)
	}
}

func (u *upstream) applyProofs(now monotime.Time) {
	u.updateFreshnessBound()
	u.applyReports()
	if u.isHandoverPending(now) {
		u.handoverSeenAt = now
	}
	u.waitingProofs = slices.DeleteFunc(u.waitingProofs, func(answer proof) bool {
		if !u.hasApplied(&answer) {
			return now-answer.sentAt > u.genesis.Interval()
		}
		u.anyLeader.Observe(now, answer.sentAt)
		u.provenUntil = max(u.provenUntil, u.anyLeader.GetExpiry())
		u.nextSealAt, u.followingUntil = answer.nextSealAt, now+u.freshnessBound
		if answer.isLive {
			u.observeLiveLeader(now, &answer)
		}
		if answer.isBarrier {
			u.provisionalBarrier = max(u.provisionalBarrier, answer.sentAt)
			if answer.isLive {
				u.finalBarrier = max(u.finalBarrier, answer.sentAt)
			}
		}
		return true
	})
	u.settleTakeover(now)
	freshness := u.getProofs().Evaluate(now)
	// Between distant sites this changes with every probe.
	freshness.QuorumLapsed = false
	if freshness != u.freshness {
		u.freshness = freshness
		u.logger.Info("freshness changed", "final", freshness.Final, "provisional", freshness.Provisional, "preconfirming", freshness.Preconfirming,
			"delegating", freshness.Delegating, "leader_progress_age", u.anyLeader.GetProgressAge(now), "leader_preconfirming", u.viewLeader.isPreconfirming)
	}
}

// observeLiveLeader records a leader's claim to be live. The claim rests on the leader's clock, which a suspension stops,
// so it only extends an unbroken series of proofs. After a gap, a peer of the leader must confirm it in a barrier.
// That barrier may take longer than a proof lasts, so it also confirms the series of claims during which it was sent.
func (u *upstream) observeLiveLeader(now monotime.Time, answer *proof) {
	bound := u.freshnessBound
	if !answer.isBarrier {
		if answer.sentAt > u.liveClaims.GetExpiry()+bound {
			u.liveClaimsSince = answer.sentAt
		}
		u.liveClaims.Observe(now, answer.sentAt)
	}
	if answer.isBarrier || answer.sentAt <= u.liveLeader.GetExpiry()+bound || u.finalBarrier >= u.liveClaimsSince {
		u.liveLeader.Observe(now, answer.sentAt)
		u.quorumAt = max(u.quorumAt, answer.quorumAt)
	} else {
		u.requestBarrier(answer.sentAt)
	}
}
