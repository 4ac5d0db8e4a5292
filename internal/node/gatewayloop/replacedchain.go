package gatewayloop

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// FinalConfirmationTimeout bounds the wait for a producer to show a gateway's final block.
	// Its archive may be just behind it.
	FinalConfirmationTimeout = 2 * time.Second
	FinalComparisonInterval  = 50 * time.Millisecond
	// ChainCheckPeriod is the time between a producer's comparisons with its peers.
	// One without a quorum announces no generation.
	ChainCheckPeriod = time.Second
)

// WatchGenerations restarts the gateway unless its final block is on the chain of each new generation. The
// producers of that generation may never have held the block.
func (f *Loop) WatchGenerations() {
	var confirmed common.Hash
	for {
		select {
		case <-f.Context.Done():
			return
		case known := <-f.NewerGeneration:
			view, _ := f.View.Get()
			if view.Final.Hash == confirmed || chain.GetGeneration(view.Final.Epoch) >= known.GetGeneration() {
				continue
			}
			if isContradicted(view.Final, known) || !f.confirmFinal(view.Final, known) {
				f.RequestRestart(fmt.Errorf("%w, up to block %d", shell.ErrChainReplaced, view.Final.Block))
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

// reportNewerGeneration signals newerGeneration if the final block of the view is of an earlier generation than the producers.
func (f *Loop) reportNewerGeneration() {
	replica := f.Machine.Replica()
	f.Producers.RaiseGeneration(chain.GetGeneration(replica.View().Final.Epoch))
	if known := (chain.KnownPositions{Committed: replica.Committed(), Final: replica.KnownFinal()}); known.GetGeneration() > chain.GetGeneration(replica.View().Final.Epoch) {
		select {
		case f.NewerGeneration <- known:
		default:
		}
	}
}

// confirmFinal reports whether the first producer that can tell has seal on its final chain. Once the generation of
// known has a final block, a producer without one cannot tell: it may run from a disk of the replaced chain.
func (f *Loop) confirmFinal(seal *chain.Entry, known chain.KnownPositions) bool {
	ctx, cancel := context.WithTimeout(f.Context, FinalConfirmationTimeout)
	defer cancel()
	verdicts := make(chan archiveapi.Verdict, f.Producers.CountProducers())
	for index := range cap(verdicts) {
		go func() {
			for isOver := false; !isOver; isOver = ctxtime.Sleep(ctx, FinalComparisonInterval) != nil {
				answer, err := f.Producers.CompareBlock(ctx, index, archiveapi.IdentifyBlock(seal))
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
		case later := <-f.NewerGeneration:
			if isContradicted(seal, later) {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}
