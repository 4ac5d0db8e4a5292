package simulator

import (
	"math"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
)

// timeRange is a range of the cluster's time.
type timeRange struct{ start, end time.Duration }

// suspend is a pause that the node's monotonic clock does not see, as when its virtual machine is suspended.
func (n *node) suspend() (resume func()) {
	if n.incarnation == nil || n.pauseCount > 0 {
		return n.pause()
	}
	// A real clock advances between the last reading before the pause and the first after it.
	hidden := &timeRange{start: n.cluster.now + time.Microsecond, end: math.MaxInt64}
	n.hiddenPauses = append(n.hiddenPauses, hidden)
	n.cluster.trace("the clock of %s stops", n)
	resumeProcesses := n.pause()
	return func() {
		hidden.end = min(hidden.end, n.cluster.now)
		resumeProcesses()
	}
}

// endHiddenPause lets the clock of the node's next incarnation run.
func (n *node) endHiddenPause() {
	for _, hidden := range n.hiddenPauses {
		hidden.end = min(hidden.end, n.cluster.now)
	}
}

// pauseOrSuspend selects by the time, which is random, and so leaves the other draws of a seed unchanged.
func (n *node) pauseOrSuspend() (resume func()) {
	if n.cluster.now%2 == 0 {
		return n.pause()
	}
	return n.suspend()
}

// getVisibleAge returns the time that has passed since a time of the cluster, without the node's hidden pauses.
func (n *node) getVisibleAge(since time.Duration) time.Duration {
	age := n.cluster.now - since
	for _, hidden := range n.hiddenPauses {
		age -= max(0, min(hidden.end, n.cluster.now)-max(hidden.start, since))
	}
	return age
}

// runAfterVisible runs action on the follower's event loop once delay has passed outside the node's hidden pauses.
func (f *follower) runAfterVisible(delay time.Duration, action func()) {
	since := f.node.cluster.now
	f.process.post(delay, func(monotime.Time) {
		if remaining := delay - f.node.getVisibleAge(since); remaining > 0 {
			f.runAfterVisible(remaining, action)
		} else {
			action()
		}
	})
}
