package simulator

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// measureLongestStaleness runs for duration, and returns the longest time for which no quorum vouched for the view of a gateway.
func (s scenario) measureLongestStaleness(duration time.Duration) (longest time.Duration) {
	freshAt := map[*node]time.Duration{}
	for startedAt := s.now; s.now < startedAt+duration; s.advance(5 * millisecond) {
		for gateway := range s.iterate(s.gateways) {
			if gateway.follower.machine.GetProofs().Evaluate(gateway.readClock()).Final {
				freshAt[gateway] = s.now
			}
			longest = max(longest, s.now-max(startedAt, freshAt[gateway]))
		}
	}
	return longest
}

// rejoinWithAbandonedChain lets a producer with an abandoned chain of 100 blocks rejoin a healthy quorum, whose leader then seals
// the missing heights at once. The gateways are delay away, and the last seal of that chain has that age.
func rejoinWithAbandonedChain(t *testing.T, delay, age time.Duration) scenario {
	s := newScenario(t, 1, func(parameters *settings) {
		parameters.allowsVoids, parameters.paymentPeriod, parameters.gatewayCount = true, 200*millisecond, 2
	})
	_, heal := s.buildLongerAbandonedChain(100 * time.Second)
	s.addLinkFault("delay", linkFault{from: s.gateways, to: s.producers | s.brokers, isTwoWay: true, delay: delay})
	s.advance(5 * time.Second)
	if staleness := s.measureLongestStaleness(3 * time.Second); staleness > 0 {
		t.Fatalf("a gateway was stale for %s before the producer rejoined", staleness)
	}
	height := s.history.sealedHeight
	s.paymentPeriod = 2 * millisecond
	s.waitUntil("the abandoned chain has a new height", 2*time.Second, func() bool { return s.history.sealedHeight > height })
	s.advance(age)
	heal()
	return s
}

func TestBurstOfHeightsLeavesGatewaysFresh(t *testing.T) {
	t.Parallel()
	for index, delay := range listMilliseconds(25, 15, 18, 21, 28, 31, 34) {
		s := rejoinWithAbandonedChain(t, delay, time.Duration(index)*150*millisecond)
		if staleness := s.measureLongestStaleness(3 * time.Second); staleness > 250*millisecond {
			t.Errorf("a gateway that is %s away was stale for %s", delay, staleness)
		}
	}
}

// The gateways lose every message while 20 blocks of the burst become final. A read waits 500 ms for a fresh view.
func TestGatewayFetchesAGapInABurstOfHeights(t *testing.T) {
	t.Parallel()
	for _, delay := range listMilliseconds(15, 20, 25) {
		s := rejoinWithAbandonedChain(t, delay, 900*millisecond)
		s.waitUntil("block 30 is final", time.Second, func() bool { return s.history.getFinalHeight() >= 30 })
		heal := s.addLinkFault("loss", linkFault{from: s.producers | s.brokers, to: s.gateways, lossPercent: 100})
		s.waitUntil("block 50 is final", time.Second, func() bool { return s.history.getFinalHeight() >= 50 })
		heal()
		if staleness := s.measureLongestStaleness(3 * time.Second); staleness > 500*millisecond {
			t.Errorf("a gateway that is %s away was stale for %s", delay, staleness)
		}
	}
}

// The archives take a second to store the burst.
func TestBurstOfHeightsRefusesNoPayment(t *testing.T) {
	t.Parallel()
	s := rejoinWithAbandonedChain(t, 0, 0)
	rejoinedAt := s.now
	heal := s.applyToEach(s.producers, func(n *node) func() { return n.stallArchive(1000) })
	s.advance(time.Second)
	heal()
	s.advance(2 * time.Second)
	latencies := s.listLatencies(s.gateways, rejoinedAt, rejoinedAt+time.Second, chainview.StatusPreconfirmed, chainview.StatusProvisional, chainview.StatusFinal)
	if slowest := slices.Max(latencies); slowest > 100*millisecond {
		t.Errorf("the slowest call took %s, expected at most 100ms", slowest)
	}
}

// A read of the head needs a barrier around a seal, and so throughout the burst. A commit takes 100 ms, so some seal is always uncommitted.
func TestBurstOfHeightsDelaysNoBarrier(t *testing.T) {
	t.Parallel()
	s := rejoinWithAbandonedChain(t, 0, 0)
	s.addLinkFault("delay", linkFault{from: s.producers, to: s.producers, delay: 50 * millisecond})
	gateway := s.drawNode(s.gateways)
	for height := s.history.sealedHeight; s.history.getFinalHeight() < height-20; {
		requestedAt := gateway.readClock()
		gateway.follower.machine.RequestBarrier(requestedAt)
		s.waitUntil("the barrier is met", 250*millisecond, func() bool { return gateway.follower.machine.GetProofs().FinalBarrier >= requestedAt })
	}
}

