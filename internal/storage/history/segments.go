package history

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Segments is a producer's blocks with their proofs. It is safe for concurrent use.
//
//  1. A new block goes to the active block file, and its proofs to the tail.
//  2. Seal appends the proofs to a finished block file, which becomes an immutable segment.
//  3. Proofs that come later go to the tail too, and Seal replaces the segment with one that has them.
//
// PlanCopy writes any stored blocks as a segment, and Import verifies and stores one. A backup, a backfill and a repair
// are those two. A proof leaves the tail only once a durable segment has it, and a segment is replaced only by one that
// has all its readable proofs.
type Segments struct {
	blocks *Blocks
	tail   *Tail
	// installMutex is held from the reading of the proofs for a new segment until that is listed.
	installMutex sync.Mutex
}

// NewSegments joins blocks and tail, which belong to one archive.
func NewSegments(blocks *Blocks, tail *Tail) *Segments { return &Segments{blocks: blocks, tail: tail} }

// ReadProofs returns the durable proofs of each of blocks, in order. Corrupt ones count as absent. It also fails, with
// diskio.ErrReadFailed, if the proofs of a block are incomplete and a read of them has failed.
func (s *Segments) ReadProofs(blocks Range) ([]BlockProofs, error) {
	// A proof moves from the tail to a segment, so the tail is read first.
	var inTail []BlockProofs
	for offset := range uint64(blocks.countBlocks()) {
		inTail = append(inTail, s.tail.Read(blocks.First+offset))
	}
	proofs, failedReads, err := s.blocks.readSealedProofs(blocks)
	for index := range proofs {
		proofs[index] = proofs[index].Merge(inTail[index])
		if err == nil && failedReads[index] != nil && !proofs[index].IsComplete() {
			err = fmt.Errorf("the proofs of block %d: %w", blocks.First+uint64(index), failedReads[index])
		}
	}
	return proofs, err
}

// ReadCertificates returns the certificates of a block.
func (s *Segments) ReadCertificates(number uint64) (chain.BlockCertificates, error) {
	proofs, err := s.ReadProofs(Range{number, number})
	return proofs[0].Certificates, err
}

// ReadFinality returns the finality certificates of blocks, in order. That of a block which has none, or whose segment
// cannot be opened, is the zero value: a quorum can sign the block again.
func (s *Segments) ReadFinality(blocks Range) (certificates []chain.FinalityCertificate) {
	proofs, _ := s.ReadProofs(blocks)
	for _, held := range proofs {
		certificates = append(certificates, held.Finality)
	}
	return certificates
}

// WriteProofs durably stores each of added that proves more than the stored proofs of its block.
func (s *Segments) WriteProofs(added []BlockProofs) error {
	added = slices.DeleteFunc(slices.Clone(added), func(proofs BlockProofs) bool {
		// If a segment cannot be opened, the proofs are stored twice.
		held, _ := s.ReadProofs(Range{proofs.Certificates.Block, proofs.Certificates.Block})
		return held[0].Includes(proofs)
	})
	if len(added) == 0 {
		return nil
	}
	return s.tail.add(added)
}

// WriteCertificates is WriteProofs for certificates.
func (s *Segments) WriteCertificates(blocks []chain.BlockCertificates) error {
	var added []BlockProofs
	for _, certificates := range blocks {
		added = append(added, BlockProofs{Certificates: certificates})
	}
	return s.WriteProofs(added)
}

// WriteFinality is WriteProofs for complete finality certificates.
func (s *Segments) WriteFinality(certificates []chain.FinalityCertificate) error {
	var added []BlockProofs
	for _, certificate := range certificates {
		proofs := NewBlockProofs(certificate.Block.Number)
		proofs.Finality = certificate
		added = append(added, proofs)
	}
	return s.WriteProofs(added)
}

// PruneTail forgets the proofs of the blocks below floor.
func (s *Segments) PruneTail(floor uint64) error {
	return s.tail.remove(func(proofs BlockProofs) bool { return proofs.Certificates.Block < floor })
}

// listOverlappingFiles returns the files that hold any of blocks. The caller holds mu.
func (b *Blocks) listOverlappingFiles(blocks Range) (files []*blockFile) {
	for _, source := range slices.Backward(b.mu.files[:b.countFilesFrom(blocks.Last)]) {
		if source.blocks.First+maxFileBlocks <= blocks.First {
			break
		}
		if source.blocks.Last >= blocks.First {
			files = append(files, source)
		}
	}
	return files
}

// readSealedProofs merges what all segments hold of each of blocks. proofs and failedReads have one element per
// block, also with an error.
func (b *Blocks) readSealedProofs(blocks Range) (proofs []BlockProofs, failedReads []error, failures error) {
	failedReads = make([]error, blocks.countBlocks())
	for offset := range uint64(blocks.countBlocks()) {
		proofs = append(proofs, NewBlockProofs(blocks.First+offset))
	}
	// A segment is renamed and deleted only once the list has changed, so all are opened under the lock.
	var sources []*blockFile
	var files []*diskio.File
	var lost []*blockFile
	b.mu.RLock()
	for _, source := range b.listOverlappingFiles(blocks) {
		if !source.isSealed {
			continue
		}
		switch file, err := b.disk.Open(filepath.Join(b.directory, source.name)); {
		case err == nil:
			sources = append(sources, source)
			files = append(files, file)
		case !errors.Is(err, fs.ErrNotExist):
			failures = errors.Join(failures, err)
		case int64(len(source.corrupt)) < source.blocks.countBlocks():
			lost = append(lost, source)
		}
	}
	b.mu.RUnlock()
	for _, source := range lost {
		b.markLost(source)
	}
	for index, source := range sources {
		failures = errors.Join(
			failures,
			b.mergeSealedProofs(proofs, failedReads, blocks, source, files[index]),
			files[index].Close(),
		)
	}
	return proofs, failedReads, failures
}

func (b *Blocks) mergeSealedProofs(
	proofs []BlockProofs, failedReads []error, blocks Range, source *blockFile, file *diskio.File,
) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	reader := segmentReader{file, info.Size(), source.blocks}
	var salvaged []BlockProofs
	var failures []error
	for number := max(blocks.First, source.blocks.First); number <= min(blocks.Last, source.blocks.Last); number++ {
		stored, _, err := reader.readProofs(number)
		if err != nil && salvaged == nil {
			b.recordDamage(source, nil, true)
			salvaged, failures = reader.salvageProofs()
		}
		if err != nil {
			stored, err = salvaged[number-source.blocks.First], failures[number-source.blocks.First]
		}
		if err != nil {
			failedReads[number-blocks.First] = err
			b.mu.Lock()
			source.hasUnreadProofs = true
			b.mu.Unlock()
		}
		proofs[number-blocks.First] = proofs[number-blocks.First].Merge(stored)
	}
	return nil
}
