package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// GetFinalityCertificate implements Reader.
func (s *Store) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	local := chain.FinalityCertificate{Block: block}
	// The caller is not trusted, so the summary must match this producer's own final block.
	if held, err := s.ReadFinalityCertificates(history.Range{First: block.Number, Last: block.Number}); err == nil && held[0].Block == block {
		local = held[0]
	}
	if local.IsComplete() {
		return local, nil
	} else if s.options.Remote == nil {
		return local, fmt.Errorf("%w: no peer has signed block %d as final", chainview.ErrUnavailable, block.Number)
	}
	certificate, err := s.options.Remote.CompleteCertificate(ctx, local)
	if len(local.Signatures) > 0 && errors.Is(err, chainview.ErrPruned) {
		err = fmt.Errorf("%w: every peer has pruned block %d without signing it", chainview.ErrUnavailable, block.Number)
	}
	return certificate, err
}

// getFinalHeight returns the newest final block that is stored or queued.
func (s *Store) getFinalHeight() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if count := len(s.mu.blocks); count > 0 {
		return max(s.state.Height.Load(), s.mu.blocks[count-1].Number())
	}
	return s.state.Height.Load()
}

// readFinalSeal is ReadSeal, but also finds a block that waits for the disk. That block is final already.
func (s *Store) readFinalSeal(number uint64) (*chain.Entry, error) {
	var seal *chain.Entry
	s.mu.Lock()
	if queued := selectBlocks(s.mu.blocks, number, number); len(queued) > 0 {
		seal = queued[0].SealEntry()
	}
	s.mu.Unlock()
	if seal != nil {
		return seal, nil
	}
	return s.ReadSeal(number)
}

// ReadFinalityCertificates returns, for each of blocks that this producer holds as final, the stored certificate
// or else one with its own signature. It fails only if it holds none of them.
func (s *Store) ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, lastError error) {
	if s.options.Signer == nil || blocks.First > blocks.Last || blocks.Last-blocks.First >= archiveapi.MaxFinalityBlocks {
		return nil, fmt.Errorf("cannot sign blocks %d to %d: expected a signer and 1 to %d blocks", blocks.First, blocks.Last, archiveapi.MaxFinalityBlocks)
	}
	if height := s.getFinalHeight(); blocks.First > height {
		return nil, fmt.Errorf("block %d is above the final height %d", blocks.First, height)
	} else if blocks.Last > height {
		blocks.Last = height
	}
	for offset, certificate := range s.finality.Read(blocks) {
		seal, err := s.readFinalSeal(blocks.First + uint64(offset))
		if err != nil {
			lastError = err
			continue
		}
		if block := chain.SummarizeBlock(seal); certificate.Block != block {
			certificate = chain.FinalityCertificate{Block: block}
			// The signature is zero if the producer no longer has its key for the block.
			if own := chain.SignFinality(block, s.options.ProducerIndex, s.options.Signer); own.Signature != (chain.Signature{}) {
				certificate.Signatures = []chain.FinalitySignature{own}
			}
		}
		held = append(held, certificate)
	}
	if len(held) == 0 {
		return nil, lastError
	}
	return held, nil
}
