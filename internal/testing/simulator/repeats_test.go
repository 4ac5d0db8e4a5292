package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// leaderLosses holds the ways in which a leader stops answering. Each function returns the end of its fault.
var leaderLosses = map[string]func(leader *node) func(){
	"killed": (*node).stop,
	"paused": (*node).pause,
	"cut":    func(n *node) func() { return n.cluster.cut(n.toSet(), n.cluster.producers|n.cluster.gateways, true) },
}

// sendCopies sends a new payment of the wallet with that index to each gateway at once.
func (s scenario) sendCopies(walletIndex int, gateways []*node) *payment {
	p := s.newTransfer(s.clients.wallets[walletIndex], 0)
	for _, gateway := range gateways {
		s.callOnce(gateway, chainview.GoalAccepted, 8*time.Second, p)
	}
	return p
}

// countOriginals waits for the calls of p, and returns how many have succeeded without being marked as a repeat.
func (s scenario) countOriginals(p *payment) (originalCount int) {
	s.t.Helper()
	for _, made := range p.calls {
		s.requireError(made, nil)
		if !made.record.IsRepeat {
			originalCount++
		}
	}
	return originalCount
}

func (s scenario) listGateways() []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.gateways.contains(n) })
}

func TestOneOfTheCopiesThatWaitForATakeoverIsTheOriginal(t *testing.T) {
	t.Parallel()
	for name, begin := range leaderLosses {
		for _, duration := range listMilliseconds(380, 450, 600, 2000) {
			s := newQuietScenario(t)
			heal := begin(s.findLeader())
			var payments []*payment
			for index := range int(duration / (10 * millisecond)) {
				payments = append(payments, s.sendCopies(index, s.listGateways()))
				s.advance(10 * millisecond)
			}
			heal()
			for index, p := range payments {
				if count := s.countOriginals(p); count != 1 {
					t.Errorf("leader %s for %s: %d calls for payment %d are no repeat, expected 1", name, duration, count, index)
				}
			}
			s.endWithLoad()
		}
	}
}

// The payments are 250 microseconds apart, so the loss finds one at each step of its way.
func TestSingleCallIsNoRepeatAcrossATakeover(t *testing.T) {
	t.Parallel()
	for name, begin := range leaderLosses {
		for _, duration := range listMilliseconds(380, 450, 600, 2000) {
			s := newQuietScenario(t)
			var payments []*payment
			send := func(count int) {
				for range count {
					index := len(payments)
					payments = append(payments, s.sendCopies(index, s.listGateways()[index%4:][:1]))
					s.advance(millisecond / 4)
				}
			}
			send(40)
			heal := begin(s.findLeader())
			send(40)
			s.advance(duration)
			heal()
			send(40)
			for index, p := range payments {
				if s.countOriginals(p) != 1 {
					t.Errorf("leader %s for %s: the only call for payment %d is a repeat", name, duration, index)
				}
			}
			s.endWithLoad()
		}
	}
}

// The gateway's only copy enters a batch that is abandoned, and the producer that holds the batch submits it again.
func TestSingleCallIsNoRepeatAfterAPartition(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	leader, gateway := s.findLeader(), s.drawNode(s.gateways)
	peers := s.producers &^ leader.toSet()
	healProducer := s.cut(leader.toSet(), peers|s.gateways&^gateway.toSet(), false)
	healGateway := s.cut(gateway.toSet(), peers|s.brokers, false)
	p := s.sendCopies(0, []*node{gateway})
	s.advance(10 * millisecond)
	healLink := s.cut(gateway.toSet(), leader.toSet(), false)
	s.advance(2 * time.Second)
	healProducer()
	s.waitUntil("the payment is final", 5*time.Second, p.isFinal)
	healLink()
	healGateway()
	if s.countOriginals(p) != 1 {
		t.Errorf("the only call, at %s, is a repeat", gateway)
	}
	s.endWithLoad()
}

// The first copy's entry reaches the lagging gateway before the refusal of its own copy.
func TestLaggingGatewayMarksTheRepeatsBesideASyncCall(t *testing.T) {
	t.Parallel()
	s := newQuietScenario(t)
	gateways := s.listGateways()
	current, lagging := gateways[0], gateways[1]
	heal := s.addLinkFault("delay", linkFault{from: s.producers | s.brokers, to: lagging.toSet(), delay: 30 * millisecond})
	s.advance(time.Second)
	p := s.sendCopies(0, []*node{current})
	s.advance(15 * millisecond)
	if first := p.calls[0]; first.endedAt == 0 {
		t.Fatalf("the call at %s has not ended after 15 ms", current)
	}
	s.callOnce(lagging, chainview.GoalConfirmed, 5*time.Second, p)
	s.callOnce(lagging, chainview.GoalAccepted, 8*time.Second, p)
	if originalCount := s.countOriginals(p); originalCount != 1 {
		t.Errorf("%d of 3 calls are no repeat, expected 1", originalCount)
	}
	heal()
	s.endWithLoad()
}

// The gateway sees its payment lose a slot, and the producer that holds the batch submits it again first.
func TestSingleCallIsNoRepeatAfterItsPaymentHasLostASlot(t *testing.T) {
	t.Parallel()
	for _, goal := range []chainview.Goal{chainview.GoalAccepted, chainview.GoalConfirmed} {
		s := newQuietScenario(t)
		leader, gateway := s.findLeader(), s.drawNode(s.gateways)
		peers := s.producers &^ leader.toSet()
		healProducer := s.cut(leader.toSet(), peers|s.gateways&^gateway.toSet(), false)
		healGateway := s.cut(gateway.toSet(), peers|s.brokers, false)
		p := s.newTransfer(s.clients.wallets[0], 0)
		s.callOnce(gateway, goal, 8*time.Second, p)
		s.advance(3 * time.Second)
		healLink := s.cut(gateway.toSet(), leader.toSet(), false)
		healProducer()
		s.waitUntil("the payment is final", 4*time.Second, p.isFinal)
		healLink()
		healGateway()
		if s.countOriginals(p) != 1 {
			t.Errorf("the only call, with goal %d, is a repeat", goal)
		}
		s.endWithLoad()
	}
}
