package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// finalConfirmationTimeout bounds the wait for a producer to show a gateway's final block. Its archive may be just behind it.
	finalConfirmationTimeout = 2 * time.Second
	finalComparisonInterval  = 50 * time.Millisecond
	// chainCheckPeriod is the time between a producer's comparisons with its peers. One without a quorum announces no generation.
	chainCheckPeriod = time.Second
)

// errChainReplaced restarts a gateway, which drops its view and every cache of final answers.
var errChainReplaced = errors.New("the producers may have replaced the gateway's final blocks")

// watchGenerations restarts the gateway unless its final block is on the chain of each new generation. The
// producers of that generation may never have held the block.
func (f *follower) watchGenerations() {
	var confirmed common.Hash
	for {
		select {
		case <-f.ctx.Done():
			return
		case known := <-f.newerGeneration:
			view, _ := f.view.get()
			if view.Final.Hash == confirmed || chain.GetGeneration(view.Final.Epoch) >= known.GetGeneration() {
				continue
			}
			if isContradicted(view.Final, known) || !f.confirmFinal(view.Final, known) {
				f.requestRestart(fmt.Errorf("%w, up to block %d", errChainReplaced, view.Final.Block))
				return
			}
			confirmed = view.Final.Hash
		}
	}
}

// stopOnReplacedChain fails once a peer shows that a later generation has replaced this producer's final blocks.
// The check at the start misses a peer that was down then, and lost blocks that arrive afterwards.
func (s *sealer) stopOnReplacedChain() error {
	for ctxtime.Sleep(s.ctx, finalComparisonInterval) == nil {
		select {
		case <-s.ctx.Done():
			return nil
		case <-s.follower.newerGeneration:
		case <-time.After(chainCheckPeriod):
		}
		ctx, cancel := context.WithTimeout(s.ctx, finalConfirmationTimeout)
		err := s.archive.CheckChain(ctx)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// isContradicted takes the positions of a later generation than seal. On one chain, their entries would be in later blocks.
func isContradicted(seal *chain.Entry, known chain.KnownPositions) bool {
	newest := chain.MaxPosition(known.Committed, known.Final)
	return !newest.IsZero() && newest.Block <= seal.Block
}

// reportNewerGeneration signals newerGeneration if the final block of the view is of an earlier generation than the producers.
func (f *follower) reportNewerGeneration() {
	replica := f.machine.Replica()
	f.producers.RaiseGeneration(chain.GetGeneration(replica.View().Final.Epoch))
	if known := (chain.KnownPositions{Committed: replica.Committed(), Final: replica.KnownFinal()}); known.GetGeneration() > chain.GetGeneration(replica.View().Final.Epoch) {
		select {
		case f.newerGeneration <- known:
		default:
		}
	}
}

// confirmFinal reports whether the first producer that can tell has seal on its final chain. Once the generation of
// known has a final block, a producer without one cannot tell: it may run from a disk of the replaced chain.
func (f *follower) confirmFinal(seal *chain.Entry, known chain.KnownPositions) bool {
	ctx, cancel := context.WithTimeout(f.ctx, finalConfirmationTimeout)
	defer cancel()
	verdicts := make(chan archiveapi.Verdict, f.producers.CountProducers())
	for index := range cap(verdicts) {
		go func() {
			for isOver := false; !isOver; isOver = ctxtime.Sleep(ctx, finalComparisonInterval) != nil {
				answer, err := f.producers.CompareBlock(ctx, index, archiveapi.IdentifyBlock(seal))
				if err == nil && answer.IsRunning && answer.NewestFinal.Generation >= chain.GetGeneration(known.Final.Epoch) && answer.Verdict != archiveapi.VerdictUnknown {
					verdicts <- answer.Verdict
					return
				}
			}
		}()
	}
	for {
		select {
		case verdict := <-verdicts:
			return verdict == archiveapi.VerdictSame
		case later := <-f.newerGeneration:
			if isContradicted(seal, later) {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}
