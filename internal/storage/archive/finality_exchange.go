package archive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// exchangeRetryDelay is the wait after an exchange that left a block without its certificate.
	exchangeRetryDelay = 250 * time.Millisecond
	// sweepDutyCycle is the fraction of the time in which a sweep works.
	sweepDutyCycle = 0.25
	// The pause between two sweeps is sweepPauseFactor times the duration of the first, and at least minSweepPause.
	sweepPauseFactor = 20
	minSweepPause    = 5 * time.Second
)

// finalityExchange stores a complete finality certificate for every retained block, so that the producer can prove
// those blocks when it is the only one left.
//
//  1. followHead stores a certificate as soon as a block is final. Without a finality vote, it asks the peers.
//  2. sweep reads the certificates of all retained blocks, newest first, and fills the gaps: blocks from before
//     a restart, a restore or an upgrade, blocks that came without signatures, and proofs that are corrupt.
//
// Neither holds up the writer of blocks, and no failure stops the node.
type finalityExchange struct {
	store *Store
}

// exchangeSignatures returns when ctx ends.
func (s *Store) exchangeSignatures(ctx context.Context) {
	if s.options.Signer == nil || s.options.Remote == nil {
		return
	}
	exchange := &s.exchange
	var group sync.WaitGroup
	group.Go(func() { exchange.followHead(ctx) })
	s.state.RepeatTask(ctx, "finality", func(ctx context.Context) error {
		startTime := time.Now()
		if err := exchange.sweep(ctx); err != nil {
			return err
		}
		return ctxtime.Sleep(ctx, max(minSweepPause, sweepPauseFactor*time.Since(startTime)))
	})
	group.Wait()
}

// getNewestRange returns at most MaxFinalityBlocks blocks, from first or later to last.
func getNewestRange(first, last uint64) history.Range {
	return history.Range{First: max(first, last+1-min(last, archiveapi.MaxFinalityBlocks)), Last: last}
}

func (e *finalityExchange) followHead(ctx context.Context) {
	s := e.store
	for next := uint64(1); s.queued.WaitUntil(ctx, func() bool { return s.getFinalHeight() >= next }) == nil && ctx.Err() == nil; {
		blocks := getNewestRange(next, s.getFinalHeight())
		outcome, _ := e.fillRange(ctx, blocks)
		e.storeSkipped(ctx, next, blocks.First-1)
		if next = blocks.First; outcome == fillComplete {
			next = blocks.Last + 1
			continue
		}
		// A new block ends the delay, so a block that no peer can sign delays no later one.
		delayCtx, cancel := context.WithTimeout(ctx, exchangeRetryDelay)
		_ = s.queued.WaitUntil(delayCtx, func() bool { return s.getFinalHeight() > blocks.Last })
		cancel()
	}
}

func (e *finalityExchange) sweep(ctx context.Context) error {
	s := e.store
	floor := s.getRetentionFloor()
	if s.cold != nil {
		floor = s.getProofFloor()
	}
	for last := s.state.Height.Load(); last >= floor; {
		blocks, startTime := getNewestRange(floor, last), time.Now()
		if err := s.checkTailSpace(); err != nil {
			return err
		}
		if _, err := e.fillRange(ctx, blocks); err != nil {
			return err
		}
		if err := ctxtime.Sleep(ctx, time.Duration(float64(time.Since(startTime))*(1/sweepDutyCycle-1))); err != nil {
			return err
		}
		last = blocks.First - 1
	}
	return nil
}

// fillOutcome says what a fillRange has left missing.
type fillOutcome uint8

const (
	// fillPartial means that a peer which has not answered may have more.
	fillPartial fillOutcome = iota
	// fillExhausted means that certificates are missing although every peer has answered.
	fillExhausted
	fillComplete
)

// fillFromAllPeers fails unless the producer then has every certificate of blocks that its peers can complete.
func (e *finalityExchange) fillFromAllPeers(ctx context.Context, blocks history.Range) error {
	if e.store.options.Signer == nil {
		return nil
	}
	outcome, err := e.fillRange(ctx, blocks)
	if outcome == fillPartial && err == nil {
		return fmt.Errorf("a peer has not sent its finality signatures of blocks %d to %d", blocks.First, blocks.Last)
	}
	return err
}

// storeVoted stores the certificates of blocks that need no request. It returns those that stay incomplete, of the blocks that the producer holds.
func (e *finalityExchange) storeVoted(blocks history.Range) (missing []chain.FinalityCertificate, _ error) {
	s := e.store
	stored := s.segments.ReadFinality(blocks)
	if !slices.ContainsFunc(stored, archiveclient.IsIncomplete) {
		return nil, nil
	}
	// A block that the producer lacks is left to the backfill.
	held, _ := s.ReadFinalityCertificates(blocks)
	voted := slices.DeleteFunc(slices.Clone(held), func(certificate chain.FinalityCertificate) bool {
		previous := stored[certificate.Block.Number-blocks.First]
		return !certificate.IsComplete() || previous.Block == certificate.Block && previous.IsComplete()
	})
	return slices.DeleteFunc(held, chain.FinalityCertificate.IsComplete), s.segments.WriteFinality(voted)
}

// storeSkipped is storeVoted for the blocks from first to last, as far back as votes are kept.
func (e *finalityExchange) storeSkipped(ctx context.Context, first, last uint64) {
	for first = max(first, last+1-min(last, keptFinalityBlockCount)); last >= first && ctx.Err() == nil; {
		blocks := getNewestRange(first, last)
		if _, err := e.storeVoted(blocks); err != nil {
			return
		}
		last = blocks.First - 1
	}
}

// fillRange stores the missing certificates of those of blocks that the producer holds.
func (e *finalityExchange) fillRange(ctx context.Context, blocks history.Range) (fillOutcome, error) {
	s := e.store
	missing, err := e.storeVoted(blocks)
	if err != nil {
		return fillPartial, err
	} else if len(missing) == 0 {
		return fillComplete, nil
	}
	answerCount, lookupError := s.options.Remote.CollectSignatures(ctx, missing)
	if answerCount == 0 {
		return fillPartial, lookupError
	}
	switch err := s.segments.WriteFinality(slices.DeleteFunc(missing, archiveclient.IsIncomplete)); {
	case err == nil && lookupError == nil:
		return fillComplete, nil
	case err == nil && answerCount == s.options.Remote.CountAskedProducers(ctx):
		return fillExhausted, nil
	default:
		return fillPartial, err
	}
}
