package history

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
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

// drawBlock returns a block of one payment's bytes, with random hashes and Zipf addresses.
func drawBlock(t testing.TB, paymentCount int) *chain.Block {
	const paymentsPerBatch = 500
	random, branch := rand.New(rand.NewPCG(1, 1)), chainfixture.NewNetwork(1).NewBranch()
	zipf := rand.NewZipf(random, 1.01, 10, 2_000_000)
	drawAddress := func() common.Address {
		return common.BytesToAddress(crypto.Keccak256(binary.BigEndian.AppendUint64(nil, zipf.Uint64())))
	}
	template := branch.AddTransfers(chainfixture.Transfer{Receiver: 1})
	head, block := branch.Blocks[0].SealEntry(), new(chain.Block)
	parent := head.Seal()
	var accumulator chain.Accumulator
	for range paymentCount / paymentsPerBatch {
		payments := make([]*chain.Payment, paymentsPerBatch)
		for index := range payments {
			payment := template.Payments()[0]
			payment.Sender, payment.To = drawAddress(), drawAddress()
			payment.Hash = crypto.Keccak256Hash(binary.BigEndian.AppendUint64(nil, random.Uint64()))
			payments[index] = &payment
		}
		head = chain.NewBatch(chain.NewChildHeader(head, chain.KindBatch), payments, &accumulator, chain.NullSigner{})
		block.Entries = append(block.Entries, head)
	}
	parameters := &chain.SealParameters{Genesis: chainfixture.NewNetwork(1).Genesis, Parent: parent}
	seal := chain.NewSeal(chain.NewChildHeader(head, chain.KindSeal), parameters, chain.NullSigner{})
	block.Entries = append(block.Entries, seal)
	require.EqualValues(t, paymentCount, seal.Count)
	return block
}

func BenchmarkIndexing(b *testing.B) {
	const paymentCount = 250_000
	b.Run("build", func(b *testing.B) {
		block := drawBlock(b, paymentCount)
		for b.Loop() {
			buildItems(block)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount), "ns/payment")
	})
	b.Run("merge", func(b *testing.B) {
		inputs := make([]*run, MergeLanes[0].idlePageCount+1)
		for index := range inputs {
			inputs[index] = &run{
				items:     sortItems(drawBlockItems(uint64(index), paymentCount)),
				itemCount: 3 * paymentCount,
			}
		}
		for b.Loop() {
			require.NoError(b, mergeRuns(io.Discard, inputs, Range{}))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*paymentCount*len(inputs)), "ns/payment")
	})
}
