package gatewayloop

import (
	"sync"

	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// The goroutine that encodes an answer also writes it, while it is in that core's cache. The cost of answers is counted
// in units of one encoding, about 1 µs.
const (
	// wakeUpCost is that of resuming an HTTP request, and writeCost that of a write to a WebSocket.
	wakeUpCost = 4
	writeCost  = 10
	// maxGroupCost bounds the answers that a step gives itself, and those of each goroutine that it starts for more.
	maxGroupCost = 160
)

// completionBuffers holds values of type *[]gateway.Completion.
var completionBuffers = sync.Pool{New: func() any { return new([]gateway.Completion) }}

// measureGroup returns how many of the first completions it takes to reach maxGroupCost, or their number.
func measureGroup(completions []gateway.Completion) (count int) {
	var previous chainview.AnswerWriter
	for cost := 0; count < len(completions) && cost < maxGroupCost; count++ {
		writer := completions[count].Submission.Writer
		cost++
		if writer == nil {
			cost += wakeUpCost
		} else if writer != previous {
			cost += writeCost
		}
		previous = writer
	}
	return count
}

// startCompletions answers the calls of a step, and keeps no reference to completions.
func (f *Loop) startCompletions(completions []gateway.Completion) {
	if measureGroup(completions) == len(completions) {
		f.runCompletions(completions)
		return
	}
	for len(completions) > 0 {
		group := completions[:measureGroup(completions)]
		completions = completions[len(group):]
		buffer := completionBuffers.Get().(*[]gateway.Completion)
		*buffer = append((*buffer)[:0], group...)
		clear(group)
		go func() {
			f.runCompletions(*buffer)
			completionBuffers.Put(buffer)
		}()
	}
}

// runCompletions takes one group, and clears it afterwards.
func (f *Loop) runCompletions(completions []gateway.Completion) {
	if len(completions) == 0 {
		return
	}
	var storage chain.Payment
	var previous chainview.AnswerWriter
	held := make([]chainview.AnswerWriter, 0, maxGroupCost/writeCost)
	now := f.Clock.Now()
	for index := range completions {
		completion := &completions[index]
		writer := completion.Submission.Writer
		if writer != nil && writer != previous && writer.HoldWrites() {
			held = append(held, writer)
		}
		previous = writer
		f.Monitor.Observer.ObserveSubmission(completion.Submission, now, completion.Error)
		completion.Run(&storage)
	}
	clear(completions)
	for _, writer := range held {
		writer.ReleaseWrites()
	}
}
