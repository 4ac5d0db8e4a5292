package sequencer

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// checkpointsPerStep is the number of checkpoints within the payments that a follower may leave unhashed.
	checkpointsPerStep = 4
	// maxCheckpointCount bounds the checkpoints that are kept. The older ones serve an open that reverts some batches.
	maxCheckpointCount = 16
)

// CutCheckpoint returns the leader's next checkpoint for its peers, or nil. They come often enough
// that a peer's Follow with the same stepPaymentCount has nothing to hash.
func (s *Sequencer) CutCheckpoint(stepPaymentCount int) *wire.RootCheckpoint {
	block := &s.block
	if block.begun == nil && (block.accumulatedWork-block.checkpointWork)*checkpointsPerStep >= stepPaymentCount {
		block.begun = &wire.RootCheckpoint{
			At: block.accumulated, Accumulator: block.accumulator, ByteCount: uint64(block.byteCount - block.draftBytes),
		}
		block.checkpointWork = block.accumulatedWork
		s.roots.BeginCheckpoint()
	}
	checkpoint := block.begun
	if checkpoint == nil {
		return nil
	}
	if checkpoint.Roots = s.roots.TakeCheckpoint(); checkpoint.Roots == nil {
		return nil
	}
	block.begun = nil
	s.AddCheckpoint(checkpoint)
	return checkpoint
}

// AddCheckpoint keeps a checkpoint of any producer, whose batch need not be applied yet.
func (s *Sequencer) AddCheckpoint(checkpoint *wire.RootCheckpoint) {
	s.checkpoints = append(slices.Delete(s.checkpoints, 0, max(0, len(s.checkpoints)+1-maxCheckpointCount)), checkpoint)
}

// skipToCheckpoint moves the open block to the newest checkpoint in the chain that is ahead of it, if there is one.
func (s *Sequencer) skipToCheckpoint() {
	block := &s.block
	for _, checkpoint := range slices.Backward(s.checkpoints) {
		isAhead := checkpoint.At.Sequence > block.accumulated.Sequence && s.chain.Contains(checkpoint.At)
		// A checkpoint only saves work, so one that does not decode is ignored.
		if isAhead && s.roots.Restore(checkpoint.Roots) == nil {
			block.setAccumulated(s.chain.Tail()[checkpoint.At.Sequence-s.chain.Final().Sequence-1])
			block.accumulator = checkpoint.Accumulator
			block.byteCount = int(checkpoint.ByteCount)
			block.begun = nil
			block.checkpointWork = block.accumulatedWork
			return
		}
	}
}
