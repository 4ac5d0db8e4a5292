package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// reportedSmoothingTime is the time constant of the mean of the reported queue times.
	reportedSmoothingTime = 30 * time.Millisecond
	// idleAnswerWeight is that of an answer on a route without payments, against 1 for each payment.
	idleAnswerWeight = 0.01
	// untimedRoundCount rounds tell a standing queue from jitter, of which at most maxJitterTime counts.
	untimedRoundCount = 24
	maxJitterTime     = 150 * time.Millisecond
)

// queueMeter separates the wait that refusals can shorten from the jitter that they cannot.
//
// A probe reports its wait in the queues of the producers and verifiers. The rest of its round trip, beyond the distance,
// is untimed: waits in sockets and schedulers, and pauses of this gateway. A standing queue delays every probe, so only
// the least recent untimed wait is a queue. All gateways then measure about the same queue time.
type queueMeter struct {
	// reportedSum over reportedWeight is the mean of the reported times by payment, as of reportedAt.
	reportedSum, reportedWeight float64
	reportedAt                  monotime.Time
	// untimed is a ring of the untimed waits of recent rounds. It has taken roundCount.
	untimed    [untimedRoundCount]time.Duration
	roundCount uint64
}

// observeReport takes the answer of any route, which shows that paymentCount payments have left its queues.
func (m *queueMeter) observeReport(now monotime.Time, reportedTime time.Duration, paymentCount uint64) {
	decay := math.Exp(-(now - m.reportedAt).Seconds() / reportedSmoothingTime.Seconds())
	weight := float64(paymentCount) + idleAnswerWeight
	m.reportedSum = m.reportedSum*decay + weight*float64(reportedTime)
	m.reportedWeight = m.reportedWeight*decay + weight
	m.reportedAt = now
}

// observeRound takes the first answer of a round.
func (m *queueMeter) observeRound(untimedTime time.Duration) {
	m.untimed[m.roundCount%untimedRoundCount] = max(untimedTime, 0)
	m.roundCount++
}

func (m *queueMeter) getQueueTime() time.Duration {
	return time.Duration(m.reportedSum/max(m.reportedWeight, idleAnswerWeight)) + slices.Min(m.untimed[:])
}

func (m *queueMeter) getJitterTime() time.Duration {
	return min(slices.Max(m.untimed[:])-slices.Min(m.untimed[:]), maxJitterTime)
}
