package gatewayloop

import (
	"fmt"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxInlineCallCount is the number of calls whose submission or answer takes about as long as the wake-up of a thread.
// More are handed to another goroutine, so that a connection's reader, the loop and the encoder each have a core.
const maxInlineCallCount = 32

var errSubmissionQueueFull = fmt.Errorf("%w: the node's submission queue is full", chainview.ErrUnavailable)

// completionBuffers holds values of type *[]gateway.Completion.
var completionBuffers = sync.Pool{New: func() any { return new([]gateway.Completion) }}

// Submit implements chainview.Backend.
func (b *backend) Submit(submissions ...*chainview.Submission) {
	f := b.follower
	now := f.Clock.Now()
	b.submittedAt.Store(int64(now))
	admitted, byteCount := make([]*chainview.Submission, 0, len(submissions)), 0
	tryPut := f.submissions.TryPut
	for _, submission := range submissions {
		err := ErrLoading
		if f.isRunning.Load() {
			err = b.filter.check(submission.Payment)
		}
		if err != nil {
			submission.Done(chainview.PaymentRecord{}, err)
			continue
		}
		submission.SubmittedAt = now
		admitted = append(admitted, submission)
		byteCount += len(submission.Payment.Raw)
		if wire.IsLargePayment(submission.Payment.Raw) {
			tryPut = f.submissions.TryPutLowPriority
		}
	}
	if len(admitted) > 0 && !tryPut(admitted, byteCount) {
		for _, submission := range admitted {
			submission.Done(chainview.PaymentRecord{}, errSubmissionQueueFull)
		}
	}
	switch {
	case now < monotime.Time(f.nextSubmitAt.Load()):
	case len(admitted) > maxInlineCallCount:
		f.Loop.Notify()
	default:
		f.Loop.Poll()
	}
}

// startCompletions answers the calls of a step, and keeps no reference to completions.
func (f *Loop) startCompletions(completions []gateway.Completion) {
	if len(completions) <= maxInlineCallCount {
		f.runCompletions(completions)
		return
	}
	buffer := completionBuffers.Get().(*[]gateway.Completion)
	*buffer = append((*buffer)[:0], completions...)
	clear(completions)
	go func() {
		f.runCompletions(*buffer)
		completionBuffers.Put(buffer)
	}()
}

// runCompletions clears completions afterwards.
func (f *Loop) runCompletions(completions []gateway.Completion) {
	if len(completions) == 0 {
		return
	}
	var storage chain.Payment
	now := f.Clock.Now()
	for index := range completions {
		completion := &completions[index]
		f.Monitor.Observer.ObserveSubmission(completion.Submission, now, completion.Error)
		completion.Run(&storage)
	}
	clear(completions)
}
