package gatewayloop

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxInlineCallCount is the number of calls whose submission takes about as long as the wake-up of a thread.
// More are handed to another goroutine, so that a connection's reader and the loop each have a core.
const maxInlineCallCount = 32

var errSubmissionQueueFull = fmt.Errorf("%w: the node's submission queue is full", chainview.ErrUnavailable)

// Submit implements chainview.Backend.
func (b *backend) Submit(submissions ...*chainview.Submission) {
	f := b.follower
	now := f.Clock.Now()
	b.submittedAt.Store(int64(now))
	admitted, byteCount := make([]*chainview.Submission, 0, len(submissions)), 0
	tryPut := f.submissions.TryPut
	b.filter.recoverAhead(f.Genesis, submissions)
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
	case len(admitted) > maxInlineCallCount, f.nonceFilter.Load() != nil:
		// In an overload, a step would keep the caller from the calls in its socket.
		f.Loop.Notify()
	default:
		f.Loop.Poll()
	}
}
