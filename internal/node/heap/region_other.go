//go:build !linux || race

package heap

import "context"

// Region is empty. Only Linux has the calls, and the race detector would map shadow memory for all of it.
type Region struct{}

// Reserve returns an empty region.
func Reserve() Region { return Region{} }

// Populate returns at once.
func (Region) Populate(context.Context) error { return nil }