// A gateway that waits for a certificate gets it at once, and the other nodes with the next broadcast.
func TestBurstOfHeightsLosesNoCertificate(t *testing.T) {
	t.Parallel()
	for index := 20; index <= 30; index++ {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			t.Parallel()
			age := time.Duration(index) * 23 * millisecond
			s := rejoinWithAbandonedChain(t, 0, age)
			s.paymentPeriod = 500 * time.Microsecond
			given := map[promise]bool{}
			for endAt := s.now + 1500*millisecond; s.now < endAt; s.advance(200 * time.Microsecond) {
				for gateway := range s.iterate(s.gateways) {
					for _, owed := range gateway.follower.proofs.owed {
						given[owed] = true
					}
				}
			}
			s.advance(3 * time.Second)
			lostCount := 0
			for promised := range given {
				var archived chain.BlockCertificates
				for n := range s.iterate(s.producers) {
					archived = n.follower.proofs.archived[promised.slot.Block].Merge(archived)
				}
				if archived.Select(promised.slot.Index, promised.payment.Hash).IsEmpty() {
					lostCount++
				}
			}
			if lostCount > 0 || len(given) == 0 {
				t.Errorf("age %s: no producer archived the certificate of %d of %d preconfirmations", age, lostCount, len(given))
			}
		})
	}
}

// requireNoUnexpectedSeal runs for duration. A read of the height needs no
// barrier before Proofs.NextSealAt, so until then no other gateway may show a newer final block.
func (s scenario) requireNoUnexpectedSeal(distant *node, duration time.Duration) {
	for endAt := s.now + duration; s.now < endAt; s.advance(millisecond) {
		var newest uint64
		for gateway := range s.iterate(s.gateways) {
			newest = max(newest, gateway.follower.getFinalHeight())
		}
		if height := distant.follower.getFinalHeight(); height < newest && !distant.needsBarrier() {
			s.t.Fatalf("at %s a gateway needs no barrier for block %d, and another shows block %d", s.now, height, newest)
		}
	}
}

// needsBarrier reports whether a read of the newest final block would wait at this gateway.
func (n *node) needsBarrier() bool {
	proofs, now := n.follower.machine.GetProofs(), n.readClock()
	return !proofs.Evaluate(now).Final || now >= proofs.NextSealAt || n.follower.machine.Replica().View().SealedLength > 0
}

// delayOneGateway returns a gateway that gets all messages 20 ms late.
func (s scenario) delayOneGateway() *node {
	distant := s.drawNode(s.gateways)
	s.addLinkFault("delay", linkFault{from: s.producers | s.brokers, to: distant.toSet(), delay: 20 * millisecond})
	return distant
}

func TestGatewayExpectsEachSealOfABurst(t *testing.T) {
	t.Parallel()
	for _, age := range listMilliseconds(0, 250, 500, 750) {
		s := rejoinWithAbandonedChain(t, 0, age)
		s.requireNoUnexpectedSeal(s.delayOneGateway(), 2*time.Second)
	}
}

// The successor of a lost leader seals a contested block before it is due.
func TestGatewayExpectsTheEarlySealOfATakeover(t *testing.T) {
	t.Parallel()
	for offset := 500 * millisecond; offset < time.Second; offset += 50 * millisecond {
		s := newScenario(t, 1, func(parameters *settings) { parameters.gatewayCount = 2 })
		distant := s.delayOneGateway()
		s.advance(2 * time.Second)
		s.advanceToSeal(offset)
		s.findLeader().crash()
		s.requireNoUnexpectedSeal(distant, time.Second)
	}
}

func TestMostReadsOfAHealthyClusterNeedNoBarrier(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) { parameters.gatewayCount = 2 })
	s.advance(2 * time.Second)
	const sampleCount = 4000
	gateway, barrierCount := s.drawNode(s.gateways), 0
	for range sampleCount {
		if s.advance(millisecond); gateway.needsBarrier() {
			barrierCount++
		}
	}
	if barrierCount > sampleCount/10 {
		t.Errorf("%d of %d reads need a barrier, expected at most a tenth", barrierCount, sampleCount)
	}
}

// A producer whose statuses are withheld across a seal gets an old proof of it. Its watchdog then expires
// after the heal and before the next seal is due, whether it follows or has become the leader.
func TestGatewayExpectsTheSealOfAnExpiredWatchdog(t *testing.T) {
	t.Parallel()
	for blockCount := range 4 {
		for followerIndex := range 2 {
			s := newScenario(t, 1, func(parameters *settings) { parameters.paymentPeriod, parameters.gatewayCount = 200*millisecond, 2 })
			distant := s.delayOneGateway()
			s.advance(time.Duration(1+blockCount) * time.Second)
			s.advanceToSeal(50 * millisecond)
			follower := slices.Collect(s.iterate(s.producers &^ s.findLeader().toSet()))[followerIndex].toSet()
			heal := s.addLinkFault("one-way cut", linkFault{from: follower, to: s.producers&^follower | s.gateways | s.brokers, isWithholding: true})
			s.requireNoUnexpectedSeal(distant, time.Second)
			heal()
			s.requireNoUnexpectedSeal(distant, time.Second)
		}
	}
}
