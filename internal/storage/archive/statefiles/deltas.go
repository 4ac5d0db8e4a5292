package statefiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// A large ledger saves deltas between its snapshots. They only shorten a start: one is used only in place of blocks
// that are stored, and no durable height, retention, backup or recovery counts on it. So any of them may be deleted at
// any time. See journal/snapshot-deltas.md.

const (
	// deltaNameFormat has the base, the block, and the replay cost of the blocks between them.
	deltaNameFormat = "%012d-%012d-%d.delta"
	// defaultMinDeltaCost is the replay cost at which a delta is due.
	defaultMinDeltaCost = 2_000_000
	// deltaBytesPerCost postpones the delta of a large ledger, because each one scans all accounts.
	deltaBytesPerCost = 2048
	// minDeltaBudgetBytes replaces the size of a smaller snapshot as the bound of all deltas.
	minDeltaBudgetBytes = 64 << 20
)

// deltaFile describes a stored delta. It applies to the state after any block from base on, and before height.
type deltaFile struct {
	base, height    uint64
	cost, byteCount int64
}

func (d deltaFile) formatName() string { return fmt.Sprintf(deltaNameFormat, d.base, d.height, d.cost) }

func (s *Files) getDeltaPath(delta deltaFile) string {
	return filepath.Join(s.snapshots.directory, delta.formatName())
}

// listDeltas returns the stored deltas by their base. It leaves out those that it cannot read.
func (s *Files) listDeltas() (deltas []deltaFile) {
	entries, _ := os.ReadDir(s.snapshots.directory)
	for _, entry := range entries {
		var delta deltaFile
		_, err := fmt.Sscanf(entry.Name(), deltaNameFormat, &delta.base, &delta.height, &delta.cost)
		if err != nil || entry.Name() != delta.formatName() {
			continue
		}
		if info, err := entry.Info(); err == nil {
			delta.byteCount = info.Size()
			deltas = append(deltas, delta)
		}
	}
	return deltas
}

// pruneDeltas deletes the deltas that the newest snapshot covers, and those for which isKept is false. It updates
// deltaBytes.
func (s *Files) pruneDeltas(isKept func(deltaFile) bool) {
	s.snapshots.mu.Lock()
	defer s.snapshots.mu.Unlock()
	var byteCount int64
	for _, delta := range s.listDeltas() {
		if delta.height > s.GetSnapshotHeight() && isKept(delta) {
			byteCount += delta.byteCount
		} else if err := diskio.RemoveGradually(s.getDeltaPath(delta)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("delta is not deleted", "error", err)
		}
	}
	s.deltaBytes.Store(byteCount)
}

// pruneDeltasAfterSave follows each attempt to save a snapshot or a delta. A full disk needs the space for the files
// that cannot be done without.
func (s *Files) pruneDeltasAfterSave(saveErr error) {
	s.pruneDeltas(func(deltaFile) bool { return !diskio.IsDiskFull(saveErr) })
}

// getDeltaBudget returns the size of all deltas at which no further one is saved. From half of it, a snapshot is due.
func (s *Files) getDeltaBudget() int64 { return max(minDeltaBudgetBytes, s.getStateBytes()) }

// DeltaSource is an archiveapi.SnapshotSource that can also write deltas.
type DeltaSource interface {
	// WriteDelta writes the changes up to the newest final block, as ledger.Reader.WriteDelta describes.
	WriteDelta(writer io.Writer, previous *ledger.Delta) (*ledger.Delta, error)
}

// RunDeltas saves the deltas of a DeltaSource until ctx ends, also while a snapshot is being saved.
func (s *Files) RunDeltas(ctx context.Context, source archiveapi.SnapshotSource) {
	if source, hasDeltas := source.(DeltaSource); hasDeltas {
		s.RepeatTask(ctx, "delta", func(ctx context.Context) error { return s.saveDeltaIfDue(ctx, source) })
	}
}

// saveDeltaIfDue saves one if the replay would take too long, unless snapshots are about as frequent.
func (s *Files) saveDeltaIfDue(ctx context.Context, source DeltaSource) error {
	dueCost := max(s.options.MinDeltaCost, s.getStateBytes()/deltaBytesPerCost)
	if 2*dueCost > s.getSnapshotDueCost() || s.deltaBytes.Load() >= s.getDeltaBudget() {
		return nil
	}
	if s.deltaCost.Load() < s.applyJitter(dueCost) {
		return nil
	}
	err := s.saveDelta(ctx, source)
	s.pruneDeltasAfterSave(err)
	return err
}

func (s *Files) saveDelta(ctx context.Context, source DeltaSource) error {
	start, cost := time.Now(), s.deltaCost.Load()
	file, err := s.options.Disk.CreateUncachedPendingFile(s.snapshots.directory, diskio.ChunkBytes)
	if err != nil {
		return err
	}
	defer file.Discard()
	delta, err := source.WriteDelta(diskio.LimitWriter(ctx, file, s.writeLimiter), s.lastDelta)
	if err != nil {
		return err
	}
	if err := s.waitForBlock(ctx, delta.Block); err != nil {
		return err
	}
	if err := file.Commit(deltaFile{base: delta.BaseBlock, height: delta.Block, cost: cost}.formatName()); err != nil {
		return err
	}
	s.lastDelta = delta
	s.deltaCost.Add(-cost)
	s.options.Logger.Info("saved delta", "base", delta.BaseBlock, "block", delta.Block, "duration", time.Since(start))
	return nil
}

