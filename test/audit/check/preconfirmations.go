package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxViewAge   = int64(250 * time.Millisecond)
	maxVoidDelay = int64(5 * time.Second)
)

// checkPromisedPosition checks promise 3 for a preconfirmation that a client received at the given time.
func (c *checker) checkPromisedPosition(id record.PaymentID, promised record.Position, node int, at int64) {
	state := c.payments.Get(id)
	keepEarliest(&state.acceptedAt, at)
	keepEarliest(&state.preconfirmedAt, at)
	isHonored := promised.Block != 0 && state.position == promised
	firstIndex, hasMark := c.finalMarks[promised.Block]
	isVoid := !isHonored && hasMark && firstIndex <= promised.Index
	c.expect(HonoredOrVoid, isHonored || isVoid, func() string {
		return fmt.Sprintf("%s preconfirmed %s at %v at %s, and no void mark covers that position", c.getNodeName(node), c.describePayment(id), promised, c.formatTime(at))
	})
	for _, block := range c.markedBlocks[promised.Block] {
		isHeld := int(promised.Index) < len(block.HashPrefixes) && block.HashPrefixes[promised.Index] == state.hashPrefix
		c.expect(HonoredOrVoid, isHeld || block.firstIndex <= promised.Index, func() string {
			return fmt.Sprintf("%s was preconfirmed at %v, where a provisional block of %s lacks it before its mark at index %d", c.describePayment(id), promised, c.getNodeName(block.Node), block.firstIndex)
		})
	}
	if isVoid {
		c.expect(HonoredOrVoid, c.voidExcuses.measureOverlap(at-soloMargin, at+maxVoidDelay) > 0, func() string {
			return fmt.Sprintf("%s lost %v, preconfirmed at %s, although no fault kept a producer from the log", c.describePayment(id), promised, c.formatTime(at))
		})
		hasIntactQuorum := slices.ContainsFunc(c.quorumFaults, func(faults intervals) bool {
			return faults.measureOverlap(at-soloMargin, at+maxVoidDelay) == 0
		})
		c.expect(HonoredOrVoid, !hasIntactQuorum, func() string {
			return fmt.Sprintf("%s lost %v, preconfirmed at %s, although a quorum of the producers had no fault",
				c.describePayment(id), promised, c.formatTime(at))
		})
		state.isVoided = true
		earliest := c.voidedAt[promised]
		keepEarliest(&earliest, at)
		c.voidedAt[promised] = earliest
	}
}

// markedBlock is a provisional block, with the least index of a mark that its node gave for that height.
type markedBlock struct {
	record.ProvisionalBlock
	firstIndex uint32
}

// indexMarkedBlocks leaves out a block whose node answered no poll with a mark of that height.
func (c *checker) indexMarkedBlocks() {
	firstIndexes := map[[2]uint32]uint32{}
	for _, poll := range c.VoidPolls {
		for _, mark := range poll.Marks {
			key := [2]uint32{uint32(poll.Node), mark.Position.Block}
			if least, isMarked := firstIndexes[key]; !isMarked || mark.Position.Index < least {
				firstIndexes[key] = mark.Position.Index
			}
		}
	}
	c.markedBlocks = map[uint32][]markedBlock{}
	for _, block := range c.ProvisionalBlocks {
		if firstIndex, isMarked := firstIndexes[[2]uint32{uint32(block.Node), block.Number}]; isMarked {
			c.markedBlocks[block.Number] = append(c.markedBlocks[block.Number], markedBlock{block, firstIndex})
		}
	}
}

// checkFreshness checks promise 5 for one answer of a gateway. Only answers that were certainly given from a stale view are cases.
func (c *checker) checkFreshness(id record.PaymentID, node int, sentAt, answeredAt int64, isPreconfirmed bool) {
	if c.staleViews[node].contains(sentAt-maxViewAge, answeredAt) {
		c.expect(FrozenView, !isPreconfirmed, func() string {
			return fmt.Sprintf("%s preconfirmed %s between %s and %s, when it reached no majority of brokers or no producer",
				c.getNodeName(node), c.describePayment(id), c.formatTime(sentAt), c.formatTime(answeredAt))
		})
	}
}

