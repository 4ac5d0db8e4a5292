package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/history"
)

const (
	// maxFinalityBlocks bounds the blocks of one finalityMethod request.
	maxFinalityBlocks = 128
	// finalBlockWaitTimeout bounds a producer's wait to learn that a requested block is final. It is below finalityLookupTimeout.
	finalBlockWaitTimeout = 750 * time.Millisecond
	// finalityLookupTimeout bounds the wait for silent producers.
	finalityLookupTimeout = time.Second
	// cachedFinalityCount bounds the certificates that a Client keeps, of about 300 bytes each.
	cachedFinalityCount = 4096
)

var (
	// finalityLimits allows half a core. It is apart from lookupLimits, so that a flood of lookups delays no proof.
	finalityLimits = limits{maxConcurrent: 2, maxQueued: 512, queueTimeout: 500 * time.Millisecond, dutyCycle: 0.25}
	// clientFinalityLimits applies to each producer, so that a silent one holds only its own slots.
	clientFinalityLimits = limits{maxConcurrent: 8, maxQueued: 1024, queueTimeout: finalityLookupTimeout}
)

// finalityLookups is the state of a Client's finalityMethod requests.
type finalityLookups struct {
	// getVerifier fails only for a genesis with an invalid key.
	getVerifier func() (*chain.Verifier, error)
	budgets     map[*producer]*budget
	inFlight    singleflight.Group
	complete    *lru.Cache[chain.BlockSummary, chain.FinalityCertificate]
}

// selectVerifier returns verifier, or if it is nil one for the keys of genesis.
func selectVerifier(verifier *chain.Verifier, genesis *chain.Genesis) (*chain.Verifier, error) {
	if verifier != nil {
		return verifier, nil
	}
	return chain.NewVerifier(genesis)
}

func newFinalityLookups(verifier *chain.Verifier, genesis *chain.Genesis, producers []*producer) *finalityLookups {
	lookups := &finalityLookups{
		getVerifier: sync.OnceValues(func() (*chain.Verifier, error) { return selectVerifier(verifier, genesis) }),
		budgets:     map[*producer]*budget{}, complete: lru.NewCache[chain.BlockSummary, chain.FinalityCertificate](cachedFinalityCount),
	}
	for _, source := range producers {
		lookups.budgets[source] = newBudget(clientFinalityLimits)
	}
	return lookups
}

// GetFinalityCertificate implements Reader.
func (c *Client) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	return c.completeCertificate(ctx, chain.FinalityCertificate{Block: block})
}

// completeCertificate adds the signatures that partial lacks. Concurrent calls for one block share their requests.
func (c *Client) completeCertificate(ctx context.Context, partial chain.FinalityCertificate) (chain.FinalityCertificate, error) {
	if cached, isCached := c.finality.complete.Get(partial.Block); isCached {
		return cached, nil
	}
	results := c.finality.inFlight.DoChan(string(partial.Block.Hash[:]), func() (any, error) {
		certificates := []chain.FinalityCertificate{partial}
		_, err := c.collectSignatures(context.WithoutCancel(ctx), certificates)
		if err == nil {
			c.finality.complete.Add(partial.Block, certificates[0])
		}
		return certificates[0], err
	})
	select {
	case result := <-results:
		return result.Val.(chain.FinalityCertificate), result.Err
	case <-ctx.Done():
		return partial, markUnavailable(ctx.Err())
	}
}

// collectSignatures asks every producer at once, and merges the answers into certificates until all are complete.
// certificates is not empty, is in ascending order, and spans at most maxFinalityBlocks.
func (c *Client) collectSignatures(ctx context.Context, certificates []chain.FinalityCertificate) (answerCount int, _ error) {
	verifier, err := c.finality.getVerifier()
	if err != nil {
		return 0, err
	}
	type outcome struct {
		source *producer
		answer []chain.FinalityCertificate
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, finalityLookupTimeout)
	defer cancel()
	blocks := history.Range{First: certificates[0].Block.Number, Last: certificates[len(certificates)-1].Block.Number}
	outcomes := make(chan outcome, len(c.producers))
	for _, source := range c.producers {
		go func() {
			answer, err := c.fetchSignatures(ctx, source, blocks)
			outcomes <- outcome{source, answer, err}
		}()
	}
	var failed failures
	for range c.producers {
		var result outcome
		select {
		case result = <-outcomes:
		case <-ctx.Done():
			return answerCount, fmt.Errorf("%w: %d producers did not sign block %d as final within %s",
				chainview.ErrUnavailable, chain.FinalityQuorum, blocks.Last, finalityLookupTimeout)
		}
		if result.err != nil {
			failed.add(result.source, result.err)
			continue
		}
		answerCount++
		for _, answered := range result.answer {
			if index := slices.IndexFunc(certificates, func(own chain.FinalityCertificate) bool { return own.Block == answered.Block }); index >= 0 {
				certificates[index] = certificates[index].Merge(answered.Signatures, verifier)
			}
		}
		if !slices.ContainsFunc(certificates, isIncomplete) {
			return answerCount, nil
		}
		failed.add(result.source, fmt.Errorf("it has fewer than %d signatures that the block is final", chain.FinalityQuorum))
	}
	return answerCount, failed.summarize()
}

