//go:build !linux || race

package heap

import "context"

// Region is empty. Only Linux has the calls, and the race detector would map shadow memory for all of it.
type Region struct{}

// Reserve returns an empty region.
func Reserve() Region { return Region{} }

// LimitPeakBytes returns 0.
func (Region) LimitPeakBytes(uint64) uint64 { return 0 }

// Populate returns at once.
func (Region) Populate(context.Context, uint64) error { return nil }
