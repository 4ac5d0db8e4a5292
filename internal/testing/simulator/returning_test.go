package simulator

import (
	"testing"
	"time"
)

// A producer needs seconds to catch up on large blocks. Without the log, gateways follow producers meanwhile.
func TestGatewaysStayCurrentWhileAProducerCatchesUp(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for seed := range uint64(3) {
		s := newScenario(t, seed, func(parameters *settings) { parameters.paymentPeriod = 10 * millisecond })
		s.clients.avoided = s.producers
		returning := s.findFollower()
		returning.extraDownloadDuration = 200 * millisecond
		startBrokers := s.applyToEach(s.brokers, (*node).stop)
		heal := s.cut(returning.toSet(), (s.producers|s.gateways)&^returning.toSet(), false)
		s.advance(12 * time.Second)
		heal()

		var worstLag time.Duration
		for end := s.now + 2*time.Second; s.now < end; s.advance(millisecond) {
			committed := s.findLeader().getProducerStatus().Committed
			worstLag = max(worstLag, s.waitUntil("all gateways hold the committed entry", time.Second, func() bool {
				for gateway := range s.iterate(s.gateways) {
					if gateway.follower.machine.Replica().Tree().Lacks(committed) {
						return false
					}
				}
				return true
			}))
		}
		if returning.getProducerStatus().Final.Block+1 >= s.history.getFinalHeight() {
			t.Fatalf("seed %d: %s caught up before the end of the measurement", seed, returning)
		}
		figures.record("lag of a gateway", worstLag)
		if limit := 10 * millisecond; worstLag > limit {
			t.Errorf("seed %d: a gateway lacked a committed entry for %s, expected at most %s", seed, worstLag, limit)
		}
		startBrokers()
		s.end()
	}
}
