package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// queueModel is one queue that serves servedPerMillisecond payments for gateways with equal loads, for modelMilliseconds.
type queueModel struct {
	servedCount, refusedCount int
	worstWait                 time.Duration
	lastRefusalMillisecond    int
}

const (
	servedPerMillisecond = 120
	modelMilliseconds    = 10_000
	modelGatewayCount    = 12
)

func runQueueModel(roundTripMilliseconds int, getArrivalCount func(millisecond int) int) queueModel {
	return runStalledQueueModel(roundTripMilliseconds, 0, getArrivalCount)
}

// runStalledQueueModel serves nothing for stallMilliseconds from the middle of the run on.
func runStalledQueueModel(roundTripMilliseconds, stallMilliseconds int, getArrivalCount func(millisecond int) int) (model queueModel) {
	// An item with a round is a probe.
	type item struct {
		gateway  int
		round    uint64
		queuedAt monotime.Time
		wait     time.Duration
	}
	var windows [modelGatewayCount]admissionWindow
	var flows [modelGatewayCount]routeFlow
	var queue []item
	answers := map[int][]item{}
	for index := range windows {
		windows[index].restart(monotime.Origin, 0)
	}
	for millisecond := range modelMilliseconds {
		now := monotime.Origin + time.Duration(millisecond)*time.Millisecond
		for _, answer := range answers[millisecond] {
			windows[answer.gateway].observeAnswer(now, answer.round, &flows[answer.gateway], answer.wait)
		}
		for index := range windows {
			if period := int(routeProbePeriod.Milliseconds()); millisecond%period == index {
				round := uint64(1 + millisecond/period)
				windows[index].startRound(now, round, &flows[index])
				queue = append(queue, item{gateway: index, round: round, queuedAt: now})
			}
		}
		for index := range getArrivalCount(millisecond) {
			if window := &windows[index%modelGatewayCount]; window.tryAdmit(now) {
				window.addSent(&flows[index%modelGatewayCount], 1)
				queue = append(queue, item{queuedAt: now})
			} else {
				model.refusedCount, model.lastRefusalMillisecond = model.refusedCount+1, millisecond
			}
		}
		if elapsed := millisecond - modelMilliseconds/2; elapsed >= 0 && elapsed < stallMilliseconds {
			continue
		}
		for limit := model.servedCount + servedPerMillisecond; len(queue) > 0 && model.servedCount < limit; queue = queue[1:] {
			head := queue[0]
			if head.wait = now - head.queuedAt; head.round != 0 {
				answers[millisecond+roundTripMilliseconds] = append(answers[millisecond+roundTripMilliseconds], head)
			} else {
				model.servedCount, model.worstWait = model.servedCount+1, max(model.worstWait, head.wait)
			}
		}
	}
	return model
}

func TestOverloadKeepsTheQueueShortAndBusy(t *testing.T) {
	for _, roundTripMilliseconds := range []int{1, 30} {
		for _, percent := range []int{110, 130, 200} {
			model := runQueueModel(roundTripMilliseconds, func(int) int { return servedPerMillisecond * percent / 100 })
			t.Logf("%d%% of the capacity, round trip %d ms: %+v", percent, roundTripMilliseconds, model)
			require.Greater(t, model.servedCount, servedPerMillisecond*modelMilliseconds*99/100)
			require.Less(t, model.worstWait, 220*time.Millisecond)
		}
	}
}

func TestRefusalsEndWithTheOverload(t *testing.T) {
	const endMillisecond = 5000
	model := runQueueModel(1, func(millisecond int) int {
		if millisecond < endMillisecond {
			return 2 * servedPerMillisecond
		}
		return servedPerMillisecond * 8 / 10
	})
	require.InDelta(t, endMillisecond, model.lastRefusalMillisecond, 100)
}

func TestBacklogThatShrinksIsNotRefused(t *testing.T) {
	for _, backlogMilliseconds := range []int{100, 300, 800} {
		model := runQueueModel(1, func(millisecond int) int {
			if millisecond%5000 == 1000 {
				return backlogMilliseconds * servedPerMillisecond
			}
			return servedPerMillisecond * 8 / 10
		})
		require.Zero(t, model.refusedCount, "with a backlog of %d ms", backlogMilliseconds)
	}
}

