package checkqueue

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// newQueueWithoutWorkers returns a queue, and a function that adds paymentCount malformed payments of a gateway to it.
func newQueueWithoutWorkers() (*Queue, func(gateway uint16, paymentCount int) *wire.Submit) {
	queue := New(Options{Genesis: chainfixture.NewNetwork(1).Genesis, Self: wire.Producer(0), Send: func(wire.Address, wire.Message) {}})
	// No job is checked on the caller's goroutine.
	queue.mu.backlog.overloadedAt = time.Now().Add(time.Hour)
	return queue, func(gateway uint16, paymentCount int) *wire.Submit {
		submit := &wire.Submit{Payments: make([]wire.Submission, paymentCount)}
		queue.Add(wire.Address{Node: wire.Gateway(gateway), Lane: wire.LaneClient}, submit)
		return submit
	}
}

func TestFloodOfOneGatewayDelaysNoOther(t *testing.T) {
	queue, addSubmit := newQueueWithoutWorkers()
	for range 100 {
		addSubmit(0, 6000)
	}
	honest := addSubmit(1, 2*batchCount)
	queue.mu.backlog.measuredAt, queue.mu.backlog.capacity = time.Now().Add(time.Hour), 1500
	require.True(t, queue.IsOverloaded(time.Now(), wire.Gateway(0)))
	require.False(t, queue.IsOverloaded(time.Now(), wire.Gateway(1)))

	var chunks []*wire.Submit
	for range 4 {
		chunks = append(chunks, queue.takeBatch(nil)[0].job.submit)
	}
	require.Len(t, slices.DeleteFunc(chunks, func(submit *wire.Submit) bool { return submit != honest }), 2)
}

func TestEvenLoadIsCheckedInOrderOfArrival(t *testing.T) {
	queue, addSubmit := newQueueWithoutWorkers()
	var submits []*wire.Submit
	for index := range 6000 {
		submits = append(submits, addSubmit(uint16(index%3), 1+index%batchCount))
	}
	var batches []*wire.Submit
	for !queue.mu.jobs.isEmpty() {
		paymentCount := 0
		for _, chunk := range queue.takeBatch(nil) {
			batches = append(batches, chunk.job.submit)
			paymentCount += chunk.countPayments()
		}
		require.True(t, paymentCount == batchCount || queue.mu.jobs.isEmpty(), "a batch has %d payments", paymentCount)
	}
	require.True(t, slices.Equal(submits, slices.Compact(batches)))
}
