package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// keptFinalityBlockCount covers the longest list of a peer, and the downloaded blocks whose certificates are not written yet.
	keptFinalityBlockCount = 8192
)

type finalityVoteKey struct {
	block    chain.BlockSummary
	producer uint8
}

// SignFinality returns this producer's signature of block. It is zero if the producer lacks its key for the block.
func (s *Store) SignFinality(block chain.BlockSummary) chain.FinalitySignature {
	return chain.SignFinality(block, s.options.ProducerIndex, s.options.Signer)
}

// AddFinalityVotes keeps a peer's signatures. None is used or served before this producer holds its block as final. It does not block.
func (s *Store) AddFinalityVotes(producer uint8, votes []wire.FinalityVote) {
	for _, vote := range votes {
		s.finalityVotes.Add(finalityVoteKey{vote.Block, producer}, vote.Signature)
	}
}

// addDownloadedSignatures keeps the signatures that came with a block as finality votes.
func (s *Store) addDownloadedSignatures(certificate chain.FinalityCertificate) {
	for _, signature := range certificate.Signatures {
		s.finalityVotes.Add(finalityVoteKey{certificate.Block, signature.Producer}, signature.Signature)
	}
}

// buildFinalityCertificate returns the signatures of a final block that the producer has without a request.
func (s *Store) buildFinalityCertificate(block chain.BlockSummary) chain.FinalityCertificate {
	certificate := chain.FinalityCertificate{Block: block}
	if own := s.SignFinality(block); own.Signature != (chain.Signature{}) {
		certificate.Signatures = []chain.FinalitySignature{own}
	}
	for producer := range s.verifier.GetMembers(block.Number).All() {
		if signature, isKept := s.finalityVotes.Peek(finalityVoteKey{block, producer}); isKept {
			certificate = certificate.Merge([]chain.FinalitySignature{{Producer: producer, Signature: signature}}, s.verifier)
		}
	}
	return certificate
}

// storeVotedFinality precedes the write of blocks. A producer that restarts with a block on its own disk fetches
// nothing, so the votes in memory would be lost.
func (s *Store) storeVotedFinality(ctx context.Context, blocks []*chain.Block) error {
	if s.options.Signer == nil {
		return nil
	}
	var voted []chain.FinalityCertificate
	for _, block := range blocks {
		certificate := s.buildFinalityCertificate(chain.SummarizeBlock(block.SealEntry()))
		if certificate.IsComplete() {
			voted = append(voted, certificate)
		}
	}
	return diskio.RetryWhileFull(ctx, s.options.Logger, func() error { return s.segments.WriteFinality(voted) })
}

// GetFinalityCertificate implements Reader.
func (s *Store) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	local := chain.FinalityCertificate{Block: block}
	// The caller is not trusted, so the summary must match this producer's own final block.
	held, err := archiveapi.LookUpInTiers(s, func(local archiveapi.Lookups) ([]chain.FinalityCertificate, error) {
		return local.ReadFinalityCertificates(history.Range{First: block.Number, Last: block.Number})
	})
	if err == nil && held[0].Block == block {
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
// With an object storage, it also finds an expired block that is still stored, because its proofs are kept for good.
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
	if s.cold != nil {
		if seal, err := s.blocks.ReadSeal(number); err == nil {
			return seal, nil
		}
	}
	return s.ReadSeal(number)
}

// ReadFinalityCertificates returns, for each of blocks that this producer holds as final, the stored certificate
// or else one with its own signature and a finality vote. It fails only if it holds none of them.
func (s *Store) ReadFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, lastError error) {
	if s.options.Signer == nil || blocks.First > blocks.Last || blocks.Last-blocks.First >= archiveapi.MaxFinalityBlocks {
		return nil, fmt.Errorf("cannot sign blocks %d to %d: expected a signer and 1 to %d blocks", blocks.First, blocks.Last, archiveapi.MaxFinalityBlocks)
	}
	if height := s.getFinalHeight(); blocks.First > height {
		return nil, fmt.Errorf("block %d is above the final height %d", blocks.First, height)
	} else if blocks.Last > height {
		blocks.Last = height
	}
	for offset, certificate := range s.segments.ReadFinality(blocks) {
		seal, err := s.readFinalSeal(blocks.First + uint64(offset))
		if err != nil {
			lastError = err
			continue
		}
		if block := chain.SummarizeBlock(seal); certificate.Block != block || !certificate.IsComplete() {
			certificate = s.buildFinalityCertificate(block).Merge(certificate.Signatures, s.verifier)
		}
		held = append(held, certificate)
	}
	if len(held) == 0 {
		return nil, lastError
	}
	return held, nil
}
