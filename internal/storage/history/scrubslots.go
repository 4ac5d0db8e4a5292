package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// hasValidChecksum reports whether the first 4 bytes of a slot or a checked file are the checksum of the rest.
func hasValidChecksum(data []byte) bool {
	return len(data) >= 4 && binary.BigEndian.Uint32(data) == diskio.ComputeChecksum(data[4:])
}

// IsCheckedFileCorrupt reads the checked file at path from the disk. An absent file is not corrupt.
func IsCheckedFileCorrupt(ctx context.Context, path string, pace diskio.Pacer) (bool, error) {
	file, err := diskio.OpenUncached(ctx, path, pace)
	if err != nil {
		return false, ignoreNotExist(err)
	}
	defer file.Close()
	contents := make([]byte, file.Size)
	isCorrupt := readAt(file, contents, 0) != nil || !hasValidChecksum(contents)
	return isCorrupt && ctx.Err() == nil, ctx.Err()
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func isSlotCorrupt(slot []byte) bool {
	return !hasValidChecksum(slot) && bytes.Count(slot, []byte{0}) < len(slot)
}

// hasCorruptSlot reports whether the disk holds a slot of the file at path that is neither empty nor intact.
func hasCorruptSlot(ctx context.Context, path string, slotBytes int, pace diskio.Pacer) (bool, error) {
	file, err := diskio.OpenUncached(ctx, path, pace)
	if err != nil {
		return false, ignoreNotExist(err)
	}
	defer file.Close()
	slot := make([]byte, slotBytes)
	for offset := int64(0); offset < file.Size; offset += int64(slotBytes) {
		if readAt(file, slot, offset) != nil || isSlotCorrupt(slot) {
			return ctx.Err() == nil, ctx.Err()
		}
	}
	return false, nil
}

// rewriteSlotFile replaces the file at path with a new one, in which the slots that are not intact are empty.
// It reads through the page cache, which may still hold what the disk has lost.
func rewriteSlotFile(path string, slotBytes int) error {
	file, err := os.Open(path)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	contents := readLeniently(file, 0, info.Size()-info.Size()%int64(slotBytes))
	for slot := range slices.Chunk(contents, slotBytes) {
		if !hasValidChecksum(slot) {
			clear(slot)
		}
	}
	return diskio.WriteFile(path, func(output io.Writer) error {
		_, err := output.Write(contents)
		return err
	})
}

// scrubSlotFiles rewrites the damaged files with suffix in directory, and returns their number. writeLock excludes writes.
func scrubSlotFiles(
	ctx context.Context, pace diskio.Pacer, logger *slog.Logger, directory, suffix string, slotBytes int, writeLock sync.Locker,
) (damagedCount int, _ error) {
	names, err := listRangeFiles(directory, suffix)
	for _, name := range names {
		path := filepath.Join(directory, name)
		var isCorrupt bool
		if isCorrupt, err = hasCorruptSlot(ctx, path, slotBytes, pace); isCorrupt {
			// The first read may have seen half of a write.
			writeLock.Lock()
			if isCorrupt, err = hasCorruptSlot(ctx, path, slotBytes, nil); isCorrupt {
				damagedCount++
				logger.Error("a slot is corrupt; it will be filled again", "path", path)
				err = rewriteSlotFile(path, slotBytes)
			}
			writeLock.Unlock()
		}
		if err != nil {
			break
		}
	}
	return damagedCount, err
}

func listRangeFiles(directory, suffix string) ([]string, error) {
	return listMatchingFiles(directory, []string{suffix}, func(Range) bool { return true })
}

// Scrub checks every file on the disk, empties the corrupt slots, and returns the number of damaged files.
func (f *FinalityFiles) Scrub(ctx context.Context, pace diskio.Pacer, logger *slog.Logger) (int, error) {
	return scrubSlotFiles(ctx, pace, logger, f.directory, finalitySuffix, finalitySlotBytes, &f.writeMutex)
}

// Scrub checks every file on the disk, removes the corrupt certificates, and returns the number of damaged files.
func (c *Certificates) Scrub(ctx context.Context, pace diskio.Pacer, logger *slog.Logger) (damagedCount int, _ error) {
	c.writeMutex.Lock()
	for path := range c.overwrittenCorruptPaths {
		damagedCount++
		logger.Error("a slot was corrupt, and has been filled again", "path", path)
	}
	clear(c.overwrittenCorruptPaths)
	c.writeMutex.Unlock()
	for _, suffix := range slotSuffixes {
		count, err := scrubSlotFiles(ctx, pace, logger, c.directory, suffix, c.slotBytes, &c.writeMutex)
		if damagedCount += count; err != nil {
			return damagedCount, err
		}
	}
	names, err := listRangeFiles(c.directory, detachedSuffix)
	for _, name := range names {
		path := filepath.Join(c.directory, name)
		var isCorrupt bool
		if isCorrupt, err = IsCheckedFileCorrupt(ctx, path, pace); isCorrupt {
			damagedCount++
			logger.Error("detached certificates are corrupt; they will be copied again", "path", path)
			err = c.rewriteDetached(path)
		}
		if err != nil {
			break
		}
	}
	return damagedCount, err
}

// rewriteDetached writes the file at path again if the page cache holds an intact copy, and deletes it otherwise.
func (c *Certificates) rewriteDetached(path string) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if detached, _ := readCheckedFile[[]*chain.DetachedCertificate](path); len(detached) > 0 {
		return writeCheckedFile(path, detached)
	}
	return ignoreNotExist(os.Remove(path))
}
