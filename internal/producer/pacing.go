package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
)

// A batch costs the cluster about as much CPU time as a hundred payments do, whatever its size. So the
// leader spaces its batches, further as the rate rises and further still when the log's nodes fall behind.
// A payment that arrives at an idle leader waits for nothing. journal/batch-pacing.md has the measurements.
const (
	minBatchSpacing = time.Millisecond
	maxBatchSpacing = 25 * time.Millisecond
	// spacingPerPaymentRate is the spacing for each payment per second, up to maxRateSpacing.
	spacingPerPaymentRate = 1400 * time.Nanosecond
	maxRateSpacing        = 4 * time.Millisecond
)

// getBatchSpacing returns the least time between two batches.
func (m *Machine) getBatchSpacing(now monotime.Time) time.Duration {
	// A late log reports no queueing delay, and more batches would keep it late. Large payments have their own pace.
	if m.log.IsLate(now) && !m.sequencer.HasLargeRequests() {
		return maxBatchSpacing
	}
	paymentRate := float64(max(m.tree.Final().Count, m.rotation.Head().Count)) / m.genesis.Interval().Seconds()
	rateSpacing := min(time.Duration(paymentRate)*spacingPerPaymentRate, maxRateSpacing)
	return min(max(minBatchSpacing, rateSpacing, m.log.GetQueueingDelay(now)), maxBatchSpacing)
}

// getBatchTime returns the earliest time of the next batch. A seal does not wait for it.
func (m *Machine) getBatchTime(now monotime.Time) monotime.Time {
	return m.cutAt + m.getBatchSpacing(now)
}

// isBatchDue reports whether the leader may cut a batch, which waits for the previous write. A full batch waits for nothing else.
func (m *Machine) isBatchDue(now monotime.Time) bool {
	return !m.storage.queue.IsWriting() && (now >= m.getBatchTime(now) || m.sequencer.CountQueued() >= sequencer.MaxBatchRequestCount)
}
