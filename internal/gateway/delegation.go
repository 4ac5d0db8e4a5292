package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A producer that is cut from its peers can still follow their chain through the log. It then delegates the
// payments of its embedded gateway to a gateway process that reaches the leader. Nothing is answered, as
// nobody takes a gateway's word: the embedded gateway finds the payments in the final blocks, or reports
// their outcome as unknown.

// isDelegating reports whether this is an embedded gateway whose producer passes payments on to a gateway process.
func (m *Machine) isDelegating(now monotime.Time) bool {
	index := uint8(m.id.Index)
	return m.id.Role == wire.RoleProducer && m.isHeard(now, index) && m.upstream.producers[index].isDelegating
}

// getDelegationExpiry returns the time at which isDelegating ends without another report, or 0. It is also 0 while the
// view lacks more than the newest final block.
func (m *Machine) getDelegationExpiry() monotime.Time {
	if m.id.Role != wire.RoleProducer || m.replica.KnownFinal().Block > m.replica.View().Final.Block+1 {
		return 0
	}
	if link := &m.upstream.producers[m.id.Index]; link.isDelegating {
		return link.heardAt + m.genesis.Scale(silenceTimeout)
	}
	return 0
}

// observeDelegation records ProducerReport.Delegating. The payments that went to the last leader are then sent again.
func (m *Machine) observeDelegation(link *producerLink, isDelegating bool) {
	if isDelegating && !link.isDelegating {
		m.resendSubmitted(func(p *payment) bool { return p.leader != wire.NoProducer })
	}
	link.isDelegating = isDelegating
}

// isFollowingLeader reports whether the view is near the head of a leader that payments can reach.
func (m *Machine) isFollowingLeader(now monotime.Time) bool {
	return m.upstream.anyLeader.IsClosed(now) || m.isDelegating(now) && m.replica.KnownFinal().Block <= m.replica.View().Final.Block
}

// handleDelegated takes the payments of a producer's Submit like those of a client.
func (m *Machine) handleDelegated(now monotime.Time, submit *wire.Submit) {
	for _, submission := range submit.Payments {
		if content, err := chain.ParsePayment(m.genesis, submission.Raw); err == nil {
			m.Submit(now, &chainview.Submission{Payment: content, Goal: chainview.GoalAccepted, Timeout: wire.MaxWait, Done: ignoreOutcome})
		}
	}
}

func ignoreOutcome(chainview.PaymentRecord, error) {}
