//go:build goexperiment.simd && amd64

package sha256fast

import "simd/archsimd"

func clearUpperBits() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}
