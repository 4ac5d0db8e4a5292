// Package heap keeps garbage collections and page faults away from a node's latency. See journal/heap.md.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectionPeriod is the time between garbage collections that the heap's headroom aims for.
	collectionPeriod = 8 * time.Second
	minHeadroomBytes = 32 << 20
	maxHeadroomBytes = 768 << 20
	// maxHeadroomPerScannedByte keeps a heap of large buffers, which is cheap to collect, from growing.
	maxHeadroomPerScannedByte = 2
	headroomPeriod            = 500 * time.Millisecond
	minHeadroomPercent        = 10
	// The runtime's least heap goal is minLiveBytes times the percentage, which a smaller live heap must not inflate.
	minLiveBytes = 4 << 20
)

// PaceCollector sizes the heap's headroom by the allocation rate until ctx ends, unless GOGC is set.
//
// The accounts live outside the Go heap, so the live heap is small, and the default headroom of 100% of
// it would start several collections a second under load. Each shows in the tail latency.
//
// peakBytes is mapped anyway, so no collection starts before the heap has nearly that size.
func PaceCollector(ctx context.Context, peakBytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"},
		{Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	ticker := time.NewTicker(headroomPeriod)
	defer ticker.Stop()
	metrics.Read(samples)
	var headroom, percent uint64
	for allocated := samples[0].Value.Uint64(); ; allocated = samples[0].Value.Uint64() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		latest := (samples[0].Value.Uint64() - allocated) * uint64(collectionPeriod/headroomPeriod)
		// Averaging keeps one burst, such as a snapshot, from growing the heap.
		headroom = (7*headroom + latest) / 8
		liveBytes, rootBytes := samples[1].Value.Uint64(), samples[3].Value.Uint64()+samples[4].Value.Uint64()
		expected := max(computeHeadroomPercent(headroom, liveBytes, samples[2].Value.Uint64()),
			computePeakPercent(peakBytes, liveBytes, rootBytes))
		// Setting the percentage stops the world, so small changes are skipped.
		if 3*expected > 4*percent || 4*expected < 3*percent {
			percent = expected
			debug.SetGCPercent(int(percent))
		}
	}
}

// computeHeadroomPercent returns the collector's percentage for a process that allocates periodBytes per collectionPeriod.
// Caches without pointers add no headroom unless the allocation rate needs it.
func computeHeadroomPercent(periodBytes, liveBytes, scannedBytes uint64) uint64 {
	liveBytes = max(liveBytes, minLiveBytes)
	limit := max(min(maxHeadroomPerScannedByte*scannedBytes, maxHeadroomBytes), liveBytes/2)
	return max(100*max(min(periodBytes, limit), scannedBytes/2, minHeadroomBytes)/liveBytes, minHeadroomPercent)
}

// computePeakPercent returns the percentage that gives a heap goal of 7/8 of peakBytes, or 0 if liveBytes exceeds that.
// The rest covers fragmentation, and the changes that PaceCollector skips. The runtime applies the percentage to
// rootBytes, the stacks and globals, too.
func computePeakPercent(peakBytes, liveBytes, rootBytes uint64) uint64 {
	goalBytes := peakBytes - peakBytes/8
	return 100 * (goalBytes - min(goalBytes, liveBytes)) / max(liveBytes+rootBytes, minLiveBytes)
}
