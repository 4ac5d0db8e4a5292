// Package checkqueue checks the signatures of submitted payments on worker goroutines.
package checkqueue

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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
	cost         costMeter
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

func New(options Options) *Queue {
	q := &Queue{Options: options, wake: make(chan struct{}, reserveWorkerThreads())}
	q.mu.jobs = newJobQueue(cap(q.wake))
	metrics := promauto.With(options.Registerer)
	q.checkedCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "zanzibar_signature_checks_total", Help: "Payments whose signature this node has checked.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zanzibar_signature_queue_payments", Help: "Payments that wait for their signature check.",
	}, func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return float64(q.mu.backlog.queuedCount)
	})
	return q
}

// Add takes a Submit. While nothing is queued, it checks a few payments of another node on the caller's
// goroutine, which saves two thread wake-ups. The caller then arranges a step.
func (q *Queue) Add(from wire.Address, submit *wire.Submit) {
	job := &verifyJob{
		from: from, submit: submit, queuedAt: time.Now(), byteCount: wire.EstimateBytes(submit),
		errors: make([]error, len(submit.Payments)), isProbe: submit.RouteProbe != nil,
	}
	job.remainingCount.Store(int64(len(submit.Payments)))
	if job.isChecked() {
		q.verifyInline(job)
		return
	}
	q.mu.Lock()
	if q.canVerifyInline(job) {
		q.mu.Unlock()
		q.verifyInline(job)
		return
	}
	staleJobs := q.enqueueJob(job)
	wakeCount := q.activateWorkers()
	q.mu.Unlock()
	for range wakeCount {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
	// The workers may be starved, so the refusals are sent from here.
	for _, stale := range staleJobs {
		q.refuseOverload(stale, stale.submit.Payments)
	}
}

// isChecked reports whether a producer or a verifier has checked the signatures, as for forwarded and for abandoned
// payments. The rest is little work, and must not be thrown away.
func (j *verifyJob) isChecked() bool {
	if j.from.Lane == wire.LanePeer || j.from.Node.Role == wire.RoleVerifier {
		return true
	}
	return j.from.Node.Role == wire.RoleProducer && !j.isProbe && !slices.ContainsFunc(j.submit.Payments, lacksSender)
}

// canVerifyInline needs the lock. A route probe always waits for a worker, so that it shows whether the workers get
// CPU time.
func (q *Queue) canVerifyInline(job *verifyJob) bool {
	isSmall := !job.isProbe && job.byteCount <= maxInlineVerifyBytes
	isIdle := q.mu.jobs.isEmpty() && !q.mu.backlog.isRecentlyOverloaded(job.queuedAt)
	return isSmall && isIdle && job.from.Node != q.Self
}

// enqueueJob needs the lock. It returns the jobs that it has removed to keep the queue within its bounds.
func (q *Queue) enqueueJob(job *verifyJob) []*verifyJob {
	if job.isProbe && len(job.errors) == 0 && q.mu.jobs.isEmpty() && q.Trial.tryStart(job.queuedAt) {
		job.isTrial = true
		job.errors = make([]error, trialCheckCount)
		job.remainingCount.Store(trialCheckCount)
	}
	q.mu.backlog.add(job.queuedAt, len(job.errors))
	q.mu.jobs.add(job)
	staleJobs := q.mu.jobs.removeStale(job.queuedAt)
	for _, stale := range staleJobs {
		q.mu.backlog.queuedCount -= len(stale.errors)
	}
	if q.mu.jobs.isEmpty() && len(q.mu.started) == 0 {
		q.advancedAt.Store(nil)
	} else {
		q.advancedAt.CompareAndSwap(nil, &job.queuedAt)
	}
	return staleJobs
}

// activateWorkers needs the lock. It returns the number of workers that the caller must wake.
func (q *Queue) activateWorkers() int {
	neededCount := min(q.mu.backlog.queuedCount/queuedCountPerWorker+1, cap(q.wake))
	wakeCount := max(neededCount-q.mu.activeCount, 0)
	q.mu.activeCount += wakeCount
	return wakeCount
}

func lacksSender(submission wire.Submission) bool { return submission.Sender == common.Address{} }

// IsOverloaded reports whether the queue stands, and the payments of source wait in it for more than overloadDelay.
func (q *Queue) IsOverloaded(now time.Time, source wire.NodeID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.mu.backlog.isOverloaded(now) && q.mu.jobs.countAhead(source) > q.mu.backlog.capacity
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
