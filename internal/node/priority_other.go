//go:build !linux

package node

// lowerWorkerPriority does nothing, because only Linux has a niceness per thread.
func lowerWorkerPriority() {}
