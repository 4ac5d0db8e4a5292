package gateway

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	loadSamplePeriod = 20 * time.Millisecond
	// demandSmoothingTime is the time constant of loadMeter.demand, and smoothingTime that of the other rates.
	demandSmoothingTime = 50 * time.Millisecond
	smoothingTime       = 200 * time.Millisecond
	// The earlier arrival rate is one or two earlierSamplePeriod old.
	earlierSamplePeriod = time.Second
	// In a surge, minSurgeRatio times as many payments arrive as are served, for minSurgeDuration.
	minSurgeRatio    = 1.25
	minSurgeDuration = 150 * time.Millisecond
	// A load above maxSurgeGrowth times the earlier one meets cold nodes, whose first rate is not their capacity.
	maxSurgeGrowth = 20
)

// smoothedRate is an exponential moving average of events per second.
type smoothedRate struct {
	perSecond float64
	// count is the number of events since the last sample.
	count uint64
}

func (r *smoothedRate) takeSample(elapsed, timeConstant time.Duration) {
	weight := min(elapsed.Seconds()/timeConstant.Seconds(), 1)
	r.perSecond += weight * (float64(r.count)/elapsed.Seconds() - r.perSecond)
	r.count = 0
}

// loadMeter measures the flow of one gateway's payments.
type loadMeter struct {
	// arrivals counts the new payments, service those that have left the queues on the way to the leader, and parking
	// those that the leader has then parked.
	arrivals, service, parking smoothedRate
	// demand is arrivals without their pauses. A stall of the gateway or its clients has put off postponedCount.
	demand         smoothedRate
	postponedCount float64
	// passedCount is admissionWindow.passedCount at sampledAt.
	sampledAt   monotime.Time
	passedCount uint64
	// sampledRate is the arrival rate at earlierSampledAt, and earlierRate the sample before that.
	sampledRate, earlierRate float64
	earlierSampledAt         monotime.Time
	// surgeSince is the first of the consecutive samples that show a surge, or 0.
	surgeSince monotime.Time
}

// trySample updates the rates if a sample is due, and reports whether it was.
func (m *loadMeter) trySample(now monotime.Time, passedCount uint64) bool {
	elapsed := now - m.sampledAt
	if elapsed < loadSamplePeriod {
		return false
	}
	// The count starts again with the probes.
	m.service.count = passedCount - min(m.passedCount, passedCount)
	m.sampleDemand(elapsed)
	m.arrivals.takeSample(elapsed, smoothingTime)
	m.service.takeSample(elapsed, smoothingTime)
	m.parking.takeSample(elapsed, smoothingTime)
	m.sampledAt = now
	m.passedCount = passedCount
	if now-m.earlierSampledAt >= earlierSamplePeriod {
		m.earlierRate = m.sampledRate
		m.sampledRate = m.arrivals.perSecond
		m.earlierSampledAt = now
	}
	// A stall lowers the service below the earlier load, and a burst ends sooner.
	demandRate, serviceRate := m.demand.perSecond, m.service.perSecond
	isServing := serviceRate >= m.earlierRate && m.arrivals.perSecond < maxSurgeGrowth*m.earlierRate
	switch {
	case !isServing || demandRate < minSurgeRatio*serviceRate:
		m.surgeSince = 0
	case m.surgeSince == 0:
		m.surgeSince = now
	}
	return true
}

// sampleDemand precedes the sample of the arrivals.
func (m *loadMeter) sampleDemand(elapsed time.Duration) {
	arrivedCount := float64(m.arrivals.count)
	missingCount := m.earlierRate*elapsed.Seconds() - arrivedCount
	postponedCount := min(max(m.postponedCount+missingCount, 0), m.earlierRate*maxHoldTime.Seconds())
	m.demand.count = uint64(max(arrivedCount+postponedCount-m.postponedCount, 0))
	m.postponedCount = postponedCount
	m.demand.takeSample(elapsed, demandSmoothingTime)
}

// isSurge reports whether the load has risen far above what working producers serve.
func (m *loadMeter) isSurge(now monotime.Time) bool {
	return m.surgeSince != 0 && now-m.surgeSince >= minSurgeDuration
}

// countServed returns the number of payments that are served in duration.
func (m *loadMeter) countServed(duration time.Duration) float64 {
	return m.service.perSecond * duration.Seconds()
}
