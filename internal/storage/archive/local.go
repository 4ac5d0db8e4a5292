package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// writerWaitTimeout bounds the wait of a read for a block that the writer has not reached.
	writerWaitTimeout = 250 * time.Millisecond
)

// The methods below answer from the local disk alone. The handler serves their answers, so that two
// producers with the same gap do not ask each other in a loop.

// WaitForStoredHeight gives the writer a moment to reach height. The query itself notices if it has not.
func (s *Store) WaitForStoredHeight(ctx context.Context, height uint64) {
	if s.state.Height.Load() >= height {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, writerWaitTimeout)
	defer cancel()
	s.waitingReaderCount.Add(1)
	defer s.waitingReaderCount.Add(-1)
	_ = s.state.Progress.WaitUntil(ctx, func() bool { return s.state.Height.Load() >= height })
}

// checkRetained returns ErrPruned if a block from first to last is below the retention, or lost for good.
func (s *Store) checkRetained(first, last uint64) error {
	if floor := s.getRetentionFloor(); first < floor {
		return fmt.Errorf("%w: block %d is below %d, the oldest retained block", chainview.ErrPruned, first, floor)
	}
	if gap, hasGap := s.blocks.GetCoverage().FindGap(first, last); hasGap && gap.First < s.getGapFloor() {
		return fmt.Errorf("%w: block %d is no longer retained", chainview.ErrPruned, gap.First)
	}
	return nil
}

// checkIndexed returns an error unless coverage has the retained blocks from first to last.
func (s *Store) checkIndexed(coverage history.Coverage, first, last uint64) error {
	first = max(first, s.getRetentionFloor())
	retained := append(slices.Clone(s.blocks.GetCoverage()), history.Range{First: s.getGapFloor(), Last: last})
	for _, blocks := range retained {
		if gap, hasGap := coverage.FindGap(max(first, blocks.First), min(last, blocks.Last)); hasGap {
			return fmt.Errorf("%w: blocks %d to %d are not indexed", chainview.ErrUnavailable, gap.First, gap.Last)
		}
	}
	return nil
}

// ReadEncodedBlock implements archiveserver.Store.
func (s *Store) ReadEncodedBlock(number uint64) ([]byte, error) {
	if number == 0 {
		return chain.MustEncodeRLP(&chain.Block{Entries: []*chain.Entry{s.genesisSeal}}), nil
	}
	if err := s.checkRetained(number, number); err != nil {
		return nil, err
	}
	return s.blocks.ReadEncodedBlock(number)
}

// ReadSeal implements archiveserver.Store.
func (s *Store) ReadSeal(number uint64) (*chain.Entry, error) {
	if number == 0 {
		return s.genesisSeal, nil
	}
	if err := s.checkRetained(number, number); err != nil {
		return nil, err
	}
	return s.blocks.ReadSeal(number)
}

// ReadPaymentAt implements archiveserver.Store.
func (s *Store) ReadPaymentAt(slot chain.Slot) (*archiveapi.PaymentLocation, error) {
	if err := s.checkRetained(slot.Block, slot.Block); err != nil {
		return nil, err
	}
	locations, err := s.blocks.ReadPayments([]chain.Slot{slot})
	if err != nil {
		return nil, err
	}
	return &locations[0], nil
}

// FindLocalBlock implements archiveserver.Store.
func (s *Store) FindLocalBlock(hash common.Hash, through uint64) (*archiveapi.BlockNumber, error) {
	if hash == s.genesisSeal.Seal().BlockHash {
		return &archiveapi.BlockNumber{}, nil
	}
	slots, coverage, totalCoverage, err := s.lookUpIndexes(history.GetBlockKey(hash))
	if err != nil {
		return nil, err
	}
	for _, slot := range slots {
		if err := s.checkRetained(slot.Block, slot.Block); err != nil {
			return nil, err
		}
		if stored, err := s.blocks.ReadBlockHash(slot.Block); err != nil {
			return nil, err
		} else if stored == hash {
			return &archiveapi.BlockNumber{Number: slot.Block}, nil
		}
	}
	return nil, s.checkAbsence(coverage, totalCoverage, through, chainview.ErrPruned, "")
}

// checkAbsence returns nil if a hash that the indexes lack is in no block up to through. coverage is that of the main index, and
// totalCoverage that of both. If pruned blocks have no index, the error wraps prunedError and ends with advice.
func (s *Store) checkAbsence(coverage, totalCoverage history.Coverage, through uint64, prunedError error, advice string) error {
	gap, hasGap := totalCoverage.FindGap(1, through)
	if err := s.checkIndexed(coverage, 1, through); err != nil || !hasGap {
		return err
	} else if s.blocks.GetCoverage().Subtract(s.cold.getIndexedCoverage()).Covers(gap.First, gap.Last) {
		return fmt.Errorf("%w: blocks %d to %d are not indexed yet", chainview.ErrUnavailable, gap.First, gap.Last)
	}
	return fmt.Errorf(
		"%w: no retained block holds it, and blocks %d to %d were pruned without a verified index%s", prunedError,
		gap.First, gap.Last, advice,
	)
}

