package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// delegateTimeout is how long after a gateway last reported a live leader it still gets payments. It scales with the interval.
const delegateTimeout = 150 * time.Millisecond

// findDelegate returns a gateway that reaches a live leader while this producer reaches none, or nil. The
// choice is stable, which keeps a sender's payments in order.
func (m *Machine) findDelegate(now monotime.Time) *client {
	if leader, _ := m.rotation.GetLeader(now); leader != wire.NoProducer || !m.rotation.NeedsLog(now) {
		return nil
	}
	// A producer that cannot fetch the chain would see no outcome.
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

// delegateRequests passes the queued requests of the embedded gateway to a gateway process, if one reaches the leader.
func (m *Machine) delegateRequests(now monotime.Time) {
	delegate, origin := m.findDelegate(now), wire.Producer(m.index)
	if delegate == nil {
		return
	}
	submit := &wire.Submit{Origin: origin}
	for _, request := range m.sequencer.TakeByOrigin(origin, maxForwardBytesPerStep) {
		// A gateway cannot ask for a rejection. The embedded gateway repeats the request until a leader gets it.
		if request.RejectIf == 0 {
			submit.Payments = append(submit.Payments, wire.Submission{Raw: request.Raw})
		}
	}
	if len(submit.Payments) > 0 {
		m.environment.Send(delegate.address, submit)
	}
}
