package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A producer that is cut from its peers can still follow their chain through the log. It then delegates the
// payments of its embedded gateway to a gateway process that reaches the leader. Nothing is answered, as
// a gateway's answer would be unsigned: the embedded gateway finds the payments in the final blocks, or reports
// their outcome as unknown.

// isDelegating reports whether this is an embedded gateway whose producer passes payments on to a gateway process.
func (u *upstream) isDelegating(now monotime.Time) bool {
	index := uint8(u.id.Index)
	return u.id.Role == wire.RoleProducer && u.isReachable(now, index) && u.producers[index].isDelegating
}

// getDelegationExpiry returns the time at which isDelegating ends without another report, or 0. It is also 0 while the
// view lacks more than the newest final block.
func (u *upstream) getDelegationExpiry() monotime.Time {
	if u.id.Role != wire.RoleProducer || u.replica.KnownFinal().Block > u.replica.View().Final.Block+1 {
		return 0
	}
	if link := &u.producers[u.id.Index]; link.isDelegating {
		return link.reportedAt + u.genesis.Scale(silenceTimeout)
	}
	return 0
}

// observeDelegation records ProducerReport.Delegating. The payments that went to the last leader are then sent again.
func (u *upstream) observeDelegation(link *producerLink, isDelegating bool) {
	if isDelegating && !link.isDelegating {
		u.owner.handleDelegationStart()
	}
	link.isDelegating = isDelegating
}

// isFollowingLeader reports whether the view is near the head of a leader that payments can reach.
// It needs no fresh view, which a node far from the leader never has.
func (u *upstream) isFollowingLeader(now monotime.Time) bool {
	return now <= u.followingUntil || u.isDelegating(now) && u.replica.KnownFinal().Block <= u.replica.View().Final.Block
}

// handleDelegated takes the payments of a producer's Submit like those of a client.
func (m *Machine) handleDelegated(now monotime.Time, submit *wire.Submit) {
	for _, submission := range submit.Payments {
		if content, err := chain.ParsePayment(m.genesis, submission.Raw); err == nil {
			m.Submit(now, &chainview.Submission{
				Payment: content, Goal: chainview.GoalAccepted, Timeout: wire.MaxWait,
				DelegatedOrigin: submission.FirstOrigin, Done: ignoreOutcome,
			})
			// The call may end before the first copy is sent, while the tracking goes on.
			p := m.tracker.byHash[content.Hash]
			if p != nil && len(p.waiters) > 0 && p.waiters[0].DelegatedOrigin != nil {
				p.adoptDelegatedOrigin(m.tracker.origin)
			}
		}
	}
}

// adoptDelegatedOrigin gives the first copy of p the origin of its oldest call, if a producer has delegated that
// or it has a request tag. own is this node's origin.
// The call that began the tracking may have ended, and with this node's origin no call would then be the original.
func (p *payment) adoptDelegatedOrigin(own chain.Origin) {
	if p.forwardedAt != 0 || p.knownOrigin != (chain.Origin{}) || len(p.waiters) == 0 {
		return
	}
	if origin := p.waiters[0].DelegatedOrigin; origin != nil {
		p.knownOrigin = *origin
	} else if tag := p.waiters[0].RequestTag; tag != 0 {
		p.knownOrigin = chain.Origin{Role: own.Role, Index: own.Index, Incarnation: tag}
	}
}

func ignoreOutcome(chainview.PaymentRecord, error) {}
