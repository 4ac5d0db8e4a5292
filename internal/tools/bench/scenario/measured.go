package scenario

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// isBetween reports whether payment was scheduled between the first and the last of measured, which is not empty.
func isBetween(payment *checker.Payment, measured []checker.Fault) bool {
	return payment.ScheduledAt >= measured[0].InForceAt && payment.ScheduledAt < measured[len(measured)-1].InForceAt
}

func measureP99Between(history *checker.History, measured []checker.Fault) report.Milliseconds {
	if len(measured) < 2 {
		return report.Miss
	}
	return report.MeasureLatency(history.Payments, func(payment *checker.Payment) bool {
		return isBetween(payment, measured)
	}).P99
}

func measureUnaffectedP99Between(history *checker.History, measured []checker.Fault) report.Milliseconds {
	if len(measured) < 2 {
		return report.Miss
	}
	isFaulty := listFaultyNodes(history)
	return report.MeasureLatency(history.Payments, func(payment *checker.Payment) bool {
		return !isFaulty[payment.PlannedNode] && isBetween(payment, measured)
	}).P99
}

func measurePreconfirmedShare(history *checker.History, measured []checker.Fault) float64 {
	paymentCount, preconfirmedCount := 0, 0
	for index := range history.Payments {
		payment := &history.Payments[index]
		if len(measured) < 2 || !isBetween(payment, measured) {
			continue
		}
		paymentCount++
		if payment.Outcome == checker.OutcomePreconfirmed {
			preconfirmedCount++
		}
	}
	return float64(preconfirmedCount) / float64(max(paymentCount, 1))
}

func measureWorstFaultSecond(history *checker.History) (worst report.Milliseconds) {
	for _, fault := range history.Faults {
		worst = max(worst, report.MeasureLatency(history.Payments, func(payment *checker.Payment) bool {
			return payment.ScheduledAt >= fault.BeganAt && payment.ScheduledAt < fault.BeganAt+time.Second
		}).P99)
	}
	return worst
}
