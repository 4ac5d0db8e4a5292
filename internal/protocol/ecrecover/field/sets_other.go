//go:build !(goexperiment.simd && amd64)

package field

// ListInstructionSets returns none, because the kernels need amd64 and GOEXPERIMENT=simd.
func ListInstructionSets() []*InstructionSet { return nil }

// Select is unreachable, because no Unit can be initialized.
func (u *Unit) Select(*Element, []Element, *Selection) { panic("this build has no vector kernels") }
