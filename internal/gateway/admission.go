package gateway

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// targetQueueTime is the mean wait in the queues to which an overload is limited.
	targetQueueTime = 70 * time.Millisecond
	// A queue above targetQueueTime is an overload if it has grown by minGrowth in each of growthAnswerCount consecutive
	// answers, or has not shrunk for standingDuration. The backlog of a burst or of a stall appears at once and then shrinks.
	minGrowth         = 5 * time.Millisecond
	growthAnswerCount = 3
	standingDuration  = 400 * time.Millisecond
	// A steep overload delays the answers that would show it. So payments that are late by targetQueueTime show one too, if
	// each of the last surgeRoundCount rounds sent over surgeFactor times the earlier peak rate of the queues. A stall raises no rate.
	surgeRoundCount = 3
	surgeFactor     = 1.25
	// The earlier peak rate is one or two peakSamplePeriod old. The present one follows a surge up to the capacity, and would hide it.
	peakSamplePeriod = 500 * time.Millisecond
	// transitSamplePeriod lets the window follow a longer round trip well before maxHoldTime.
	transitSamplePeriod = 300 * time.Millisecond
	// peakRateDecay multiplies the peak rate at each measurement, which halves it in about 7 s.
	peakRateDecay = 0.998
	// minPeakRateShare bounds the rate of the window from below. After a stall, the measured one is near 0.
	minPeakRateShare = 0.75
	// limitDuration is how long the window stays in force after it last lacked room.
	limitDuration = 500 * time.Millisecond
	// extraWindowCount is added to every gateway's window, which makes the gateways' shares converge.
	extraWindowCount = 16
	// rateAnswerCount is the number of answers over which the rate is measured.
	rateAnswerCount = 8
	// roundHistoryLength is the number of rounds whose answers count.
	roundHistoryLength = 128
)

// paymentMark is a count of payments at a time.
type paymentMark struct {
	at    monotime.Time
	count uint64
}

// routeFlow counts the payments of one route.
type routeFlow struct {
	// sentCounts holds the value of sentCount at each recent round. The first passedCount payments have left the route's queues.
	sentCount, passedCount uint64
	sentCounts             [roundHistoryLength]uint64
}

// admissionWindow bounds a gateway's payments in the queues on the way to the leader, while those queues are overloaded.
//
// The answer to a route probe shows that the payments sent before it on that route have left the queues, and how long the probe waited in
// them. The first answer of each round, which is the best route's, and the backlog of all routes decide whether there is an overload. The window is what leaves in
// targetQueueTime plus a probe's time outside the queues, jitter included. Each answer makes room for as many payments as have left, so the
// queues neither grow nor run empty, whichever node is the bottleneck.
//
// The latency of the payments would be the wrong signal: it includes distance, slow disks and waits for a nonce, which no refusal shortens.
type admissionWindow struct {
	// sentCount and passedCount are the sums over the routes. unsentCount is the number of payments admitted since the last step.
	sentCount, passedCount, unsentCount uint64
	// roundStarts holds sentCount at the start of each recent round.
	roundStarts [roundHistoryLength]paymentMark
	// round is the newest round. surgeCount is the number of consecutive rounds above the earlier peak rate.
	round      uint64
	surgeCount int
	// peakRate is the recent maximum of the payments per second that left the queues. sampledPeakRate is
	// its value at peakSampledAt, and earlierPeakRate the sample before that, or 0.
	peakRate, sampledPeakRate, earlierPeakRate float64
	peakSampledAt                              monotime.Time
	// transitTime is the least time of an answer outside the queues, and recentTransitTime that since transitSampledAt.
	transitTime, recentTransitTime time.Duration
	transitSampledAt               monotime.Time
	jitter                         jitterMeter
	// passed holds passedCount at the first answer of recent rounds, up to passedRound. The newest is last.
	passed      [rateAnswerCount + 1]paymentMark
	passedRound uint64
	// queueTime is that of the newest answer, and growthCount the number of consecutive answers in which it has grown.
	queueTime   time.Duration
	growthCount int
	// standingQueueTime is the greater of queueTime and the backlog time at standingSince, and all since have been above targetQueueTime. standingSince is otherwise 0.
	standingSince     monotime.Time
	standingQueueTime time.Duration
	// windowCount bounds the payments that have not passed, until limitedUntil.
	windowCount  uint64
	limitedUntil monotime.Time
}

// restart forgets the answers to all rounds up to round. The caller resets each routeFlow.
func (w *admissionWindow) restart(now monotime.Time, round uint64) {
	*w = admissionWindow{passedRound: round, round: round, peakSampledAt: now}
	w.roundStarts[round%roundHistoryLength].at = now
	for index := range w.passed {
		w.passed[index].at = now
	}
}

func (w *admissionWindow) startRound(now monotime.Time, round uint64, flow *routeFlow) {
	flow.sentCounts[round%roundHistoryLength] = flow.sentCount
	if round > w.round {
		w.detectSurge(now)
		w.round, w.roundStarts[round%roundHistoryLength] = round, paymentMark{now, w.sentCount}
	}
}

