// Package checkqueue checks the signatures of submitted payments on worker goroutines.
package checkqueue

import (
	"context"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// batchCount is the number of payments that a worker takes at a time, from as many Submits as are queued.
	// It never waits for more, so batches fill only as the load rises.
	batchCount = ecrecover.BatchCount
	// queuedCountPerWorker is the backlog, about 1 ms of work, that justifies one more worker. Waking a locked thread
	// costs as much as several checks, and fewer workers get fuller batches.
	queuedCountPerWorker = 2 * batchCount
	// maxInlineVerifyBytes is the estimated size of a Submit of about eight transfers, which share one vector.
	maxInlineVerifyBytes = 1900
	// Gateways stop sending to an overloaded producer. These two bound the queue if one does not.
	maxVerifyDelay      = 2 * time.Second
	maxVerifyQueueBytes = 64 << 20
	// workerNiceness makes the kernel prefer every other thread. When the cores run out, it is the
	// signature checks that fall behind and shed load, and not the seals or the payments already admitted.
	workerNiceness = 10
	// workerTimeSlice bounds how long a woken thread waits for a worker's core. Linux honors it from 6.12 on.
	workerTimeSlice = 200 * time.Microsecond
)

// verifyJob is one Submit. It is delivered whole, so its payments keep their order.
type verifyJob struct {
	from           wire.Address
	submit         *wire.Submit
	queuedAt       time.Time
	byteCount      int
	nextIndex      int
	remainingCount atomic.Int64
	// errors holds the reason for each invalid payment.
	errors []error
	// isProbe is set for a route probe. submit must not be read after its delivery.
	isProbe bool
	// isTrial is set if the probe carries the work of a checkTrial, with one element of errors for each check.
	isTrial bool
	// isFinished is set, under the queue's lock, once a job of the workers holds back no route probe.
	isFinished bool
}

type Options struct {
	Genesis *chain.Genesis
	Self    wire.NodeID
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Send returns refusals.
	Send func(wire.Address, wire.Message)
	// Deliver takes the checked payments of one Submit, and reports false if it has no room for them.
	Deliver func(from wire.Address, submit *wire.Submit) bool
	// OnWorkerDelivery follows a call of deliver on a worker. It runs at the worker's priority,
	// so it must hand any work to another goroutine.
	OnWorkerDelivery func()
}

// Queue decodes submitted payments and recovers their senders on a pool of workers.
// A producer and a verifier each have one.
type Queue struct {
	Options
	checkedCount prometheus.Counter
	Trial        checkTrial
	// advancedAt is when the oldest unfinished job last made progress or became the oldest, or nil if there is none.
	// It is read without the lock, which a preempted worker may hold.
	advancedAt atomic.Pointer[time.Time]
	// wake holds one token for each worker that should look at the queue.
	wake chan struct{}
	mu   struct {
		sync.Mutex
		jobs jobQueue
		// started holds the jobs that have left jobs for the workers, in order, from the oldest unfinished one on.
		started []*verifyJob
		backlog backlogMonitor
		// activeCount is the number of workers that were woken and have not yet found the queue empty.
		activeCount int
	}
}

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

func New(options Options) *Queue {
	q := &Queue{Options: options, wake: make(chan struct{}, reserveWorkerThreads())}
	q.mu.jobs = newJobQueue(cap(q.wake))
	metrics := promauto.With(options.Registerer)
	q.checkedCount = metrics.NewCounter(prometheus.CounterOpts{Name: "zanzibar_signature_checks_total", Help: "Payments whose signature this node has checked."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "zanzibar_signature_queue_payments", Help: "Payments that wait for their signature check."}, func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return float64(q.mu.backlog.queuedCount)
	})
	return q
}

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

