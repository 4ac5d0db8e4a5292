package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

const (
	maxHeartbeatInterval = int64(500 * time.Millisecond)
	// A reader of a herd must finish if the load went on for maxCatchUpDuration after its start.
	maxCatchUpDuration = int64(30 * time.Second)
)

func (c *checker) checkReaders() {
	readers := map[string][]record.ReaderEvent{}
	for _, event := range c.ReaderEvents {
		readers[event.Reader] = append(readers[event.Reader], event)
	}
	roots := map[uint32]common.Hash{}
	for _, block := range c.Blocks {
		roots[block.Number] = block.PaymentsRoot
	}
	for _, name := range slices.Sorted(maps.Keys(readers)) {
		if events := readers[name]; events[0].Wallets != nil {
			c.checkPaymentsReader(events)
		} else {
			c.checkSequenceReader(events, roots)
		}
	}
}

func (c *checker) describeEvent(event record.ReaderEvent) string {
	return fmt.Sprintf("%s got %s %q at position %v with count %d from %s at %s",
		event.Reader, event.Type, event.Confirmation, event.Position, event.Count, c.getNodeName(event.Node), c.formatTime(event.At))
}

// checkSequenceReader requires that the events continue each other, and that each sealed block is the final chain's.
// A preconfirmed payment that was not discarded is honored, because the root of its block matches.
func (c *checker) checkSequenceReader(events []record.ReaderEvent, roots map[uint32]common.Hash) {
	next := events[0].Position
	var openBatches []record.ReaderEvent
	for _, event := range events[1:] {
		expected, isRight := next, false
		switch event.Type {
		case "batch":
			isRight = event.Position == next && (event.Confirmation == "preconfirmed" || event.Confirmation == "final")
			next.Index += event.Count
			openBatches = append(openBatches, event)
		case "seal":
			isRight = event.Position.Block == next.Block && event.Count == next.Index && event.BlockHash == c.getBlockHash(next.Block) && event.PaymentsRoot == roots[next.Block]
			next, openBatches = record.Position{Block: event.Position.Block + 1}, nil
		case "void":
			c.Counts["voids seen by sequence readers"]++
			isRight = event.Position.Block == next.Block && event.Position.Index <= next.Index
			for offset, id := range event.IDs {
				position := record.Position{Block: next.Block, Index: event.Position.Index + uint32(offset)}
				if batch, isFound := findBatch(openBatches, position.Index); isFound {
					isRight = isRight && batch.Confirmation == "preconfirmed"
					if id != record.HoldExpiryID {
						c.checkPromisedPosition(id, position, batch.Node, batch.At)
					}
				}
			}
			next.Index = min(next.Index, event.Position.Index)
		case "end":
			isRight = next.Block > event.Position.Block && event.Position.Block >= c.getHeightAtEndOfLoad()
		}
		c.expect(SequenceReaders, isRight, func() string {
			return fmt.Sprintf("%s, expected position %v of the final chain", c.describeEvent(event), expected)
		})
	}
	start := events[0]
	if isHerd := start.Count < math.MaxUint32; isHerd && start.At+maxCatchUpDuration < c.Plan.StartAt+int64(c.Plan.Duration) {
		c.expectf(SequenceReaders, next.Block == start.Position.Block+start.Count, "%s got only to block %d, expected %d blocks from %d", start.Reader, next.Block, start.Count, start.Position.Block)
	}
}

// findBatch returns the newest batch that delivered index.
func findBatch(batches []record.ReaderEvent, index uint32) (record.ReaderEvent, bool) {
	for _, batch := range slices.Backward(batches) {
		if batch.Position.Index <= index && index < batch.Position.Index+batch.Count {
			return batch, true
		}
	}
	return record.ReaderEvent{}, false
}

// getHeightAtEndOfLoad returns the newest block that was final one interval before the load ended.
func (c *checker) getHeightAtEndOfLoad() (height uint32) {
	for height < c.Chain.Height && c.finalAt[height+1] < c.Plan.StartAt+int64(c.Plan.Duration)-c.blockInterval {
		height++
	}
	return height
}

// checkPaymentsReader requires exactly one final event for each payment of the followed wallets, in chain order,
// and a void before a final event at another position than the preconfirmed one.
func (c *checker) checkPaymentsReader(events []record.ReaderEvent) {
	isFollowed := func(state *paymentState) bool {
		return slices.Contains(events[0].Wallets, state.sender) || slices.Contains(events[0].Wallets, state.receiver)
	}
	preconfirmed, isFinal := map[record.PaymentID]record.Position{}, map[record.PaymentID]bool{}
	var lastFinal record.Position
	var endHeight uint32
	for _, event := range events[1:] {
		isRight := true
		switch event.Type {
		case "silence":
			c.checkSilence(event)
			continue
		case "end":
			endHeight = event.Position.Block
		case "void":
			maps.DeleteFunc(preconfirmed, func(_ record.PaymentID, position record.Position) bool {
				return !isPositionBefore(position, event.Position)
			})
		case "payment":
			id := event.IDs[0]
			state := c.payments.Get(id)
			promised, isPromised := preconfirmed[id]
			delete(preconfirmed, id)
			switch isRight = isFollowed(state) && !isFinal[id]; event.Confirmation {
			case "preconfirmed":
				isRight, preconfirmed[id] = isRight && !isPromised, event.Position
				c.checkPromisedPosition(id, event.Position, event.Node, event.At)
			case "final":
				isRight = isRight && event.Position == state.position && isPositionBefore(lastFinal, event.Position) && (!isPromised || promised == event.Position)
				isFinal[id], lastFinal = true, event.Position
			default:
				isRight = isRight && event.Confirmation == "void"
			}
		default:
			isRight = false
		}
		c.expect(PaymentReaders, isRight, func() string { return fmt.Sprintf("%s, for the payments %#x", c.describeEvent(event), event.IDs) })
	}
	for id, position := range preconfirmed {
		c.expectf(PaymentReaders, position.Block > endHeight, "%s got neither a void nor a final event for %s", events[0].Reader, c.describePayment(id))
	}
	for id, state := range c.payments.All() {
		if state.position.Block != 0 && state.position.Block <= endHeight && isFollowed(state) {
			c.expect(PaymentReaders, isFinal[id], func() string {
				return fmt.Sprintf("%s got no final event for %s", events[0].Reader, c.describePayment(id))
			})
		}
	}
	// The reader records only long intervals, so its whole run is one case.
	c.Results[Heartbeats].CaseCount++
}

// sourceRecoveryTime is how long after a fault a gateway may still lack a fresh source.
const sourceRecoveryTime = int64(3 * time.Second)

// checkSilence requires a heartbeat in time, unless a fault may have left the gateway without a fresh source.
func (c *checker) checkSilence(event record.ReaderEvent) {
	gateway := c.getNodeName(event.Node)
	faults := c.selectPossibleTimes(func(fault appliedFault) bool {
		return slices.Contains(fault.Nodes, gateway) || slices.Contains(fault.Peers, gateway)
	})
	from := event.Since - sourceRecoveryTime
	if faults.measureOverlap(from, event.At)+c.producerFaults.measureOverlap(from, event.At) > 0 {
		return
	}
	stallDuration := c.stalls.measureOverlap(event.Since, event.At)
	silence := event.At - event.Since - stallDuration
	c.expectf(Heartbeats, silence <= maxHeartbeatInterval, "%s sent no heartbeat to %s from %s to %s, of which the observer stalled for %s",
		gateway, event.Reader, c.formatTime(event.Since), c.formatTime(event.At), time.Duration(stallDuration))
}
