package field

// InstructionSet is a set of kernels that this build has and this CPU can run.
type InstructionSet struct {
	Name    string
	kernels kernels
}

// Unit runs kernels for one goroutine. A kernel's result may be one of its inputs. Like an Element, a Unit is
// fastest at an address that is a multiple of 64, and its size is such a multiple.
type Unit struct {
	constants [len(constants)][GroupLaneCount]float64
	spills    [spillCount][GroupLaneCount]float64
	// LaneCount is the number of lanes, from the first, that kernels must compute. They may overwrite the others.
	LaneCount int
	// Kernels reload spills through spillsAlias, or the compiler would keep them in registers. A store to barrier
	// keeps it from merging two loads of one address.
	spillsAlias *[spillCount][GroupLaneCount]float64
	barrier     int
	set         *InstructionSet
	_           [4]uint64
}

// Initialize prepares u, which must not be copied afterwards.
func (u *Unit) Initialize(set *InstructionSet) {
	u.set = set
	u.spillsAlias = &u.spills
	u.barrier = 0
	for index, constant := range constants {
		for lane := range GroupLaneCount {
			u.constants[index][lane] = constant
		}
	}
}

// Indexes holds an index of a table for each lane.
type Indexes [MaxLaneCount]uint32

// Copy sets result to a.
func (u *Unit) Copy(result, a *Element) {
	copy(result.groups[:u.countParts(GroupLaneCount)], a.groups[:])
}

// countParts returns how many parts of laneCount lanes cover u.LaneCount.
func (u *Unit) countParts(laneCount uint) uint {
	return (uint(u.LaneCount) + laneCount - 1) / laneCount
}
