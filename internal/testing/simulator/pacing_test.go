package simulator

import (
	"slices"
	"testing"
	"time"
)

// A log whose acks queue is overloaded, and more large entries would keep it late. A dead or distant log must hold up nothing.
func TestLargePaymentsWaitOnlyForALateLog(t *testing.T) {
	t.Parallel()
	const burstCount = 128
	countSequenced := func(begin fault) int {
		s := newScenario(t, 1, limitToLogFaults)
		heal := begin(s.cluster)
		s.advance(1100 * millisecond)
		burst := s.submitLargeBurst(s.findLeader(), burstCount)
		s.advance(time.Second)
		count := len(slices.DeleteFunc(burst, func(p *payment) bool { return len(p.batches) == 0 }))
		heal()
		s.end()
		return count
	}
	for name, begin := range map[string]fault{
		"frozen": func(c *cluster) func() { return c.freeze(c.gateways) },
		"300 ms away": func(c *cluster) func() {
			return c.addLinkFault("delay", linkFault{from: c.gateways, to: c.brokers, isTwoWay: true, delay: 150 * millisecond})
		},
	} {
		if count := countSequenced(begin); count != burstCount {
			t.Errorf("%d of %d large payments were sequenced in 1 s with the log %s", count, burstCount, name)
		}
	}
	slowBrokerDisks := func(c *cluster) func() {
		return c.applyToEach(c.brokers, func(n *node) func() { return n.slowDisk(300 * millisecond) })
	}
	if count := countSequenced(slowBrokerDisks); count < 40 || count > burstCount/2 {
		t.Errorf("%d of %d large payments were sequenced in 1 s with the log's acks 300 ms late, expected 40 to %d", count, burstCount, burstCount/2)
	}
}

// A broker verifies a signature for each batch and each heartbeat. If the leader sent more of them once its breaker is
// open, brokers that lack CPU time would never catch up.
func TestBatchesAreSpacedOnlyForALateLog(t *testing.T) {
	t.Parallel()
	countEntries := func(begin fault) int {
		s := newScenario(t, 1, func(parameters *settings) {
			limitToLogFaults(parameters)
			parameters.turnLength = 8
		})
		heal := begin(s.cluster)
		s.advance(1100 * millisecond)
		earlierCount := len(s.history.entries)
		s.advance(time.Second)
		count := len(s.history.entries) - earlierCount
		heal()
		s.end()
		return count
	}
	slowBrokerDisks := func(c *cluster) func() {
		return c.applyToEach(c.brokers, func(n *node) func() { return n.slowDisk(300 * millisecond) })
	}
	if count := countEntries(slowBrokerDisks); count > 45 {
		t.Errorf("%d entries in 1 s with the log's acks 300 ms late, expected at most 45", count)
	}
	if count := countEntries(func(c *cluster) func() { return c.freeze(c.gateways) }); count < 100 {
		t.Errorf("%d entries in 1 s with the log frozen, expected at least 100", count)
	}
}
