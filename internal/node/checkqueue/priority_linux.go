package checkqueue

import (
	"sync"

	"golang.org/x/sys/unix"
)

// getProcessNiceness returns the niceness that the process had before any worker changed its own.
var getProcessNiceness = sync.OnceValue(func() int32 {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return 0
	}
	return attributes.Nice
})

// lowerWorkerPriority applies to the calling thread. If a sandbox forbids it, the worker merely keeps its priority.
func lowerWorkerPriority() {
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: getProcessNiceness() + workerNiceness, Runtime: uint64(workerTimeSlice)}, 0)
}
