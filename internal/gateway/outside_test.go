package gateway

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/hashindex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// Pairs of payments share a prefix, and the table grows and shrinks.
func TestOutsideTableFindsExactlyItsPayments(t *testing.T) {
	const paymentCount = 5000
	genesis := chainfixture.NewNetwork(1).Genesis
	contents, payments := make([]*chain.Payment, paymentCount), make([]payment, paymentCount)
	for row := range contents {
		contents[row] = buildUnsignedTransfer(genesis, common.Address{1}, uint64(row))
		payments[row] = payment{Payment: contents[row], prefix: hashindex.GetPrefix(&contents[row/2*2].Hash)}
	}
	header := chain.EntryHeader{Kind: chain.KindBatch}
	records := chain.NewBatch(header, contents, new(chain.Accumulator), chain.NullSigner{}).Records()
	var table outsideTable
	isHeld, random := make([]bool, paymentCount), rand.New(rand.NewPCG(1, 2))
	for _, heldShare := range []float64{0.1, 1, 0.5, 0.01, 0.01, 0, 0.3} {
		for row := range payments {
			wasHeld := isHeld[row]
			isHeld[row] = random.Float64() < heldShare
			if isHeld[row] && !wasHeld {
				table.add(&payments[row])
			} else if wasHeld && !isHeld[row] {
				table.remove(&payments[row])
			}
		}
		table.shrinkIfSparse()
		for row := range payments {
			found := table.find(&payments[row].prefix, records, row)
			require.True(t, isHeld[row] && found == &payments[row] || !isHeld[row] && found == nil, "row %d", row)
		}
	}
	require.Less(t, len(table.buckets), paymentCount*bucketsPerPayment)
}
