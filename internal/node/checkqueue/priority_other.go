//go:build !linux

package checkqueue

// lowerWorkerPriority does nothing, because only Linux has a niceness per thread.
func lowerWorkerPriority() {}
