package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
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

// A gateway whose clock has stopped with it cannot tell until its next probe times out. The checks of freshness exempt that time.
func TestKnownIssueSuspendedGatewayTakesItsViewForFresh(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	suspended := s.drawNode(s.gateways)
	resume, heal := suspended.suspend(), s.cut(suspended.toSet(), s.producers|s.brokers, false)
	s.advance(3 * time.Second)
	resume()
	isFresh := func() bool { return suspended.follower.machine.GetProofs().Evaluate(suspended.readClock()).Final }
	knownbug.ExpectFailure(t, "test-4", func() error {
		if height := suspended.follower.getFinalHeight(); isFresh() && height < s.history.getFinalHeight() {
			return fmt.Errorf("%s is fresh at final height %d, expected height %d", suspended, height, s.history.getFinalHeight())
		}
		return nil
	})
	if s.advance(260 * millisecond); isFresh() {
		t.Errorf("%s is still fresh 260 ms after it resumed", suspended)
	}
	heal()
	s.end()
}
