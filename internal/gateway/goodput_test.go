package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

func prepareModelTest(t *testing.T) {
	if isRaceEnabled {
		t.Skip("the model has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
}

const minGoodputPercent = 90

// newSurgeLoad offers factor times the capacity. The backlog fills the capacity for fullSeconds from second 1.
func newSurgeLoad(clients modelLoad, factor int) (load modelLoad, fullSeconds int) {
	const capacity, surgeSeconds = 10_000, 3
	load = clients
	load.capacity, load.gatewayCount, load.baseRate = capacity, 4, capacity/5
	load.surgeRate, load.callRate = factor*capacity, factor*capacity
	load.surgeStart, load.surgeEnd = time.Second, (1+surgeSeconds)*time.Second
	// At the least goodput, the backlog has gone after busySeconds.
	drainRate := capacity*minGoodputPercent/100 - load.baseRate
	busySeconds := 1 + surgeSeconds*(load.surgeRate-load.baseRate)/drainRate
	load.duration = time.Duration(1+busySeconds+3) * time.Second
	return load, surgeSeconds * (load.surgeRate - load.baseRate) / (capacity - load.baseRate)
}

func TestOverloadKeepsItsGoodputAndEndsWithItsBacklog(t *testing.T) {
	prepareModelTest(t)
	const maxSlowPercent = 2
	for name, clients := range map[string]modelLoad{
		"one gateway":       {batchSize: 1, zipf: 1.1},
		"spread":            {batchSize: 1, zipf: 1.1, isSpread: true},
		"spread in batches": {batchSize: 20, zipf: 1.1, isSpread: true},
	} {
		for _, factor := range []int{2, 4} {
			t.Run(fmt.Sprintf("%s at %d times the capacity", name, factor), func(t *testing.T) {
				t.Parallel()
				load, fullSeconds := newSurgeLoad(clients, factor)
				seconds := runClusterModel(load)
				t.Logf("%+v", seconds)

				confirmedCount := 0
				for _, second := range seconds[1 : 1+fullSeconds] {
					confirmedCount += second.confirmedCount
				}
				require.GreaterOrEqual(t, confirmedCount/fullSeconds, load.capacity*minGoodputPercent/100)
				if !load.isSpread && factor == 2 {
					// This much holds today. TestKnownIssueOverloadDelaysAdmittedCalls has the target.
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

func TestKnownIssueOverloadDelaysAdmittedCalls(t *testing.T) {
	prepareModelTest(t)
	const maxSlowPercent = 1
	for _, factor := range []int{2, 4} {
		t.Run(fmt.Sprintf("one gateway at %d times the capacity", factor), func(t *testing.T) {
			t.Parallel()
			load, fullSeconds := newSurgeLoad(modelLoad{batchSize: 1, zipf: 1.1}, factor)
			// The calls of the surge's first second are held.
			shedding := sumSeconds(runClusterModel(load)[2 : 1+fullSeconds])
			require.Positive(t, shedding.confirmedCount)
			knownbug.ExpectFailure(t, "crash-47", func() error {
				if 100*shedding.slowCount > maxSlowPercent*shedding.confirmedCount {
					return fmt.Errorf("%d of %d confirmed calls took over %s, expected at most %d%%",
						shedding.slowCount, shedding.confirmedCount, maxModelCallTime, maxSlowPercent)
				}
				return nil
			})
		})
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

func newJitterLoad(loadPercent, secondCount int) modelLoad {
	const capacity = 10_000
	return modelLoad{
		capacity: capacity, gatewayCount: 6, baseRate: capacity * loadPercent / 100, callRate: 3 * capacity,
		batchSize: 1, zipf: 1.1, maxPause: 60 * time.Millisecond, maxLinkDelay: 150 * time.Millisecond,
		duration: time.Duration(secondCount) * time.Second,
	}
}

// Counted as a queue, this jitter cut the goodput of either load to under half of the capacity.
// The mean hides dips, which TestKnownIssueGoodputDipsUnderJitter shows.
func TestJitterIsNoOverload(t *testing.T) {
	prepareModelTest(t)
	const secondCount = 16
	require.Zero(t, sumSeconds(runClusterModel(newJitterLoad(80, secondCount))).failedCount)

	load := newJitterLoad(150, secondCount)
	overloaded := sumSeconds(runClusterModel(load))
	require.GreaterOrEqual(t, overloaded.confirmedCount/secondCount, load.capacity*minGoodputPercent/100)
}

func TestKnownIssueGoodputDipsUnderJitter(t *testing.T) {
	prepareModelTest(t)
	const secondCount = 5
	load := newJitterLoad(150, 2*secondCount)
	goodput := sumSeconds(runClusterModel(load)[secondCount:]).confirmedCount / secondCount
	require.Positive(t, goodput)
	knownbug.ExpectFailure(t, "crash-47", func() error {
		if minGoodput := load.capacity * minGoodputPercent / 100; goodput < minGoodput {
			return fmt.Errorf("seconds 5 to 10 confirmed %d payments/s, expected at least %d", goodput, minGoodput)
		}
		return nil
	})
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
