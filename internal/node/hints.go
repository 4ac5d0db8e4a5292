package node

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/experiments/batchverify"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

const (
	// A batch waits at most hintBatchDelay to reach maxHintBatchCount. Below minHintBatchCount, recovery is cheaper.
	hintBatchDelay    = 10 * time.Millisecond
	minHintBatchCount = 32
	maxHintBatchCount = 1024
	hintBytes         = 96
)

// computeKeyHint returns the encoded batchverify.Hint of payment, or nil if its signature is invalid.
func computeKeyHint(genesis *chain.Genesis, payment *chain.Payment) []byte {
	var signature chain.SenderSignature
	if _, err := chain.ParseSignedPayment(genesis, payment.Raw, &signature); err != nil {
		return nil
	}
	hint, err := batchverify.ComputeHint(&signature)
	if err != nil {
		return nil
	}
	return slices.Concat(hint.Key[:], hint.NonceY[:])
}

// workOnBatch checks the queued jobs together, and reports whether there were any. A batch that fails is
// recovered, so false hints at most double the work.
func (q *checkQueue) workOnBatch() bool {
	q.batchMutex.Lock()
	q.mu.Lock()
	if len(q.mu.jobs) > 0 && q.mu.backlog.queuedCount < maxHintBatchCount {
		delay := hintBatchDelay - time.Since(q.mu.jobs[0].queuedAt)
		q.mu.Unlock()
		time.Sleep(delay)
		q.mu.Lock()
	}
	var jobs []*verifyJob
	for paymentCount := 0; len(q.mu.jobs) > 0 && paymentCount < maxHintBatchCount; q.mu.jobs = q.mu.jobs[1:] {
		job := q.mu.jobs[0]
		jobs, paymentCount, q.mu.byteCount = append(jobs, job), paymentCount+len(job.errors), q.mu.byteCount-job.byteCount
		q.mu.backlog.serve(len(job.errors))
	}
	q.mu.Unlock()
	q.batchMutex.Unlock()

	var hinted []*wire.Submission
	var signatures []chain.SenderSignature
	var hints []*batchverify.Hint
	for _, job := range jobs {
		for index := range job.submit.Payments {
			var signature chain.SenderSignature
			if submission := &job.submit.Payments[index]; len(submission.KeyHint) == hintBytes {
				if submission.Payment, _ = chain.ParseSignedPayment(q.genesis, submission.Raw, &signature); submission.Payment != nil {
					hint := &batchverify.Hint{Key: chain.SenderKey(submission.KeyHint), NonceY: [32]byte(submission.KeyHint[64:])}
					hinted, signatures, hints = append(hinted, submission), append(signatures, signature), append(hints, hint)
				}
			}
		}
	}
	isValid := len(hinted) >= minHintBatchCount && batchverify.VerifyBatch(signatures, hints)
	for index, submission := range hinted {
		if submission.KeyHint = nil; isValid {
			submission.Sender = common.BytesToAddress(chain.ComputeKeccak(hints[index].Key[:]).Bytes())
			submission.Payment.Sender = submission.Sender
			q.checkedCount.Inc()
		} else {
			submission.Payment = nil
		}
	}
	for _, job := range jobs {
		q.verifyChunk(job, 0, len(job.errors))
	}
	q.onWorkerDelivery()
	return len(jobs) > 0
}
