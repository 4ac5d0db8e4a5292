package coldstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	blocksDirectory = "blocks"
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

// KeepReplaced stores a copy of a block that a recovery has replaced, which nothing reads.
func (s *Store) KeepReplaced(ctx context.Context, block *history.SingleBlock) error {
	name := fmt.Sprintf("%012d-%x%s", block.Seal.Block, block.Seal.Seal().BlockHash, history.SegmentSuffix)
	return s.putContents(ctx, path.Join(s.root, "replaced", name), block.Contents, "")
}

// RestoreBlock stores a result of ParseBlock, unless the storage has an intact object of that number. A peer may have
// uploaded that with more proofs.
func (s *Store) RestoreBlock(ctx context.Context, block *history.SingleBlock, verifier *chain.Verifier) error {
	number := block.Seal.Block
	version, err := s.GetBlockVersion(ctx, number)
	if err != nil {
		return err
	}
	if version != objectstore.AbsentVersion {
		if _, err := s.ReadBlock(ctx, number, verifier); !errors.Is(err, ErrAbsent) && !errors.Is(err, ErrCorrupt) {
			return err
		}
	}
	return s.putContents(ctx, s.getBlockKey(number), block.Contents, version)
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
func (s *Store) ListBlocks(ctx context.Context, first uint64, maxCount int) (stored history.Coverage, _ error) {
	if first > maxBlockNumber {
		return nil, nil
	}
	objects, err := s.list(ctx, blocksDirectory, s.getBlockKey(max(first, 1)-1), maxCount, func(key string) bool {
		blocks, isValid := history.ParseRangeName(path.Base(key), history.SegmentSuffix)
		return isValid && key == s.getBlockKey(blocks.First)
	})
	for _, object := range objects {
		blocks, _ := history.ParseRangeName(path.Base(object.Key), history.SegmentSuffix)
		stored = stored.Merge(history.Coverage{blocks})
	}
	return stored, err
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
