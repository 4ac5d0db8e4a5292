package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// delegateTimeout is how long after a gateway last reported a live leader it still gets payments. It scales with the interval.
const delegateTimeout = 150 * time.Millisecond

// maxDelegateCount gateways get each payment, so that a faulty one cannot drop it.
const maxDelegateCount = 2

// findDelegates returns gateways that reach a live leader while this producer reaches none, or nil. The
// choice is stable, which keeps a sender's payments in order.
func (m *Machine) findDelegates(now monotime.Time) (delegates []*client) {
	if leader, _ := m.rotation.GetLeader(now); leader != wire.NoProducer || !m.rotation.NeedsLog(now) {
		return nil
	}
	// A producer that cannot fetch the chain would see no outcome.
	if m.rotation.Finality.Final().Block > m.tree.Final().Block+1 {
		return nil
	}
	for _, c := range m.clients.list {
		if c.address.Node.Role == wire.RoleGateway && now-c.reachedLeaderAt < m.genesis.Scale(delegateTimeout) && len(delegates) < maxDelegateCount {
			delegates = append(delegates, c)
		}
	}
	return delegates
}

// delegateRequests passes the queued requests of the embedded gateway to gateway processes, if any reaches the leader.
func (m *Machine) delegateRequests(now monotime.Time) {
	delegates, origin := m.findDelegates(now), wire.Producer(m.index)
	if delegates == nil {
		return
	}
	submit := &wire.Submit{Origin: origin}
	for _, request := range m.sequencer.TakeByOrigin(origin, maxForwardBytesPerStep) {
		// A gateway cannot ask for a rejection. The embedded gateway repeats the request until a leader gets it.
		if request.RejectIf == 0 {
			submission := wire.Submission{Raw: request.Raw, FirstOrigin: new(request.Payment.Origin)}
			submit.Payments = append(submit.Payments, submission)
		}
	}
	if len(submit.Payments) > 0 {
		for _, delegate := range delegates {
			m.environment.Send(delegate.address, submit)
		}
	}
}
