package wire

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// RootCheckpoint is what the leader has accumulated toward the seal of the open block, up to the batch At. It depends
// only on the chain of At. A peer that takes over continues from it, and so need not hash the block itself.
type RootCheckpoint struct {
	At          chain.Position    `proto:"1"`
	Accumulator chain.Accumulator `proto:"2"`
	// ByteCount is the sum of chain.GetBatchRecordBytes over the block's payments.
	ByteCount uint64 `proto:"3"`
	// Roots is an encoded checkpoint of package commitment.
	Roots []byte `proto:"4"`
}

func (*RootCheckpoint) isMessage() {}
