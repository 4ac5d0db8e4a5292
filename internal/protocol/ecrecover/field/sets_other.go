//go:build !(goexperiment.simd && amd64)

package field

// ListInstructionSets returns none, because the kernels need amd64 and GOEXPERIMENT=simd.
func ListInstructionSets() []*InstructionSet { return nil }
