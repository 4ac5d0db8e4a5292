package coldstore

import (
	"context"
	"errors"
	"io"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// SignFiles adds the digests of the files of IndexOptions.Unsigned. limitWriter paces their download.
func (x *IndexStorage) SignFiles(ctx context.Context, limitWriter func(io.Writer) io.Writer) error {
	files, _ := x.listState()
	for name, file := range files {
		if file.signed.Load() != nil {
			continue
		}
		digests := newDigestWriter(file.key, file.fileBytes)
		contents := io.NewSectionReader(file, 0, file.fileBytes)
		if _, err := io.CopyBuffer(limitWriter(digests), contents, make([]byte, diskio.BulkChunkBytes)); err != nil {
			return err
		}
		// A merge has deleted the file, or the next listing drops it.
		if int64(digests.file.FileBytes) != file.fileBytes {
			return io.ErrUnexpectedEOF
		}
		signed, err := x.signDigests(digests.finish())
		if err != nil {
			return err
		}
		if err := x.putDigests(ctx, name, signed); err != nil {
			return err
		}
		file.signed.Store(signed)
	}
	return nil
}

// ScrubListing takes the lost files out of the index, uploads lost digests again, and deletes the unused files whose
// blocks others cover. Call it after SetIndex.
func (x *IndexStorage) ScrubListing(ctx context.Context) (failures error) {
	files, unused := x.listState()
	sizes, err := x.listSizes(ctx, x.directory)
	if err != nil {
		return err
	}
	digestsSizes, err := x.listSizes(ctx, x.getDigestsDirectory())
	if err != nil {
		return err
	}
	for name, file := range files {
		// A merge may have deleted the file during the listing.
		if x.getFile(name) != file {
			continue
		}
		if sizes[name] != file.fileBytes {
			file.hasFailed.Store(true)
			failures = errors.Join(failures, x.index.Load().DropFile(file, ErrAbsent))
		} else if signed := file.signed.Load(); signed != nil && digestsSizes[name+digestsSuffix] == 0 {
			failures = errors.Join(failures, x.putDigests(ctx, name, signed))
		}
	}
	for name := range unused {
		failures = errors.Join(failures, x.deleteIfCovered(name))
	}
	return failures
}

func (x *IndexStorage) deleteIfCovered(name string) error {
	x.deletionMutex.Lock()
	defer x.deletionMutex.Unlock()
	_, unused := x.listState()
	_, isUnused := unused[name]
	if blocks, _ := history.ParseRunName(name); !isUnused || !x.isCovered(blocks) {
		return nil
	}
	if err := x.deleteFile(name); err != nil {
		return err
	}
	x.setState(name, nil, nil)
	return nil
}

// ScrubDigests uploads again the digests that are corrupt, without which the next start would not use their file.
func (x *IndexStorage) ScrubDigests(ctx context.Context) (failures error) {
	files, _ := x.listState()
	for name, file := range files {
		signed := file.signed.Load()
		if signed == nil {
			continue
		}
		_, err := x.readDigests(ctx, name)
		if errors.Is(err, ErrCorrupt) && x.getFile(name) == file {
			err = x.putDigests(ctx, name, signed)
		}
		if !errors.Is(err, ErrAbsent) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// ReinstateFiles puts back in use each file that had failed a read and is whole again, unless indexed has any of its
// blocks. limitWriter paces their download.
func (x *IndexStorage) ReinstateFiles(indexed history.Coverage, limitWriter func(io.Writer) io.Writer) (failures error) {
	_, unused := x.listState()
	for _, file := range unused {
		if file == nil || len(indexed.Intersect(history.Coverage{file.blocks})) > 0 {
			continue
		}
		err := x.index.Load().ReinstateFile(file, file.fileBytes, file.blocks, limitWriter(io.Discard), func() bool {
			x.mu.Lock()
			defer x.mu.Unlock()
			name := history.FormatRunName(file.blocks)
			if x.mu.unused[name] != file {
				return false
			}
			delete(x.mu.unused, name)
			x.mu.files[name] = file
			return true
		})
		failures = errors.Join(failures, err)
	}
	return failures
}