// FindLocalPayment returns nil only if no block up to through, retained or pruned, holds the payment.
func (s *Store) FindLocalPayment(hash common.Hash, through uint64) (*archiveapi.PaymentLocation, error) {
	slots, coverage, totalCoverage, err := s.lookUpIndexes(history.GetPaymentKey(hash))
	if err != nil {
		return nil, err
	}
	for _, slot := range slots {
		if s.checkRetained(slot.Block, slot.Block) != nil {
			err = cmp.Or(s.checkPrunedMatch(hash, slot), err)
		} else if locations, err := s.blocks.ReadPayments([]chain.Slot{slot}); err != nil {
			return nil, err
		} else if locations[0].Payment.IsNamedBy(hash) {
			return &locations[0], nil
		}
	}
	if err == nil {
		err = s.checkAbsence(coverage, totalCoverage, through, chainview.ErrPaymentMaybePruned, "; do not pay again without other evidence")
	}
	return nil, err
}

// ReadPaymentPage implements archiveserver.Store.
func (s *Store) ReadPaymentPage(address common.Address, from chain.Slot, through uint64, limit int) (*archiveapi.PaymentPage, error) {
	start, limit := from, max(1, min(limit, archiveapi.MaxPagePayments))
	if floor := s.getRetentionFloor(); from.Block < floor {
		start = chain.Slot{Block: floor}
	}
	slots, coverage, err := s.index.Lookup(history.GetAddressKey(address), start, through, limit)
	if err != nil {
		return nil, err
	}
	page := &archiveapi.PaymentPage{IsLast: len(slots) < limit}
	if !page.IsLast {
		through = slots[limit-1].Block
	}
	if err := s.checkIndexed(coverage, start.Block, through); err != nil {
		return nil, err
	}
	// The floor only rises, so it is checked last.
	if from.Block == 0 {
		from = chain.Slot{Block: 1}
	}
	if err := s.checkNoPrunedPayment(address, from, through); err != nil {
		return nil, err
	}
	byteCount := 0
	for _, group := range groupByBlock(slots) {
		if byteCount >= archiveapi.MaxPageBytes {
			page.IsLast = false
			break
		}
		locations, err := s.blocks.ReadPayments(group)
		if err != nil {
			return nil, err
		}
		byteCount += page.AddBlock(address, locations)
	}
	return page, nil
}

// GetGenesis implements archiveserver.Store.
func (s *Store) GetGenesis() *chain.Genesis { return s.options.Genesis }

// GetStatus implements archiveserver.Store.
func (s *Store) GetStatus() archiveapi.Status {
	return archiveapi.Status{
		Floor: s.GetCompleteFloor(), Height: s.state.Height.Load(), BlockCost: s.state.GetRecentBlockCost(),
		IsComplete: !s.proofCopy.isPending.Load(),
	}
}

// CopyBlocks implements archiveserver.Store.
func (s *Store) CopyBlocks(body io.Writer, first, last uint64, afterBlock func(number uint64) error) error {
	for number, buffer := first, make([]byte, diskio.ChunkBytes); ; {
		if err := s.checkRetained(number, number); err != nil {
			return err
		}
		if err := s.blocks.CopyBlock(body, number, buffer); err != nil {
			return err
		}
		if err := afterBlock(number); err != nil {
			return err
		}
		if number++; number > last || !s.blocks.GetCoverage().Covers(number, number) {
			return nil
		}
	}
}

// ExportIndex implements archiveserver.Store.
func (s *Store) ExportIndex(body io.Writer, blocks history.Range) error {
	err := s.prunedIndex.Export(body, blocks)
	if errors.Is(err, history.ErrMissing) {
		err = s.index.Export(body, blocks)
	}
	if errors.Is(err, history.ErrMissing) && s.cold != nil {
		err = s.cold.exportIndex(body, blocks)
	}
	if errors.Is(err, history.ErrMissing) && !s.mayRegainIndex(blocks) {
		// Unlike other errors, this one does not make the client suspect the producer.
		return fmt.Errorf("%w: %w", chainview.ErrPruned, err)
	}
	return err
}

// WaitForFinalHeight implements archiveserver.Store.
func (s *Store) WaitForFinalHeight(ctx context.Context, height uint64) {
	_ = s.queued.WaitUntil(ctx, func() bool { return s.getFinalHeight() >= height })
}
