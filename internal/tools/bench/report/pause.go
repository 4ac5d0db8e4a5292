package report

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// MeasureLongestPause returns the longest time of the load in which no payment was preconfirmed.
func MeasureLongestPause(history *checker.History) Milliseconds {
	times := []time.Duration{history.Duration}
	for index := range history.Payments {
		payment := &history.Payments[index]
		if payment.Outcome == checker.OutcomePreconfirmed && payment.AnsweredAt() < history.Duration {
			times = append(times, payment.AnsweredAt())
		}
	}
	slices.Sort(times)
	var previous, longest time.Duration
	for _, answeredAt := range times {
		longest = max(longest, answeredAt-previous)
		previous = answeredAt
	}
	return ToMilliseconds(longest)
}