// selectDeltas returns the deltas that lead on from current, in order, as far as each stands for stored blocks of its
// chain.
func (s *Files) selectDeltas(current state) (selected []deltaFile) {
	height := current.seal.Block
	for _, delta := range s.listDeltas() {
		if delta.base > height || delta.height <= height {
			continue
		}
		err := s.checkDeltaSeal(delta, height)
		if err == nil && len(selected) == 0 {
			err = s.checkNextBlock(current)
		}
		if err != nil {
			s.options.Logger.Warn("delta is not used", "path", s.getDeltaPath(delta), "reason", err)
			continue
		}
		selected, height = append(selected, delta), delta.height
	}
	return selected
}

// checkDeltaSeal returns nil if the blocks from height on are stored up to the seal of delta.
func (s *Files) checkDeltaSeal(delta deltaFile, height uint64) error {
	if !s.Blocks.GetCoverage().Covers(height+1, delta.height) {
		return fmt.Errorf("a block from %d to %d is not stored", height+1, delta.height)
	}
	file, err := os.Open(s.getDeltaPath(delta))
	if err != nil {
		return err
	}
	defer file.Close()
	seal, err := ledger.ReadDeltaSeal(file, s.options.Genesis)
	if err != nil {
		return err
	}
	stored, err := s.Blocks.ReadSeal(delta.height)
	if err == nil && stored.Hash != seal.Hash {
		return fmt.Errorf("it has the seal %s, and the stored block %d has %s", seal.Hash, delta.height, stored.Hash)
	}
	return err
}

// checkNextBlock returns nil if the stored blocks continue the chain of current.
func (s *Files) checkNextBlock(current state) error {
	block, err := s.Blocks.ReadUndecodedBlock(current.seal.Block + 1)
	if err != nil {
		return err
	}
	return current.checkChild(block)
}

// applyDeltas returns the number of leading deltas that may be used again. After an error the ledger is unusable.
func (s *Files) applyDeltas(ctx context.Context, current *state, deltas []deltaFile) (appliedCount int, _ error) {
	progress := newProgressLog(s.options.Logger)
	for index, delta := range deltas {
		if ctx.Err() != nil {
			return index, ctx.Err()
		}
		file, err := s.options.Disk.OpenSequential(s.getDeltaPath(delta))
		if err != nil {
			return index, err
		}
		seal, err := current.ledger.ApplyDelta(file)
		_ = file.Close()
		if err != nil {
			return index, fmt.Errorf("%s: %w", s.getDeltaPath(delta), err)
		}
		current.seal = seal
		s.replayCost.Add(delta.cost)
		progress.logIfDue("applying deltas", "block", seal.Block, "last_block", deltas[len(deltas)-1].height)
	}
	if len(deltas) > 0 {
		// Any of them may lack a change.
		if err := current.ledger.CheckDeltas(); err != nil {
			return 0, err
		}
	}
	return len(deltas), nil
}

// restoreFromBase loads a snapshot, applies its deltas, and replays the stored blocks after them. If a delta may have
// caused a failure, it starts again without that one, so an error is never the fault of a delta.
func (s *Files) restoreFromBase(ctx context.Context, path string, height uint64) (state, error) {
	var deltas []deltaFile
	for attempt := 0; ; attempt++ {
		loaded, err := s.loadBase(path, height)
		if err != nil {
			return state{}, err
		}
		if attempt == 0 {
			deltas = s.selectDeltas(loaded)
		}
		s.resetCosts()
		start := time.Now()
		trustedCount, err := s.applyDeltas(ctx, &loaded, deltas)
		if err == nil {
			if trustedCount > 0 {
				s.options.Logger.Info("applied deltas",
					"count", trustedCount, "block", loaded.seal.Block, "duration", time.Since(start))
			}
			trustedCount, err = 0, s.replayStoredBlocks(ctx, &loaded)
		}
		if err == nil {
			s.pruneDeltas(func(delta deltaFile) bool { return slices.Contains(deltas, delta) })
			return loaded, nil
		}
		loaded.ledger.Close()
		if len(deltas) == 0 || ctx.Err() != nil {
			return state{}, err
		}
		s.options.Logger.Error("a delta is unusable; replaying its blocks instead", "error", err)
		deltas = deltas[:trustedCount]
	}
}

// scrubDeltas deletes each corrupt delta.
func (s *Files) scrubDeltas(ctx context.Context, pace diskio.Pacer) (damagedCount int, _ error) {
	for _, delta := range s.listDeltas() {
		damage, err := s.verifyFile(ctx, s.getDeltaPath(delta), pace, ledger.VerifyDelta)
		if err != nil {
			return damagedCount, err
		}
		// A snapshot may have displaced it.
		if damage != nil && !errors.Is(damage, fs.ErrNotExist) {
			damagedCount++
			s.options.Logger.Error("delta is corrupt; deleting it", "path", s.getDeltaPath(delta), "error", damage)
			s.pruneDeltas(func(other deltaFile) bool { return other != delta })
		}
	}
	return damagedCount, nil
}
