package node

import (
	"runtime"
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
	// maxVerifyDelay is the wait of the oldest queued chunk at which new payments are refused, before any
	// work is spent on them. Bounding the delay rather than the length suits any number of free cores.
	maxVerifyDelay = 30 * time.Millisecond
	// maxVerifyQueueBytes bounds what can arrive within that delay.
	maxVerifyQueueBytes = 64 << 20
	// reservedCoreCount is the number of cores that signature checks leave to the event loops.
	reservedCoreCount = 2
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

// verifier decodes submitted payments and recovers their senders, off the event loop.
type verifier struct {
	genesis *chain.Genesis
	// deliver passes a Submit to the state machine, or reports that its mailbox is full.
	deliver func(from wire.Address, submit *wire.Submit) bool
	// poll runs the state machine after a worker's delivery. The caller of add does that for any other.
	poll func()
	send func(wire.Address, wire.Message)
	self wire.NodeID
	mu   struct {
		sync.Mutex
		jobs      []*verifyJob
		byteCount int
		// idleCount is the number of workers that may still be started.
		idleCount int
	}
}

func newVerifier(genesis *chain.Genesis, self wire.NodeID, send func(wire.Address, wire.Message), poll func(), deliver func(wire.Address, *wire.Submit) bool) *verifier {
	v := &verifier{genesis: genesis, self: self, send: send, poll: poll, deliver: deliver}
	v.mu.idleCount = max(1, runtime.GOMAXPROCS(0)-reservedCoreCount)
	return v
}

// add takes a Submit. It checks a few payments of another node on the caller's goroutine if a core is free, and queues any others.
func (v *verifier) add(from wire.Address, submit *wire.Submit) {
	job := &verifyJob{from: from, submit: submit, queuedAt: time.Now(), byteCount: wire.EstimateBytes(submit), errors: make([]error, len(submit.Payments))}
	job.remainingCount.Store(int64(len(submit.Payments)))
	if from.Lane == wire.LanePeer {
		// The peer has checked the signatures, so this work is small and must not be thrown away.
		v.verifyChunk(job, 0, len(submit.Payments))
		return
	}
	v.mu.Lock()
	if len(v.mu.jobs) > 0 && job.queuedAt.Sub(v.mu.jobs[0].queuedAt) > maxVerifyDelay || v.mu.byteCount > maxVerifyQueueBytes {
		v.mu.Unlock()
		v.refuseOverload(job, submit.Payments)
		return
	}
	if len(v.mu.jobs) == 0 && v.mu.idleCount > 0 && job.byteCount <= maxInlineVerifyBytes && from.Node != v.self {
		v.mu.idleCount--
		v.mu.Unlock()
		v.verifyChunk(job, 0, len(submit.Payments))
		v.mu.Lock()
		v.mu.idleCount++
		v.startWorkersAndUnlock(min(len(v.mu.jobs), 1))
		return
	}
	v.mu.jobs, v.mu.byteCount = append(v.mu.jobs, job), v.mu.byteCount+job.byteCount
	v.startWorkersAndUnlock(len(submit.Payments)/verifyChunkCount + 1)
}

func (v *verifier) startWorkersAndUnlock(workerCount int) {
	workerCount = min(v.mu.idleCount, workerCount)
	v.mu.idleCount -= workerCount
	v.mu.Unlock()
	for range workerCount {
		go v.work()
	}
}

func (v *verifier) work() {
	for {
		v.mu.Lock()
		if len(v.mu.jobs) == 0 {
			v.mu.idleCount++
			v.mu.Unlock()
			return
		}
		job := v.mu.jobs[0]
		start := job.nextIndex
		end := min(start+verifyChunkCount, len(job.errors))
		if job.nextIndex = end; end == len(job.errors) {
			v.mu.jobs[0], v.mu.jobs, v.mu.byteCount = nil, v.mu.jobs[1:], v.mu.byteCount-job.byteCount
		}
		v.mu.Unlock()
		if v.verifyChunk(job, start, end) {
			v.poll()
		}
	}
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
	if job.submit.Payments = valid; len(valid) > 0 && !v.deliver(job.from, job.submit) {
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
