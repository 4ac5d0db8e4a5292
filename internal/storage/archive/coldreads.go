package archive

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// coldReader implements archiveapi.Lookups for all blocks: those on the local disk, and those in the storage. It is
// asked after the local lookup has answered "pruned", and may wait for the storage.
type coldReader struct{ cold *coldHistory }

// GetColdLookups implements archiveserver.Store.
func (s *Store) GetColdLookups() archiveapi.Lookups {
	if s.cold == nil {
		return nil
	}
	return coldReader{s.cold}
}

// readStoredBlock fails with chainview.ErrPruned only for a block that this producer has never seen in the storage,
// and does not expect there.
func (c *coldHistory) readStoredBlock(number uint64) (*history.SingleBlock, error) {
	if block, isCached := c.cache.get(number); isCached {
		return block, nil
	}
	// The storage may still hold a later block of a replaced chain.
	if floor := c.GetCompleteFloor(); number >= floor {
		return nil, fmt.Errorf("block %d: %w", number, history.ErrMissing)
	}
	return readBounded(c.cache, strconv.FormatUint(number, 10), func() (*history.SingleBlock, error) {
		recordSize, err := c.cache.pacer.waitForTurn(c.ctx)
		if err != nil {
			return nil, err
		}
		isAwaited := !c.getIndexableCoverage().Merge(c.absent.get()).Covers(number, number)
		wasSeen := c.listSeenBlocks().Covers(number, number)
		block, err := c.storage.ReadBlock(c.ctx, number, c.verifier)
		switch {
		case errors.Is(err, coldstore.ErrAbsent) && wasSeen:
			c.lost.add(selectBlock(number))
			return nil, c.storage.ReportCorruption(fmt.Errorf("block %d is lost", number))
		case errors.Is(err, coldstore.ErrAbsent) && isAwaited:
			return nil, fmt.Errorf("%w: block %d is not in the object storage yet", chainview.ErrUnavailable, number)
		case errors.Is(err, coldstore.ErrAbsent):
			return nil, fmt.Errorf("%w: block %d is not in the object storage", chainview.ErrPruned, number)
		case errors.Is(err, coldstore.ErrCorrupt):
			c.corrupt.add(selectBlock(number))
			return nil, err
		case err != nil:
			return nil, err
		}
		recordSize(len(block.Contents))
		err = c.checkIndexedBlock(c.ctx, block, c.coldIndex.Load())
		if errors.Is(err, errNotIndexed) && errors.Is(c.checkScrubbedBlock(c.ctx, block), coldstore.ErrCorrupt) {
			c.corrupt.add(selectBlock(number))
		}
		if err != nil {
			return nil, err
		}
		c.cache.add(block)
		return block, nil
	})
}

// readEither returns the result of readLocal, unless the local disk lacks the block.
func readEither[Result any](
	c *coldHistory, number uint64, readLocal func() (Result, error), read func(*history.SingleBlock) (Result, error),
) (Result, error) {
	result, err := readLocal()
	if !errors.Is(err, history.ErrMissing) {
		return result, err
	}
	block, err := c.readStoredBlock(number)
	if err != nil {
		return *new(Result), err
	}
	return read(block)
}

func (r coldReader) ReadEncodedBlock(number uint64) ([]byte, error) {
	return readEither(r.cold, number,
		func() ([]byte, error) { return r.cold.blocks.ReadEncodedBlock(number) },
		func(block *history.SingleBlock) ([]byte, error) { return block.GetEncodedBlock(), nil })
}

func (r coldReader) ReadSeal(number uint64) (*chain.Entry, error) {
	return readEither(r.cold, number,
		func() (*chain.Entry, error) { return r.cold.blocks.ReadSeal(number) },
		func(block *history.SingleBlock) (*chain.Entry, error) { return block.Seal, nil })
}

// readPayments takes slots of one block, in order.
func (r coldReader) readPayments(slots []chain.Slot) ([]history.PaymentLocation, error) {
	return readEither(r.cold, slots[0].Block,
		func() ([]history.PaymentLocation, error) { return r.cold.blocks.ReadPayments(slots) },
		func(block *history.SingleBlock) ([]history.PaymentLocation, error) { return block.ReadPayments(slots) })
}

func (r coldReader) ReadPaymentAt(slot chain.Slot) (*archiveapi.PaymentLocation, error) {
	locations, err := r.readPayments([]chain.Slot{slot})
	if err != nil {
		return nil, err
	}
	return &locations[0], nil
}

func (r coldReader) readProofs(number uint64) (history.BlockProofs, error) {
	return readEither(r.cold, number, func() (history.BlockProofs, error) {
		proofs, err := r.cold.segments.ReadProofs(history.Range{First: number, Last: number})
		// The proofs are deleted with the block, so it is checked last.
		if err == nil && !r.cold.blocks.GetCoverage().Covers(number, number) {
			err = history.ErrMissing
		}
		return proofs[0], err
	}, func(block *history.SingleBlock) (history.BlockProofs, error) { return block.Proofs, nil })
}

func (r coldReader) FindLocalCertificates(slot chain.Slot, hash common.Hash) (*chain.BlockCertificates, error) {
	proofs, err := r.readProofs(slot.Block)
	if hash != (common.Hash{}) {
		proofs.Certificates = proofs.Certificates.Select(slot.Index, hash)
	}
	return &proofs.Certificates, err
}

func (r coldReader) ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, _ error) {
	last := min(blocks.Last, blocks.First+uint64(r.cold.cache.pacer.countBlocksPerAnswer())-1)
	for number := blocks.First; number <= last; number++ {
		seal, err := r.ReadSeal(number)
		var proofs history.BlockProofs
		if err == nil {
			proofs, err = r.readProofs(number)
		}
		if err != nil && len(held) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		own := r.cold.buildFinalityCertificate(chain.SummarizeBlock(seal))
		if !proofs.Finality.IsComplete() {
			proofs.Finality = own.Merge(proofs.Finality.Signatures, r.cold.verifier)
		}
		held = append(held, proofs.Finality)
	}
	return held, nil
}
