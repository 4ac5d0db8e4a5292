package checkqueue

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
)

// reserveWorkerThreads returns the number of workers, and raises GOMAXPROCS by it. Busy workers would
// otherwise keep other goroutines waiting inside the Go scheduler, which knows no priorities.
var reserveWorkerThreads = sync.OnceValue(func() int {
	coreCount := runtime.GOMAXPROCS(0)
	workerCount := max(1, coreCount-1)
	// Under a cgroup quota, more threads than the quota would get the whole process throttled, seals included.
	if os.Getenv("GOMAXPROCS") != "" || coreCount == runtime.NumCPU() {
		runtime.GOMAXPROCS(coreCount + workerCount)
	}
	return workerCount
})

// Run runs the workers until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	ecrecover.Prepare()
	var workers sync.WaitGroup
	for range cap(q.wake) {
		workers.Go(func() {
			// The thread stays locked, so it ends with the goroutine and nothing else inherits its priority.
			runtime.LockOSThread()
			lowerWorkerPriority()
			for {
				select {
				case <-ctx.Done():
					return
				case <-q.wake:
					for q.workOnce() {
					}
				}
			}
		})
	}
	workers.Wait()
}

// workOnce checks one batch, and reports whether there was one.
func (q *Queue) workOnce() bool {
	batch := q.takeBatch(make([]chunk, 0, batchCount))
	if len(batch) > 0 {
		q.finishBatch(batch)
	}
	return len(batch) > 0
}

// takeBatch appends the next chunks for a worker to the empty batch. If there are none, the worker must go idle.
func (q *Queue) takeBatch(batch []chunk) []chunk {
	q.mu.Lock()
	defer q.mu.Unlock()
	for freeCount := batchCount; freeCount > 0 && len(batch) < batchCount && !q.mu.jobs.isEmpty(); {
		next := q.mu.jobs.takeChunk(freeCount)
		freeCount -= next.countPayments()
		q.mu.backlog.serve(next.countPayments())
		if next.end == len(next.job.errors) {
			q.mu.started = append(q.mu.started, next.job)
		}
		batch = append(batch, next)
	}
	if len(batch) == 0 {
		q.mu.activeCount--
	}
	return batch
}

// finishBatch checks a result of takeBatch. It delivers a route probe only after all earlier jobs: a probe that
// overtook the batch of a preempted worker would report progress on a route whose payments wait.
func (q *Queue) finishBatch(batch []chunk) {
	q.checkChunks(batch)
	hasFinishedJob := false
	for _, checked := range batch {
		isLast := checked.job.remainingCount.Add(-int64(checked.countPayments())) == 0
		if isLast && !checked.job.isProbe {
			q.deliverJob(checked.job)
		}
		for _, probe := range q.recordProgress(checked.job, isLast) {
			q.deliverJob(probe)
		}
		hasFinishedJob = hasFinishedJob || isLast
	}
	if hasFinishedJob {
		q.OnWorkerDelivery()
	}
}

// recordProgress follows each chunk of job. It returns the route probes that no earlier job holds back any more.
func (q *Queue) recordProgress(job *verifyJob, isLast bool) (probes []*verifyJob) {
	q.mu.Lock()
	defer q.mu.Unlock()
	// A job that is not in started is at the head of jobs, unless another worker has finished it since.
	if !job.isFinished && (len(q.mu.started) == 0 || q.mu.started[0] == job) {
		q.advancedAt.Store(new(time.Now()))
	}
	if !isLast {
		return nil
	}
	job.isFinished = true
	count := 0
	for ; count < len(q.mu.started) && q.mu.started[count].isFinished; count++ {
		if finished := q.mu.started[count]; finished.isProbe {
			probes = append(probes, finished)
		}
	}
	q.mu.started = slices.Delete(q.mu.started, 0, count)
	if len(q.mu.started) == 0 && q.mu.jobs.isEmpty() {
		q.advancedAt.Store(nil)
	}
	return probes
}
