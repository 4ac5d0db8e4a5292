package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chainview"
)

// A leader that is lost at its handover names a successor which still passes payments back to it.
func TestLeaderLossDelaysNoPaymentForLong(t *testing.T) {
	t.Parallel()
	losses := map[string]func(leader *node) func(){
		"killed":         (*node).stop,
		"cut from peers": func(n *node) func() { return n.cluster.cut(n.toSet(), n.cluster.producers, true) },
		"cannot send":    func(n *node) func() { return n.cluster.cutOneWay(n, true) },
		"cannot receive": func(n *node) func() { return n.cluster.cutOneWay(n, false) },
	}
	for name, begin := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures := newWorst(t)
			for seed, offset := range append(listInstants(), -75*millisecond, -20*millisecond) {
				s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.turnLength = 1 })
				leader := s.findLeader()
				s.advanceToSeal(offset)
				lostAt, heal := s.now, begin(leader)
				s.clients.avoided = leader.toSet()
				s.advance(2 * time.Second)
				latencies := s.listLatencies((s.producers|s.gateways)&^leader.toSet(), lostAt-100*millisecond, lostAt+time.Second, chainview.StatusPreconfirmed, chainview.StatusFinal)
				slowest := latencies[len(latencies)-1]
				if figures.record("slowest call", slowest); slowest > 400*millisecond {
					t.Errorf("loss %s after the seal: a call took %s, expected at most 400 ms", offset, slowest)
				}
				heal()
				s.end()
			}
		})
	}
}

// The successor still sends statuses, but never hears of the handover.
func TestHandoverToAProducerThatCannotReceive(t *testing.T) {
	t.Parallel()
	for seed, lead := range listMilliseconds(1, 30, 60, 90, 120) {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.turnLength = 1 })
		_, successor, _ := s.listByRole()
		s.advanceToSeal(-lead)
		heal := s.addLinkFault("one-way cut", linkFault{from: s.producers, to: successor.toSet(), isWithholding: true})
		s.clients.avoided = successor.toSet()
		s.advance(lead + 20*millisecond)
		s.waitForPreconfirmation(380 * millisecond)
		heal()
		s.end()
	}
}

// The link from the leader closes first, so the other peer still names a leader whose entries it is never asked to relay.
func TestUnheardProducerFollowsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, seed, func(parameters *settings) { parameters.turnLength = 1 + seed%2*999 })
			leader, unheard, _ := s.listByRole()
			healOutbound := s.addLinkFault("one-way cut", linkFault{from: unheard.toSet(), to: s.producers, isWithholding: true})
			s.advance(time.Second + time.Duration(seed)*125*millisecond)
			healInbound := s.addLinkFault("link closed", linkFault{from: leader.toSet(), to: unheard.toSet(), lossPercent: 100})
			since := s.now
			s.advance(5 * time.Second)
			if s.history.soloOpenCount > 0 {
				t.Errorf("%d solo epochs began beside a live leader", s.history.soloOpenCount)
			}
			latencies := s.listLatencies(unheard.toSet(), since+500*millisecond, s.now-1500*millisecond, chainview.StatusPreconfirmed, chainview.StatusFinal)
			if slowest := latencies[len(latencies)-1]; slowest > 1300*millisecond {
				t.Errorf("a call at the unheard producer took %s, expected at most 1.3 s", slowest)
			}
			healOutbound()
			healInbound()
			s.end()
		})
	}
}
