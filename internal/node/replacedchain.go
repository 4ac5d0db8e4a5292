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
			if isContradicted(view.Final, known) || !f.confirmFinal(view.Final) {
				f.requestRestart(fmt.Errorf("%w, up to block %d", errChainReplaced, view.Final.Block))
				return
			}
			confirmed = view.Final.Hash
		}
	}
}

// isContradicted takes the positions of a later generation than seal. On one chain, their entries would be in later blocks.
func isContradicted(seal *chain.Entry, known chain.KnownPositions) bool {
	newest := chain.MaxPosition(known.Committed, known.Final)
	return !newest.IsZero() && newest.Block <= seal.Block
}

// reportNewerGeneration wakes watchGenerations if the final block of the view is of an earlier generation than the producers.
func (f *follower) reportNewerGeneration() {
	replica := f.machine.Replica()
	if known := (chain.KnownPositions{Committed: replica.Committed(), Final: replica.KnownFinal()}); known.GetGeneration() > chain.GetGeneration(replica.View().Final.Epoch) {
		select {
		case f.newerGeneration <- known:
		default:
		}
	}
}

// confirmFinal reports whether the first producer that can tell has seal on its final chain.
func (f *follower) confirmFinal(seal *chain.Entry) bool {
	ctx, cancel := context.WithTimeout(f.ctx, finalConfirmationTimeout)
	defer cancel()
	verdicts := make(chan archiveapi.Verdict, f.producers.CountProducers())
	for index := range cap(verdicts) {
		go func() {
			for isOver := false; !isOver; isOver = ctxtime.Sleep(ctx, finalComparisonInterval) != nil {
				answer, err := f.producers.CompareBlock(ctx, index, archiveapi.IdentifyBlock(seal))
				if err == nil && answer.IsRunning && answer.Verdict != archiveapi.VerdictUnknown {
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
		case known := <-f.newerGeneration:
			if isContradicted(seal, known) {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}
