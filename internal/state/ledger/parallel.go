package ledger

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxWorkerCount bounds the goroutines of one load, clone or replay.
const maxWorkerCount = 16

func getWorkerCount() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// runInParallel calls run for each range of up to rangeLength indexes below length, and returns when all calls have.
// A single range runs on the caller's goroutine.
func runInParallel(length, rangeLength int, run func(first, end int)) {
	var next atomic.Int64
	work := func() {
		for {
			first := int(next.Add(int64(rangeLength))) - rangeLength
			if first >= length {
				return
			}
			run(first, min(first+rangeLength, length))
		}
	}
	var workers sync.WaitGroup
	for range min(getWorkerCount()-1, (length-1)/rangeLength) {
		workers.Go(work)
	}
	work()
	workers.Wait()
}
