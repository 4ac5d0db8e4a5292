package statefiles

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

const (
	unusableSuffix = ".unusable"
	// KeptSnapshotCount leaves one to fall back on if the newest is corrupt.
	KeptSnapshotCount = 2
)

// snapshotInfo describes a snapshot file. The zero value stands for the genesis accounts.
type snapshotInfo struct {
	height    uint64
	byteCount int64
}

// snapshotSet is the snapshot files of a directory.
type snapshotSet struct {
	directory string
	keptCount int
	// mu orders changes. Readers use files, which is oldest first and is replaced whole.
	mu    sync.Mutex
	files atomic.Pointer[[]snapshotInfo]
}

func openSnapshotSet(directory string, keptCount int) (*snapshotSet, error) {
	if _, err := diskio.PrepareDirectory(directory); err != nil {
		return nil, err
	}
	set := &snapshotSet{directory: directory, keptCount: keptCount}
	return set, set.refresh()
}

func (s *snapshotSet) getPath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf(datadir.SnapshotNameFormat, height))
}

// refresh lists the files, and deletes all but the newest keptCount.
func (s *snapshotSet) refresh() error {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	var files []snapshotInfo
	for _, entry := range entries {
		var height uint64
		if _, err := fmt.Sscanf(
			entry.Name(),
			datadir.SnapshotNameFormat,
			&height,
		); err != nil ||
			entry.Name() != filepath.Base(s.getPath(height)) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		files = append(files, snapshotInfo{height, info.Size()})
	}
	expiredCount := max(0, len(files)-s.keptCount)
	s.files.Store(new(files[expiredCount:]))
	for _, expired := range files[:expiredCount] {
		err = errors.Join(err, diskio.RemoveGradually(s.getPath(expired.height)))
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

// GetFallbackHeight returns the height of the base that Restore uses if the newest snapshot is corrupt.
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

// listUnusableHeights returns the heights of the snapshots that were set aside, newest first.
func (s *snapshotSet) listUnusableHeights() (heights []uint64) {
	// A directory that cannot be read has none to take back.
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range slices.Backward(entries) {
		var height uint64
		if _, err := fmt.Sscanf(entry.Name(), "%d.snapshot"+unusableSuffix, &height); err == nil {
			heights = append(heights, height)
		}
	}
	return heights
}

// removeOlder deletes the snapshots before height.
func (s *snapshotSet) removeOlder(height uint64) (failures error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, file := range *s.files.Load() {
		if file.height < height {
			failures = errors.Join(failures, os.Remove(s.getPath(file.height)))
		}
	}
	return errors.Join(failures, s.refresh())
}

// reinstate undoes setAside.
func (s *snapshotSet) reinstate(height uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := diskio.RenameDurably(s.getPath(height)+unusableSuffix, s.getPath(height)); err != nil {
		return err
	}
	return s.refresh()
}

// removeAll deletes every snapshot, and those that were set aside.
func (s *snapshotSet) removeAll() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
	}
	return errors.Join(err, s.refresh())
}
