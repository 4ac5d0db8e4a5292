package node

import "golang.org/x/sys/unix"

// lowerWorkerPriority applies to the calling thread. If a sandbox forbids it, the worker merely keeps its priority.
func lowerWorkerPriority() {
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: workerNiceness, Runtime: uint64(workerTimeSlice)}, 0)
}
