package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// defaultSealDelay lets the certificates that a gateway uploads reach a block file before it becomes a segment.
	// A file that lacks a proof waits incompleteSealFactor times as long, in which the scrub asks the peers.
	defaultSealDelay     = 5 * time.Second
	incompleteSealFactor = 6
	// maxTailBlocks stops the tasks that copy the proofs of old blocks until their segments have been rewritten.
	maxTailBlocks = 1 << 15
)

var errTailFull = errors.New("the copied proofs are not in their segments yet")

func (s *Store) checkTailSpace() error {
	if s.tail.CountBlocks() >= maxTailBlocks {
		return errTailFull
	}
	return nil
}

// sealFiles is the task that makes segments, adds late proofs to them, and rewrites the damaged ones.
func (s *Store) sealFiles(ctx context.Context) error {
	return s.segments.Seal(ctx, history.SealOptions{
		CompleteDelay: s.options.sealDelay, IncompleteDelay: incompleteSealFactor * s.options.sealDelay,
		LimitWriter: func(file io.Writer) io.Writer { return s.load.LimitCopy(ctx, file) },
	})
}

// planSegment is history.Segments.PlanCopy with the proofs that are not on disk yet, and with this producer's signature
// of each block whose finality certificate it lacks.
// added, unless it is nil, has more proofs of the first block.
func (s *Store) planSegment(blocks history.Range, added *history.BlockProofs) (*history.SegmentCopy, error) {
	// A certificate leaves the queue after its sync, so the queue is read first.
	s.mu.Lock()
	queued := maps.Clone(s.mu.certificates)
	s.mu.Unlock()
	return s.segments.PlanCopy(blocks, func(proofs []history.BlockProofs) {
		if added != nil {
			proofs[0].Certificates = proofs[0].Certificates.Merge(added.Certificates)
			if added.Finality.IsComplete() {
				proofs[0].Finality = added.Finality
			}
		}
		for index := range proofs {
			held := &proofs[index]
			number := held.Certificates.Block
			if certificates, isQueued := queued[number]; isQueued {
				held.Certificates = held.Certificates.Merge(certificates)
			}
			if held.Finality.IsComplete() || s.options.Signer == nil {
				continue
			}
			if seal, err := s.blocks.ReadSeal(number); err == nil {
				held.Finality = s.buildFinalityCertificate(chain.SummarizeBlock(seal))
			}
		}
		if added != nil {
			proofs[0].Finality = proofs[0].Finality.Merge(added.Finality.Signatures, s.verifier)
		}
	})
}

// ExportSegment implements archiveserver.Store.
func (s *Store) ExportSegment(body io.Writer, blocks history.Range) error {
	// A peer needs an expired block if the object storage has lost it.
	isServed := s.cold != nil && s.blocks.GetCoverage().Covers(blocks.First, blocks.First)
	if err := s.checkRetained(blocks.First, blocks.First); err != nil && !isServed {
		return err
	}
	copied, err := s.planSegment(blocks, nil)
	if err != nil {
		return err
	}
	if _, err := body.Write(archiveapi.EncodeSegmentHeader(copied.Blocks)); err != nil {
		return err
	}
	return copied.Write(body)
}

// importSegment stores and indexes the segment of blocks that write produces.
func (s *Store) importSegment(ctx context.Context, blocks history.Range, write func(io.Writer) error) error {
	var publishers []func()
	canAskPeers := s.options.Remote != nil
	err := s.segments.Import(blocks, func(file io.Writer) error {
		return write(s.load.LimitCopy(ctx, file))
	}, func(block *chain.Block, proofs history.BlockProofs) (history.BlockProofs, error) {
		if !s.index.GetCoverage().Covers(block.Number(), block.Number()) {
			if err := chain.DecodeBodies(block.Entries); err != nil {
				return proofs, err
			}
			publishers = append(publishers, s.index.Prepare(block))
		}
		summary := chain.SummarizeBlock(block.SealEntry())
		proofs.Finality = s.completeFinality(summary, proofs.Finality.Signatures)
		if canAskPeers && proofs.Certificates.GetAttachedCount() < summary.PaymentCount {
			proofs.Certificates, canAskPeers = s.completeCertificates(ctx, block, proofs.Certificates)
		}
		return proofs, ctx.Err()
	})
	if err != nil {
		return err
	}
	for _, publish := range publishers {
		publish()
	}
	s.state.Progress.Notify()
	return nil
}