// checkVoidMarks requires that a node which calls a mark final agrees with the final chain, and omits no mark of a block that it has as final.
func (c *checker) checkVoidMarks() {
	c.finalMarks = map[uint32]uint32{}
	for _, mark := range c.Chain.Marks {
		c.finalMarks[mark.Position.Block] = mark.Position.Index
		c.expectf(VoidMarks, mark.IsFinal, "the mark %v of a final block is not final", mark.Position)
	}
	c.Counts["final void marks"] = int64(len(c.finalMarks))
	statuses, nextStatus := map[int]record.Status{}, 0
	for _, poll := range slices.SortedFunc(slices.Values(c.VoidPolls), func(a, b record.VoidPoll) int { return cmp.Compare(a.SentAt, b.SentAt) }) {
		for ; nextStatus < len(c.Statuses) && c.Statuses[nextStatus].AnsweredAt < poll.SentAt; nextStatus++ {
			statuses[c.Statuses[nextStatus].Node] = c.Statuses[nextStatus]
		}
		status, name := statuses[poll.Node], c.getNodeName(poll.Node)
		if poll.Error != "" {
			if c.Counts["void polls that failed"]++; status.Leader == name {
				c.Counts["void polls that failed on a node that named itself the leader"]++
			}
			continue
		}
		isConsistent := !slices.ContainsFunc(poll.Marks, func(mark record.Mark) bool {
			firstIndex, hasMark := c.finalMarks[mark.Position.Block]
			return mark.IsFinal && (!hasMark || firstIndex != mark.Position.Index)
		})
		// An older status may be of a process that has since lost its disk.
		if poll.SentAt-status.AnsweredAt < maxViewAge {
			for block, firstIndex := range c.finalMarks {
				isListed := slices.ContainsFunc(poll.Marks, func(mark record.Mark) bool { return mark.Position == record.Position{Block: block, Index: firstIndex} })
				isConsistent = isConsistent && (isListed || block < poll.FromBlock || block > min(poll.ToBlock, status.FinalHeight))
			}
		}
		c.expectf(VoidMarks, isConsistent, "%s, at the final height %d, gave the marks %v from block %d at %s, which differ from the final chain's",
			name, status.FinalHeight, poll.Marks, poll.FromBlock, c.formatTime(poll.AnsweredAt))
	}
}

// checkVoidDelays requires a mark that covers each voided position within maxVoidDelay of its preconfirmation, which
// precedes the crash. Time in which no producer was up does not count.
func (c *checker) checkVoidDelays() {
	pollsByBlock := map[uint32][]record.VoidPoll{}
	for _, poll := range c.VoidPolls {
		for _, mark := range poll.Marks {
			pollsByBlock[mark.Position.Block] = append(pollsByBlock[mark.Position.Block], record.VoidPoll{AnsweredAt: poll.AnsweredAt, Marks: []record.Mark{mark}})
		}
	}
	for _, position := range slices.SortedFunc(maps.Keys(c.voidedAt), func(a, b record.Position) int {
		return cmp.Or(cmp.Compare(a.Block, b.Block), cmp.Compare(a.Index, b.Index))
	}) {
		preconfirmedAt, markedAt := c.voidedAt[position], int64(never)
		for _, poll := range pollsByBlock[position.Block] {
			if poll.AnsweredAt >= preconfirmedAt && poll.Marks[0].Position.Index <= position.Index {
				markedAt = poll.AnsweredAt
				break
			}
		}
		delay := c.anyProducerUp.measureOverlap(preconfirmedAt, markedAt)
		c.updateMaximum("slowest void", delay)
		c.expectf(VoidDelay, markedAt != never && delay <= maxVoidDelay+c.clockError, "position %v was preconfirmed at %s and first seen void at %s", position, c.formatTime(preconfirmedAt), c.formatTime(markedAt))
	}
}
