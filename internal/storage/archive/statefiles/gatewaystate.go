package statefiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// gatewayRetryInterval is the pause between a starting gateway's requests to producers that are not up.
	gatewayRetryInterval = 100 * time.Millisecond
	// confirmationTimeout is how long producers that answer may lack the block of a gateway's stored state. After a
	// power loss, their archives regain the last few blocks only once two of them are up.
	confirmationTimeout = 5 * time.Second
	// maxQueuedGatewayBlocks bounds the blocks that wait for a gateway's disk. A block that is dropped makes a snapshot due.
	maxQueuedGatewayBlocks = 4
	// minGatewayBlockBytes is the least size of the blocks after a snapshot at which the next one is due.
	minGatewayBlockBytes = 16 << 20
)

// GatewayState is a gateway's copy of the final state on its own disk, which spares it the download of a snapshot at a
// start. Nothing depends on the files: they are deleted if they are damaged, outdated, of another chain, or cannot be written.
//
// Restore loads the newest snapshot and its deltas, replays the stored blocks, and returns the result only once a producer has shown
// the same seal at that height. A seal's hash covers the whole chain before it. Run then stores each final block, and a
// new snapshot whenever the blocks after the last one take half as much again, or have a gap.
type GatewayState struct {
	Files
	minAccountCount int
	// isStored is set by Restore if the ledger has at least minAccountCount accounts.
	isStored atomic.Bool
	queue    chan *chain.Block
	// blockBytes is the size of the blocks that were stored since the last snapshot began, or that Restore has found.
	blockBytes atomic.Int64
	// laterHeight is the last block of keepLaterBlocks, or 0.
	laterHeight uint64
	// isFileEndDue makes the writer start a new block file, because only whole files are deleted.
	isFileEndDue atomic.Bool
}

