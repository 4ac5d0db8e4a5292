package statefiles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// taskInterval is the pause between two runs of a task. After a failure it doubles, up to maxTaskInterval.
	taskInterval    = 100 * time.Millisecond
	maxTaskInterval = 5 * time.Second
)

// RepeatTask runs task until ctx ends. No failure stops the node: the work is still due at the next run.
func (s *Files) RepeatTask(ctx context.Context, name string, task func(context.Context) error) {
	for interval := taskInterval; ; {
		if err := task(ctx); err == nil {
			interval = taskInterval
		} else if ctx.Err() == nil {
			if interval == taskInterval {
				s.options.Logger.Warn("archive task failed; retrying", "task", name, "error", err)
			}
			interval = min(2*interval, maxTaskInterval)
		}
		if ctxtime.Sleep(ctx, interval) != nil {
			return
		}
	}
}

const (
	// writerStallTimeout is how long a pending snapshot waits for a writer that makes no progress on a full disk.
	writerStallTimeout = 20 * time.Second
	// snapshotBytesPerSecond paces the snapshots and the deltas together.
	snapshotBytesPerSecond = 128 << 20
	// The cost of a replay is counted in payments. A block and an entry each cost as much as these many.
	BlockReplayCost = 200
	EntryReplayCost = 2
	// Those costs cover these sizes of an entry and of a payment.
	entryOverheadBytes   = 512
	maxSmallPaymentBytes = 256
	// DefaultMinSnapshotCost is the replay cost at which a snapshot is due.
	DefaultMinSnapshotCost = 1_000_000
	// snapshotBytesPerCost postpones the snapshot of a large ledger, so that snapshots write at most
	// about as many bytes as blocks do.
	snapshotBytesPerCost = 128
	// A busy chain postpones a snapshot until it stands for minSnapshotBlockCount blocks, but not beyond
	// maxPostponedSnapshotCost, whose replay takes about 1.3 s.
	minSnapshotBlockCount    = 30
	maxPostponedSnapshotCost = 4 * DefaultMinSnapshotCost
)

// Options configures the files of one node.
type Options struct {
	Directory string
	Genesis   *chain.Genesis
	// GenesisAccountsFile is the path of the ledger snapshot at block 0. A gateway has none.
	GenesisAccountsFile string
	Logger              *slog.Logger
	// Remote reads from the producers. On a producer it may be nil.
	Remote *archiveclient.Client
	// Verifier knows the key changes of all stored blocks. If it is nil, the keys of the genesis apply.
	Verifier *chain.Verifier
	// CheckSnapshot returns an error unless a producer may start from the snapshot at seal that it has downloaded.
	CheckSnapshot func(ctx context.Context, seal *chain.Entry) error
	// NeedsSnapshot is set if the peers have refused the producer's next block as pruned, or if it lacks its key for that block.
	NeedsSnapshot bool
	// HandleDownload is called when a producer has downloaded the snapshot at height.
	HandleDownload func(ctx context.Context, height uint64)
	// HasEntriesFrom reports whether a producer's entry store reaches back to seal, so that it needs no later block of
	// the archive. It may be nil.
	HasEntriesFrom func(seal *chain.Entry) bool
	// ReadProofs is described at history.BlocksOptions.
	ReadProofs func(number uint64) history.BlockProofs
	Disk       diskio.Disk
	// MinSnapshotCost, MinDeltaCost and MinFastForwardCost replace their defaults unless they are 0.
	MinSnapshotCost, MinDeltaCost, MinFastForwardCost int64
}

// Files is the files from which a node rebuilds its ledger: snapshots, and the final blocks after them.
// Its owner appends to Blocks, and then calls CountReplayCost, raises Height and notifies Progress.
type Files struct {
	options   Options
	Blocks    *history.Blocks
	snapshots *snapshotSet
	// genesisBytes is the size of the genesis accounts file, or 0.
	genesisBytes int64
	// snapshotJitter is the fraction by which snapshots come early, so that those of several nodes do not coincide.
	snapshotJitter float64
	writeLimiter   *rate.Limiter
	// recheckedHeights holds the unusable snapshots that Restore has read.
	recheckedHeights []uint64
	// lastDelta is the newest delta that this process has saved, or nil. Only RunDeltas uses it.
	lastDelta *ledger.Delta
	// verifiedHeight is that of the last snapshot which GiveUpFallback has verified, or 0.
	verifiedHeight atomic.Uint64
	// deltaBytes is the size of the stored deltas.
	deltaBytes atomic.Int64

	// Height is the newest block that the writer has finished, or that Restore has returned.
	Height atomic.Uint64
	// replayCost is the sum of getReplayCost over the blocks after the newest snapshot.
	replayCost atomic.Int64
	// deltaCost is that sum over the blocks that the next delta will stand for.
	deltaCost atomic.Int64
	// recentBlockCost is a moving average of getReplayCost.
	recentBlockCost atomic.Int64
	// Progress is notified when height or the coverage of a Store's index grows.
	Progress broadcast.Signal
}