// Add takes a Submit. While nothing is queued, it checks a few payments of another node on the caller's
// goroutine, which saves two thread wake-ups. The caller then arranges a step.
func (q *Queue) Add(from wire.Address, submit *wire.Submit) {
	job := &verifyJob{from: from, submit: submit, queuedAt: time.Now(), byteCount: wire.EstimateBytes(submit), errors: make([]error, len(submit.Payments))}
	job.isProbe = submit.RouteProbe != nil
	job.remainingCount.Store(int64(len(submit.Payments)))
	// A producer or a verifier has checked the signatures of forwarded and of abandoned payments, so the rest is little work and must not be thrown away.
	if from.Lane == wire.LanePeer || from.Node.Role == wire.RoleVerifier ||
		from.Node.Role == wire.RoleProducer && submit.RouteProbe == nil && !slices.ContainsFunc(submit.Payments, lacksSender) {
		q.verifyInline(job)
		return
	}
	q.mu.Lock()
	isIdle := q.mu.jobs.isEmpty()
	// A route probe always waits for a worker, so that it shows whether the workers get CPU time.
	if isIdle && submit.RouteProbe == nil && job.byteCount <= maxInlineVerifyBytes && from.Node != q.Self &&
		!q.mu.backlog.isRecentlyOverloaded(job.queuedAt) {
		q.mu.Unlock()
		q.verifyInline(job)
		return
	}
	if job.isProbe && len(job.errors) == 0 && isIdle && q.Trial.tryStart(job.queuedAt) {
		job.isTrial, job.errors = true, make([]error, trialCheckCount)
		job.remainingCount.Store(trialCheckCount)
	}
	q.mu.backlog.add(job.queuedAt, len(job.errors))
	q.mu.jobs.add(job)
	// The workers may be starved, so the refusals are sent from here.
	shed := q.mu.jobs.removeStale(job.queuedAt)
	for _, stale := range shed {
		q.mu.backlog.queuedCount -= len(stale.errors)
	}
	if q.mu.jobs.isEmpty() && len(q.mu.started) == 0 {
		q.advancedAt.Store(nil)
	} else {
		q.advancedAt.CompareAndSwap(nil, &job.queuedAt)
	}
	wakeCount := max(min(q.mu.backlog.queuedCount/queuedCountPerWorker+1, cap(q.wake))-q.mu.activeCount, 0)
	q.mu.activeCount += wakeCount
	q.mu.Unlock()
	for range wakeCount {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	for _, stale := range shed {
		q.refuseOverload(stale, stale.submit.Payments)
	}
}

func lacksSender(submission wire.Submission) bool { return submission.Sender == common.Address{} }

// IsOverloaded reports whether the queue stands, and the payments of source wait in it for more than overloadDelay.
func (q *Queue) IsOverloaded(now time.Time, source wire.NodeID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.mu.backlog.isOverloaded(now) && q.mu.jobs.countAhead(source) > q.mu.backlog.capacity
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
	count := 0
	for job.isFinished = true; count < len(q.mu.started) && q.mu.started[count].isFinished; count++ {
		if finished := q.mu.started[count]; finished.isProbe {
			probes = append(probes, finished)
		}
	}
	if q.mu.started = slices.Delete(q.mu.started, 0, count); len(q.mu.started) == 0 && q.mu.jobs.isEmpty() {
		q.advancedAt.Store(nil)
	}
	return probes
}

// GetStallDuration returns for how long the oldest unfinished job has made no progress.
// A long queue does not raise it; workers without CPU time do.
func (q *Queue) GetStallDuration(now time.Time) time.Duration {
	if advancedAt := q.advancedAt.Load(); advancedAt != nil {
		return now.Sub(*advancedAt)
	}
	return 0
}

// verifyInline checks and delivers a whole job on the caller's goroutine.
func (q *Queue) verifyInline(job *verifyJob) {
	q.checkChunks([]chunk{{job: job, end: len(job.errors)}})
	q.deliverJob(job)
}

// deliverJob passes on the valid payments of a checked job, and refuses the others.
func (q *Queue) deliverJob(job *verifyJob) {
	if probe := job.submit.RouteProbe; probe != nil {
		probe.QueueTime += monotime.ToMicroseconds(time.Since(job.queuedAt))
	}
	var refusals []wire.Refusal
	valid := job.submit.Payments[:0]
	for index, submission := range job.submit.Payments {
		if err := job.errors[index]; err != nil {
			refusals = append(refusals, wire.Refusal{Hash: chain.ComputeKeccak(submission.Raw), AttemptID: submission.AttemptID, Code: wire.RefusalInvalid, Message: err.Error()})
		} else {
			valid = append(valid, submission)
		}
	}
	q.sendRefusals(job, refusals)
	if job.submit.Payments = valid; (len(valid) > 0 || job.submit.RouteProbe != nil) && !q.Deliver(job.from, job.submit) {
		q.refuseOverload(job, valid)
	}
}

func (q *Queue) refuseOverload(job *verifyJob, submissions []wire.Submission) {
	refusals := make([]wire.Refusal, len(submissions))
	for index := range submissions {
		submission := &submissions[index]
		refusals[index] = wire.Refusal{Hash: chain.ComputeKeccak(submission.Raw), AttemptID: submission.AttemptID, Code: wire.RefusalUnavailable, Message: "the producers are overloaded"}
	}
	q.sendRefusals(job, refusals)
}

func (q *Queue) sendRefusals(job *verifyJob, refusals []wire.Refusal) {
	if len(refusals) > 0 {
		q.Send(job.from, &wire.Refusals{Origin: job.submit.Origin, Refusals: refusals})
	}
}