// completeFinality returns the certificate of a final block from the valid ones of signatures and from those that the
// producer has, or the zero value if they are too few. It keeps them as votes then.
func (s *Store) completeFinality(
	block chain.BlockSummary,
	signatures []chain.FinalitySignature,
) chain.FinalityCertificate {
	certificate := chain.FinalityCertificate{Block: block}.Merge(signatures, s.verifier)
	if !certificate.IsComplete() && s.options.Signer != nil {
		s.addDownloadedSignatures(certificate)
		certificate = s.buildFinalityCertificate(block)
	}
	if !certificate.IsComplete() {
		return chain.FinalityCertificate{}
	}
	return certificate
}

// fillGap copies the blocks of gap, one segment at a time.
func (s *Store) fillGap(ctx context.Context, gap history.Range) error {
	for gap.First <= gap.Last {
		last, err := s.copySegment(ctx, gap)
		if err != nil {
			return fmt.Errorf("copy the blocks %d to %d: %w", gap.First, gap.Last, err)
		}
		if err := s.index.Flush(ctx); err != nil {
			return err
		}
		gap.First = last + 1
	}
	return nil
}

// copySegment stores the first blocks of gap, and returns the last of them. It asks the peers first, whose segments
// are larger than the objects of the storage. It wraps chainview.ErrPruned only if no source can have the first block.
func (s *Store) copySegment(ctx context.Context, gap history.Range) (last uint64, _ error) {
	err := s.options.Remote.ReadSegment(ctx, gap, func(blocks history.Range, segment io.Reader) error {
		last = blocks.Last
		return s.importSegment(ctx, blocks, func(file io.Writer) error {
			_, err := io.Copy(file, segment)
			return err
		})
	})
	if err == nil || s.cold == nil {
		return last, err
	}
	last, coldErr := s.cold.copyStoredSegment(ctx, gap)
	if errors.Is(coldErr, coldstore.ErrAbsent) {
		return 0, err
	}
	return last, coldErr
}

// completeCertificates adds to held what the peers have of a block whose segment does not certify all its payments.
// If one has not answered, copyProofs asks again for this block and all later ones.
func (s *Store) completeCertificates(
	ctx context.Context, block *chain.Block, held chain.BlockCertificates,
) (_ chain.BlockCertificates, isAnswered bool) {
	last := chain.Slot{Block: block.Number(), Index: block.SealEntry().Count - 1}
	fetched, err := s.options.Remote.FetchCertificates(ctx, last, common.Hash{})
	fetched.Block = last.Block
	held = held.Merge(history.BlockProofs{Certificates: fetched}.OmitForeign(block).Certificates)
	if err != nil && held.GetAttachedCount() <= last.Index {
		s.recordFailedLookup(last.Block)
		return held, false
	}
	return held, true
}

// omitForeignCertificate returns a peer's certificates without an attached one that the stored block contradicts.
func (s *Store) omitForeignCertificate(certificates chain.BlockCertificates) chain.BlockCertificates {
	if attached := certificates.Attached; attached != nil {
		// A block that is not readable contradicts nothing.
		isContained, err := s.blocks.ContainsPrefixes(attached.Prefix.Position.Block, []chain.Prefix{attached.Prefix})
		if err == nil && !isContained {
			certificates.Attached = nil
		}
	}
	return certificates
}
