package simulator

import (
	"runtime"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// newSites returns a cluster in three sites. nearDelay is between the first two, and farDelay to the third.
func newSites(t *testing.T, nearDelay, farDelay time.Duration, adjust func(*settings)) (s scenario, sites [3]nodeSet) {
	s = newScenario(t, 1, func(parameters *settings) {
		parameters.gatewayCount = len(sites)
		parameters.paymentPeriod = 10 * millisecond
		adjust(parameters)
	})
	for _, n := range s.nodes {
		sites[int(n.id.Index)%len(sites)] |= n.toSet()
	}
	s.addLinkFault("delay", linkFault{from: sites[0], to: sites[1], delay: nearDelay, isTwoWay: true})
	s.addLinkFault("delay", linkFault{from: sites[0] | sites[1], to: sites[2], delay: farDelay, isTwoWay: true})
	s.advance(3 * time.Second)
	return s, sites
}

// measureGateways sends a payment to one of gateways every 10 ms for three turns. It returns the percentage that is
// preconfirmed, and checks the p99.
func (s scenario) measureGateways(gateways nodeSet, maxP99 time.Duration) (preconfirmedPercent float64) {
	s.t.Helper()
	s.clients.isStopped = true
	s.advance(time.Second)
	since := s.now
	var calls []*call
	for ; s.now < since+12*time.Second; s.advance(s.drawDuration(0, 20*millisecond)) {
		transfer := s.newTransfer(s.clients.wallets[len(calls)%len(s.clients.wallets)], 0)
		calls = append(calls, s.callOnce(s.drawNode(gateways), chainview.GoalConfirmed, 5*time.Second, transfer))
	}
	s.advance(2 * time.Second)
	for _, made := range calls {
		if made.err == nil && made.record.Status == chainview.StatusPreconfirmed {
			preconfirmedPercent += 100 / float64(len(calls))
		}
	}
	s.t.Logf("%.1f%% preconfirmed, p99 %s", preconfirmedPercent, s.requireP99(gateways, since, s.now, maxP99))
	return preconfirmedPercent
}

func TestDistantSitesPreconfirmWithinTwoAndAHalfRoundTrips(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct {
		producerCount       int
		delay, maxRoundTrip time.Duration
		minPercent          float64
	}{
		{3, 75 * millisecond, 150 * millisecond, 99},
		{5, 75 * millisecond, 150 * millisecond, 99},
		{3, 100 * millisecond, 200 * millisecond, 99},
		// The default bound lapses in each handover, so some payments are first confirmed as final.
		{3, 75 * millisecond, 0, 97},
	} {
		s, _ := newSites(t, layout.delay, layout.delay, func(parameters *settings) {
			parameters.producerCount = layout.producerCount
			parameters.maxRoundTrip = layout.maxRoundTrip
		})
		for n := range s.iterate(s.producers) {
			if !n.getProducerStatus().IsFit {
				t.Errorf("%+v: %s is unfit, although all links slowed down together", layout, n)
			}
		}
		maxP99 := 5 * layout.delay
		if layout.maxRoundTrip == 0 {
			maxP99 = 6 * layout.delay
		}
		if percent := s.measureGateways(s.gateways, maxP99); percent < layout.minPercent {
			t.Errorf("%+v: %.1f%% of the payments were preconfirmed", layout, percent)
		}
		s.requireTurns(s.producers)
		s.requireNoViolation()
	}
}

func TestDistantSiteDoesNotDelayTwoNearOnes(t *testing.T) {
	t.Parallel()
	for _, producerCount := range []int{3, 5} {
		s, sites := newSites(t, 5*millisecond, 130*millisecond, func(parameters *settings) {
			parameters.producerCount = producerCount
		})
		s.measureGateways(s.gateways&^sites[2], 100*millisecond)
		s.requireTurns(s.producers &^ sites[2])

		// Without a near quorum, the distant producer is no slower than the others.
		s.applyToEach(s.producers&sites[1], (*node).stop)
		s.advance(5 * time.Second)
		s.requireTurns(s.producers &^ sites[1])
		s.requireNoViolation()
	}
}

func TestLeaderPriorityYieldsOnlyWhileItsProducerIsLost(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		limitToSingleLoss(parameters)
		parameters.leaderPriorities = []uint64{0, 1, 2}
		parameters.turnLength = 1
		parameters.paymentPeriod = 50 * millisecond
	})
	preferred := s.nodes[2]
	s.requireTurns(preferred.toSet())
	start := preferred.stop()
	s.advance(300 * millisecond)
	s.requireTurns(s.nodes[1].toSet())
	start()
	s.waitUntil("the lead returns", 2*time.Second, func() bool { return s.cluster.findLeader() == preferred })
	s.end()
}

func TestRandomSeedsWithDistanceSettings(t *testing.T) {
	t.Parallel()
	seedCounts := map[uint64]uint64{0: 40, FirstChangeSeed: 4, FirstFiveProducerSeed: 16}
	for firstSeed, seedCount := range seedCounts {
		if isRaceEnabled || testing.Short() {
			seedCount = 1
		}
		RunSeeds(t.Context(), FirstDistanceSeed+firstSeed, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
			t.Errorf("seed %d: %v", result.Seed, result.Violation)
		})
	}
}

// A view that waited for the freshness bound would follow the lost solo leader until after the next block.
func TestMaxRoundTripDoesNotDelayTheSwitchToASoloLeader(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		allowVoids(parameters)
		parameters.maxRoundTrip = 300 * millisecond
	})
	leader, gateway := s.findLeader(), s.drawNode(s.gateways)
	s.applyToEach(s.producers&^s.findFollower().toSet(), (*node).stop)
	s.waitUntil("the gateway follows the solo leader", 600*millisecond, func() bool {
		status := gateway.follower.machine.GetStatus(gateway.readClock())
		return status.Leader != uint8(leader.id.Index) && status.LeaderProgressAge < 50*millisecond
	})
}