// OpenGatewayState opens the files in options.Directory. options.Remote is required. A ledger with fewer than
// minAccountCount accounts at the start is not stored. Call Restore, then Run.
func OpenGatewayState(options Options, minAccountCount int) (*GatewayState, error) {
	opened := &GatewayState{minAccountCount: minAccountCount, queue: make(chan *chain.Block, maxQueuedGatewayBlocks)}
	err := opened.open(options, 1)
	if err != nil && !diskio.IsUnreadable(err) {
		opened.options.Logger.Warn("stored state cannot be opened; deleting it", "error", err)
		if err = os.RemoveAll(options.Directory); err == nil {
			err = opened.open(options, 1)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open state %s: %w", options.Directory, err)
	}
	return opened, nil
}

// Restore returns a final state near the producers' newest, and the seal of its block. It fails only when ctx ends.
func (g *GatewayState) Restore(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	restored, err := g.loadConfirmedState(ctx)
	if err == nil {
		err = g.fastForward(ctx, &restored, true)
	}
	// Until a producer has supplied its state, the stored blocks may be the evidence for a recovery.
	isReplaced := err != nil && ctx.Err() == nil && g.Height.Load() > 0
	if isReplaced {
		g.options.Logger.Warn("stored state is not used; deleting it", "reason", err)
	}
	for progress := newProgressLog(g.options.Logger); err != nil; {
		if restored.ledger, restored.seal, err = g.DownloadSnapshot(ctx); err == nil {
			err = g.fastForward(ctx, &restored, false)
		}
		if errors.Is(err, chain.ErrUnsupportedProtocolVersion) {
			return nil, nil, err
		}
		if err != nil {
			progress.logIfDue("waiting for a producer's snapshot", "error", err)
			if err := ctxtime.Sleep(ctx, gatewayRetryInterval); err != nil {
				return nil, nil, err
			}
		}
	}
	g.isStored.Store(restored.ledger.AccountCount() >= g.minAccountCount)
	if err := g.keepLaterBlocks(restored.seal.Block); err != nil {
		g.options.Logger.Warn("the blocks that the producers lack are not kept", "error", err)
	}
	if isReplaced || !g.isStored.Load() {
		g.removeFiles()
	}
	g.Height.Store(restored.seal.Block)
	g.blockBytes.Store(g.measureBlockFiles())
	return restored.ledger, restored.seal, nil
}

// keepLaterBlocks links the block files that go beyond height into LaterBlocksName. After a majority of the producers
// was lost, they may be the only copy of final blocks.
func (g *GatewayState) keepLaterBlocks(height uint64) error {
	directory := filepath.Join(g.options.Directory, datadir.LaterBlocksName)
	if g.Blocks.GetKeptCoverage().GetHeight() > height {
		if err := g.Blocks.LinkFiles(directory, height+1); err != nil {
			return err
		}
	}
	later, err := history.InspectBlocks(directory, g.options.Logger)
	if err != nil {
		return err
	}
	g.laterHeight = later.GetKeptCoverage().GetHeight()
	return g.deleteLaterBlocks(height)
}

// deleteLaterBlocks deletes the files of keepLaterBlocks once the final chain has reached their last block.
func (g *GatewayState) deleteLaterBlocks(height uint64) error {
	if g.laterHeight == 0 || height < g.laterHeight {
		return nil
	}
	g.laterHeight = 0
	return os.RemoveAll(filepath.Join(g.options.Directory, datadir.LaterBlocksName))
}

// measureBlockFiles returns the size of the block files that it can list.
func (g *GatewayState) measureBlockFiles() (byteCount int64) {
	entries, _ := os.ReadDir(filepath.Join(g.options.Directory, datadir.BlocksName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// DownloadSnapshot returns a producer's newest final state, and the seal of its block. It logs its progress.
func (g *GatewayState) DownloadSnapshot(ctx context.Context) (*ledger.Ledger, *chain.Entry, error) {
	var downloaded state
	err := g.options.Remote.ReadSnapshot(ctx, 0, func(body io.Reader) (err error) {
		downloaded, err = readState(body, "a producer", g.options.Genesis, g.options.Logger)
		return err
	})
	return downloaded.ledger, downloaded.seal, err
}

func (g *GatewayState) loadConfirmedState(ctx context.Context) (state, error) {
	if g.snapshots.getNewest().height == 0 {
		return state{}, errors.New("there is no snapshot")
	}
	if err := g.checkLag(g.getPeerStatus(ctx, PeerStatusTimeout), g.DurableHeight()); err != nil {
		return state{}, err
	}
	loaded, _, err := g.loadState(ctx)
	if err != nil {
		return state{}, err
	}
	if err := g.confirmSeal(ctx, loaded.seal); err != nil {
		loaded.ledger.Close()
		return state{}, err
	}
	return loaded, nil
}

func (g *GatewayState) checkLag(peer archiveapi.Status, height uint64) error {
	if g.isDownloadBetter(peer, height) {
		return fmt.Errorf("it is at block %d, and a snapshot of block %d is quicker", height, peer.Height)
	}
	return nil
}

// confirmSeal waits for a producer, and returns nil if seal is on its final chain and not far behind.
func (g *GatewayState) confirmSeal(ctx context.Context, seal *chain.Entry) error {
	progress := newProgressLog(g.options.Logger)
	for unansweredAt := time.Now(); time.Since(unansweredAt) < confirmationTimeout; {
		peer, err := g.options.Remote.GetBestStatus(ctx)
		if err != nil {
			unansweredAt = time.Now()
		} else if err := g.checkLag(peer, seal.Block); err != nil {
			return err
		} else if peer.Height >= seal.Block {
			final, err := g.options.Remote.GetSeal(ctx, seal.Block)
			if err == nil && final.Hash != seal.Hash {
				return fmt.Errorf("its block %d has the seal %s, and the producers' has %s", seal.Block, seal.Hash, final.Hash)
			} else if err == nil || errors.Is(err, chainview.ErrPruned) {
				return err
			}
		}
		progress.logIfDue("waiting for a producer to confirm the stored state", "block", seal.Block, "producer_height", peer.Height, "error", err)
		if err := ctxtime.Sleep(ctx, gatewayRetryInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("no producer has shown block %d within %s", seal.Block, confirmationTimeout)
}

func (g *GatewayState) removeFiles() {
	if err := errors.Join(g.snapshots.removeAll(), g.Blocks.Prune(math.MaxUint64)); err != nil {
		g.options.Logger.Warn("stored state is not deleted", "error", err)
	}
	g.deltaBytes.Store(0)
}

// Append queues a final block. It does not block.
func (g *GatewayState) Append(block *chain.Block) {
	if g.isStored.Load() {
		select {
		case g.queue <- block:
		default:
		}
	}
}

// Run stores blocks and snapshots until ctx ends.
func (g *GatewayState) Run(ctx context.Context, source archiveapi.SnapshotSource) {
	if !g.isStored.Load() {
		return
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { g.writeQueue(ctx) })
	writing.Go(func() { g.RunDeltas(ctx, source) })
	g.RepeatTask(ctx, "snapshot", func(ctx context.Context) error {
		// A gateway has no genesis accounts to replay from.
		lacksSnapshot := g.snapshots.getNewest().height == 0 && g.Height.Load() > 0
		blockBytes := g.blockBytes.Load()
		var err error
		if lacksSnapshot || blockBytes >= max(minGatewayBlockBytes, g.getStateBytes()*3/2) || g.isSnapshotDue() {
			g.isFileEndDue.Store(true)
			if err = g.SaveSnapshot(ctx, source); err == nil {
				g.blockBytes.Add(-blockBytes)
			}
		}
		if diskio.IsDiskFull(err) {
			// Only a new snapshot frees the blocks, so they must not keep it from being written.
			g.removeFiles()
		}
		return errors.Join(err, g.Blocks.Prune(g.snapshots.getNewest().height+1), g.deleteLaterBlocks(g.Height.Load()))
	})
}

func (g *GatewayState) writeQueue(ctx context.Context) {
	writer := g.Blocks.NewBulkWriter()
	defer writer.Close()
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case block := <-g.queue:
			var err error
			if g.isFileEndDue.Swap(false) {
				err = writer.Finish(ctx)
			}
			for _, entry := range block.Entries {
				g.blockBytes.Add(int64(len(entry.Encoded)))
			}
			if err == nil {
				err = writer.Append(ctx, block)
			}
			if err == nil {
				err = writer.Commit()
			}
			if err != nil && !hasFailed && ctx.Err() == nil {
				g.options.Logger.Warn("final blocks are not stored", "block", block.Number(), "error", err)
			}
			hasFailed = err != nil
			g.CountReplayCost(block)
			g.Height.Store(block.Number())
			g.Progress.Notify()
		}
	}
}
