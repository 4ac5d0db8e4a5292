package scenario

import (
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// findOverload returns the scheduled time of the first payment that failed, and the last send of a payment
// that failed or was held behind one. Both are 0 if none failed.
func findOverload(payments []checker.Payment) (start, end time.Duration) {
	for index := range payments {
		if payment := &payments[index]; payment.Flags&(checker.FlagFailed|checker.FlagHeld) != 0 {
			if end == 0 {
				start = payment.ScheduledAt
			}
			end = max(end, payment.ScheduledAt+payment.LastSendDelay.Duration())
		}
	}
	return start, end
}

func countScheduledUntil(payments []checker.Payment, limit time.Duration) int {
	return sort.Search(len(payments), func(index int) bool { return payments[index].ScheduledAt > limit })
}

// measureOverloadGoodput returns the confirmations per second of the overload over the payments of the first second, or 0 without an overload.
func measureOverloadGoodput(payments []checker.Payment) float64 {
	start, end := findOverload(payments)
	if end == start {
		return 0
	}
	confirmedCount := 0
	for index := range payments {
		if payment := &payments[index]; payment.Outcome.IsConfirmed() && payment.AnsweredAt() >= start && payment.AnsweredAt() < end {
			confirmedCount++
		}
	}
	return float64(confirmedCount) / (end - start).Seconds() / float64(max(countScheduledUntil(payments, time.Second), 1))
}

// measureOverloadRecovery returns the time from the end of the overload to the end of the last second with a p99 above
// report.LatencyTarget. It is a miss if there was no overload, or if the load did not end with a normal second.
func measureOverloadRecovery(payments []checker.Payment) report.Milliseconds {
	_, end := findOverload(payments)
	if end == 0 {
		return report.Miss
	}
	recovery, remaining := report.Miss, payments[countScheduledUntil(payments, end):]
	for elapsed := time.Duration(0); len(remaining) > 0; elapsed += time.Second {
		count := countScheduledUntil(remaining, end+elapsed+time.Second)
		if report.MeasureLatency(remaining[:count], func(*checker.Payment) bool { return true }).P99 > report.ToMilliseconds(report.LatencyTarget) {
			recovery = report.Miss
		} else {
			recovery = min(recovery, report.ToMilliseconds(elapsed))
		}
		remaining = remaining[count:]
	}
	return recovery
}
