package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The gateways have room for payments only now and then, so they hold and shed while the leader is lost.
func TestOverloadWithALostLeaderBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.hasLightGateways = seed%2 == 1
			parameters.hasPaymentTypes = seed%3 == 2
		})
		s.reportsOverload = true
		s.advance(1500 * millisecond)
		restart := s.findLeader().stop()
		for range 15 {
			s.reportsOverload = !s.reportsOverload
			s.advance(s.drawDuration(50*millisecond, 300*millisecond))
		}
		restart()
		require.Positive(t, s.overloadRefusalCount)

		s.advance(2 * time.Second)
		refusalCount := s.overloadRefusalCount
		s.waitForPreconfirmation(100 * millisecond)
		s.advance(time.Second)
		require.Equal(t, refusalCount, s.overloadRefusalCount, "seed %d", seed)
		s.end()
	}
}
