package lookupguard

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func BenchmarkAdd256Payments(b *testing.B) {
	source, guard := newSource(1), New(8*UnitBytes)
	block := source.branch.Blocks[1]
	payments := make([]*chain.Payment, 256)
	for index := range payments {
		payments[index] = chain.FindPayment(block.Entries, chain.Slot{Block: 1})
	}
	batch := chain.NewBatch(chain.EntryHeader{Kind: chain.KindBatch, Block: 1}, payments, new(chain.Accumulator), chain.NullSigner{})
	large := &chain.Block{Entries: []*chain.Entry{batch, block.SealEntry()}}
	for b.Loop() {
		for index := range payments {
			binary.LittleEndian.PutUint64(batch.Payments()[index].Hash[:], rand.Uint64())
		}
		guard.addBlock(large)
	}
}
