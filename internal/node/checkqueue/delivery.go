package checkqueue

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// deliverJob passes on the valid payments of a checked job, and refuses the others.
func (q *Queue) deliverJob(job *verifyJob) {
	if job.isProbe {
		job.submit.RouteProbe.QueueTime += monotime.ToMicroseconds(time.Since(job.queuedAt))
		if job.submit.RouteProbe.Checker == q.Self {
			job.submit.RouteProbe.CheckRate = q.cost.computeRate(cap(q.wake) + 1)
		}
	}
	var refusals []wire.Refusal
	valid := job.submit.Payments[:0]
	for index, submission := range job.submit.Payments {
		if err := job.errors[index]; err != nil {
			refusals = append(refusals, newRefusal(&submission, wire.RefusalInvalid, err.Error()))
		} else {
			valid = append(valid, submission)
		}
	}
	q.sendRefusals(job, refusals)
	job.submit.Payments = valid
	if (len(valid) > 0 || job.isProbe) && !q.Deliver(job.from, job.submit) {
		q.refuseOverload(job, valid)
	}
}

func newRefusal(submission *wire.Submission, code wire.RefusalCode, message string) wire.Refusal {
	hash := chain.ComputeKeccak(submission.Raw)
	return wire.Refusal{Hash: hash, AttemptID: submission.AttemptID, Code: code, Message: message}
}

func (q *Queue) refuseOverload(job *verifyJob, submissions []wire.Submission) {
	refusals := make([]wire.Refusal, len(submissions))
	for index := range submissions {
		refusals[index] = newRefusal(&submissions[index], wire.RefusalUnavailable, "the producers are overloaded")
	}
	q.sendRefusals(job, refusals)
}

func (q *Queue) sendRefusals(job *verifyJob, refusals []wire.Refusal) {
	if len(refusals) > 0 {
		q.Send(job.from, &wire.Refusals{Origin: job.submit.Origin, Refusals: refusals})
	}
}
