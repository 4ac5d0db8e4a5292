package report

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// addRefusals measures single calls, which shows how a cluster treats an overload. Latency counts every refused payment as a miss.
func (r *Report) addRefusals(history *checker.History) {
	admitted, refused := newDistribution(), newDistribution()
	for index := range history.Payments {
		payment := &history.Payments[index]
		if payment.RefusalMilliseconds > 0 {
			refused.add(time.Duration(payment.RefusalMilliseconds) * time.Millisecond)
		}
		if payment.Outcome.IsConfirmed() {
			admitted.add(payment.Latency.Duration() - payment.LastSendDelay.Duration())
		}
	}
	if r.RefusalLatency = summarizeIfUsed(refused); r.RefusalLatency != nil {
		r.AdmittedLatency = summarizeIfUsed(admitted)
	}
}
