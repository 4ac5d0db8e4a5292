package checker

import (
	"slices"
	"time"
)

// provisionalIndex holds the provisional blocks of each height, and the least index of a void mark that any node showed for it.
type provisionalIndex struct {
	blocks      map[uint64][]*Block
	markIndexes map[uint64]uint32
}

func indexProvisionalBlocks(history *History) provisionalIndex {
	index := provisionalIndex{blocks: map[uint64][]*Block{}, markIndexes: map[uint64]uint32{}}
	for offset := range history.ProvisionalBlocks {
		block := &history.ProvisionalBlocks[offset]
		index.blocks[block.Number] = append(index.blocks[block.Number], block)
	}
	for _, void := range history.Voids {
		if least, isMarked := index.markIndexes[void.Mark.Block]; !isMarked || void.Mark.Index < least {
			index.markIndexes[void.Mark.Block] = void.Mark.Index
		}
	}
	return index
}

// findLateMark reports whether a provisional block lacks the preconfirmed payment at a slot before its void mark. It does not judge
// a height without a recorded mark, because no poll may have reached that block's producer.
func (p provisionalIndex) findLateMark(payment *Payment) (markIndex uint32, isFound bool) {
	slot := payment.Slot
	markIndex, isMarked := p.markIndexes[slot.Block]
	return markIndex, isMarked && markIndex > slot.Index && slices.ContainsFunc(p.blocks[slot.Block], func(block *Block) bool {
		return int(slot.Index) >= len(block.Payments) || block.Payments[slot.Index] != payment.Hash
	})
}

// wasLogInReach reports whether faults were recorded before until, and all of them only stopped producers or cut them from each other.
// A survivor has then been running and in reach of a healthy log throughout, and must honor it.
func wasLogInReach(history *History, until time.Duration) (isInReach bool) {
	isOtherRole := func(name string) bool { return !slices.Contains(history.Nodes, Node{Name: name, Role: RoleProducer}) }
	for _, fault := range history.Faults {
		if fault.BeganAt > until {
			break
		}
		if !slices.Contains([]string{"stop", "kill", "pause", "cut", "heal"}, fault.Action) || slices.ContainsFunc(slices.Concat(fault.From, fault.To), isOtherRole) {
			return false
		}
		isInReach = true
	}
	return isInReach
}

// findFinalityStalls returns the periods in which no block became final for over two intervals, so that there may have been no quorum.
func findFinalityStalls(history *History) (stalls windows) {
	var previous time.Duration
	for _, block := range history.Blocks {
		if block.FetchedAt-previous > 2*history.Genesis.Interval() {
			stalls = append(stalls, window{previous, block.FetchedAt})
		}
		previous = max(previous, block.FetchedAt)
	}
	return append(stalls, window{previous, forever})
}
