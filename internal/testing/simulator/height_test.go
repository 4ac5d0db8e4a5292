package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/pacer"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// newHeightScenario returns a cluster in which the check of new heights has no exemption.
func newHeightScenario(t *testing.T) scenario {
	return newScenario(t, 1, func(parameters *settings) {
		parameters.allowsVoids, parameters.forbidsHeightExemptions, parameters.paymentPeriod = true, true, 200*millisecond
		parameters.gatewayCount = 2
	})
}

// findViolation runs for duration, and returns the violation whose detail contains text, or nil. Any other one fails the test.
func (s scenario) findViolation(duration time.Duration, text string) error {
	s.t.Helper()
	if s.runFor(duration); s.violation != nil && strings.Contains(s.violation.Detail, text) {
		return s.violation
	}
	s.requireNoViolation()
	return nil
}

// buildLongerAbandonedChain isolates survivor, lets its peers finalize a block without it, and stops them for soloDuration.
// It returns with the peers starting and survivor still isolated.
func (s scenario) buildLongerAbandonedChain(soloDuration time.Duration) (survivor *node, heal func()) {
	s.t.Helper()
	_, _, survivor = s.listByRole()
	heal, height := s.isolate(survivor), s.history.getFinalHeight()
	s.waitUntil("the peers finalize a block", 2*time.Second, func() bool { return s.history.getFinalHeight() > height })
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(soloDuration)
	start()
	return survivor, heal
}

func TestShorterChainPassesTheGreatestHeightAtOnce(t *testing.T) {
	t.Parallel()
	for _, soloDuration := range []time.Duration{10 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(soloDuration), func(t *testing.T) {
			t.Parallel()
			s := newHeightScenario(t)
			_, heal := s.buildLongerAbandonedChain(soloDuration)
			height := s.history.sealedHeight
			heal()
			s.waitUntil("a new height is final", 3*time.Second, func() bool { return s.history.getFinalHeight() > height })
			// The chain then keeps its interval.
			s.advance(1500 * millisecond)
			height = s.history.getFinalHeight()
			if s.advance(5 * time.Second); s.history.getFinalHeight() != height+5 {
				t.Errorf("%d blocks in 5 s, expected 5", s.history.getFinalHeight()-height)
			}
			s.end()
		})
	}
}

const noNewHeight = "no node has shown a new height"

// Nothing that the survivor receives depends on how many blocks its peers seal after the cut.
func TestKnownIssueProducerLacksTheGreatestHeight(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	_, _, survivor := s.listByRole()
	s.isolate(survivor)
	resume := survivor.pause()
	s.advance(5 * time.Second)
	s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	resume()
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(3*time.Second, noNewHeight) })
}

// The survivor learns from the log that its chain is abandoned, and cannot tell the leader how long it was.
func TestKnownIssueLeaderDoesNotHearOfTheGreatestHeight(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	survivor, heal := s.buildLongerAbandonedChain(8 * time.Second)
	s.cut(survivor.toSet(), s.producers, false)
	s.advance(2 * time.Second)
	heal()
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(4*time.Second, noNewHeight) })
}

func TestLeaderPassesAnAbandonedChainThatIsFarAhead(t *testing.T) {
	t.Parallel()
	s := newHeightScenario(t)
	_, heal := s.buildLongerAbandonedChain((pacer.MaxRepeatedHeightCount + 10) * time.Second)
	heal()
	s.advance(4 * time.Second)
}

// Each block costs every node CPU time, so the leader repeats at most 256 heights in an interval.
func TestKnownIssueAbandonedChainIsTooFarAhead(t *testing.T) {
	if testing.Short() {
		t.Skip("the chain takes 10 minutes of virtual time")
	}
	t.Parallel()
	s := newHeightScenario(t)
	_, heal := s.buildLongerAbandonedChain(600 * time.Second)
	heal()
	knownbug.ExpectFailure(t, "promise-11", func() error { return s.findViolation(4*time.Second, noNewHeight) })
}

// A slow link still delivers the stopped leader's batches at the survivor's deadline. They would replace its block, so
// it must have fetched them from the log, or with the log down from a gateway.
func TestSurvivorBehindASlowLinkSealsOnAllEntriesThatTheViewsHave(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := newScenario(t, seed, func(parameters *settings) {
			parameters.allowsVoids, parameters.turnLength, parameters.paymentPeriod = true, 1000, millisecond
		})
		leader, survivor, third := s.listByRole()
		if isLogDown := seed >= 6; isLogDown {
			s.applyToEach(s.brokers, (*node).stop)
		}
		peers := leader.toSet() | third.toSet()
		s.addLinkFault("delay", linkFault{from: survivor.toSet(), to: peers, isTwoWay: true, delay: 600 * millisecond})
		s.advance(3 * time.Second)
		s.advanceToSeal(-20 * millisecond)
		s.applyToEach(peers, (*node).stop)
		s.advance(3 * time.Second)
	}
}

// One commit takes 100 ms or more, so the leader must not wait for that of each repeated height.
func TestSlowCommitsDoNotDelayTheGreatestHeight(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(s scenario){
		"slow disks": func(s scenario) {
			s.applyToEach(s.producers, func(n *node) func() { return n.slowDisk(200 * millisecond) })
		},
		"long links": func(s scenario) {
			s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: 50 * millisecond})
			s.waitForPreconfirmation(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newHeightScenario(t)
			_, heal := s.buildLongerAbandonedChain(60 * time.Second)
			begin(s)
			heal()
			s.advance(6 * time.Second)
		})
	}
}
