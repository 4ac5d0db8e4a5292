package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// The pending state must hold every accepted payment. A barrier alone does not prove that in two cases:
//
//   - A takeover may have left an accepted payment outside the chain, until a producer that stores it submits it again.
//     That producer reports a fork meanwhile.
//   - A leader that has lost its quorum shows its newest batches only with its next seal, and may not know that they
//     are committed.

// PendingEvidence says whether the view lacks a payment that may be accepted, beyond what a barrier proves.
type PendingEvidence struct {
	// IsTakeoverSettled is set once no producer is left that may store a payment which the last takeover displaced.
	IsTakeoverSettled bool
	// HasSoloSeal is set if the view ends in a solo block, which follows all that its leader held.
	HasSoloSeal bool
	// LeaderCoveredAt is HolderEvidence.CoveredAt of the view leader.
	LeaderCoveredAt monotime.Time
}

// HoldsAcceptedPayments reports whether the view is the pending state for a request that arrived at arrivedAt, and
// whose barrier is met. Without a quorum, that covers only the payments that the leader has.
func (p Proofs) HoldsAcceptedPayments(arrivedAt monotime.Time) bool {
	if p.FinalBarrier >= arrivedAt {
		return p.Pending.IsTakeoverSettled
	}
	return p.Pending.HasSoloSeal || p.Pending.LeaderCoveredAt >= arrivedAt
}

// takeoverState follows the producers' periodic reports after the newest takeover. A takeover prompts no probe, because
// the answers of two leaders can each look like one.
type takeoverState struct {
	seenAt    monotime.Time
	isSettled bool
	// isPermanent is set once isSettled has held on the new leader's chain, which only grows until the next takeover.
	isPermanent bool
}

// settleTakeover needs the reports of a member of every quorum, which covers each accepted payment, or else of all
// producers in reach. A gateway with one link would otherwise never serve a nonce.
func (u *upstream) settleTakeover(now monotime.Time) {
	takeover := &u.viewLeader.lastTakeover
	if takeover.isPermanent {
		return
	}
	members, evidence := u.genesis.Members(), u.getHolderEvidence()
	covered := members.Members().Filter(func(producer uint8) bool {
		return evidence[producer].CoveredAt >= takeover.seenAt
	})
	reachable := members.Members().Filter(func(producer uint8) bool { return u.isReachable(now, producer) })
	coversEveryQuorum := members.IntersectsEveryQuorum(covered)
	takeover.isSettled = coversEveryQuorum || covered.ContainsAll(reachable)
	takeover.isPermanent = coversEveryQuorum && u.finalBarrier >= takeover.seenAt
}

func (u *upstream) getPendingEvidence(holders []HolderEvidence) PendingEvidence {
	view := u.replica.View()
	evidence := PendingEvidence{
		IsTakeoverSettled: u.viewLeader.lastTakeover.isSettled, HasSoloSeal: view.SealedLength > 0 && view.Sealed().Solo,
	}
	if u.viewLeader.producer != wire.NoProducer {
		evidence.LeaderCoveredAt = holders[u.viewLeader.producer].CoveredAt
	}
	return evidence
}