func isIncomplete(certificate chain.FinalityCertificate) bool { return !certificate.IsComplete() }

// fetchSignatures lets a request that has started outlive ctx, because canceling it would close its connection.
func (c *Client) fetchSignatures(ctx context.Context, source *producer, blocks history.Range) ([]chain.FinalityCertificate, error) {
	release, err := c.finality.budgets[source].acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	answer, err := source.send(context.WithoutCancel(ctx), finalityMethod, &query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last})
	if err != nil {
		return nil, err
	}
	defer answer.close()
	certificates, err := decodeAnswer[[]chain.FinalityCertificate](answer)
	if certificates == nil {
		return nil, err
	}
	return *certificates, nil
}

// GetFinalityCertificate implements Reader.
func (s *Store) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	local := chain.FinalityCertificate{Block: block}
	// The caller's word is no reason to sign, so the summary must match this producer's own final block.
	if held, err := s.readFinalityCertificates(history.Range{First: block.Number, Last: block.Number}); err == nil && held[0].Block == block {
		local = held[0]
	}
	if local.IsComplete() {
		return local, nil
	} else if s.options.Remote == nil {
		return local, fmt.Errorf("%w: no peer has signed block %d as final", chainview.ErrUnavailable, block.Number)
	}
	certificate, err := s.options.Remote.completeCertificate(ctx, local)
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
		return max(s.height.Load(), s.mu.blocks[count-1].Number())
	}
	return s.height.Load()
}

// readFinalSeal is readSeal, but also finds a block that waits for the disk. That block is final already.
func (s *Store) readFinalSeal(number uint64) (*chain.Entry, error) {
	var seal *chain.Entry
	s.mu.Lock()
	if index := slices.IndexFunc(s.mu.blocks, func(block *chain.Block) bool { return block.Number() == number }); index >= 0 {
		seal = s.mu.blocks[index].SealEntry()
	}
	s.mu.Unlock()
	if seal != nil {
		return seal, nil
	}
	return s.readSeal(number)
}

// readFinalityCertificates returns, for each of blocks that this producer holds as final, the stored certificate
// or else one with its own signature. It fails only if it holds none of them.
func (s *Store) readFinalityCertificates(blocks history.Range) (held []chain.FinalityCertificate, lastError error) {
	if s.options.Signer == nil || blocks.First > blocks.Last || blocks.Last-blocks.First >= maxFinalityBlocks {
		return nil, fmt.Errorf("cannot sign blocks %d to %d: expected a signer and 1 to %d blocks", blocks.First, blocks.Last, maxFinalityBlocks)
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

// serveFinality answers finalityMethod. It waits for the last block to become final here, but not for the disk.
func (h *handler) serveFinality(class requestClass) func(context.Context, http.ResponseWriter, *query) error {
	return func(ctx context.Context, writer http.ResponseWriter, arguments *query) error {
		blocks := history.Range{First: arguments.From.Block, Last: arguments.Height}
		h.runBoundedWait(func() {
			ctx, cancel := context.WithTimeout(ctx, finalBlockWaitTimeout)
			defer cancel()
			_ = h.store.queued.WaitUntil(ctx, func() bool { return h.store.getFinalHeight() >= blocks.Last })
		})
		// An empty query makes serveAnswer wait for no height.
		return h.serveAnswer(class, func(*query) ([]byte, error) {
			certificates, err := h.store.readFinalityCertificates(blocks)
			return encodeAnswer(&certificates, err)
		})(ctx, writer, &query{})
	}
}
