package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	voidPollInterval = 250 * time.Millisecond
	// voidLookbackBlocks is how far behind the final height a poll starts.
	voidLookbackBlocks = 4
	maxVoidRangeBlocks = 10_000
)

// voidWatcher records when each void mark first became visible.
type voidWatcher struct {
	*run
	mu struct {
		sync.Mutex
		voids []checker.Void
	}
}

// watchNode polls one node until ctx ends.
func (w *voidWatcher) watchNode(ctx context.Context, node uint8) {
	for ctxtime.Sleep(ctx, voidPollInterval) == nil {
		_, finalHeight := w.heads.getHeights()
		_ = w.fetchVoids(ctx, w.clients.final[node], finalHeight-min(finalHeight, voidLookbackBlocks))
	}
}

// fetchFinalVoids asks for the marks of all blocks from firstBlock on, to learn which became final.
func (w *voidWatcher) fetchFinalVoids(ctx context.Context, firstBlock uint64) error {
	for ; firstBlock <= w.blocks.getFetchedHeight(); firstBlock += maxVoidRangeBlocks {
		nodes := append([]uint8{w.heads.pickCurrentNode()}, w.clients.servingNodes...)
		if err := w.clients.callWithFailover(ctx, nodes, 0, func(client *rpc.Client) error { return w.fetchVoids(ctx, client, firstBlock) }); err != nil {
			return err
		}
	}
	return nil
}

func (w *voidWatcher) fetchVoids(ctx context.Context, client *rpc.Client, firstBlock uint64) error {
	var marks []struct {
		BlockNumber, FirstIndex hexutil.Uint64
		Final                   bool
	}
	err := client.CallContext(ctx, &marks, "zanzibar_getVoids", hexutil.Uint64(firstBlock), hexutil.Uint64(firstBlock+maxVoidRangeBlocks-1))
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, mark := range marks {
		slot := chain.VoidMark{Block: uint64(mark.BlockNumber), Index: uint32(mark.FirstIndex)}
		if index := slices.IndexFunc(w.mu.voids, func(void checker.Void) bool { return void.Mark == slot }); index >= 0 {
			w.mu.voids[index].IsFinal = w.mu.voids[index].IsFinal || mark.Final
		} else {
			w.mu.voids = append(w.mu.voids, checker.Void{Mark: slot, SeenAt: w.getTime(), IsFinal: mark.Final})
		}
	}
	return nil
}
