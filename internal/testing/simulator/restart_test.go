package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func TestProducerReturnsBeforeItsTurn(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*node){
		"intact": (*node).crash, "empty": (*node).wipe,
		"restored": func(n *node) { n.rollBack(true) }, "rolled back": func(n *node) { n.rollBack(false) },
	}
	for name, lose := range losses {
		for seed, lead := range listMilliseconds(1, 3, 10, 30, 100, 400) {
			t.Run(fmt.Sprintf("%s/%s", name, lead), func(t *testing.T) {
				s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.maxSealGap, parameters.turnLength = logFaultSealGap, 1 })
				next := s.nodes[s.genesis.Members().GetTurnOwner(7, s.genesis.TurnLength)]
				s.waitUntil("block 4 is final", 3*time.Second, func() bool { return s.history.getFinalHeight() == 4 })
				s.advance(500 * millisecond)
				if s.findLeader() == next {
					t.Fatalf("%s leads two blocks before its turn", next)
				}
				lose(next)
				s.advance(time.Second)
				s.advanceToSeal(-lead)
				next.start()
				since := s.now
				s.advance(3 * time.Second)
				s.end()
				s.requireP99(s.gateways, since, since+3*time.Second, 100*millisecond)
			})
		}
	}
}

func TestPowerLossEverywhere(t *testing.T) {
	t.Parallel()
	for seed, offset := range listInstants() {
		s := newScenario(t, uint64(seed), func(parameters *settings) { parameters.turnLength = 1 })
		s.advanceToSeal(offset)
		start := s.applyToEach(s.producers|s.brokers|s.gateways, (*node).stop)
		s.advance(time.Second)
		start()
		s.end()
	}
}

func TestRollingRestart(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToLogFaults)
	since := s.now
	for _, n := range s.nodes {
		s.clients.avoided = n.toSet()
		s.advance(100 * millisecond)
		if n.sealer != nil {
			n.resign()
			s.advance(100 * millisecond)
		}
		n.crash()
		s.advance(300 * millisecond)
		n.start()
		s.advance(1300 * millisecond)
	}
	until := s.now
	s.end()
	t.Logf("p99 %s", s.requireP99(s.producers|s.gateways, since, until, 100*millisecond))
}

// Promise 1 counts from the start of the process, which includes the loading of the state.
func TestProducerThatStartsAloneSealsInTime(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	for _, loadDuration := range listMilliseconds(0, 300, 700) {
		for seed := range uint64(12) {
			s := newScenario(t, seed, func(parameters *settings) { parameters.loadDuration = loadDuration })
			start := s.applyToEach(s.producers|[]nodeSet{0, s.brokers}[seed%2], (*node).stop)
			s.advance(2*time.Second + loadDuration)
			startedAt := s.now - loadDuration
			s.applyToEach(s.drawSubset(s.producers, 1+int(seed/6)), func(n *node) func() { n.start(); return func() {} })
			s.waitUntil("a producer seals", promisedSealGap-loadDuration, func() bool { return s.history.sealedAt > startedAt })
			figures.record("first seal", s.history.sealedAt-startedAt)
			s.advance(time.Second)
			start()
			s.end()
		}
	}
}

// The second answer may be the only witness of a rollback, so a slow load must not shorten the wait for it.
func TestSlowLoadDoesNotHastenTheVote(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.loadDuration = time.Second })
	_, second, third := s.listByRole()
	start := third.stop()
	second.stop()()
	if delay := s.waitUntil("the producer votes", 2*time.Second, func() bool { return second.votes.isVoter }); delay < 990*millisecond {
		t.Errorf("%s voted on one answer after %s, expected one interval", second, delay)
	}
	start()
	s.end()
}

// I8: the solo seals on a disk may be of any age, so they prove no freshness before the producer has listened for its peers.
func TestStartingProducerDoesNotServeItsOldSoloSeals(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, allowVoids)
	solo := s.findLeader()
	heal := s.isolate(solo)
	s.advance(3 * time.Second)
	start := solo.stop()
	s.advance(10 * time.Second)
	start()
	for startedAt := s.now; s.now-startedAt < 500*millisecond; s.advance(millisecond) {
		if solo.follower.machine.GetProofs().Evaluate(solo.readClock()).Provisional {
			t.Fatalf("%s after its start, %s serves block %d as current, and block %d is final", s.now-startedAt, solo, solo.getSealedHead().Block, s.history.getFinalHeight())
		}
	}
	heal()
	s.end()
}

func TestThreeBrokersSufficeAfterEveryNodeHasStopped(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	lost := s.drawSubset(s.brokers, 2)
	startLost, start := s.applyToEach(lost, (*node).stop), s.applyToEach(s.producers|s.gateways|s.brokers&^lost, (*node).stop)
	s.advance(time.Second)
	start()
	s.waitForPreconfirmation(3 * time.Second)
	startLost()
	s.end()
}

func TestProducerThatIsCutFromItsPeersIsImpaired(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 100 * millisecond })
	isolated := s.findFollower()
	heal := s.cut(isolated.toSet(), s.producers, true)
	s.advance(4 * time.Second)
	for n := range s.iterate(s.producers) {
		if impairment := n.getProducerStatus().Impairment; (impairment != "") != (n == isolated) {
			t.Errorf("%s has the impairment %q while %s is cut off", n, impairment, isolated)
		}
	}
	heal()
	s.waitUntil("the impairment ends", time.Second, func() bool { return isolated.getProducerStatus().Impairment == "" })
}

func TestProducerWithAStalledDiskIsImpaired(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod = 100 * millisecond })
	stalled := s.findFollower()
	heal := stalled.hangDisk()
	s.waitUntil("the producer is impaired", 4*time.Second, func() bool { return strings.Contains(stalled.getProducerStatus().Impairment, "disk") })
	heal()
	s.waitUntil("the impairment ends", time.Second, func() bool { return stalled.getProducerStatus().Impairment == "" })
}

// measureLoneStart returns an error unless each producer, started alone with that loading time, seals within promisedSealGap of its process's start.
func measureLoneStart(t *testing.T, loadDuration time.Duration) error {
	t.Helper()
	for index := range membership.DefaultSize {
		s := newScenario(t, 1, func(parameters *settings) { parameters.allowsVoids, parameters.loadDuration = true, loadDuration })
		s.applyToEach(s.producers, (*node).stop)
		s.advance(time.Second)
		s.nodes[index].start()
		startedAt := s.now
		if delay := loadDuration + s.waitUntil("a block is shown", 2*time.Second, func() bool { return s.history.shownAt > startedAt }); delay > promisedSealGap {
			return fmt.Errorf("%s shows its first block %s after its start, expected at most %s", s.nodes[index], delay, promisedSealGap)
		}
	}
	return nil
}

func TestLoneProducerSealsInTimeAfterItsStart(t *testing.T) {
	t.Parallel()
	for _, loadDuration := range listMilliseconds(0, 500, 800, 950) {
		if err := measureLoneStart(t, loadDuration); err != nil {
			t.Errorf("loading time %s: %v", loadDuration, err)
		}
	}
}

func TestKnownIssueSlowLoadDelaysTheFirstBlock(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "promise-17", func() error { return measureLoneStart(t, 1200*millisecond) })
}
