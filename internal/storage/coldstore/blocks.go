package coldstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	blocksDirectory   = "blocks"
	replacedDirectory = "replaced"
	// UploadWindow is the age up to which blocks are uploaded in any order.
	UploadWindow = 30 * time.Second
	// maxBlockNumber is the greatest number that a key has digits for.
	maxBlockNumber = 999_999_999_999
)

func (s *Store) getBlockKey(number uint64) string {
	name := history.FormatSegmentName(history.Range{First: number, Last: number})
	return path.Join(s.root, blocksDirectory, fmt.Sprintf("%08d", number/blocksPerDirectory), name)
}

// CountWindowBlocks returns the number of blocks in UploadWindow.
func (s *Store) CountWindowBlocks() uint64 { return uint64(UploadWindow/s.genesis.Interval()) + 1 }

// GetBlockVersion returns the version of the object of a block, for a conditional upload.
func (s *Store) GetBlockVersion(ctx context.Context, number uint64) (objectstore.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	version, err := s.bucket.GetVersion(ctx, s.getBlockKey(number))
	return version, s.classifyError(err)
}

// PutBlock stores a segment of one block. It fails with ErrChanged unless the object has the expected version.
func (s *Store) PutBlock(ctx context.Context, segment *history.SegmentCopy, expected objectstore.Version) error {
	upload := objectstore.Upload{ByteCount: segment.ByteCount, Write: segment.Write, ExpectedVersion: expected}
	return s.put(ctx, s.getBlockKey(segment.Blocks.First), upload)
}

// KeepReplaced stores a copy of a block that a recovery has replaced, of which only the name is read.
func (s *Store) KeepReplaced(ctx context.Context, block *history.SingleBlock) error {
	name := fmt.Sprintf("%012d-%x%s", block.Seal.Block, block.Seal.Seal().BlockHash, history.SegmentSuffix)
	return s.putContents(ctx, path.Join(s.root, replacedDirectory, name), block.Contents, "")
}

// RestoreBlock stores a result of ParseBlock. If the storage has an intact object of that number, which a peer may have
// uploaded, it only adds the proofs that this lacks.
func (s *Store) RestoreBlock(ctx context.Context, block *history.SingleBlock, verifier *chain.Verifier) error {
	number := block.Seal.Block
	version, err := s.GetBlockVersion(ctx, number)
	if err != nil {
		return err
	}
	merged := *block
	if version != objectstore.AbsentVersion {
		stored, err := s.ReadBlock(ctx, number, verifier)
		switch {
		case errors.Is(err, ErrAbsent) || errors.Is(err, ErrCorrupt):
		case err != nil || stored.Seal.Hash != block.Seal.Hash || stored.Proofs.Includes(block.Proofs):
			return err
		default:
			merged.Proofs = stored.Proofs.Merge(block.Proofs)
		}
	}
	var segment history.SegmentBuilder
	var contents bytes.Buffer
	segment.Add(&merged)
	if err := segment.Write(&contents); err != nil {
		return err
	}
	return s.putContents(ctx, s.getBlockKey(number), contents.Bytes(), version)
}

// ReadProofs reads only the proofs of the object that holds the block of own. It checks no signature. The result is
// empty if the object is corrupt there, or holds a block of another size.
func (s *Store) ReadProofs(ctx context.Context, own *history.SegmentCopy) (history.BlockProofs, error) {
	number := own.Blocks.First
	contents, err := s.read(ctx, s.getBlockKey(number), own.GetProofsOffset(), 0, history.MaxSegmentBytes)
	proofs, _ := history.ParseProofs(contents, number)
	return proofs, err
}

// ReadBlock checks every checksum and hash link of a block. Unless verifier is nil, a quorum's finality signatures, or
// else the signature of the seal, must be valid too, and the result lacks each certificate that is not.
func (s *Store) ReadBlock(ctx context.Context, number uint64, verifier *chain.Verifier) (*history.SingleBlock, error) {
	contents, err := s.read(ctx, s.getBlockKey(number), 0, 0, history.MaxSegmentBytes)
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", number, err)
	}
	block, err := ParseBlock(contents, number, verifier)
	if err != nil {
		return nil, s.ReportCorruption(fmt.Errorf("block %d: %w", number, err))
	}
	return block, nil
}