// Open opens a producer's files, and creates options.Directory if it is missing.
func Open(options Options) (*Files, error) {
	files := new(Files)
	return files, files.open(options, KeptSnapshotCount)
}

func (s *Files) open(options Options, snapshotCount int) error {
	verifier, err := archiveclient.SelectVerifier(options.Verifier, options.Genesis)
	if err != nil {
		return err
	}
	options.MinSnapshotCost = cmp.Or(options.MinSnapshotCost, DefaultMinSnapshotCost)
	options.MinFastForwardCost = cmp.Or(options.MinFastForwardCost, defaultMinFastForwardCost)
	options.MinDeltaCost = cmp.Or(options.MinDeltaCost, defaultMinDeltaCost)
	s.writeLimiter = diskio.NewByteLimiter(snapshotBytesPerSecond)
	s.options, s.snapshotJitter = options, rand.Float64()/4
	if info, err := os.Stat(options.GenesisAccountsFile); err == nil {
		s.genesisBytes = info.Size()
	}
	if _, err = options.Disk.PrepareDirectory(options.Directory); err != nil {
		return err
	}
	s.Blocks, err = history.OpenBlocks(filepath.Join(options.Directory, datadir.BlocksName), history.BlocksOptions{
		Verifier: verifier, Logger: options.Logger, Disk: options.Disk, ReadProofs: options.ReadProofs,
	})
	if err != nil {
		return err
	}
	if s.snapshots, err = openSnapshotSet(filepath.Join(options.Directory, datadir.SnapshotsName), snapshotCount); err != nil {
		return err
	}
	s.Height.Store(max(s.Blocks.GetCoverage().GetHeight(), s.snapshots.getNewest().height))
	return nil
}

// GetSnapshotHeight returns the block of the newest snapshot, or 0.
func (s *Files) GetSnapshotHeight() uint64 { return s.snapshots.getNewest().height }

