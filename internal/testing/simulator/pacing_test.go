package simulator

import (
	"slices"
	"testing"
	"time"
)

// A late log is usually overloaded, and more large entries would keep it late. A dead log must hold up nothing.
func TestLargePaymentsWaitOnlyForALateLog(t *testing.T) {
	t.Parallel()
	countSequenced := func(begin fault) int {
		s := newScenario(t, 1, limitToLogFaults)
		heal := begin(s.cluster)
		s.advance(1100 * millisecond)
		burst := s.submitLargeBurst(s.findLeader(), 32)
		s.advance(time.Second)
		count := len(slices.DeleteFunc(burst, func(p *payment) bool { return len(p.batches) == 0 }))
		heal()
		s.end()
		return count
	}
	if count := countSequenced(func(c *cluster) func() { return c.freeze(c.gateways) }); count != 32 {
		t.Errorf("%d of 32 large payments were sequenced in 1 s with the log frozen", count)
	}
	if count := countSequenced(func(c *cluster) func() {
		return c.addLinkFault("delay", linkFault{from: c.gateways, to: c.brokers, isTwoWay: true, delay: 150 * millisecond})
	}); count == 0 || count > 16 {
		t.Errorf("%d of 32 large payments were sequenced in 1 s with the log 300 ms late, expected 1 to 16", count)
	}
}
