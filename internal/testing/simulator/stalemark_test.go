package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// The API marks a result as stale unless Freshness.Final holds. A leader's lease and the gateway's bound add up.
func TestKnownIssueStaleMarkBeginsLate(t *testing.T) {
	t.Parallel()
	const freshnessBound, documentedDelay = 250 * millisecond, 500 * millisecond
	s := newQuietScenario(t)
	leader, gateway := s.findLeader(), s.drawNode(s.gateways)
	resume := s.applyToEach(s.producers&^leader.toSet(), (*node).pause)
	var delay time.Duration
	for gateway.follower.machine.GetProofs().Evaluate(gateway.readClock()).Final {
		s.advance(millisecond)
		delay += millisecond
		if delay > documentedDelay {
			t.Fatalf("%s marks no result as stale %s after the loss of the quorum", gateway, delay)
		}
	}
	knownbug.ExpectFailure(t, "api-34", func() error {
		if delay > freshnessBound {
			return fmt.Errorf("%s marks results as stale only %s after the loss of the quorum", gateway, delay)
		}
		return nil
	})
	resume()
	s.endWithLoad()
}
