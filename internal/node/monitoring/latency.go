package monitoring

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// latencyBounds are the upper bounds of the latency buckets, in seconds. The last is the longest wait of a call.
var latencyBounds = [...]float64{0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.075, 0.1, 0.25, 0.5, 1, 1.5, 5, 30}

// LatencyCounts holds the number of calls in each latency bucket.
type LatencyCounts [len(latencyBounds)]uint64

// Add adds the counts of other.
func (c *LatencyCounts) Add(other LatencyCounts) {
	for index := range c {
		c[index] += other[index]
	}
}

// Sum returns the number of calls.
func (c *LatencyCounts) Sum() (total uint64) {
	for _, count := range c {
		total += count
	}
	return total
}

// EstimateQuantile interpolates within a bucket, as Prometheus does. It returns seconds, or 0 without calls.
func (c *LatencyCounts) EstimateQuantile(quantile float64) float64 {
	rank, lowerBound := quantile*float64(c.Sum()), 0.0
	for index, count := range c {
		if count > 0 && rank <= float64(count) {
			return lowerBound + (latencyBounds[index]-lowerBound)*rank/float64(count)
		}
		rank, lowerBound = rank-float64(count), latencyBounds[index]
	}
	return 0
}

// latencyRecorder is a histogram that also keeps the counts of each recent second.
type latencyRecorder struct {
	counts [len(latencyBounds)]atomic.Uint64
	sum    atomic.Int64
	// maximum is the greatest latency of the current second.
	maximum atomic.Int64
	// mu is never taken by observe.
	mu struct {
		sync.Mutex
		previousTotals LatencyCounts
		// seconds and maxima are newest first.
		seconds []LatencyCounts
		maxima  []float64
	}
}

// ObserveSubmission records the latency of a call that has ended with err, if it has waited for a confirmation and got one.
func (m *Monitor) ObserveSubmission(submission *chainview.Submission, now monotime.Time, err error) {
	if err == nil && submission.Goal != chainview.GoalAccepted {
		m.latencies.observe(now - submission.SubmittedAt)
	}
}

func (r *latencyRecorder) observe(latency time.Duration) {
	index, _ := slices.BinarySearch(latencyBounds[:len(latencyBounds)-1], latency.Seconds())
	for known := r.maximum.Load(); int64(latency) > known && !r.maximum.CompareAndSwap(known, int64(latency)); known = r.maximum.Load() {
	}
	r.counts[index].Add(1)
	r.sum.Add(int64(latency))
}

func (r *latencyRecorder) finishSecond() {
	r.mu.Lock()
	defer r.mu.Unlock()
	var second LatencyCounts
	for index := range second {
		second[index] = r.counts[index].Load() - r.mu.previousTotals[index]
	}
	r.mu.previousTotals.Add(second)
	r.mu.seconds = append([]LatencyCounts{second}, r.mu.seconds[:min(len(r.mu.seconds), HistorySeconds-1)]...)
	r.mu.maxima = append([]float64{time.Duration(r.maximum.Swap(0)).Seconds()}, r.mu.maxima[:len(r.mu.seconds)-1]...)
}

func (r *latencyRecorder) getRecentSeconds() (counts []LatencyCounts, maxima []float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mu.seconds, r.mu.maxima
}

var latencyDescription = prometheus.NewDesc("zanzibar_confirmation_latency_seconds",
	"Time from the submission of a payment to its confirmation, within this node, for calls that wait for one.", nil, nil)

func (r *latencyRecorder) buildMetric() prometheus.Metric {
	buckets, total := map[float64]uint64{}, uint64(0)
	for index, bound := range latencyBounds {
		total += r.counts[index].Load()
		buckets[bound] = total
	}
	return prometheus.MustNewConstHistogram(latencyDescription, total, time.Duration(r.sum.Load()).Seconds(), buckets)
}
