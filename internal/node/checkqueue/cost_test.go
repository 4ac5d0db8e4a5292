package checkqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestCheckRateFollowsTheCost(t *testing.T) {
	var meter costMeter
	meter.recordChecks(costSampleCount-1, (costSampleCount-1)*20*time.Microsecond)
	meter.recordChecks(0, time.Hour)
	require.Zero(t, meter.computeRate(6))
	meter.recordChecks(1, 20*time.Microsecond)
	require.EqualValues(t, 100_000, meter.computeRate(6))
	meter.recordChecks(costSampleCount, costSampleCount*100*time.Microsecond)
	require.EqualValues(t, 50_000, meter.computeRate(6))
}

func TestOnlyTheCheckerOfARouteReportsItsRate(t *testing.T) {
	queue := New(Options{
		Genesis: chainfixture.NewNetwork(1).Genesis, Self: wire.Producer(0), OnWorkerDelivery: func() {},
		Deliver: func(wire.Address, *wire.Submit) bool { return true },
	})
	queue.cost.recordChecks(costSampleCount, time.Second)
	own := &wire.RouteProbe{Checker: wire.Producer(0)}
	forwarded := &wire.RouteProbe{Checker: wire.Producer(1), CheckRate: 7}
	queue.Add(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, &wire.Submit{RouteProbe: own})
	queue.Add(wire.Address{Node: wire.Producer(1), Lane: wire.LanePeer}, &wire.Submit{RouteProbe: forwarded})
	require.True(t, queue.workOnce())
	require.Greater(t, own.CheckRate, uint32(1000))
	require.EqualValues(t, 7, forwarded.CheckRate)
}
