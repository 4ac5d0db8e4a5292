package coldstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	snapshotsDirectory = "snapshots"
	snapshotNameFormat = "%d-%d.snapshot"
	// keptSnapshotCount does not include the genesis accounts, which are kept for good.
	keptSnapshotCount = 2
	maxListedCount    = 10_000
)

// SnapshotID names a stored ledger snapshot. The zero value names the genesis accounts.
type SnapshotID struct{ Generation, Height uint64 }

// Compare puts each snapshot of a replaced chain before those of the chain that has replaced it.
func (id SnapshotID) Compare(other SnapshotID) int {
	return cmp.Or(cmp.Compare(id.Generation, other.Generation), cmp.Compare(id.Height, other.Height))
}

func (s *Store) getSnapshotKey(id SnapshotID) string {
	return path.Join(s.root, snapshotsDirectory, fmt.Sprintf(snapshotNameFormat, id.Generation, id.Height))
}

// parseSnapshotKey is the inverse of getSnapshotKey. Its result for any other key is arbitrary.
func parseSnapshotKey(key string) (id SnapshotID) {
	_, _ = fmt.Sscanf(path.Base(key), snapshotNameFormat, &id.Generation, &id.Height)
	return id
}

// ListSnapshots returns the stored snapshots, newest first.
func (s *Store) ListSnapshots(ctx context.Context) (ids []SnapshotID, _ error) {
	objects, err := s.list(ctx, snapshotsDirectory, "", maxListedCount, func(key string) bool {
		return key == s.getSnapshotKey(parseSnapshotKey(key))
	})
	for _, object := range objects {
		ids = append(ids, parseSnapshotKey(object.Key))
	}
	slices.SortFunc(ids, func(a, b SnapshotID) int { return b.Compare(a) })
	return ids, err
}

// ReadSnapshot passes a snapshot to consume, which must verify it. An error of consume means that it is corrupt.
func (s *Store) ReadSnapshot(ctx context.Context, id SnapshotID, consume func(io.Reader) error) error {
	object, err := s.openObject(ctx, s.getSnapshotKey(id), 0, 0)
	if err != nil {
		return fmt.Errorf("read the snapshot of block %d: %w", id.Height, err)
	}
	defer object.close()
	if err := consume(object); err != nil && object.err == nil {
		return s.ReportCorruption(fmt.Errorf("the snapshot of block %d: %w", id.Height, err))
	}
	return object.err
}

// PutSnapshot uploads the snapshot in the file at filePath, and reads it back. It then deletes the older ones that are
// no longer kept. limitWriter paces the upload.
func (s *Store) PutSnapshot(ctx context.Context, filePath string, limitWriter func(io.Writer) io.Writer) error {
	file, err := os.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	seal, err := ledger.ReadSnapshotSeal(io.NewSectionReader(file, 0, info.Size()), s.genesis)
	if err != nil {
		return err
	}
	id := SnapshotID{chain.GetGeneration(seal.Epoch), seal.Block}
	err = s.put(
		ctx,
		s.getSnapshotKey(id),
		objectstore.Upload{ByteCount: info.Size(), Write: func(output io.Writer) error {
			_, err := io.Copy(limitWriter(output), file)
			return err
		}},
	)
	if err != nil {
		return err
	}
	err = s.ReadSnapshot(ctx, id, func(stored io.Reader) error { return ledger.VerifySnapshot(stored, s.genesis) })
	if errors.Is(err, ErrCorrupt) {
		return errors.Join(err, s.delete(ctx, s.getSnapshotKey(id)))
	} else if err != nil {
		return err
	}
	return s.deleteOldSnapshots(ctx, id)
}

func (s *Store) deleteOldSnapshots(ctx context.Context, verified SnapshotID) error {
	ids, err := s.ListSnapshots(ctx)
	older := slices.DeleteFunc(ids, func(id SnapshotID) bool { return id.Height == 0 || id.Compare(verified) >= 0 })
	for _, id := range older[min(len(older), keptSnapshotCount-1):] {
		err = errors.Join(err, s.deleteSnapshot(ctx, id))
	}
	return err
}
