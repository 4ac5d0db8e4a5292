package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// maxTwoLostPause is the target for the pause of preconfirmations when two of five producers are lost together.
const maxTwoLostPause = 500 * millisecond

func newTwoLostScenario(t *testing.T, fsyncDuration time.Duration) scenario {
	return newScenario(t, 1, func(parameters *settings) {
		parameters.producerCount = 5
		parameters.gatewayCount = 2
		parameters.paymentPeriod = 10 * millisecond
		parameters.turnLength = 1000
		parameters.fsyncDuration = fsyncDuration
	})
}

// getProducerAfter returns the producer at offset from first in rotation order.
func (s scenario) getProducerAfter(first *node, offset int) *node {
	return s.nodes[(first.index+offset)%s.producerCount]
}

// killLeaderAndSuccessor returns the time until the next preconfirmation, and ends the run.
func (s scenario) killLeaderAndSuccessor() (pause time.Duration) {
	leader := s.findLeader()
	heal := s.applyToEach(leader.toSet()|s.getProducerAfter(leader, 1).toSet(), (*node).stop)
	pause = s.waitForPreconfirmation(time.Second)
	heal()
	s.end()
	return pause
}

// The survivor with the backoff reports the dead leader for 300 ms, so the other two take it for a relay.
func TestBackoffOfOneSurvivorCostsNoSecondTimeout(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for offset := 2; offset < 5; offset++ {
		s := newTwoLostScenario(t, millisecond)
		leader := s.findLeader()
		from, to := s.getProducerAfter(leader, 1), s.getProducerAfter(leader, offset)
		cut := linkFault{from: from.toSet(), to: to.toSet(), isWithholding: true}
		s.runAfter(260*millisecond, s.addLinkFault("cut", cut))
		s.advance(600 * millisecond)
		const maxPause = 330 * millisecond
		pause := s.killLeaderAndSuccessor()
		figures.record("pause", pause)
		if pause > maxPause {
			t.Errorf("with a backoff at %s, preconfirmations paused for %s, expected at most %s", to, pause, maxPause)
		}
	}
}

// A takeover takes a timeout and about six serial writes, which here take 60 to 120 ms each.
func TestKnownIssueSlowDisksProlongTheLossOfTwoProducers(t *testing.T) {
	t.Parallel()
	pause := newTwoLostScenario(t, 60*millisecond).killLeaderAndSuccessor()
	knownbug.ExpectFailure(t, "promise-59", func() error {
		if pause > maxTwoLostPause {
			return fmt.Errorf("preconfirmations paused for %s, expected at most %s", pause, maxTwoLostPause)
		}
		return nil
	})
}
