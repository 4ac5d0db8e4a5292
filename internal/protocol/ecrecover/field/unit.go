package field

// InstructionSet is a set of kernels that this build has and this CPU can run.
type InstructionSet struct {
	Name        string
	kernels     kernels
	selectLanes func(u *Unit, result *Element, table []Element, selection *Selection)
}

// Unit runs kernels for one goroutine. A kernel's result may be one of its inputs. Like an Element, a Unit is
// fastest at an address that is a multiple of 64, and its size is such a multiple.
type Unit struct {
	constants [len(constants)][groupLaneCount]float64
	spills    [spillCount][groupLaneCount]float64
	// selectors holds, for each sign and lane of a half group, that sign in that lane and 0 in the others.
	selectors [2][halfLaneCount][halfLaneCount]float64
	// LaneCount is the number of lanes, from the first, that kernels must compute. They may overwrite the others.
	LaneCount int
	// Kernels reload spills through spillsAlias, or the compiler would keep them in registers. A store to barrier
	// keeps it from merging two loads of one address.
	spillsAlias *[spillCount][groupLaneCount]float64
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
		for lane := range groupLaneCount {
			u.constants[index][lane] = constant
		}
	}
	for sign, factor := range signFactors {
		for lane := range halfLaneCount {
			u.selectors[sign][lane][lane] = factor
		}
	}
}

// Selection names an element of a table and a sign for each lane.
type Selection struct {
	Indexes [MaxLaneCount]uint8
	Signs   [MaxLaneCount]Sign
}

// Select sets each lane of result to that lane of the element of table that selection names, times its sign.
// The indexes of all lanes, used or not, must be within table.
func (u *Unit) Select(result *Element, table []Element, selection *Selection) {
	u.set.selectLanes(u, result, table, selection)
}

// Copy sets result to a.
func (u *Unit) Copy(result, a *Element) {
	copy(result.groups[:u.countParts(groupLaneCount)], a.groups[:])
}

// countParts returns how many parts of laneCount lanes cover u.LaneCount.
func (u *Unit) countParts(laneCount uint) uint {
	return (uint(u.LaneCount) + laneCount - 1) / laneCount
}
