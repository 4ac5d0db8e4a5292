//go:build !(goexperiment.simd && amd64)

package fasthex

const hasVectors = false

func encodeVectors(_, _ []byte) {}

func decodeVectors(_, _ []byte) bool { return false }
