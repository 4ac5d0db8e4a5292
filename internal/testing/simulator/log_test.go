package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// TestLogOutage covers the states of the log in which no preconfirmation is possible.
func TestLogOutage(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	outages := map[string]fault{
		"all gateways frozen": func(c *cluster) func() { return c.freeze(c.gateways) },
		"all gateways paused": func(c *cluster) func() {
			c.clients.avoided = c.gateways
			return c.applyToEach(c.gateways, (*node).pause)
		},
		"all gateways killed": func(c *cluster) func() {
			c.clients.avoided = c.gateways
			return c.applyToEach(c.gateways, (*node).stop)
		},
		"all brokers killed":   func(c *cluster) func() { return c.applyToEach(c.brokers, (*node).stop) },
		"three brokers paused": func(c *cluster) func() { return c.applyToEach(c.drawSubset(c.brokers, 3), (*node).pause) },
		"three disks full":     func(c *cluster) func() { return c.applyToEach(c.drawSubset(c.brokers, 3), (*node).hangDisk) },
		"brokers cut off":      func(c *cluster) func() { return c.cut(c.brokers, c.gateways, true) },
		"writes dropped":       func(c *cluster) func() { return c.dropMessages(c.gateways, messageWrite) },
		"reads dropped":        func(c *cluster) func() { return c.dropMessages(c.gateways, messageRead) },
		"acks dropped":         func(c *cluster) func() { return c.dropMessages(c.gateways, messageAck) },
	}
	for name, begin := range outages {
		for seed, duration := range []time.Duration{1100 * millisecond, 3450 * millisecond, 10 * time.Second} {
			t.Run(fmt.Sprintf("%s for %s", name, duration), func(t *testing.T) {
				s := newScenario(t, uint64(seed), limitToLogFaults)
				heal, since := begin(s.cluster), s.now
				s.advance(duration)
				heal()
				until := s.now
				figures.record("preconfirmations back", s.waitForPreconfirmation(500*millisecond))
				s.end()
				s.requireFullBlocks(since, until)
				if latencies := s.listLatencies(s.producers, since+600*millisecond, until-200*millisecond, chainview.StatusFinal); duration > 2*time.Second && latencies[len(latencies)/2] > 1100*millisecond {
					t.Errorf("the median call of the outage did not end with a final receipt at the next seal: %s", latencies[len(latencies)/2])
				}
				figures.record("seal gap", s.history.worstSealGap)
			})
		}
	}
}

func TestLogReturnsAfterFiveMinutes(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.maxSealGap, parameters.paymentPeriod = logFaultSealGap, 25*millisecond
	})
	heal := s.freeze(s.gateways)
	s.advance(5 * time.Minute)
	heal()
	t.Logf("preconfirmations are back after %s", s.waitForPreconfirmation(500*millisecond))
	s.end()
}

func TestLogFlaps(t *testing.T) {
	t.Parallel()
	s, figures := newScenario(t, 1, limitToLogFaults), newWorst(t)
	for round := range 40 {
		heal := s.cut(s.gateways, s.brokers, round%2 == 0)
		s.advance(1013 * millisecond)
		heal()
		delay := s.waitForPreconfirmation(500 * millisecond)
		figures.record("preconfirmations back", delay)
		s.advance(time.Second - delay)
	}
	s.end()
}

func TestLogDelay(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(25, 45, 49, 55, 120, 124, 130, 245, 500, 1000, 2000) {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, 1, limitToLogFaults)
			heal, since := s.addLinkFault("delay", linkFault{from: s.gateways, to: s.brokers, isTwoWay: true, delay: delay}), s.now
			s.advance(5 * time.Second)
			heal()
			until := s.now
			s.end()
			s.requireFullBlocks(since, until)
		})
	}
}

