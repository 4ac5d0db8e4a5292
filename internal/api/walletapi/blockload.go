package walletapi

import (
	"context"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// maxLoadedBlockCount bounds the blocks from the history that calls hold, each of up to 160 MiB by default.
	maxLoadedBlockCount = 8
	// maxListingCount bounds the pages of zanzibar_listPayments that are being read.
	maxListingCount = 16
	// maxTurnWait is how long after its arrival a call may wait for one of those.
	maxTurnWait = 5 * time.Second
)

// waitForTurn counts from the call's arrival, because calls that share a load try it one after the other.
func waitForTurn(ctx context.Context, queue *lookupguard.Queue, call *jsonrpc.Call) (release func(), err error) {
	return queue.WaitForTurn(ctx, call.ConnectionID(), time.Until(call.ArrivalTime().Add(maxTurnWait)))
}

// blockLoad reads one block for one call. A block from the history counts against maxLoadedBlockCount until finish.
type blockLoad struct {
	api     *api
	call    *jsonrpc.Call
	release func()
}

func (l *blockLoad) finish() {
	if l.release != nil {
		l.release()
	}
}

// getEntries returns the entries of a block of view, sealed or open.
func (l *blockLoad) getEntries(ctx context.Context, view *chainview.View, number uint64) ([]*chain.Entry, error) {
	if entries := view.GetEntries(number); len(entries) > 0 || number > view.Final.Block {
		return entries, nil
	}
	return l.getFinalEntries(ctx, number)
}

func (l *blockLoad) getFinalEntries(ctx context.Context, number uint64) (_ []*chain.Entry, err error) {
	block := l.api.getHeldView().GetFinalBlock(number)
	if block == nil {
		if l.release, err = waitForTurn(ctx, l.api.blockLoads, l.call); err != nil {
			return nil, err
		}
		if block, err = l.api.backend.GetFinalBlock(ctx, number); err != nil {
			return nil, err
		}
	}
	return block.Entries, nil
}
