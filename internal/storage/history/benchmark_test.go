package history

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// drawBlockItems returns the unsorted items of a block with Zipf addresses.
func drawBlockItems(number uint64, paymentCount int) (items []item) {
	random := rand.New(rand.NewPCG(number, 1))
	zipf := rand.NewZipf(random, 1.1, 1, 20_000_000)
	drawAddressKey := func() Key { return addressKind | Key((zipf.Uint64()+1)*0x9e37_79b9_7f4a_7c15>>2) }
	for index := range paymentCount {
		slot := packSlot(chain.Slot{Block: number, Index: uint32(index)})
		items = append(items, item{Key(random.Uint64() >> 2), slot}, item{drawAddressKey(), slot}, item{drawAddressKey(), slot})
	}
	return items
}

func BenchmarkIndexing(b *testing.B) {
	const paymentCount = 250_000
	b.Run("sort", func(b *testing.B) {
		items := drawBlockItems(1, paymentCount)
		for b.Loop() {
			sortItems(slices.Clone(items))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
	})
	b.Run("merge", func(b *testing.B) {
		inputs := make([]*run, MergeLanes[0].idlePageCount+1)
		for index := range inputs {
			inputs[index] = &run{items: sortItems(drawBlockItems(uint64(index), paymentCount)), itemCount: 3 * paymentCount}
		}
		for b.Loop() {
			require.NoError(b, mergeRuns(io.Discard, inputs, Range{}))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount*len(inputs)), "ns/payment")
	})
}