func TestSteepOverloadIsLimitedBeforeTheAnswersShowIt(t *testing.T) {
	model := runQueueModel(1, func(millisecond int) int {
		if millisecond < 1000 {
			return servedPerMillisecond / 2
		}
		return 3 * servedPerMillisecond
	})
	t.Logf("%+v", model)
	require.Less(t, model.worstWait, 250*time.Millisecond)
}

func TestStallIsNotRefused(t *testing.T) {
	for _, stallMilliseconds := range []int{100, 250, 1000} {
		model := runStalledQueueModel(1, stallMilliseconds, func(int) int { return servedPerMillisecond * 8 / 10 })
		require.Zero(t, model.refusedCount, "with a stall of %d ms", stallMilliseconds)
	}
}

// The surge raises the measured rate to the capacity, and the offered rate is less than surgeFactor times that.
func TestSurgeJustAboveTheCapacityIsLimitedEarly(t *testing.T) {
	model := runQueueModel(1, func(millisecond int) int {
		if millisecond < 2000 {
			return servedPerMillisecond / 2
		}
		return servedPerMillisecond * 12 / 10
	})
	t.Logf("%+v", model)
	require.Less(t, model.worstWait, 2*targetQueueTime)
}

func TestSurgeIsLimitedWhileAnUnusedRouteAnswersPromptly(t *testing.T) {
	var window admissionWindow
	var used, unused routeFlow
	const surgeRound = 100
	window.restart(monotime.Origin, 0)
	for round := uint64(1); round < surgeRound+8; round++ {
		now := monotime.Origin + time.Duration(round)*routeProbePeriod
		require.False(t, round <= surgeRound && window.isLimiting(now))
		window.startRound(now, round, &used)
		window.startRound(now, round, &unused)
		if window.addSent(&used, 100); round < surgeRound {
			window.observeAnswer(now, round, &used, 0)
		} else {
			window.addSent(&used, 300)
		}
		window.observeAnswer(now, round, &unused, 0)
	}
	require.True(t, window.isLimiting(monotime.Origin+(surgeRound+8)*routeProbePeriod))
}

func TestSurgeBelowTheCapacityIsNotRefused(t *testing.T) {
	model := runQueueModel(30, func(millisecond int) int {
		if millisecond < 2000 {
			return servedPerMillisecond / 10
		}
		return servedPerMillisecond * 9 / 10
	})
	require.Zero(t, model.refusedCount)
}

func TestStandingBacklogIsLimitedWhileAnUnusedRouteAnswersPromptly(t *testing.T) {
	var window admissionWindow
	var used, unused routeFlow
	const lagRounds, roundCount = 8, 40
	window.restart(monotime.Origin, 0)
	// The peak rate is high enough for this load to be no surge.
	window.peakRate = 1e6
	for round := uint64(1); round <= roundCount; round++ {
		now := monotime.Origin + time.Duration(round)*routeProbePeriod
		window.startRound(now, round, &used)
		window.startRound(now, round, &unused)
		window.addSent(&used, 100)
		window.observeAnswer(now, round, &unused, 0)
		if round > lagRounds {
			window.observeAnswer(now, round-lagRounds, &used, lagRounds*routeProbePeriod)
		}
		require.False(t, now-monotime.Origin < standingDuration && window.isLimiting(now))
	}
	require.True(t, window.isLimiting(monotime.Origin+roundCount*routeProbePeriod))
}

func TestStallDoesNotCloseTheWindow(t *testing.T) {
	const paymentsPerRound, stallRound, stallRoundCount = 1000, 50, 15
	var window admissionWindow
	var flow routeFlow
	var steadyCount uint64
	window.restart(monotime.Origin, 0)
	for round := uint64(1); round < stallRound+stallRoundCount; round++ {
		now := monotime.Origin + time.Duration(round)*routeProbePeriod
		window.startRound(now, round, &flow)
		if round < stallRound {
			window.addSent(&flow, paymentsPerRound)
			steadyCount = window.windowCount
		}
		window.observeAnswer(now, round, &flow, 0)
	}
	require.Greater(t, window.windowCount, steadyCount*2/3)
}
