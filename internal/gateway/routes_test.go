package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// routeRig runs a routeTable with producer 0 as the leader.
type routeRig struct {
	routeTable
	// delayRounds holds the number of rounds that each checker's answers take.
	delayRounds map[wire.NodeID]uint64
	failed      []wire.NodeID
	checkRate   uint32
}

// deadDelayRounds is longer than any test.
const deadDelayRounds = 1 << 20

func newRouteRig(verifiers ...wire.NodeID) *routeRig {
	rig := &routeRig{routeTable: newRouteTable(membership.MustNew(3), verifiers), delayRounds: map[wire.NodeID]uint64{}}
	rig.round, rig.firstRound, rig.referenceRound = 2*deadDelayRounds, 2*deadDelayRounds+1, 2*deadDelayRounds
	rig.runRounds(2)
	return rig
}

func (r *routeRig) runRounds(roundCount int) {
	for range roundCount {
		r.failed = append(r.failed, r.startRound(0)...)
		for _, status := range r.listStatuses() {
			round := r.round - r.delayRounds[status.Checker]
			r.observeAnswer(0, &wire.RouteProbe{Checker: status.Checker, Round: round, CheckRate: r.checkRate})
		}
	}
}

// requireShares sends payments, and compares each route's share with expected, which is in the order of the routes.
func (r *routeRig) requireShares(t *testing.T, expected ...float64) {
	t.Helper()
	const paymentCount = 100_000
	before := r.listStatuses()
	for range paymentCount {
		r.chargePayments(r.selectRoute(0), 1)
	}
	for index, status := range r.listStatuses() {
		require.InDelta(t, expected[index], float64(status.PaymentCount-before[index].PaymentCount)/paymentCount, 0.02, "share of %s", status.Checker)
	}
}

func TestProducersCheckOnlyWhatNoVerifierTakes(t *testing.T) {
	newRouteRig().requireShares(t, 0.2, 0.4, 0.4)
	rig := newRouteRig(wire.Verifier(1), wire.Verifier(0))
	rig.requireShares(t, 0, 0, 0, 0.5, 0.5)

	rig.delayRounds[wire.Verifier(0)] = deadDelayRounds
	rig.runRounds(2 + failedSlowRounds)
	require.Equal(t, []wire.NodeID{wire.Verifier(0)}, rig.failed)
	rig.requireShares(t, 0, 0, 0, 0, 1)

	rig.delayRounds[wire.Verifier(1)] = deadDelayRounds
	rig.runRounds(100)
	require.Equal(t, []wire.NodeID{wire.Verifier(0), wire.Verifier(1)}, rig.failed)
	rig.requireShares(t, 0.2, 0.4, 0.4, 0, 0)
}

func TestVerifiersThatTrailAnUnusedRouteKeepThePayments(t *testing.T) {
	rig := newRouteRig(wire.Verifier(0), wire.Verifier(1))
	rig.delayRounds = map[wire.NodeID]uint64{wire.Verifier(0): verifierLagRounds, wire.Verifier(1): verifierLagRounds}
	rig.runRounds(100)
	rig.requireShares(t, 0, 0, 0, 0.5, 0.5)

	rig.delayRounds = map[wire.NodeID]uint64{wire.Verifier(0): verifierLagRounds + 2, wire.Verifier(1): verifierLagRounds + 2}
	rig.runRounds(4)
	rig.requireShares(t, 0.2, 0.4, 0.4, 0, 0)
}

func TestFailedRouteEarnsItsShareBackGradually(t *testing.T) {
	rig := newRouteRig()
	for _, holdRounds := range []int{minHoldRounds, 2 * minHoldRounds} {
		rig.delayRounds[wire.Producer(2)] = 10
		rig.runRounds(20)
		rig.delayRounds[wire.Producer(2)] = 0
		// The rounds at full weight before the failure have shortened the hold a little.
		rig.runRounds(holdRounds - 3)
		rig.requireShares(t, 1.0/3, 2.0/3, 0)
		rig.runRounds(4)
		rig.requireShares(t, 0.25, 0.5, 0.25)
		rig.runRounds(0.5 / weightStep)
		rig.requireShares(t, 0.2, 0.4, 0.4)
	}
}

