package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

const (
	snapshotNameFormat = "%012d.snapshot"
	unusableSuffix     = ".unusable"
	// keptSnapshotCount leaves one to fall back on if the newest is corrupt.
	keptSnapshotCount = 2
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

// snapshotInfo describes a snapshot file. The zero value stands for the genesis accounts.
type snapshotInfo struct {
	height    uint64
	byteCount int64
}

// snapshotSet is the snapshot files of a directory.
type snapshotSet struct {
	directory string
	// mu orders changes. Readers use files, which is oldest first and is replaced whole.
	mu    sync.Mutex
	files atomic.Pointer[[]snapshotInfo]
}

func openSnapshotSet(directory string) (*snapshotSet, error) {
	if _, err := diskio.PrepareDirectory(directory); err != nil {
		return nil, err
	}
	set := &snapshotSet{directory: directory}
	return set, set.refresh()
}

func (s *snapshotSet) getPath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf(snapshotNameFormat, height))
}

// refresh lists the files, and deletes all but the newest keptSnapshotCount.
func (s *snapshotSet) refresh() error {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	var files []snapshotInfo
	for _, entry := range entries {
		var height uint64
		if _, err := fmt.Sscanf(entry.Name(), snapshotNameFormat, &height); err != nil || entry.Name() != filepath.Base(s.getPath(height)) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		files = append(files, snapshotInfo{height, info.Size()})
	}
	expiredCount := max(0, len(files)-keptSnapshotCount)
	s.files.Store(new(files[expiredCount:]))
	for _, expired := range files[:expiredCount] {
		err = errors.Join(err, os.Remove(s.getPath(expired.height)))
	}
	return err
}

// listBases returns the states that a replay can start from: the snapshots, newest first, and the genesis.
func (s *snapshotSet) listBases() []snapshotInfo {
	bases := append([]snapshotInfo{{}}, *s.files.Load()...)
	slices.Reverse(bases)
	return bases
}

func (s *snapshotSet) getNewest() snapshotInfo {
	if files := *s.files.Load(); len(files) > 0 {
		return files[len(files)-1]
	}
	return snapshotInfo{}
}

// getFallbackHeight returns the height of the base that Restore uses if the newest snapshot is corrupt.
func (s *snapshotSet) getFallbackHeight() uint64 {
	bases := s.listBases()
	return bases[min(1, len(bases)-1)].height
}

// commit makes file the snapshot at height.
func (s *snapshotSet) commit(file *diskio.PendingFile, height uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := file.Commit(filepath.Base(s.getPath(height))); err != nil {
		return err
	}
	return s.refresh()
}

// setAside takes a snapshot out of use. It keeps the file, in case the fault was not in it.
func (s *snapshotSet) setAside(height uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := os.Rename(s.getPath(height), s.getPath(height)+unusableSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.refresh()
}

func getReplayCost(block *chain.Block) int64 {
	return blockReplayCost + entryReplayCost*int64(len(block.Entries)) + int64(block.SealEntry().Count)
}

func (s *Store) countReplayCost(block *chain.Block) {
	const averagedBlockCount = 8
	cost := getReplayCost(block)
	s.replayCost.Add(cost)
	s.recentBlockCost.Add((cost - s.recentBlockCost.Load()) / averagedBlockCount)
}

// saveSnapshotIfDue saves one if the replay would take too long, or would stop at a missing block.
func (s *Store) saveSnapshotIfDue(ctx context.Context, source SnapshotSource) error {
	dueCost := max(s.options.minSnapshotCost, s.snapshots.getNewest().byteCount/snapshotBytesPerCost)
	dueCost -= int64(s.snapshotJitter * float64(dueCost))
	if s.replayCost.Load() < dueCost && s.height.Load() <= s.DurableHeight() {
		return nil
	}
	return s.saveSnapshot(ctx, source)
}

// saveSnapshot stores the live state.
func (s *Store) saveSnapshot(ctx context.Context, source SnapshotSource) error {
	start, cost := time.Now(), s.replayCost.Load()
	file, err := diskio.CreatePendingFile(s.snapshots.directory)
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
