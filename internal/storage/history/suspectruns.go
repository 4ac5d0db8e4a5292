package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// suspectSuffix ends the name of a file that has failed a read or a check, and that is kept until it has been read
// whole or has been replaced. No release serves from such a file.
const suspectSuffix = ".suspect"

// formatSuspectName returns a new name: NAME.NANOSECONDS.suspect.
func formatSuspectName(name string) string {
	return fmt.Sprintf("%s.%d%s", name, time.Now().UnixNano(), suspectSuffix)
}

// parseSuspectName returns the argument of formatSuspectName, or "".
func parseSuspectName(name string) string {
	numbered, isSuspect := strings.CutSuffix(name, suspectSuffix)
	if !isSuspect {
		return ""
	}
	return strings.TrimSuffix(numbered, filepath.Ext(numbered))
}

// suspectRun is an index file that is out of use.
type suspectRun struct {
	name   string
	blocks Range
	// failedGroup is where the next check starts, so that lasting damage costs one read.
	failedGroup int64
	// isCorrupt is set while the last check has read bytes that are wrong, and has not merely failed to read.
	isCorrupt atomic.Bool
}

// suspectRuns is the suspect files of an index.
type suspectRuns struct {
	sync.Mutex
	files []*suspectRun
}

func (s *suspectRuns) add(name string, blocks Range) {
	s.Lock()
	defer s.Unlock()
	s.files = append(s.files, &suspectRun{name: name, blocks: blocks})
}

func (s *suspectRuns) remove(removed *suspectRun) {
	s.Lock()
	defer s.Unlock()
	s.files = slices.DeleteFunc(s.files, func(file *suspectRun) bool { return file == removed })
}

func (s *suspectRuns) list() []*suspectRun {
	s.Lock()
	defer s.Unlock()
	return slices.Clone(s.files)
}

// setAside makes the file of blocks, which is not in use, a suspect. Under its own name it would make the next start
// discard the smaller files that replace it. The files of a remote index are deleted: a failed request never leads
// here, and the storage has their blocks.
func (x *Index) setAside(blocks Range) error {
	name := blocks.formatName(runSuffix)
	if x.isRemote {
		return x.storage.RemoveFiles([]string{name})
	}
	suspectName := formatSuspectName(name)
	if err := os.Rename(x.getPath(blocks), filepath.Join(x.directory, suspectName)); err != nil {
		return ignoreNotExist(err)
	}
	x.suspects.add(suspectName, blocks)
	return x.disk.SyncPath(x.directory)
}

// Recheck puts each suspect file that is intact back in use, and deletes those whose blocks are in other files of x
// or in replaced. It fails if one stays a suspect. One caller at a time.
func (x *Index) Recheck(ctx context.Context, replaced Coverage) (failures error) {
	for _, suspect := range x.suspects.list() {
		var err error
		if !x.GetDurableCoverage().Merge(replaced).Covers(suspect.blocks.First, suspect.blocks.Last) {
			err = x.reinstateRun(ctx, suspect)
			suspect.isCorrupt.Store(errors.Is(err, errCorrupt))
		}
		if err == nil {
			err = removeFiles(x.directory, []string{suspect.name})
		}
		if err == nil {
			x.suspects.remove(suspect)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// HasUnreadableFile reports whether a suspect file that may be intact holds any of blocks.
func (x *Index) HasUnreadableFile(blocks Range) bool {
	return slices.ContainsFunc(x.suspects.list(), func(suspect *suspectRun) bool {
		return !suspect.isCorrupt.Load() && suspect.blocks.First <= blocks.Last && blocks.First <= suspect.blocks.Last
	})
}

// reinstateRun returns nil once other files of x hold the items of suspect, or if that is gone.
func (x *Index) reinstateRun(ctx context.Context, suspect *suspectRun) error {
	file, fileBytes, err := x.storage.OpenFile(suspect.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	loaded, err := loadRun(file, fileBytes, suspect.blocks)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := x.verifySuspect(ctx, suspect, loaded); err != nil {
		return err
	}
	isRenamed, err := x.renameBack(suspect)
	if err == nil && !isRenamed {
		// Some of the blocks were indexed again, and those in memory are not durable yet.
		err = errors.Join(x.addRuns(ctx, []*run{loaded}, suspect.blocks, x.isCondensed), x.FlushAll(ctx))
	}
	if err == nil {
		x.logger.Info("an index file is readable again", "path", x.getPath(suspect.blocks))
	}
	return err
}

func (x *Index) verifySuspect(ctx context.Context, suspect *suspectRun, loaded *run) error {
	stored, err := x.disk.OpenUncached(ctx, loaded.file.Name(), nil)
	if err != nil {
		return err
	}
	defer stored.Close()
	buffer := make([]byte, min(groupBytes, loaded.getDirectoryOffset()))
	for range loaded.getGroupCount() {
		suspect.failedGroup %= loaded.getGroupCount()
		if _, err := loaded.readGroup(stored, buffer, suspect.failedGroup); err != nil {
			return err
		}
		suspect.failedGroup++
	}
	return nil
}

// renameBack gives suspect its name and its position again, unless any of its blocks is indexed.
func (x *Index) renameBack(suspect *suspectRun) (isRenamed bool, _ error) {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.replaceMutex.Lock()
	defer x.replaceMutex.Unlock()
	if slices.ContainsFunc(x.listRuns(), suspect.blocks.overlapsRun) {
		return false, nil
	}
	if err := os.Rename(filepath.Join(x.directory, suspect.name), x.getPath(suspect.blocks)); err != nil {
		return false, err
	}
	reopened, err := x.openFile(suspect.blocks)
	if err != nil {
		return false, errors.Join(err, x.setAside(suspect.blocks))
	}
	return true, errors.Join(x.removeRuns(suspect.blocks.overlapsRun, reopened), x.disk.SyncPath(x.directory))
}

// dropCorruptRun takes the run of corrupt out of use, which leaves a gap in the coverage. A strict index keeps a run
// that has only failed a read, and returns that failure.
func (x *Index) dropCorruptRun(corrupt *runError) error {
	if x.isStrict && errors.Is(corrupt, diskio.ErrReadFailed) {
		return corrupt.cause
	}
	x.replaceMutex.Lock()
	defer x.replaceMutex.Unlock()
	if !slices.Contains(x.listRuns(), corrupt.run) {
		return nil
	}
	x.reportDamage(corrupt)
	x.mu.Lock()
	x.mu.runs = slices.DeleteFunc(x.mu.runs, func(current *run) bool { return current == corrupt.run })
	x.rebuildCoverage()
	x.mu.Unlock()
	_ = corrupt.run.file.Close()
	return x.setAside(corrupt.run.blocks)
}

func (x *Index) reportDamage(cause error) {
	x.damagedFileCount.Add(1)
	if errors.Is(cause, diskio.ErrReadFailed) {
		x.logger.Error("index file is unreadable; it is kept until its blocks are indexed again", "error", cause)
	} else {
		x.logger.Error("index file is corrupt; its blocks will be indexed again", "error", cause)
	}
}
