package statefiles

import (
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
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