// ReadSnapshotSeal returns the seal of the newest snapshot.
func (s *Files) ReadSnapshotSeal() (*chain.Entry, error) {
	file, err := os.Open(s.GetSnapshotPath(s.GetSnapshotHeight()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ledger.ReadSnapshotSeal(file, s.options.Genesis)
}

// GetFallbackHeight returns the block from which Restore replays if the newest snapshot is corrupt.
func (s *Files) GetFallbackHeight() uint64 {
	if height := s.verifiedHeight.Load(); height > 0 && height == s.GetSnapshotHeight() {
		return height
	}
	return s.snapshots.getFallbackHeight()
}

// GiveUpFallback frees a disk that has no room for another snapshot, so that the retention can go on. If the newest
// snapshot is intact, it deletes the one before, and GetFallbackHeight no longer keeps the blocks between them.
func (s *Files) GiveUpFallback(ctx context.Context) error {
	height := s.GetSnapshotHeight()
	if height == 0 || height == s.verifiedHeight.Load() {
		return nil
	}
	damage, err := s.verifyFile(ctx, s.GetSnapshotPath(height), nil, ledger.VerifySnapshot)
	if err := errors.Join(damage, err); err != nil {
		return err
	}
	s.options.Logger.Warn("the disk has no room for a snapshot; keeping only the newest", "block", height)
	s.verifiedHeight.Store(height)
	return s.snapshots.removeOlder(height)
}

// GetSnapshotPath returns the file of the snapshot at height.
func (s *Files) GetSnapshotPath(height uint64) string { return s.snapshots.getPath(height) }

// GetRecentBlockCost returns the average replay cost of the newest blocks, counted in payments.
func (s *Files) GetRecentBlockCost() uint64 { return uint64(s.recentBlockCost.Load()) }

// getStateBytes returns the size of the newest snapshot, or of the genesis accounts.
func (s *Files) getStateBytes() int64 {
	return max(s.snapshots.getNewest().byteCount, s.genesisBytes)
}

// DurableHeight returns a height that Restore would reach from the local disk after a power loss. It does
// not block. It falls if a block after the newest snapshot turns out to be corrupt.
func (s *Files) DurableHeight() uint64 {
	gap, _ := s.Blocks.GetCoverage().FindGap(s.snapshots.getNewest().height+1, math.MaxUint64)
	return gap.First - 1
}

func getReplayCost(block *chain.Block) int64 {
	cost := BlockReplayCost + EntryReplayCost*int64(len(block.Entries)) + int64(block.SealEntry().Count)
	for _, entry := range block.Entries {
		if entry.Kind == chain.KindBatch {
			cost += getLargePaymentCost(entry)
		}
	}
	return cost
}

// getLargePaymentCost returns what a batch costs beyond one for each payment: its further transfers, which take as long
// to replay, or its further bytes, which take as much disk. It does not read a batch of small payments.
func getLargePaymentCost(batch *chain.Entry) int64 {
	smallBytes := entryOverheadBytes + maxSmallPaymentBytes*int64(batch.Count-batch.FirstIndex)
	extraBytes := int64(len(batch.Encoded)) - smallBytes
	if extraBytes <= 0 {
		return 0
	}
	var transferCount int64
	var buffer effects.Effects
	records := batch.Records()
	for _, row := range records.ListEffectRows() {
		records.DecodeEffects(row, &buffer)
		transferCount += int64(max(0, len(buffer.Transfers)-1))
	}
	return max(transferCount, extraBytes/snapshotBytesPerCost)
}

// CountReplayCost brings the next snapshot nearer by the cost of a stored block.
func (s *Files) CountReplayCost(block *chain.Block) {
	const averagedBlockCount = 8
	cost := getReplayCost(block)
	s.replayCost.Add(cost)
	s.deltaCost.Add(cost)
	s.recentBlockCost.Add((cost - s.recentBlockCost.Load()) / averagedBlockCount)
}

// resetCosts follows the load of a snapshot.
func (s *Files) resetCosts() {
	s.replayCost.Store(0)
	s.deltaCost.Store(0)
}

func (s *Files) getSnapshotDueCost() int64 {
	return max(s.options.MinSnapshotCost, s.getStateBytes()/snapshotBytesPerCost)
}

// getPostponedSnapshotCost returns the replay cost below which no snapshot is due at the present load.
func (s *Files) getPostponedSnapshotCost() int64 {
	if s.options.MinSnapshotCost != DefaultMinSnapshotCost {
		return 0
	}
	return min(maxPostponedSnapshotCost, minSnapshotBlockCount*s.recentBlockCost.Load())
}

func (s *Files) applyJitter(dueCost int64) int64 {
	return dueCost - int64(s.snapshotJitter*float64(dueCost))
}

// SaveSnapshotIfDue saves one if the replay would take too long, or would stop at a missing block, or if the deltas
// take too much space.
func (s *Files) SaveSnapshotIfDue(ctx context.Context, source archiveapi.SnapshotSource) error {
	if s.isSnapshotDue() {
		return s.SaveSnapshot(ctx, source)
	}
	return nil
}

func (s *Files) isSnapshotDue() bool {
	isReplayLong := s.replayCost.Load() >= s.applyJitter(max(s.getSnapshotDueCost(), s.getPostponedSnapshotCost()))
	hasGap := s.Height.Load() > s.DurableHeight()
	return isReplayLong || hasGap || 2*s.deltaBytes.Load() >= s.getDeltaBudget()
}

// waitForBlock precedes a commit. A snapshot ahead of the stored blocks would let a restart skip those blocks, on
// every producer at once. It fails if the writer has stalled on a full disk, whose space the pending file may hold.
func (s *Files) waitForBlock(ctx context.Context, number uint64) error {
	for {
		height := s.Height.Load()
		periodCtx, cancel := context.WithTimeout(ctx, writerStallTimeout)
		err := s.Progress.WaitUntil(periodCtx, func() bool { return s.Height.Load() >= number })
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		freeBytes, err := diskio.GetFreeBytes(s.options.Directory)
		if err == nil && s.Height.Load() == height && freeBytes < chain.MaxBlockByteLimit {
			return fmt.Errorf("block %d is not stored: %w", height+1, syscall.ENOSPC)
		}
	}
}

// SaveSnapshot stores the live state.
func (s *Files) SaveSnapshot(ctx context.Context, source archiveapi.SnapshotSource) (err error) {
	defer func() { s.pruneDeltasAfterSave(err) }()
	start, cost := time.Now(), s.replayCost.Load()
	file, err := s.options.Disk.CreateUncachedPendingFile(s.snapshots.directory, diskio.ChunkBytes)
	if err != nil {
		return err
	}
	defer file.Discard()
	seal, err := source.WriteSnapshot(diskio.LimitWriter(ctx, file, s.writeLimiter))
	if err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	if seal.Block == 0 {
		return nil
	}
	if err := s.waitForBlock(ctx, seal.Block); err != nil {
		return err
	}
	if err := s.snapshots.commit(file, seal.Block); err != nil {
		return err
	}
	s.replayCost.Add(-min(cost, s.replayCost.Load()))
	s.options.Logger.Info("saved snapshot", "block", seal.Block, "duration", time.Since(start))
	return nil
}
