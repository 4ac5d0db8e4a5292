package history

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
)

// The functions here open files for reading alone. They create, finish and delete nothing, take a missing directory
// for an empty one, and may run beside the node that owns the files.

// InspectBlocks is OpenBlocks for reading. It salvages no block that follows a corrupt header of an active file.
// GetUnreadableCoverage tells what failed reads have hidden.
func InspectBlocks(directory string, logger *slog.Logger) (*Blocks, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	blocks := &Blocks{directory: directory, logger: logger}
	for _, entry := range entries {
		name := entry.Name()
		var first uint64
		if file := parseFinishedName(name); file != nil {
			blocks.insertFile(file)
		} else if _, err := fmt.Sscanf(name, "%d", &first); err == nil &&
			filepath.Ext(name) == filepath.Ext(activeNameFormat) {
			if err := blocks.inspectActiveFile(name, first); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, fmt.Errorf("read block file %s: %w", name, err)
			}
		}
	}
	blocks.rebuildCoverage()
	return blocks, nil
}

func (b *Blocks) inspectActiveFile(name string, first uint64) error {
	file, err := b.disk.Open(filepath.Join(b.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	records, failure := scanReadableRecords(file, info.Size(), first)
	if failure != nil {
		_ = b.keepUnfinishedFile(unfinishedFile{name: name, first: first, hasFailedRead: true}, failure)
	}
	offsets, _ := listRecordOffsets(records)
	if len(offsets) > 0 {
		b.insertFile(&blockFile{blocks: Range{first, first + uint64(len(offsets)) - 1}, name: name, offsets: offsets})
	}
	return checkBlockFormat(file)
}
