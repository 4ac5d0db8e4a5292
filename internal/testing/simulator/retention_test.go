package simulator

import (
	"testing"
	"time"
)

// Two brokers report a tip that the retention of the other three no longer admits.
func TestBrokersRecoverBesidePeersWithOldTips(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	behind := s.drawSubset(s.brokers, 2)
	heal := s.cut(behind, s.gateways, false)
	s.advance(15 * time.Second)
	s.applyToEach(s.brokers&^behind|s.producers, (*node).stop)()
	heal()
	s.end()
}
