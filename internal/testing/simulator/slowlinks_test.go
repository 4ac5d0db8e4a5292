package simulator

import (
	"testing"
	"time"
)

// newSlowLinks returns a cluster in which the links of one producer have had that delay for maxSlowLeadDuration.
func newSlowLinks(t *testing.T, producerCount int, isLeader bool, delay time.Duration) (s scenario, slow *node) {
	s, slow = newScenarioWithSlowProducer(t, producerCount, isLeader)
	s.delayLinks(slow, delay)
	return s, slow
}

func newScenarioWithSlowProducer(t *testing.T, producerCount int, isLeader bool) (s scenario, slow *node) {
	s = newScenario(t, 1, func(parameters *settings) {
		parameters.producerCount = producerCount
		parameters.turnLength = 2
		parameters.paymentPeriod = 50 * millisecond
	})
	slow = s.findLeader()
	if !isLeader {
		slow = s.nodes[(slow.index+1)%producerCount]
	}
	return s, slow
}

func (s scenario) delayLinks(slow *node, delay time.Duration) {
	s.addLinkFault("delay", linkFault{from: s.producers | s.gateways, to: slow.toSet(), isTwoWay: true, delay: delay})
	s.advance(maxSlowLeadDuration)
}

func TestProducerWithSlowLinksLosesItsTurnsWithinASecond(t *testing.T) {
	t.Parallel()
	for _, producerCount := range []int{3, 5} {
		for _, delay := range listMilliseconds(80, 120, 150) {
			for _, isLeader := range []bool{true, false} {
				s, slow := newSlowLinks(t, producerCount, isLeader, delay)
				s.requireTurns(s.producers &^ slow.toSet())
				s.requireNoViolation()

				// A payment at a gateway may wait for a predecessor that its wallet has sent to the slow producer.
				// So the latency is that of a second run, whose wallets avoid it.
				s, slow = newScenarioWithSlowProducer(t, producerCount, isLeader)
				s.clients.avoided = slow.toSet()
				s.delayLinks(slow, delay)
				since := s.now
				s.requireTurns(s.producers &^ slow.toSet())
				s.requireNoViolation()
				s.requireP99(s.gateways, since, s.now-time.Second, 100*millisecond)
			}
		}
	}
}

func TestProducerWithAShortDelayKeepsItsTurns(t *testing.T) {
	t.Parallel()
	s, _ := newSlowLinks(t, 3, true, 15*millisecond)
	s.requireTurns(s.producers)
	s.end()
}

func TestProducerRegainsItsTurnsAfterItsLinksRecover(t *testing.T) {
	t.Parallel()
	s, _ := newSlowLinks(t, 3, true, 120*millisecond)
	s.network.faults = nil
	s.advance(4 * time.Second)
	s.requireTurns(s.producers)
	s.end()
}

func TestSlowLogChangesNoTurn(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		limitToLogFaults(parameters)
		parameters.paymentPeriod = 50 * millisecond
	})
	distant := s.findLeader().toSet() | s.brokers
	s.addLinkFault("delay", linkFault{from: s.gateways, to: distant, isTwoWay: true, delay: 50 * millisecond})
	s.advance(maxSlowLeadDuration)
	s.requireTurns(s.producers)
	s.requireNoViolation()
}
