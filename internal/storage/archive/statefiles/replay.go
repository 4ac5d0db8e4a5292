package statefiles

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/blockpipeline"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// maxReplayReaders bounds the stored blocks that are read ahead of the replay.
	maxReplayReaders = 8
	// defaultMinFastForwardCost is the replay cost of the missing blocks below which they are left to the state machines.
	defaultMinFastForwardCost = 50_000
	// maxFastForwardRounds bounds the downloads of a node whose link is hardly faster than the chain.
	maxFastForwardRounds = 3
	// maxUnwrittenBlocks bounds the downloaded blocks that wait for the disk.
	maxUnwrittenBlocks = 2
)

// errOtherChain leaves the ledger unchanged.
var errOtherChain = errors.New("does not follow")

// replayPipeline applies blocks to current until the pipeline ends, and passes each to handleApplied. stopCause is the
// error that ended the pipeline early. After err, unless it is errOtherChain, the ledger is unusable.
func (s *Files) replayPipeline(ctx context.Context, current *state, pipeline *blockpipeline.Pipeline, handleApplied func(*chain.Block)) (stopCause, err error) {
	defer pipeline.Close()
	var replayer ledger.Replayer
	for ctx.Err() == nil {
		block, err := pipeline.TakeBlock()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err, ctx.Err()
		}
		if err := current.checkChild(block); err != nil {
			return nil, err
		}
		if err := replayer.ReplayBlock(current.ledger, block); err != nil {
			return nil, err
		}
		current.seal = block.SealEntry()
		s.CountReplayCost(block)
		handleApplied(block)
	}
	return nil, ctx.Err()
}

// replayStoredBlocks applies the stored blocks after current.seal, up to the first that neither the disk nor a peer has.
func (s *Files) replayStoredBlocks(ctx context.Context, current *state) error {
	first := current.seal.Block + 1
	gap, _ := s.Blocks.GetCoverage().FindGap(first, math.MaxUint64)
	pipeline := blockpipeline.Start(ctx, func(ctx context.Context, emit blockpipeline.EmitFunc) (err error) {
		for number := first; number < gap.First && err == nil; number++ {
			err = emit(blockpipeline.WindowBytes/maxReplayReaders, func() (*chain.Block, error) {
				block, err := s.Blocks.ReadUndecodedBlock(number)
				if errors.Is(err, history.ErrMissing) && s.options.Remote != nil {
					return s.options.Remote.FetchBlock(ctx, number)
				}
				return block, err
			})
		}
		return err
	})
	progress := newProgressLog(s.options.Logger)
	stopCause, err := s.replayPipeline(ctx, current, pipeline, func(block *chain.Block) {
		progress.logIfDue("replaying stored blocks", "block", block.Number(), "last_block", gap.First-1)
	})
	if stopCause != nil && err == nil {
		s.options.Logger.Error("replay stops before an unreadable block", "block", current.seal.Block+1, "error", stopCause)
	}
	return err
}

// fastForward downloads and applies the final blocks after current.seal while a producer is far ahead, which is several
// times faster than the state machines' catch-up. It stores them if isStored is set. After an error the ledger is closed.
func (s *Files) fastForward(ctx context.Context, current *state, isStored bool) error {
	for round := range maxFastForwardRounds {
		peer, start, first := s.getPeerStatus(ctx, PeerStatusTimeout), time.Now(), current.seal.Block+1
		isRequired := s.options.NeedsSnapshot && round == 0
		if peer.Height < first || !isRequired && (peer.Height-current.seal.Block)*peer.BlockCost < uint64(s.options.MinFastForwardCost) {
			break
		}
		var writing errgroup.Group
		unwritten := make(chan *chain.Block, maxUnwrittenBlocks)
		writing.Go(func() error { return s.writeDownloadedBlocks(unwritten) })
		progress := newProgressLog(s.options.Logger)
		stopCause, err := s.replayPipeline(ctx, current, s.options.Remote.StreamBlocks(ctx, first, peer.Height, chain.SplitBlock), func(block *chain.Block) {
			if progress.logIfDue("downloading blocks", "block", block.Number(), "last_block", peer.Height); isStored {
				unwritten <- block
			}
		})
		close(unwritten)
		if err := writing.Wait(); err != nil {
			s.options.Logger.Error("downloaded blocks are not stored", "error", err)
		}
		if errors.Is(err, errOtherChain) {
			stopCause = err
		} else if err != nil {
			current.ledger.Close()
			return err
		}
		if stopCause != nil {
			s.options.Logger.Warn("block download stopped", "block", current.seal.Block+1, "error", stopCause)
			break
		}
		s.options.Logger.Info("downloaded blocks", "first_block", first, "block", current.seal.Block, "duration", time.Since(start))
	}
	return nil
}

// writeDownloadedBlocks drains blocks. It does not wait for a full disk: the node starts, and saves a snapshot as soon as it can.
func (s *Files) writeDownloadedBlocks(blocks <-chan *chain.Block) (err error) {
	noRetry := diskio.WithoutRetry(context.Background())
	writer := s.Blocks.NewBulkWriter()
	for block := range blocks {
		if err == nil && !s.Blocks.GetCoverage().Covers(block.Number(), block.Number()) {
			err = writer.Append(noRetry, block)
		}
	}
	return errors.Join(err, writer.Finish(noRetry))
}
