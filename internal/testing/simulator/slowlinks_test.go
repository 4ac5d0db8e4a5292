package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func TestKnownIssueProducerThatCannotPreconfirmKeepsItsTurns(t *testing.T) {
	t.Parallel()
	const measuredDuration, samplePeriod = 12 * time.Second, 10 * millisecond
	// measureOutage returns for how long a gateway serves no preconfirmations while one producer's links have that delay.
	measureOutage := func(delay time.Duration) (outage time.Duration) {
		s := newScenario(t, 1, func(parameters *settings) { parameters.turnLength, parameters.paymentPeriod = 4, 50*millisecond })
		_, _, slow := s.listByRole()
		heal := s.addLinkFault("delay", linkFault{from: s.producers | s.gateways, to: slow.toSet(), isTwoWay: true, delay: delay})
		s.advance(2 * time.Second)
		gateway := s.drawNode(s.gateways)
		for endAt := s.now + measuredDuration; s.now < endAt; s.advance(samplePeriod) {
			if !gateway.follower.machine.GetProofs().Evaluate(gateway.readClock()).Preconfirming {
				outage += samplePeriod
			}
		}
		heal()
		s.end()
		return outage
	}
	if outage := measureOutage(15 * millisecond); outage > time.Second {
		t.Errorf("delay of 15 ms: no preconfirmations for %s", outage)
	}
	outage := measureOutage(120 * millisecond)
	knownbug.ExpectFailure(t, "promise-42", func() error {
		if outage > time.Second {
			return fmt.Errorf("delay of 120 ms: no preconfirmations for %s of %s", outage, measuredDuration)
		}
		return nil
	})
}
