//go:build !(goexperiment.simd && amd64)

package field

// ListInstructionSets returns none, because the kernels need amd64 and GOEXPERIMENT=simd.
func ListInstructionSets() []*InstructionSet { return nil }

// No Unit exists without an instruction set, so the methods below are never called.
const noLanesMessage = "this build has no vector lanes"

func (*Unit) Gather(*Element, []Number, *Indexes) { panic(noLanesMessage) }
func (*Unit) Scatter([]Number, int, *Element)     { panic(noLanesMessage) }
func (*Unit) ApplySigns(*Element, *Signs)         { panic(noLanesMessage) }
