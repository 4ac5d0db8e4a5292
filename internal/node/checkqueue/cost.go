package checkqueue

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// costSampleCount is the number of checks in one sample of their cost.
	costSampleCount = 8192
	// costSmoothing is the inverse of the weight of a new sample.
	costSmoothing = 4
	// coresPerCheckingCore leaves two thirds of a leader's cores for its other work and for bursts.
	coresPerCheckingCore = 3
)

// costMeter measures the elapsed time of a check, which covers the CPU, the build, the kinds of signature and waits
// for a core. It has no lock, which a preempted worker could hold. A race moves a batch's time to the next sample.
type costMeter struct {
	sampleCount, sampleNanoseconds atomic.Int64
	// checkNanoseconds is 0 until the first sample is complete.
	checkNanoseconds atomic.Int64
}

func (m *costMeter) recordChecks(checkCount int, duration time.Duration) {
	if checkCount == 0 {
		return
	}
	m.sampleNanoseconds.Add(duration.Nanoseconds())
	total := m.sampleCount.Add(int64(checkCount))
	if total < costSampleCount || !m.sampleCount.CompareAndSwap(total, 0) {
		return
	}
	cost := m.sampleNanoseconds.Swap(0) / total
	if previous := m.checkNanoseconds.Load(); previous != 0 {
		cost = previous + (cost-previous)/costSmoothing
	}
	m.checkNanoseconds.Store(cost)
}

// computeRate returns the checks per second that a leader with coreCount cores can afford, or 0 if that is unknown.
func (m *costMeter) computeRate(coreCount int) uint32 {
	cost := m.checkNanoseconds.Load()
	if cost == 0 {
		return 0
	}
	return uint32(min(int64(coreCount)*time.Second.Nanoseconds()/coresPerCheckingCore/cost, math.MaxUint32))
}
