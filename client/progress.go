package client

import (
	"context"
	"fmt"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/breaker"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

const (
	// maxLagIntervals is twice the longest gap between two blocks.
	maxLagIntervals = 3
	// blockCreditPercent is the time that one block accounts for, in percent of the interval. The
	// excess lets a gateway make up for a late block.
	blockCreditPercent = 110
	// minLagTimeout is three of the default gaps between heartbeats.
	minLagTimeout    = 3 * defaultHeartbeatGap
	pollsPerInterval = 20
)

// getLagTimeout returns how far behind schedule a gateway may fall.
func getLagTimeout(interval time.Duration) time.Duration {
	return max(maxLagIntervals*interval, minLagTimeout)
}

// progressWatch judges one connection by the height that its heartbeats report. Each new block is
// dated by when it was due, so a gateway that advances too slowly fails like one that is frozen.
// Its clock runs only while the follower waits for the gateway: a slow consumer blames nobody.
type progressWatch struct {
	breaker  breaker.Breaker
	interval time.Duration
	timeout  time.Duration
	now      monotime.Time
	height   uint64
}

// newProgressWatch counts gapExtension twice: a heartbeat may take that much longer, and the gateway waits that much
// longer for a fresh source.
func newProgressWatch(interval, gapExtension time.Duration) *progressWatch {
	timeout := getLagTimeout(interval) + 2*gapExtension
	watch := &progressWatch{breaker: breaker.New(timeout, 1), interval: interval, timeout: timeout, now: monotime.Origin}
	watch.breaker.Observe(watch.now, watch.now)
	return watch
}

func (w *progressWatch) addWaitingTime(waited time.Duration) { w.now += waited }

func (w *progressWatch) observeHeight(height uint64) {
	if height <= w.height {
		return
	}
	blockCount := min(height-w.height, uint64(w.timeout/w.interval))
	dueTime := w.breaker.GetProgressTime() + time.Duration(blockCount)*w.interval*blockCreditPercent/100
	w.breaker.Observe(w.now, min(w.now, dueTime))
	w.height = height
}

// getRemainingTime returns how much longer the follower may wait. It is not positive once the breaker is open.
func (w *progressWatch) getRemainingTime() time.Duration { return w.breaker.GetExpiry() - w.now }

// progressPoller paces a loop of calls, and leaves a gateway that answers them from a final height that stands still.
type progressPoller struct {
	client   *Client
	interval time.Duration
	height   uint64
	deadline time.Time
}

func (c *Client) newProgressPoller(interval time.Duration) *progressPoller {
	return &progressPoller{client: c, interval: interval, deadline: time.Now().Add(getLagTimeout(interval))}
}

// wait sleeps until the next poll, or returns the cause of ctx. finalHeight is that of the last answer.
func (p *progressPoller) wait(ctx context.Context, finalHeight uint64) error {
	isStalled := finalHeight <= p.height && time.Now().After(p.deadline)
	if isStalled {
		p.client.leaveGateway(fmt.Errorf("%w: it is at height %d", ErrNoProgress, finalHeight))
	}
	if isStalled || finalHeight > p.height {
		p.height, p.deadline = finalHeight, time.Now().Add(getLagTimeout(p.interval))
	}
	if ctxtime.Sleep(ctx, p.interval/pollsPerInterval) != nil {
		return context.Cause(ctx)
	}
	return nil
}