// ParseBlock makes the checks of ReadBlock on the segment of one block.
func ParseBlock(contents []byte, number uint64, verifier *chain.Verifier) (*history.SingleBlock, error) {
	block, err := history.ParseSingleBlock(contents, number)
	if err != nil || verifier == nil {
		return block, err
	}
	unsigned := chain.FinalityCertificate{Block: chain.SummarizeBlock(block.Seal)}
	block.Proofs.Finality = unsigned.Merge(block.Proofs.Finality.Signatures, verifier)
	if !block.Proofs.Finality.IsComplete() && !verifier.VerifyEntry(block.Seal) {
		return nil, errors.New("it has no valid signature")
	}
	block.Proofs.Certificates = OmitForgedCertificates(block.Proofs.Certificates, verifier)
	return block, nil
}

// OmitForgedCertificates returns those of certificates whose signatures are valid.
func OmitForgedCertificates(certificates chain.BlockCertificates, verifier *chain.Verifier) chain.BlockCertificates {
	if certificates.IsEmpty() {
		return certificates
	}
	authenticator := linkauth.New(wire.RoleProducer, verifier)
	if certificates.Attached != nil && authenticator.IsForged(certificates.Attached) {
		certificates.Attached = nil
	}
	isForged := func(detached *chain.DetachedCertificate) bool {
		return authenticator.IsForged(detached.Certificate) || !detached.IsConsistent()
	}
	certificates.Detached = slices.DeleteFunc(slices.Clone(certificates.Detached), isForged)
	return certificates
}

// ListBlocks returns the first blocks from first on that have an object, up to maxCount.
func (s *Store) ListBlocks(ctx context.Context, first uint64, maxCount int) (history.Coverage, error) {
	sizes, err := s.ListBlockSizes(ctx, first, maxCount)
	var ranges history.Coverage
	for number := range sizes {
		ranges = append(ranges, history.Range{First: number, Last: number})
	}
	return ranges.Merge(nil), err
}

// ListBlockSizes is ListBlocks for the size of each object, by its block.
func (s *Store) ListBlockSizes(ctx context.Context, first uint64, maxCount int) (map[uint64]int64, error) {
	if first > maxBlockNumber {
		return nil, nil
	}
	objects, err := s.list(ctx, blocksDirectory, s.getBlockKey(max(first, 1)-1), maxCount, func(key string) bool {
		blocks, isValid := history.ParseRangeName(path.Base(key), history.SegmentSuffix)
		return isValid && key == s.getBlockKey(blocks.First)
	})
	sizes := map[uint64]int64{}
	for _, object := range objects {
		blocks, _ := history.ParseRangeName(path.Base(object.Key), history.SegmentSuffix)
		sizes[blocks.First] = object.ByteCount
	}
	return sizes, err
}

// ListAllBlocks returns those of blocks that have an object. It lists several parts of a long range at once.
func (s *Store) ListAllBlocks(ctx context.Context, blocks history.Range) (history.Coverage, error) {
	const pageBlockCount, partBlockCount, maxConcurrentParts = 1000, 10 * blocksPerDirectory, 16
	if blocks.First > blocks.Last {
		return nil, nil
	}
	parts := make([]history.Coverage, (blocks.Last-blocks.First)/partBlockCount+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentParts)
	for index := range parts {
		first := blocks.First + uint64(index)*partBlockCount
		group.Go(func() error {
			for next := first; next <= min(blocks.Last, first+partBlockCount-1); next = parts[index].GetHeight() + 1 {
				listed, err := s.ListBlocks(ctx, next, pageBlockCount)
				if len(listed) == 0 {
					return err
				}
				parts[index] = parts[index].Merge(listed)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(parts...).Merge(nil).Intersect(history.Coverage{blocks}), nil
}

// FindHeight returns the newest block that has an object, or the one before the first gap of the upload window.
func (s *Store) FindHeight(ctx context.Context) (uint64, error) {
	// The newest block is at least low, and below high.
	low, high := uint64(0), uint64(maxBlockNumber+1)
	for low+1 < high {
		probe := min(2*low+1, (low+high)/2)
		stored, err := s.ListBlocks(ctx, probe, 1)
		if err != nil {
			return 0, err
		}
		if len(stored) == 0 {
			high = probe
		} else {
			low = stored[0].First
		}
	}
	first := low - min(low, s.CountWindowBlocks()) + 1
	stored, err := s.ListBlocks(ctx, first, int(s.CountWindowBlocks()))
	if gap, hasGap := stored.FindGap(first, low); hasGap {
		return gap.First - 1, err
	}
	return low, err
}
