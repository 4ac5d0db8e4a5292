package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/monotime"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// delegateTimeout is how long after a gateway last reported a live leader it still gets payments. It scales with the interval.
const delegateTimeout = 150 * time.Millisecond

// findDelegate returns a gateway that reaches a live leader while this producer reaches none, or nil. The
// choice is stable, which keeps a sender's payments in order.
func (m *Machine) findDelegate(now monotime.Time) *client {
	if leader, _ := m.rotation.GetLeader(now); leader != wire.NoProducer || !m.rotation.NeedsLog(now) {
		return nil
	}
	// A producer that cannot fetch the chain would see no outcome. It goes solo at the deadline instead.
	if m.rotation.KnownFinal().Block > m.tree.Final().Block+1 {
		return nil
	}
	for _, c := range m.clients.list {
		if c.address.Node.Role == wire.RoleGateway && now-c.reachedLeaderAt < m.genesis.Scale(delegateTimeout) {
			return c
		}
	}
	return nil
}

// tryDelegate passes a Submit of the embedded gateway to a gateway process if the leader is out of reach.
func (m *Machine) tryDelegate(now monotime.Time, submit *wire.Submit) bool {
	delegate := m.findDelegate(now)
	if delegate == nil {
		return false
	}
	delegated := &wire.Submit{Origin: submit.Origin}
	for _, submission := range submit.Payments {
		// A gateway cannot ask for a rejection. The embedded gateway repeats the request until a leader gets it.
		if submission.RejectIf == 0 {
			delegated.Payments = append(delegated.Payments, wire.Submission{Raw: submission.Raw})
		}
	}
	if len(delegated.Payments) > 0 {
		m.environment.Send(delegate.address, delegated)
	}
	return true
}
