//go:build !goexperiment.simd || !amd64

package sha256fast

// clearUpperBits does nothing, because only assembly uses vectors in this build, and the runtime does not preempt that.
func clearUpperBits() {}
