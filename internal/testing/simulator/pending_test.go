package simulator

import (
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// readPendingFor makes pending reads at gateway, one after the other, and fails if one is served without the accepted
// payment p. It reports whether the last one was served.
func (s *scenario) readPendingFor(duration time.Duration, gateway *node, isProvisional bool, p *payment) (isServed bool) {
	consistency := chainview.Consistency{Provisional: isProvisional, Barrier: true, Pending: true}
	for end := s.now + duration; s.now < end; {
		machine, arrivedAt := gateway.follower.machine, gateway.readClock()
		machine.RequestBarrier(arrivedAt)
		isServed = false
		for deadline := s.now + 100*millisecond; !isServed && s.now < deadline; {
			s.advance(millisecond)
			isServed = machine.GetProofs().IsProven(gateway.readClock(), consistency, arrivedAt)
		}
		if _, isInView := machine.Replica().FindSlot(p.Hash); isServed && !isInView {
			s.t.Fatalf("at %s, %s serves a pending state without the accepted payment", s.now, gateway)
		}
	}
	return isServed
}

func TestPendingStateHoldsAPaymentThatWaitsToBeSubmittedAgain(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	s.advanceToSeal(100 * millisecond)
	survivor, gateway := s.nodes[1], s.drawNode(s.gateways)
	heal := s.cut(survivor.toSet(), s.producers|s.gateways, false)
	p := s.newTransfer(s.clients.wallets[0], 0)
	s.requireError(s.callOnce(s.nodes[0], chainview.GoalConfirmed, time.Second, p), nil)
	s.advance(50 * millisecond)
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(2 * time.Second)
	heal()
	s.advance(2 * time.Second)
	start()
	if !s.readPendingFor(4*time.Second, gateway, false, p) {
		t.Error("pending reads are still refused 4 s after the quorum has returned")
	}
	s.endWithLoad()
}

func TestPendingStateOfALeaderWithoutAQuorumHoldsItsAcceptedPayment(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	s.advanceToSeal(100 * millisecond)
	leader, gateway := s.nodes[0], s.drawNode(s.gateways)
	// The gateway gets neither the batch nor the commit before the followers stop.
	heal := s.cut(gateway.toSet(), s.producers|s.brokers, false)
	p := s.newTransfer(s.clients.wallets[0], 0)
	made := s.callOnce(leader, chainview.GoalAccepted, time.Second, p)
	s.advance(50 * millisecond)
	s.requireError(made, nil)
	start := s.applyToEach(s.producers&^leader.toSet(), (*node).stop)
	s.advance(300 * millisecond)
	heal()
	if !s.readPendingFor(2*time.Second, gateway, true, p) {
		t.Error("pending reads at /provisional are still refused after 2 s")
	}
	start()
	s.endWithLoad()
}
