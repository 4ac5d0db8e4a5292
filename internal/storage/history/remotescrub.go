package history

import (
	"errors"
	"io"
	"slices"
)

// ParseRunName returns the blocks of an index file.
func ParseRunName(name string) (_ Range, isValid bool) { return ParseRangeName(name, runSuffix) }

// FormatRunName is the inverse of ParseRunName.
func FormatRunName(blocks Range) string { return blocks.formatName(runSuffix) }

// DropFile takes a file out of use, if it is in use. That leaves a gap in the coverage.
func (x *Index) DropFile(file RunFile, cause error) error {
	for _, current := range x.listRuns() {
		if current.file == file {
			return x.dropCorruptRun(&runError{current, cause})
		}
	}
	return nil
}

// ScrubRemoteFiles is Scrub for a result of OpenRemoteIndex. It copies each file to output, which paces it.
func (x *Index) ScrubRemoteFiles(output io.Writer) error {
	for _, current := range x.listRuns() {
		err := current.copyVerified(output, current.file)
		if corrupt, isCorrupt := errors.AsType[*runError](err); isCorrupt {
			// A merge deletes its inputs.
			err = x.DropFile(current.file, corrupt.cause)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReinstateFile copies a file that was dropped to output, and uses it again if it is intact, none of its blocks is
// indexed, and claim succeeds.
func (x *Index) ReinstateFile(file RunFile, fileBytes int64, blocks Range, output io.Writer, claim func() bool) error {
	loaded, err := loadRun(file, fileBytes, blocks)
	if err != nil {
		return err
	}
	if err := loaded.copyVerified(output, file); err != nil {
		return err
	}
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.replaceMutex.Lock()
	defer x.replaceMutex.Unlock()
	if slices.ContainsFunc(x.listRuns(), blocks.overlapsRun) || !claim() {
		return nil
	}
	x.logger.Info("an index file is readable again", "path", file.Name())
	return x.removeRuns(blocks.overlapsRun, loaded)
}
