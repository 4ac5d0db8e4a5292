package gateway

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// Completion is a finished call. The owner runs it after it has published the view, on any goroutine.
type Completion struct {
	Submission *chainview.Submission
	// Record lacks its Payment if batch is set. Run decodes it from that row, which keeps the work out of the steps.
	Record chainview.PaymentRecord
	Error  error
	batch  *chain.Entry
	row    int
}

// Run calls Submission.Done. The record's Payment may be storage.
func (c *Completion) Run(storage *chain.Payment) {
	record := c.Record
	if c.batch != nil {
		c.batch.Records().DecodeLike(c.row, c.Submission.Payment, storage)
		record.Payment = storage
	}
	c.Submission.Done(record, c.Error)
}

// TakeCompletions returns the calls that have finished. The result is valid until the next call of another method.
func (m *Machine) TakeCompletions() []Completion {
	completions := m.tracker.completions
	m.tracker.completions = completions[:0]
	return completions
}

// completeCall appends one element to t.completions.
func (t *tracker) completeCall(submission *chainview.Submission, record chainview.PaymentRecord, err error) {
	if err == nil {
		t.counters.countSuccess(record.Status)
	} else {
		t.counters.countFailure(err)
	}
	t.completions = append(t.completions, Completion{Submission: submission, Record: record, Error: err})
}

// Counters count this gateway's calls by outcome since its start.
type Counters struct {
	AcceptedCount, PreconfirmedCount, FinalCount, ProvisionalCount uint64
	InvalidCount, UnavailableCount, UnknownCount, UnconfirmedCount uint64
	ResubmittedCount                                               uint64
}

func (c *Counters) countSuccess(status chainview.Status) {
	switch status {
	case chainview.StatusPreconfirmed:
		c.PreconfirmedCount++
	case chainview.StatusFinal:
		c.FinalCount++
	case chainview.StatusProvisional:
		c.ProvisionalCount++
	default:
		c.AcceptedCount++
	}
}

func (c *Counters) countFailure(err error) {
	_, needsReplica := errors.AsType[*chainview.NeedsReplicaError](err)
	switch {
	case needsReplica:
		// The gateway that repeats the call counts it.
	case errors.Is(err, chainview.ErrUnavailable):
		c.UnavailableCount++
	case errors.Is(err, chainview.ErrOutcomeUnknown):
		c.UnknownCount++
	case errors.Is(err, chainview.ErrNotConfirmed):
		c.UnconfirmedCount++
	default:
		c.InvalidCount++
	}
}
