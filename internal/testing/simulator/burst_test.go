package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// measureLongestStaleness runs for duration, and returns the longest time for which no quorum vouched for the view of gateway.
func (s scenario) measureLongestStaleness(gateway *node, duration time.Duration) (longest time.Duration) {
	for freshAt, end := s.now, s.now+duration; s.now < end; s.advance(5 * millisecond) {
		if gateway.follower.machine.GetProofs().Evaluate(gateway.readClock()).Final {
			freshAt = s.now
		}
		longest = max(longest, s.now-freshAt)
	}
	return longest
}

// A producer with a long abandoned chain rejoins a healthy quorum, whose leader then seals the missing heights at once.
func TestKnownIssueBurstOfHeightsMakesGatewaysStale(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "promise-27", func() error {
		for _, delay := range listMilliseconds(25, 15, 18, 21, 28, 31, 34) {
			s := newScenario(t, 1, func(parameters *settings) {
				parameters.allowsVoids, parameters.paymentPeriod, parameters.gatewayCount = true, 200*millisecond, 2
			})
			_, heal := s.buildLongerAbandonedChain(100 * time.Second)
			s.addLinkFault("delay", linkFault{from: s.gateways, to: s.producers | s.brokers, isTwoWay: true, delay: delay})
			s.advance(5 * time.Second)
			gateway := s.drawNode(s.gateways)
			if staleness := s.measureLongestStaleness(gateway, 3*time.Second); staleness > 0 {
				t.Fatalf("%s was stale for %s before the producer rejoined", gateway, staleness)
			}
			heal()
			if staleness := s.measureLongestStaleness(gateway, 3*time.Second); staleness > 250*millisecond {
				return fmt.Errorf("%s, which is %s away, was stale for %s", gateway, delay, staleness)
			}
		}
		return nil
	})
}
