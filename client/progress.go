package client

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// maxLagIntervals is twice the longest gap between two blocks.
	maxLagIntervals = 3
	// blockCreditPercent is the time that one block accounts for, in percent of the interval. The
	// excess lets a gateway make up for a late block.
	blockCreditPercent = 110
)

// progressWatch judges one connection by the height that its heartbeats report. Each new block is
// dated by when it was due, so a gateway that advances too slowly fails like one that is frozen.
// Its clock runs only while the follower waits for the gateway: a slow consumer blames nobody.
type progressWatch struct {
	breaker  breaker.Breaker
	interval time.Duration
	now      monotime.Time
	height   uint64
}

func newProgressWatch(interval time.Duration) *progressWatch {
	watch := &progressWatch{breaker: breaker.New(maxLagIntervals*interval, 1), interval: interval, now: monotime.Origin}
	watch.breaker.Observe(watch.now, watch.now)
	return watch
}

func (w *progressWatch) addWaitingTime(waited time.Duration) { w.now += waited }

func (w *progressWatch) observeHeight(height uint64) {
	if height <= w.height {
		return
	}
	blockCount := min(height-w.height, maxLagIntervals)
	dueTime := w.breaker.GetProgressTime() + time.Duration(blockCount)*w.interval*blockCreditPercent/100
	w.breaker.Observe(w.now, min(w.now, dueTime))
	w.height = height
}

// getRemainingTime returns how much longer the follower may wait. It is not positive once the breaker is open.
func (w *progressWatch) getRemainingTime() time.Duration { return w.breaker.GetExpiry() - w.now }
