package admission

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// Limits bounds one kind of request.
type Limits struct {
	MaxConcurrent int
	MaxQueued     int64
	QueueTimeout  time.Duration
	// DutyCycle is the fraction of the time in which a slot may work. 0 means all the time.
	DutyCycle float64
}

// minRestDuration is the least rest that is worth a timer. Shorter ones accumulate.
const minRestDuration = 2 * time.Millisecond

// Budget admits requests within limits: a bounded queue before a fixed number of slots.
type Budget struct {
	limits Limits
	// slots holds the free slots. The value of a slot is the rest that it still owes.
	slots       chan time.Duration
	queuedCount atomic.Int64
}

func NewBudget(limits Limits) *Budget {
	created := &Budget{limits: limits, slots: make(chan time.Duration, limits.MaxConcurrent)}
	for range limits.MaxConcurrent {
		created.slots <- 0
	}
	return created
}

// Acquire waits for a slot. The caller must call release, and passes the time that it spent working.
func (b *Budget) Acquire(ctx context.Context) (release func(workDuration time.Duration), err error) {
	defer b.queuedCount.Add(-1)
	if b.queuedCount.Add(1) > b.limits.MaxQueued {
		return nil, fmt.Errorf("%w: %d history requests are queued", chainview.ErrUnavailable, b.limits.MaxQueued)
	}
	select {
	case owedRest := <-b.slots:
		return func(workDuration time.Duration) { b.release(owedRest, workDuration) }, nil
	case <-time.After(b.limits.QueueTimeout):
		return nil, fmt.Errorf("%w: history request was queued for %s", chainview.ErrUnavailable, b.limits.QueueTimeout)
	case <-ctx.Done():
		return nil, archiveapi.MarkUnavailable(ctx.Err())
	}
}

func (b *Budget) release(owedRest, workDuration time.Duration) {
	if b.limits.DutyCycle > 0 {
		owedRest += time.Duration(float64(workDuration) * (1/b.limits.DutyCycle - 1))
	}
	if owedRest < minRestDuration {
		b.slots <- owedRest
	} else {
		time.AfterFunc(min(owedRest, b.limits.QueueTimeout), func() { b.slots <- 0 })
	}
}
