package checkqueue

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// chunk is a range of the payments of one job.
type chunk struct {
	job        *verifyJob
	start, end int
}

func (c chunk) countPayments() int { return c.end - c.start }

func (c chunk) getSubmissions() []wire.Submission {
	if c.job.isTrial {
		return nil
	}
	return c.job.submit.Payments[c.start:c.end]
}

// appendChecks allocates the payments of c in groups. A payment that stays parked keeps only its group in memory.
func (c chunk) appendChecks(checks []chain.PaymentCheck) []chain.PaymentCheck {
	submissions := c.getSubmissions()
	var payments []chain.Payment
	for index := range submissions {
		if len(payments) == 0 {
			payments = make([]chain.Payment, min(batchCount, len(submissions)-index))
		}
		payments[0].Raw = submissions[index].Raw
		// Only a producer or a verifier is trusted with the sender, or a gateway could spend anybody's money.
		if c.job.from.Node.Role.ChecksSignatures() {
			payments[0].Sender = submissions[index].Sender
		}
		checks = append(checks, chain.PaymentCheck{Payment: &payments[0], FeePayer: submissions[index].FeePayer})
		payments = payments[1:]
	}
	return checks
}

// checkChunks sets the Payment and the Sender of each submission in chunks, or its element of the job's errors.
func (q *Queue) checkChunks(chunks []chunk) {
	paymentCount := 0
	for _, c := range chunks {
		paymentCount += len(c.getSubmissions())
	}
	checks := make([]chain.PaymentCheck, 0, paymentCount)
	for _, c := range chunks {
		if c.job.isTrial {
			runTrialChecks(c.countPayments())
		}
		checks = c.appendChecks(checks)
	}
	startedAt := time.Now()
	chain.CheckPayments(q.Genesis, checks)
	duration := time.Since(startedAt)
	recoveryCount := 0
	for _, c := range chunks {
		submissions := c.getSubmissions()
		for index, check := range checks[:len(submissions)] {
			submission := &submissions[index]
			if lacksSender(*submission) || !c.job.from.Node.Role.ChecksSignatures() {
				recoveryCount++
			}
			submission.Payment = check.Payment
			submission.Sender = check.Payment.Sender
			if check.Payment.Envelope != nil {
				submission.FeePayer = check.Payment.GetFeePayer()
			}
			c.job.errors[c.start+index] = check.Error
		}
		checks = checks[len(submissions):]
	}
	q.checkedCount.Add(float64(recoveryCount))
	q.cost.recordChecks(recoveryCount, duration)
}
