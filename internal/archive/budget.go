package archive

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chainview"
)

// limits bounds one kind of request.
type limits struct {
	maxConcurrent int
	maxQueued     int64
	queueTimeout  time.Duration
	// dutyCycle is the fraction of the time in which a slot may work. 0 means all the time.
	dutyCycle float64
}

// minRestDuration is the least rest that is worth a timer. Shorter ones accumulate.
const minRestDuration = 2 * time.Millisecond

// budget admits requests within limits: a bounded queue before a fixed number of slots.
type budget struct {
	limits limits
	// slots holds the free slots. The value of a slot is the rest that it still owes.
	slots       chan time.Duration
	queuedCount atomic.Int64
}

func newBudget(limits limits) *budget {
	created := &budget{limits: limits, slots: make(chan time.Duration, limits.maxConcurrent)}
	for range limits.maxConcurrent {
		created.slots <- 0
	}
	return created
}

// acquire waits for a slot. The caller must call release, and passes the time that it spent working.
func (b *budget) acquire(ctx context.Context) (release func(workDuration time.Duration), err error) {
	defer b.queuedCount.Add(-1)
	if b.queuedCount.Add(1) > b.limits.maxQueued {
		return nil, fmt.Errorf("%w: %d history requests are queued", chainview.ErrUnavailable, b.limits.maxQueued)
	}
	select {
	case owedRest := <-b.slots:
		return func(workDuration time.Duration) { b.release(owedRest, workDuration) }, nil
	case <-time.After(b.limits.queueTimeout):
		return nil, fmt.Errorf("%w: history request was queued for %s", chainview.ErrUnavailable, b.limits.queueTimeout)
	case <-ctx.Done():
		return nil, markUnavailable(ctx.Err())
	}
}

func (b *budget) release(owedRest, workDuration time.Duration) {
	if b.limits.dutyCycle > 0 {
		owedRest += time.Duration(float64(workDuration) * (1/b.limits.dutyCycle - 1))
	}
	if owedRest < minRestDuration {
		b.slots <- owedRest
	} else {
		time.AfterFunc(min(owedRest, b.limits.queueTimeout), func() { b.slots <- 0 })
	}
}
