package statefiles

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

// ListSnapshotPaths returns the snapshot files of the archive in directory, newest first. It changes nothing.
func ListSnapshotPaths(directory string) []string {
	set := snapshotSet{directory: filepath.Join(directory, datadir.SnapshotsName)}
	// The names have a fixed width. A directory that cannot be read has no usable snapshot.
	entries, _ := os.ReadDir(set.directory)
	var paths []string
	for _, entry := range slices.Backward(entries) {
		if filepath.Ext(entry.Name()) == filepath.Ext(datadir.SnapshotNameFormat) {
			paths = append(paths, filepath.Join(set.directory, entry.Name()))
		}
	}
	return paths
}

// ImportSnapshot stores a copy of the file at path as the snapshot at height.
func (s *Files) ImportSnapshot(path string, height uint64) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := s.options.Disk.CreateUncachedPendingFile(s.snapshots.directory, diskio.BulkChunkBytes)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := io.Copy(file, source); err != nil {
		return err
	}
	return s.snapshots.commit(file, height)
}

// InspectSnapshotSeal returns the seal of the snapshot at path, or the zero position if that is corrupt.
func InspectSnapshotSeal(disk diskio.Disk, path string, genesis *chain.Genesis) (chain.Position, error) {
	file, err := disk.Open(path)
	if err != nil {
		return chain.Position{}, err
	}
	defer file.Close()
	reader := &diskio.TrackedReader{Reader: io.NewSectionReader(file, 0, math.MaxInt64)}
	seal, err := ledger.ReadSnapshotSeal(reader, genesis)
	if err != nil {
		return chain.Position{}, reader.Failure
	}
	return seal.Position(), nil
}
