package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// A restore by an earlier release kept the index and the certificates of blocks that its backup lacked. A chain that restarted
// from that backup has other blocks at those heights. So an archive is checked once: a start deletes the surplus above the
// newest block, and then each stored block is compared with its index and its certificates.

const (
	// verifiedName is an empty file that exists once that check has succeeded.
	verifiedName = "verified"
	// surplusPaceBlocks is the number of blocks that are compared between two pauses.
	surplusPaceBlocks = 1024
)

// surplusRepair is the progress of that check since Open.
type surplusRepair struct {
	isPending, isIndexCompared atomic.Bool
	// isIncomplete makes the next start repeat the check.
	isIncomplete atomic.Bool
}

func (s *Store) recordSurplusFailure(err error) {
	if err != nil && !s.surplusRepair.isIncomplete.Swap(true) {
		s.options.Logger.Warn("the archive is not fully checked for data of a replaced chain; the next start tries again", "error", err)
	}
}

func (s *Store) markVerified() error {
	return diskio.WriteFile(s.getPath(verifiedName), func(io.Writer) error { return nil })
}

// truncateSurplusIndex begins the check. A new archive needs none. One with an index but no block or snapshot has lost files, and keeps that index.
func (s *Store) truncateSurplusIndex() {
	if _, err := os.Stat(s.getPath(verifiedName)); err == nil {
		return
	}
	last := s.newestFinal.Load().Number
	if last == 0 && len(s.getIndexableCoverage()) == 0 && s.markVerified() == nil {
		return
	}
	s.surplusRepair.isPending.Store(true)
	for _, index := range []*history.Index{s.index, s.prunedIndex.Index} {
		if height := index.GetCoverage().GetHeight(); height > last && last > 0 {
			s.options.Logger.Warn("deleting the index of blocks that the archive lacks", "first", last+1, "last", height)
			s.recordSurplusFailure(index.Truncate(context.Background(), last))
		}
	}
}

// truncateSurplusCertificates deletes the certificates after the newest block that is final, or whose certificate names an entry of stored.
func (s *Store) truncateSurplusCertificates(stored StoredEntries) {
	last := s.newestFinal.Load().Number
	if !s.surplusRepair.isPending.Load() || last == 0 {
		return
	}
	hashesByBlock := map[uint64][]common.Hash{}
	for _, entry := range stored.Entries {
		if entry.Block > last {
			hashesByBlock[entry.Block] = append(hashesByBlock[entry.Block], entry.Hash)
		}
	}
	for number, hashes := range hashesByBlock {
		held, err := s.certificates.Read(number)
		if err != nil {
			s.recordSurplusFailure(err)
			return
		}
		isStored := func(certificate *chain.Certificate) bool {
			return certificate != nil && slices.Contains(hashes, certificate.Prefix.Position.Hash)
		}
		if isStored(held.Attached) || slices.ContainsFunc(held.Detached, func(detached *chain.DetachedCertificate) bool { return isStored(detached.Certificate) }) {
			last = max(last, number)
		}
	}
	s.recordSurplusFailure(s.certificates.Truncate(last))
}

// compareStoredBlocks calls compare with each stored block. It returns only the error of ctx.
func (s *Store) compareStoredBlocks(ctx context.Context, compare func(number uint64) error) error {
	pace, start := diskio.NewPacer(scrubBytesPerSecond, sweepDutyCycle), time.Now()
	for _, stored := range s.blocks.GetCoverage() {
		for number := stored.First; number <= stored.Last; number++ {
			if err := compare(number); number >= s.getRetentionFloor() {
				s.recordSurplusFailure(err)
			}
			if number%surplusPaceBlocks == 0 {
				if err := pace(ctx, 0, time.Since(start)); err != nil {
					return err
				}
				start = time.Now()
			}
		}
	}
	return nil
}

// removeForeignIndex deletes the index of each stored block that was built from another block, so that reindex builds it again.
// It precedes the first compaction, which could delete the block.
func (s *Store) removeForeignIndex(ctx context.Context) error {
	if !s.surplusRepair.isPending.Load() || s.surplusRepair.isIndexCompared.Load() {
		return nil
	}
	if height := s.state.Height.Load(); !s.blocks.GetCoverage().Covers(s.GetCompleteFloor(), height) {
		s.surplusRepair.isIncomplete.Store(true)
	}
	for _, index := range []*history.Index{s.index, s.prunedIndex.Index} {
		var foreign history.Coverage
		err := s.compareStoredBlocks(ctx, func(number uint64) error {
			isForeign, err := s.isIndexForeign(index, number)
			if isForeign {
				foreign = foreign.Merge(history.Coverage{{First: number, Last: number}})
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, blocks := range foreign {
			s.options.Logger.Warn("the index describes the blocks of a replaced chain; they will be indexed again", "first", blocks.First, "last", blocks.Last)
			// A failure must not stop the retention, which frees a full disk.
			s.recordSurplusFailure(index.RemoveBlocks(ctx, blocks))
		}
	}
	s.surplusRepair.isIndexCompared.Store(true)
	return nil
}

func (s *Store) isIndexForeign(index *history.Index, number uint64) (bool, error) {
	if !index.GetCoverage().Covers(number, number) {
		return false, nil
	}
	hash, err := s.blocks.ReadBlockHash(number)
	if err != nil {
		return false, err
	}
	slots, coverage, err := index.Lookup(history.GetBlockKey(hash), chain.Slot{Block: number}, number, 1)
	return err == nil && len(slots) == 0 && coverage.Covers(number, number), err
}

// isCertificateForeign reports whether the stored block of certificate lacks the entry that it promises.
func (s *Store) isCertificateForeign(certificate *chain.Certificate) (bool, error) {
	isContained, err := s.blocks.ContainsPrefixes(certificate.Prefix.Position.Block, []chain.Prefix{certificate.Prefix})
	return err == nil && !isContained, err
}

// omitForeignCertificate returns a peer's certificates without an attached one that the stored block contradicts.
func (s *Store) omitForeignCertificate(certificates chain.BlockCertificates) chain.BlockCertificates {
	if certificates.Attached != nil {
		// A block that is not readable contradicts nothing.
		if isForeign, _ := s.isCertificateForeign(certificates.Attached); isForeign {
			certificates.Attached = nil
		}
	}
	return certificates
}

// removeForeignCertificates is the task that ends the check.
func (s *Store) removeForeignCertificates(ctx context.Context) error {
	if !s.surplusRepair.isPending.Load() || !s.surplusRepair.isIndexCompared.Load() {
		return nil
	}
	err := s.compareStoredBlocks(ctx, func(number uint64) (failures error) {
		isRemoved, err := s.certificates.RemoveAttached(number, func(certificate *chain.Certificate) bool {
			isForeign, err := s.isCertificateForeign(certificate)
			failures = errors.Join(failures, err)
			return isForeign
		})
		if isRemoved {
			s.options.Logger.Warn("deleted a certificate of a replaced chain", "block", number)
		}
		return errors.Join(failures, err)
	})
	if err != nil {
		return err
	}
	if !s.surplusRepair.isIncomplete.Load() {
		s.recordSurplusFailure(s.markVerified())
	}
	s.surplusRepair.isPending.Store(false)
	return nil
}