// detectSurge judges the round that ends now. It needs a measured rate, so a load that sets in during a stall is not refused.
func (w *admissionWindow) detectSurge(now monotime.Time) {
	if now-w.peakSampledAt >= peakSamplePeriod {
		w.earlierPeakRate, w.sampledPeakRate, w.peakSampledAt = w.sampledPeakRate, w.peakRate, now
	}
	start, peakRate := w.roundStarts[w.round%roundHistoryLength], cmp.Or(w.earlierPeakRate, w.peakRate)
	servableCount := extraWindowCount + uint64(surgeFactor*peakRate*(now-start.at).Seconds())
	if w.surgeCount++; peakRate == 0 || w.sentCount-start.count <= servableCount {
		w.surgeCount = 0
	}
	if w.isSurging() && w.getBacklogTime(now) > targetQueueTime {
		w.limitedUntil = now + limitDuration
	}
}

// getBacklogTime returns how long the oldest payment would have waited if all routes were one queue, rounded down to
// a round. The best route's answers may be prompt while most payments wait on the others.
func (w *admissionWindow) getBacklogTime(now monotime.Time) (backlogTime time.Duration) {
	for age := range uint64(roundHistoryLength) {
		start := w.roundStarts[(w.round-age)%roundHistoryLength]
		if start.count <= w.passedCount {
			break
		}
		backlogTime = now - start.at - w.transitTime
	}
	return backlogTime
}

// resizeWindow measures the rate. Answers that arrive together count as one, or they would displace the whole history.
func (w *admissionWindow) resizeWindow(now monotime.Time) {
	if now-w.passed[rateAnswerCount].at >= routeProbePeriod/2 {
		copy(w.passed[:], w.passed[1:])
		w.passed[rateAnswerCount].at = now
	}
	w.passed[rateAnswerCount].count = w.passedCount
	rate := float64(w.passedCount-w.passed[0].count) / max(now-w.passed[0].at, targetQueueTime).Seconds()
	w.peakRate = max(w.peakRate*peakRateDecay, rate)
	rate = max(rate, minPeakRateShare*w.peakRate)
	unqueuedTime := w.transitTime + w.jitter.getJitterTime() + routeProbePeriod
	w.windowCount = extraWindowCount + uint64(rate*(targetQueueTime+unqueuedTime).Seconds())
}

func (w *admissionWindow) addSent(flow *routeFlow, paymentCount uint64) {
	flow.sentCount, w.sentCount = flow.sentCount+paymentCount, w.sentCount+paymentCount
}

// markPassed records that the first passedCount payments of flow are no longer in its queues.
func (w *admissionWindow) markPassed(flow *routeFlow, passedCount uint64) {
	if passedCount > flow.passedCount {
		flow.passedCount, w.passedCount = passedCount, w.passedCount+passedCount-flow.passedCount
	}
}

// observeAnswer records the answer to a probe of one of the last roundHistoryLength rounds.
func (w *admissionWindow) observeAnswer(now monotime.Time, round uint64, flow *routeFlow, queueTime time.Duration) {
	if w.markPassed(flow, flow.sentCounts[round%roundHistoryLength]); round <= w.passedRound {
		return
	}
	w.passedRound = round
	roundTrip := now - w.roundStarts[round%roundHistoryLength].at
	w.observeTransit(now, max(roundTrip-queueTime, 0))
	w.jitter.observeRound(roundTrip - w.transitTime - queueTime)
	queueTime = max(queueTime, roundTrip-w.transitTime)
	w.resizeWindow(now)

	if w.growthCount++; queueTime < w.queueTime+minGrowth {
		w.growthCount = 0
	}
	isGrowing := queueTime > targetQueueTime && w.growthCount >= growthAnswerCount
	w.queueTime = queueTime
	if queueTime = max(queueTime, w.getBacklogTime(now)); queueTime <= targetQueueTime {
		w.standingSince = 0
		return
	}
	isStandingDue := w.standingSince != 0 && now-w.standingSince >= standingDuration
	if isGrowing || isStandingDue && queueTime >= w.standingQueueTime {
		w.limitedUntil = now + limitDuration
	}
	if w.standingSince == 0 || isStandingDue {
		w.standingSince, w.standingQueueTime = now, queueTime
	}
}

// observeTransit takes the time that a probe has spent outside the queues that producers and verifiers time. Nodes that
// lack CPU time also queue in sockets and schedulers, so only the least such time is distance. It may rise once per
// transitSamplePeriod. While the window is in force, it rises only by more than the window's own queue explains.
func (w *admissionWindow) observeTransit(now monotime.Time, transitTime time.Duration) {
	if w.transitSampledAt == 0 {
		w.transitTime = transitTime
	} else {
		w.transitTime = min(w.transitTime, transitTime)
		w.recentTransitTime = min(w.recentTransitTime, transitTime)
		if now-w.transitSampledAt < transitSamplePeriod {
			return
		}
		if !w.isLimiting(now) || w.recentTransitTime > w.transitTime+targetQueueTime {
			w.transitTime = w.recentTransitTime
		}
	}
	w.recentTransitTime = transitTime
	w.transitSampledAt = now
}

func (w *admissionWindow) countInFlight() uint64 { return w.sentCount + w.unsentCount - w.passedCount }

func (w *admissionWindow) isSurging() bool { return w.surgeCount >= surgeRoundCount }

func (w *admissionWindow) isLimiting(now monotime.Time) bool { return now < w.limitedUntil }

// tryAdmit reports whether the window has room for one more payment. A lack of room keeps the window in force.
func (w *admissionWindow) tryAdmit(now monotime.Time) bool {
	if !w.isLimiting(now) || w.countInFlight() < w.windowCount {
		return true
	}
	w.limitedUntil = now + limitDuration
	return false
}
