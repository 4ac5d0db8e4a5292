package archive

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/broadcast"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
	"github.com/zamora-pay/zanzibar/internal/history"
)

const (
	// snapshotBytesPerSecond paces the periodic snapshots.
	snapshotBytesPerSecond = 128 << 20

	// The cost of a replay is counted in payments. A block and an entry each cost as much as these many.
	blockReplayCost = 200
	entryReplayCost = 2
	// defaultMinSnapshotCost is the replay cost at which a snapshot is due.
	defaultMinSnapshotCost = 1_000_000
	// snapshotBytesPerCost postpones the snapshot of a large ledger, so that snapshots write at most
	// about as many bytes as blocks do.
	snapshotBytesPerCost = 128
)

// stateFiles is the files from which a node rebuilds its ledger: snapshots, and the final blocks after them.
// A producer's Store and a GatewayState each embed one.
type stateFiles struct {
	options   Options
	blocks    *history.Blocks
	snapshots *snapshotSet
	// genesisBytes is the size of the genesis accounts file, or 0.
	genesisBytes int64
	// snapshotJitter is the fraction by which snapshots come early, so that those of several nodes do not coincide.
	snapshotJitter float64

	// height is the newest block that the writer has finished, or that Restore has returned.
	height atomic.Uint64
	// replayCost is the sum of getReplayCost over the blocks after the newest snapshot.
	replayCost atomic.Int64
	// recentBlockCost is a moving average of getReplayCost.
	recentBlockCost atomic.Int64
	// progress is notified when height or the coverage of a Store's index grows.
	progress broadcast.Signal
}

func (s *stateFiles) open(options Options, verifier *chain.Verifier, snapshotCount int) (err error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.minSnapshotCost = cmp.Or(options.minSnapshotCost, defaultMinSnapshotCost)
	options.minFastForwardCost = cmp.Or(options.minFastForwardCost, defaultMinFastForwardCost)
	s.options, s.snapshotJitter = options, rand.Float64()/4
	if info, err := os.Stat(options.GenesisAccountsFile); err == nil {
		s.genesisBytes = info.Size()
	}
	if _, err = diskio.PrepareDirectory(options.Directory); err != nil {
		return err
	}
	if s.blocks, err = history.OpenBlocks(s.getPath(blocksName), verifier, options.Logger); err != nil {
		return err
	}
	if s.snapshots, err = openSnapshotSet(s.getPath(snapshotsName), snapshotCount); err != nil {
		return err
	}
	s.height.Store(max(s.blocks.GetCoverage().GetHeight(), s.snapshots.getNewest().height))
	return nil
}

func (s *stateFiles) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

// getStateBytes returns the size of the newest snapshot, or of the genesis accounts.
func (s *stateFiles) getStateBytes() int64 {
	return max(s.snapshots.getNewest().byteCount, s.genesisBytes)
}

// DurableHeight returns a height that Restore would reach from the local disk after a power loss. It does
// not block. It falls if a block after the newest snapshot turns out to be corrupt.
func (s *stateFiles) DurableHeight() uint64 {
	gap, _ := s.blocks.GetCoverage().FindGap(s.snapshots.getNewest().height+1, math.MaxUint64)
	return gap.First - 1
}

func getReplayCost(block *chain.Block) int64 {
	return blockReplayCost + entryReplayCost*int64(len(block.Entries)) + int64(block.SealEntry().Count)
}

func (s *stateFiles) countReplayCost(block *chain.Block) {
	const averagedBlockCount = 8
	cost := getReplayCost(block)
	s.replayCost.Add(cost)
	s.recentBlockCost.Add((cost - s.recentBlockCost.Load()) / averagedBlockCount)
}

// saveSnapshotIfDue saves one if the replay would take too long, or would stop at a missing block.
func (s *stateFiles) saveSnapshotIfDue(ctx context.Context, source SnapshotSource) error {
	dueCost := max(s.options.minSnapshotCost, s.getStateBytes()/snapshotBytesPerCost)
	dueCost -= int64(s.snapshotJitter * float64(dueCost))
	if s.replayCost.Load() < dueCost && s.height.Load() <= s.DurableHeight() {
		return nil
	}
	return s.saveSnapshot(ctx, source)
}

// saveSnapshot stores the live state.
func (s *stateFiles) saveSnapshot(ctx context.Context, source SnapshotSource) error {
	start, cost := time.Now(), s.replayCost.Load()
	file, err := diskio.CreateUncachedPendingFile(s.snapshots.directory, diskio.ChunkBytes)
	if err != nil {
		return err
	}
	defer file.Discard()
	seal, err := source.WriteSnapshot(diskio.LimitWriter(ctx, file, diskio.NewByteLimiter(snapshotBytesPerSecond)))
	if err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	if seal.Block == 0 {
		return nil
	}
	// A snapshot ahead of the stored blocks would let a restart skip those blocks, on every producer at once.
	if err := s.progress.WaitUntil(ctx, func() bool { return s.height.Load() >= seal.Block }); err != nil {
		return err
	}
	if err := s.snapshots.commit(file, seal.Block); err != nil {
		return err
	}
	s.replayCost.Add(-min(cost, s.replayCost.Load()))
	s.options.Logger.Info("saved snapshot", "block", seal.Block, "duration", time.Since(start))
	return nil
}
