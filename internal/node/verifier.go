package node

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// verifyChunkCount is the number of payments that one worker takes at a time.
	verifyChunkCount = 16
	// maxInlineVerifyBytes is the estimated size of a Submit of about four transfers.
	maxInlineVerifyBytes = 1200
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
}

// verifier decodes submitted payments and recovers their senders, outside the steps of the event loop.
type verifier struct {
	genesis *chain.Genesis
	self    wire.NodeID
	send    func(wire.Address, wire.Message)
	// output takes the checked payments to loop.
	output *mailbox[envelope]
	loop   *eventLoop
	// wake holds one token for each worker that should look at the queue.
	wake chan struct{}
	mu   struct {
		sync.Mutex
		jobs      []*verifyJob
		byteCount int
		backlog   backlogMonitor
	}
}

// reserveWorkerThreads returns the number of workers, and raises GOMAXPROCS by it. Busy workers would
// otherwise keep other goroutines waiting inside the Go scheduler, which knows no priorities.
var reserveWorkerThreads = sync.OnceValue(func() int {
	coreCount := runtime.GOMAXPROCS(0)
	workerCount := max(1, coreCount-1)
	runtime.GOMAXPROCS(coreCount + workerCount)
	return workerCount
})

func newVerifier(genesis *chain.Genesis, self wire.NodeID, send func(wire.Address, wire.Message), output *mailbox[envelope]) *verifier {
	return &verifier{genesis: genesis, self: self, send: send, output: output, loop: output.loop, wake: make(chan struct{}, reserveWorkerThreads())}
}

// run runs the workers until ctx ends.
func (v *verifier) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range cap(v.wake) {
		workers.Go(func() {
			// The thread stays locked, so it ends with the goroutine and nothing else inherits its priority.
			runtime.LockOSThread()
			lowerWorkerPriority()
			for {
				select {
				case <-ctx.Done():
					return
				case <-v.wake:
					for v.workOnce() {
					}
				}
			}
		})
	}
	workers.Wait()
}

// add takes a Submit. While nothing is queued, it checks a few payments of another node on the caller's
// goroutine, which saves two thread wake-ups. The caller then arranges a step.
func (v *verifier) add(from wire.Address, submit *wire.Submit) {
	job := &verifyJob{from: from, submit: submit, queuedAt: time.Now(), byteCount: wire.EstimateBytes(submit), errors: make([]error, len(submit.Payments))}
	job.remainingCount.Store(int64(len(submit.Payments)))
	// A producer has checked the signatures of forwarded and of abandoned payments, so the rest is little work and must not be thrown away.
	if from.Lane == wire.LanePeer || from.Node.Role == wire.RoleProducer && !slices.ContainsFunc(submit.Payments, lacksSender) {
		v.verifyChunk(job, 0, len(submit.Payments))
		return
	}
	v.mu.Lock()
	isIdle := len(v.mu.jobs) == 0
	if isIdle && job.byteCount <= maxInlineVerifyBytes && from.Node != v.self && !v.mu.backlog.isRecentlyOverloaded(job.queuedAt) {
		v.mu.Unlock()
		v.verifyChunk(job, 0, len(submit.Payments))
		return
	}
	v.mu.backlog.add(job.queuedAt, len(job.errors))
	v.mu.jobs, v.mu.byteCount = append(v.mu.jobs, job), v.mu.byteCount+job.byteCount
	// The workers may be starved, so the refusals are sent from here.
	shed := v.shedLocked(job.queuedAt)
	v.mu.Unlock()
	for range len(job.errors)/verifyChunkCount + 1 {
		select {
		case v.wake <- struct{}{}:
		default:
		}
	}
	for _, stale := range shed {
		v.refuseOverload(stale, stale.submit.Payments)
	}
}

func lacksSender(submission wire.Submission) bool { return submission.Sender == common.Address{} }

// shedLocked removes and returns the queued jobs that have waited too long. It spares a job that has been started.
func (v *verifier) shedLocked(now time.Time) (shed []*verifyJob) {
	first := min(v.mu.jobs[0].nextIndex, 1)
	end := first
	for ; end < len(v.mu.jobs) && (v.mu.byteCount > maxVerifyQueueBytes || now.Sub(v.mu.jobs[end].queuedAt) > maxVerifyDelay); end++ {
		v.mu.backlog.queuedCount -= len(v.mu.jobs[end].errors)
		shed, v.mu.byteCount = append(shed, v.mu.jobs[end]), v.mu.byteCount-v.mu.jobs[end].byteCount
	}
	v.mu.jobs = slices.Delete(v.mu.jobs, first, end)
	return shed
}

func (v *verifier) isOverloaded(now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.mu.backlog.isOverloaded(now)
}

// workOnce checks one chunk, and reports whether there was one.
func (v *verifier) workOnce() bool {
	v.mu.Lock()
	if len(v.mu.jobs) == 0 {
		v.mu.Unlock()
		return false
	}
	job := v.mu.jobs[0]
	start := job.nextIndex
	end := min(start+verifyChunkCount, len(job.errors))
	v.mu.backlog.serve(end - start)
	if job.nextIndex = end; end == len(job.errors) {
		v.mu.jobs[0], v.mu.jobs, v.mu.byteCount = nil, v.mu.jobs[1:], v.mu.byteCount-job.byteCount
	}
	v.mu.Unlock()
	if v.verifyChunk(job, start, end) {
		// A step must not run at this thread's priority.
		v.loop.notify()
	}
	return true
}

// verifyChunk checks some payments of job. If they were its last, it delivers the job and reports true.
func (v *verifier) verifyChunk(job *verifyJob, start, end int) bool {
	for index := start; index < end; index++ {
		job.errors[index] = v.verify(job.from, &job.submit.Payments[index])
	}
	if job.remainingCount.Add(int64(start-end)) != 0 {
		return false
	}
	var refusals []wire.Refusal
	valid := job.submit.Payments[:0]
	for index, submission := range job.submit.Payments {
		if err := job.errors[index]; err != nil {
			refusals = append(refusals, wire.Refusal{Hash: chain.ComputeKeccak(submission.Raw), Code: wire.RefusalInvalid, Message: err.Error()})
		} else {
			valid = append(valid, submission)
		}
	}
	v.sendRefusals(job, refusals)
	if job.submit.Payments = valid; len(valid) > 0 && !v.output.tryPut(envelope{job.from, job.submit}, job.byteCount) {
		v.refuseOverload(job, valid)
	}
	return true
}

func (v *verifier) verify(from wire.Address, submission *wire.Submission) error {
	payment, err := chain.ParsePayment(v.genesis, submission.Raw)
	if err != nil {
		return err
	}
	// Only a producer's word counts for the sender, or a gateway could spend anybody's money.
	if payment.Sender = submission.Sender; from.Node.Role != wire.RoleProducer || payment.Sender == (common.Address{}) {
		err = payment.RecoverSender(v.genesis.ChainID)
	}
	submission.Payment, submission.Sender = payment, payment.Sender
	return err
}

func (v *verifier) refuseOverload(job *verifyJob, submissions []wire.Submission) {
	refusals := make([]wire.Refusal, len(submissions))
	for index := range submissions {
		refusals[index] = wire.Refusal{Hash: chain.ComputeKeccak(submissions[index].Raw), Code: wire.RefusalUnavailable, Message: "the producers are overloaded"}
	}
	v.sendRefusals(job, refusals)
}

func (v *verifier) sendRefusals(job *verifyJob, refusals []wire.Refusal) {
	if len(refusals) > 0 {
		v.send(job.from, &wire.Refusals{Origin: job.submit.Origin, Refusals: refusals})
	}
}
