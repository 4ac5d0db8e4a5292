package simulator

import (
	"testing"
	"time"
)

// The resumed leader has a recent peer ack by its own clock, and has not yet heard of the later epoch.
func TestSuspendedLeaderServesNoStaleBarrierRead(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader := s.findLeader()
	resume, heal := leader.suspend(), s.cut(leader.toSet(), s.producers|s.gateways, false)
	s.advance(2 * time.Second)
	resume()
	s.startRead(leader.follower)
	s.advance(50 * millisecond)
	heal()
	readCount := s.clients.readCount
	s.waitUntil("the read is served", readTimeout, func() bool { return len(leader.follower.reads) == 0 })
	if s.clients.readCount == readCount {
		t.Error("the resumed producer served no read after its links healed")
	}
	s.end()
}

// The gateway reaches only the resumed leader, which still takes itself for live.
func TestSuspendedLeaderMakesNoViewFresh(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	leader, stranded := s.findLeader(), s.drawNode(s.gateways)
	side := leader.toSet() | stranded.toSet()
	resume, heal := leader.suspend(), s.cut(side, (s.producers|s.brokers|s.gateways)&^side, false)
	s.advance(3 * time.Second)
	resume()
	for range 200 {
		if s.advance(millisecond); stranded.follower.machine.GetProofs().Evaluate(stranded.readClock()).Final {
			t.Fatalf("%s is fresh at final height %d, expected height %d", stranded, stranded.follower.getFinalHeight(), s.history.getFinalHeight())
		}
	}
	heal()
	s.end()
}
