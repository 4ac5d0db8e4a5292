package checkqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runQueue serves 100 items per millisecond for 10 s. Arrivals are refused while the last report, of every 50 ms, is an overload.
func runQueue(getArrivalCount func(millisecond int) int) (servedCount, refusedCount, lateQueuedCount int) {
	var monitor backlogMonitor
	isReported, start := false, time.Now()
	for millisecond := range 10_000 {
		now := start.Add(time.Duration(millisecond) * time.Millisecond)
		if isOverloaded := monitor.isOverloaded(now); millisecond%50 == 0 {
			isReported = isOverloaded
		}
		if isReported {
			refusedCount += getArrivalCount(millisecond)
		} else {
			monitor.add(now, getArrivalCount(millisecond))
		}
		count := min(monitor.queuedCount, 100)
		monitor.serve(count)
		if servedCount += count; millisecond > 3000 {
			lateQueuedCount = max(lateQueuedCount, monitor.queuedCount)
		}
	}
	return servedCount, refusedCount, lateQueuedCount
}

func TestBurstsAreNotRefused(t *testing.T) {
	servedCount, refusedCount, _ := runQueue(func(millisecond int) int {
		if millisecond%1000 == 0 {
			return 90_000
		}
		return 0
	})
	require.Equal(t, 900_000, servedCount)
	require.Zero(t, refusedCount)
}

func TestOverloadKeepsTheQueueShortAndTheWorkersBusy(t *testing.T) {
	servedCount, refusedCount, queuedCount := runQueue(func(int) int { return 200 })
	require.Equal(t, 1_000_000, servedCount)
	require.Greater(t, refusedCount, 950_000)
	require.Less(t, queuedCount, 15_000)
}
