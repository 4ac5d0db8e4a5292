package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func prepareModelTest(t *testing.T) {
	if isRaceEnabled {
		t.Skip("the model has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
}

func TestOverloadKeepsItsGoodputAndEndsWithItsBacklog(t *testing.T) {
	prepareModelTest(t)
	const capacity, surgeSeconds, minGoodputPercent, maxSlowPercent = 10_000, 3, 90, 2
	for name, clients := range map[string]modelLoad{
		"one gateway":       {batchSize: 1, zipf: 1.1},
		"spread":            {batchSize: 1, zipf: 1.1, isSpread: true},
		"spread in batches": {batchSize: 20, zipf: 1.1, isSpread: true},
	} {
		for _, factor := range []int{2, 4} {
			t.Run(fmt.Sprintf("%s at %d times the capacity", name, factor), func(t *testing.T) {
				t.Parallel()
				load := clients
				load.capacity, load.gatewayCount, load.baseRate = capacity, 4, capacity/5
				load.surgeRate, load.callRate = factor*capacity, factor*capacity
				load.surgeStart, load.surgeEnd = time.Second, (1+surgeSeconds)*time.Second
				// At the least goodput, the backlog has gone after busySeconds.
				drainRate := capacity*minGoodputPercent/100 - load.baseRate
				busySeconds := 1 + surgeSeconds*(load.surgeRate-load.baseRate)/drainRate
				load.duration = time.Duration(1+busySeconds+3) * time.Second
				seconds := runClusterModel(load)
				t.Logf("%+v", seconds)

				confirmedCount, fullSeconds := 0, surgeSeconds*(load.surgeRate-load.baseRate)/(capacity-load.baseRate)
				for _, second := range seconds[1 : 1+fullSeconds] {
					confirmedCount += second.confirmedCount
				}
				require.GreaterOrEqual(t, confirmedCount/fullSeconds, capacity*minGoodputPercent/100)
				if !load.isSpread && factor == 2 {
					// The onset is held. With more refusals or gateways, senders also wait for resent predecessors.
					shedding := sumSeconds(seconds[3 : 1+fullSeconds])
					require.LessOrEqual(t, 100*shedding.slowCount, maxSlowPercent*shedding.confirmedCount)
				}
				last := seconds[len(seconds)-1]
				require.Equal(t, load.baseRate, last.confirmedCount)
				require.Less(t, last.worstLatency, 50*time.Millisecond)
			})
		}
	}
}

func sumSeconds(seconds []modelSecond) (sum modelSecond) {
	for _, second := range seconds {
		sum.confirmedCount += second.confirmedCount
		sum.failedCount += second.failedCount
		sum.slowCount += second.slowCount
	}
	return sum
}

// Counted as a queue, this jitter cut the goodput of either load to under half of the capacity.
func TestJitterIsNoOverload(t *testing.T) {
	prepareModelTest(t)
	const capacity, secondCount = 10_000, 16
	load := modelLoad{
		capacity: capacity, gatewayCount: 6, callRate: 3 * capacity, batchSize: 1, zipf: 1.1,
		maxPause: 60 * time.Millisecond, maxLinkDelay: 150 * time.Millisecond, duration: secondCount * time.Second,
	}
	load.baseRate = capacity * 8 / 10
	require.Zero(t, sumSeconds(runClusterModel(load)).failedCount)

	load.baseRate = capacity * 3 / 2
	overloaded := sumSeconds(runClusterModel(load))
	require.GreaterOrEqual(t, overloaded.confirmedCount/secondCount, capacity*9/10)
}

func TestStallDrainsWithoutARefusal(t *testing.T) {
	prepareModelTest(t)
	for name, load := range map[string]modelLoad{
		"a short stall":    {baseRate: 16_000, surgeRate: 16_000, stallDuration: 300 * time.Millisecond},
		"a long stall":     {baseRate: 18_000, surgeRate: 18_000, stallDuration: 950 * time.Millisecond},
		"after a new load": {baseRate: 4000, surgeRate: 18_000, stallDuration: time.Second / 2, stallDelay: time.Second / 2},
	} {
		load.capacity, load.gatewayCount, load.callRate = 20_000, 4, 32_000
		load.batchSize, load.zipf, load.isSpread = 20, 1.1, true
		load.surgeStart, load.surgeEnd, load.duration = 2*time.Second, 5*time.Second, 5*time.Second
		for _, second := range runClusterModel(load) {
			require.Zero(t, second.failedCount, name)
		}
	}
}

// The late Submit has 20,000 successors.
func TestLateSubmitOfAFastSenderCausesNoRefusal(t *testing.T) {
	prepareModelTest(t)
	const rate = 100_000
	seconds := runClusterModel(modelLoad{
		capacity: 2 * rate, gatewayCount: 1, baseRate: rate, callRate: 2 * rate, batchSize: 1, isOneSender: true,
		surgeStart: 500 * time.Millisecond, reorderDelay: 200 * time.Millisecond, duration: 2 * time.Second,
	})
	require.Zero(t, seconds[0].failedCount+seconds[1].failedCount)
	require.InEpsilon(t, 2*rate, seconds[0].confirmedCount+seconds[1].confirmedCount, 0.02)
}

func TestSpreadFastSenderSurvivesAStallAndALateSubmit(t *testing.T) {
	prepareModelTest(t)
	const rate, delay = 50_000, 300 * time.Millisecond
	confirmedCount := 0
	for _, second := range runClusterModel(modelLoad{
		capacity: 2 * rate, gatewayCount: 4, baseRate: rate, callRate: 2 * rate, batchSize: 1, isOneSender: true,
		isSpread: true, duration: 4 * time.Second,
		surgeStart: 2 * time.Second, stallDuration: delay, reorderDelay: 2 * delay,
	}) {
		require.Zero(t, second.failedCount)
		confirmedCount += second.confirmedCount
	}
	require.InEpsilon(t, 4*rate, confirmedCount, 0.01)
}