func TestHeldRouteIsUsedWhenAllOthersAreSlow(t *testing.T) {
	rig := newRouteRig()
	rig.delayRounds[wire.Producer(2)] = 10
	rig.runRounds(10)
	rig.delayRounds = map[wire.NodeID]uint64{wire.Producer(0): 10, wire.Producer(1): 10}
	rig.runRounds(3)
	rig.requireShares(t, 0, 0, 1)
}

func TestStallOfTheLeaderFailsNoRoute(t *testing.T) {
	rig := newRouteRig(wire.Verifier(0))
	for _, status := range rig.listStatuses() {
		rig.delayRounds[status.Checker] = deadDelayRounds
	}
	rig.runRounds(15)
	// The routes work through their backlogs in different times.
	for _, status := range rig.listStatuses() {
		rig.delayRounds[status.Checker] = 0
		rig.runRounds(3)
	}
	require.Empty(t, rig.failed)
}

func TestAnswerToAnotherProcessIsIgnored(t *testing.T) {
	rig := newRouteRig()
	rig.observeAnswer(0, &wire.RouteProbe{Checker: wire.Producer(1), Round: rig.round + 1000})
	rig.runRounds(10)
	require.Empty(t, rig.failed)
	rig.requireShares(t, 0.2, 0.4, 0.4)
}

func TestOverloadFailsASilentRouteBeforeOneThatDrains(t *testing.T) {
	const lagRounds = 4
	rig := newRouteRig()
	rig.runRounds(lagRounds)
	rig.window.limitedUntil = limitDuration
	rig.delayRounds = map[wire.NodeID]uint64{wire.Producer(1): lagRounds, wire.Producer(2): deadDelayRounds}
	rig.runRounds(2 + failedSlowRounds + overloadSlowRounds)
	require.Equal(t, []wire.NodeID{wire.Producer(2)}, rig.failed)
	rig.runRounds(drainingSlowRounds)
	require.Equal(t, []wire.NodeID{wire.Producer(2), wire.Producer(1)}, rig.failed)
}

func TestFailureOfOneRouteDoesNotSpreadToOneThatDrains(t *testing.T) {
	rig := newRouteRig()
	rig.delayRounds[wire.Producer(2)] = deadDelayRounds
	rig.runRounds(2 + failedSlowRounds)
	rig.delayRounds[wire.Producer(1)] = 3
	rig.runRounds(drainingSlowRounds)
	require.Equal(t, []wire.NodeID{wire.Producer(2)}, rig.failed)
}

func TestFollowersCheckOnlyWhatTheLeaderCannot(t *testing.T) {
	rig := newRouteRig()
	rig.checkRate = 100_000
	rig.runRounds(1)
	rig.chainRate = 100_000
	rig.requireShares(t, 1, 0, 0)
	for _, chainRate := range []uint64{100_001, spreadPaymentsPerSecond - 1} {
		rig.chainRate = chainRate
		rig.requireShares(t, 0.2, 0.4, 0.4)
	}

	rig.chainRate = 50_000
	rig.delayRounds[wire.Producer(0)] = deadDelayRounds
	rig.runRounds(2 + failedSlowRounds)
	require.Equal(t, []wire.NodeID{wire.Producer(0)}, rig.failed)
	rig.requireShares(t, 0, 0.5, 0.5)
	rig.delayRounds[wire.Producer(0)] = 0
	rig.runRounds(minHoldRounds + 1/weightStep)
	rig.requireShares(t, 1, 0, 0)
}

// A leader's own route gives the last answer before its loss, which makes all the other routes slow.
func TestRouteOfALostLeaderIsNoLastResort(t *testing.T) {
	rig := newRouteRig()
	rig.delayRounds = map[wire.NodeID]uint64{wire.Producer(0): deadDelayRounds, wire.Producer(1): deadDelayRounds}
	rig.runRounds(1)
	rig.delayRounds[wire.Producer(2)] = deadDelayRounds
	rig.runRounds(7)
	rig.failSilentRoute(&rig.routes[2])
	require.Nil(t, rig.selectRoute(0))

	rig.delayRounds[wire.Producer(2)] = 0
	rig.runRounds(1)
	rig.requireShares(t, 0, 0, 1)
}
