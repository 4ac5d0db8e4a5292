//go:build !(goexperiment.simd && amd64)

package field

// ListInstructionSets returns none, because the kernels need amd64 and GOEXPERIMENT=simd.
func ListInstructionSets() []*InstructionSet { return nil }

// No Unit exists without an instruction set, so the methods below are never called.
func (*Unit) Gather(*Element, []Number, *Indexes) { requireLanes() }
func (*Unit) Scatter([]Number, int, *Element)     { requireLanes() }
func (*Unit) ApplySigns(*Element, *Signs)         { requireLanes() }

// requireLanes has a condition so that static analysis does not take the code after each call for unreachable.
func requireLanes() {
	if len(ListInstructionSets()) == 0 {
		panic("this build has no vector lanes")
	}
}
