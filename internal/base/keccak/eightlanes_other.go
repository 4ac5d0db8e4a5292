//go:build !(goexperiment.simd && amd64)

package keccak

func listEightLaneConstructors() []func() *sponges { return nil }
