package rule_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
)

// The pipeline divides a batch among goroutines by its work, not by the number of its payments.
func TestParallelRootsOfReceiptsWithLogsEqualSerialOnes(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(1 << 40)
	serial, parallel := commitment.NewBuilder(), commitment.NewPipeline()
	defer parallel.Close()
	for _, shape := range []struct{ paymentCount, callCount int }{{800, 1}, {3, envelope.MaxCallCount}, {30, 50}} {
		var payments []*chain.Payment
		for index := range shape.paymentCount {
			calls := []envelope.Call{newCall(dollar, "transfer", getAccount(index), 1)}
			payments = append(payments, c.mustSend(alice, slices.Repeat(calls, shape.callCount)...))
		}
		batch := chain.NewBatch(c.header, payments, new(chain.Accumulator), chain.NullSigner{})
		serial.Add(batch, nil)
		parallel.Add(batch, nil)
	}
	require.Equal(t, serial.Finish(), parallel.Finish())
}