// TestPartialLogFault covers the faults that must not pause the preconfirmations of the healthy gateways.
// Each fault returns the gateways that it makes unfit.
func TestPartialLogFault(t *testing.T) {
	t.Parallel()
	figures := newWorst(t)
	faults := map[string]func(s scenario) (nodeSet, func()){
		"two brokers killed": func(s scenario) (nodeSet, func()) { return 0, s.applyToEach(s.drawSubset(s.brokers, 2), (*node).stop) },
		"two brokers paused": func(s scenario) (nodeSet, func()) { return 0, s.applyToEach(s.drawSubset(s.brokers, 2), (*node).pause) },
		"two disks full": func(s scenario) (nodeSet, func()) {
			return 0, s.applyToEach(s.drawSubset(s.brokers, 2), (*node).hangDisk)
		},
		"one slow disk":      func(s scenario) (nodeSet, func()) { return 0, s.drawNode(s.brokers).slowDisk(400 * millisecond) },
		"one broker refuses": func(s scenario) (nodeSet, func()) { return 0, s.drawNode(s.brokers).refuseRecords(300) },
		"1% loss": func(s scenario) (nodeSet, func()) {
			return 0, s.addLinkFault("loss", linkFault{from: s.gateways, to: s.brokers, isTwoWay: true, lossPercent: 1})
		},
		"a log gateway killed": func(s scenario) (nodeSet, func()) {
			victim := s.drawNode(s.getLogGateways())
			return victim.toSet(), victim.stop()
		},
		"a log gateway frozen": func(s scenario) (nodeSet, func()) {
			victim := s.drawSubset(s.getLogGateways(), 1)
			return victim, s.freeze(victim)
		},
		"a log gateway drips": func(s scenario) (nodeSet, func()) {
			victim := s.drawSubset(s.getLogGateways(), 1)
			return victim, s.addLinkFault("drip", linkFault{from: s.brokers, to: victim, isDripping: true})
		},
		"a log gateway 2 s behind": func(s scenario) (nodeSet, func()) {
			victim := s.drawSubset(s.getLogGateways(), 1)
			return victim, s.addLinkFault("delay", linkFault{from: s.brokers, to: victim, delay: 2 * time.Second})
		},
	}
	for name, begin := range faults {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				s := newScenario(t, seed, limitToLogFaults)
				unfit, heal := begin(s)
				since := s.now
				s.clients.avoided = unfit
				s.advance(4 * time.Second)
				heal()
				until := s.now
				s.end()
				figures.record("p99", s.requireP99((s.producers|s.gateways)&^unfit, since, until, 100*millisecond))
			})
		}
	}
}

func TestElevenOfTwelveGatewaysFrozen(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.maxSealGap, parameters.gatewayCount = logFaultSealGap, 12 })
	healthy := s.drawSubset(s.gateways&^s.getLogGateways(), 1)
	heal, since := s.freeze(s.gateways&^healthy), s.now
	t.Logf("preconfirmations are back after %s", s.waitForPreconfirmation(500*millisecond))
	s.advance(4 * time.Second)
	heal()
	until := s.now
	s.end()
	s.requireP99(healthy, since+500*millisecond, until, 100*millisecond)
	s.requireFullBlocks(since, until)
	if s.history.replayCount == 0 {
		t.Error("no frozen gateway replayed an answer")
	}
}

// TestFrozenTail leaves a producer alone with a log that shows the dead leader's claim on the next block for ever.
// What the frozen window holds depends on the seed.
func TestFrozenTail(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runFrozenTail(t, seed)
	}
}

func runFrozenTail(t *testing.T, seed uint64) {
	s := newScenario(t, seed, nil)
	survivor := s.findFollower()
	healLog := s.freeze(s.gateways)
	healProducers := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(6 * time.Second)
	if status := survivor.getProducerStatus(); status.SealCount < 6 || s.history.replayCount == 0 {
		t.Errorf("the survivor sealed %d blocks in 6 s against %d replayed answers", status.SealCount, s.history.replayCount)
	}
	t.Logf("worst seal gap %s", s.history.worstSealGap)
	healLog()
	healProducers()
	s.end()
}

