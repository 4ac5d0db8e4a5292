package devnet

import (
	"context"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// throttlePeriod is the default period of a cgroup's CPU quota. It is below the producers' takeover timeout, so a throttled node is slow and not down.
const throttlePeriod = 100 * time.Millisecond

// throttle lets the node run for only runPercent of each throttlePeriod, until the next pause, resume or exit.
func (p *nodeProcess) throttle(runPercent float64) error {
	p.actionMu.Lock()
	defer p.actionMu.Unlock()
	current := p.current.Load()
	if current == nil || current.isPaused.Load() {
		return nil
	}
	current.endThrottle()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	current.cancelThrottle = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		runDuration := time.Duration(runPercent / 100 * float64(throttlePeriod))
		for ctx.Err() == nil && !current.hasExited() && !current.isExitExpected.Load() {
			current.signal(syscall.SIGSTOP)
			_ = ctxtime.Sleep(ctx, throttlePeriod-runDuration)
			current.signal(syscall.SIGCONT)
			_ = ctxtime.Sleep(ctx, runDuration)
		}
	}()
	return nil
}

// endThrottle returns when the process is no longer throttled. The caller holds actionMu.
func (c *child) endThrottle() {
	if c.cancelThrottle != nil {
		c.cancelThrottle()
	}
}