func TestQuietIsNotStale(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToLogFaults)
	s.clients.isStopped = true
	frozen := s.drawNode(s.gateways)
	s.advance(15 * time.Second)
	heal := s.freeze(frozen.toSet())
	s.advance(15 * time.Second)
	for n := range s.iterate(s.producers | s.gateways) {
		if freshness := n.follower.machine.GetProofs().Evaluate(n.readClock()); !freshness.Final || freshness.Preconfirming == (n == frozen) {
			t.Errorf("%s has freshness %+v, and %s is frozen", n, freshness, frozen)
		}
	}
	heal()
	s.clients.isStopped = false
	s.end()
}

// TestPoisonBurst sends bursts that exceed the brokers' record limit many times over.
func TestPoisonBurst(t *testing.T) {
	t.Parallel()
	for _, count := range []int{64, 240} {
		for _, isLeaderKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d payments, leader killed %t", count, isLeaderKilled), func(t *testing.T) {
				s := newScenario(t, 1, limitToSingleLoss)
				since, start := s.now, func() {}
				burst := s.submitLargeBurst(s.drawNode(s.gateways), count)
				if s.advance(50 * millisecond); isLeaderKilled {
					start = s.findLeader().stop()
				}
				s.advance(2 * time.Second)
				start()
				s.end()
				for _, p := range burst {
					if !p.isFinal() {
						t.Fatalf("the large payment %s is not final", p)
					}
				}
				if s.history.refusalCount > 0 {
					t.Errorf("the brokers refused %d appends", s.history.refusalCount)
				}
				if !isLeaderKilled {
					t.Logf("p99 of the small payments: %s", s.requireP99(s.producers|s.gateways, since, since+2*time.Second, 100*millisecond))
				}
			})
		}
	}
}

func TestRefusedRecordIsNotReplayed(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToLogFaults)
	heal := s.applyToEach(s.brokers, func(n *node) func() { return n.refuseRecords(largeMemoBytes) })
	poison := s.submitLargeBurst(s.drawNode(s.gateways), 1)[0]
	s.advanceToSeal(0)
	s.waitForPreconfirmation(500 * millisecond)
	s.advance(2 * time.Second)
	// Each broker sees the record through at most two gateways.
	if count := s.history.refusalCount; count < brokerCount || count > 2*brokerCount || !poison.isFinal() {
		t.Errorf("the brokers refused %d appends, and the payment is final: %t", count, poison.isFinal())
	}
	heal()
	s.end()
}

func TestBrokersKeepAcknowledgedEntries(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, limitToLogFaults)
	s.clients.isStopped = true
	s.advance(50 * millisecond)
	brokers := s.nodes[3 : 3+brokerCount]
	brokers[0].wipe()
	brokers[0].start()
	s.advance(500 * millisecond)
	brokers[1].rollBack(false)
	brokers[1].start()
	s.advance(500 * millisecond)
	s.applyToEach(s.drawSubset(s.brokers, 3), (*node).stop)()
	s.advance(200 * millisecond)
	for _, n := range brokers {
		stored := map[uint64]bool{}
		for _, entry := range n.disk.entries {
			stored[entry.Sequence] = true
		}
		for _, batch := range s.history.certified {
			if !stored[batch.Sequence] {
				t.Fatalf("the disk of %s lacks the preconfirmed %s", n, batch.Position())
			}
		}
	}
	s.clients.isStopped = false
	s.end()
}

// Solo blocks push the last quorum entry out of the retention. No leader appends to brokers that are recovering.
func TestBrokersRecoverAfterPruningTheirTip(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, nil)
	survivor := s.findFollower()
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(15 * time.Second)
	s.applyToEach(s.drawSubset(s.brokers, 3)|survivor.toSet(), (*node).stop)()
	start()
	s.end()
}
