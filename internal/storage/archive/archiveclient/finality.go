package archiveclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// finalityLookupTimeout bounds the wait for silent producers.
	finalityLookupTimeout = time.Second
	// cachedFinalityCount bounds the certificates that a Client keeps, of about 300 bytes each.
	cachedFinalityCount = 4096
)

var (
	// clientFinalityLimits applies to each producer, so that a silent one holds only its own slots.
	clientFinalityLimits = admission.Limits{MaxConcurrent: 8, MaxQueued: 1024, QueueTimeout: finalityLookupTimeout}
)

// finalityLookups is the state of a Client's FinalityMethod requests.
type finalityLookups struct {
	// getVerifier fails only for a genesis with an invalid key.
	getVerifier func() (*chain.Verifier, error)
	budgets     map[*producer]*admission.Budget
	inFlight    singleflight.Group
	complete    *lru.Cache[chain.BlockSummary, chain.FinalityCertificate]
}

// SelectVerifier returns verifier, or if it is nil one for the keys of genesis.
func SelectVerifier(verifier *chain.Verifier, genesis *chain.Genesis) (*chain.Verifier, error) {
	if verifier != nil {
		return verifier, nil
	}
	return chain.NewVerifier(genesis)
}

func newFinalityLookups(verifier *chain.Verifier, genesis *chain.Genesis, producers []*producer) *finalityLookups {
	lookups := &finalityLookups{
		getVerifier: sync.OnceValues(func() (*chain.Verifier, error) { return SelectVerifier(verifier, genesis) }),
		budgets:     map[*producer]*admission.Budget{}, complete: lru.NewCache[chain.BlockSummary, chain.FinalityCertificate](cachedFinalityCount),
	}
	for _, source := range producers {
		lookups.budgets[source] = admission.NewBudget(clientFinalityLimits)
	}
	return lookups
}

// SetFinalityHandler makes each later download of a block include its finality signatures. handle gets them, unverified,
// before the caller gets the block. It must not block.
func (c *Client) SetFinalityHandler(handle func(chain.FinalityCertificate)) {
	c.finalityHandler.Store(&handle)
}

func (c *Client) handleEncodedFinality(encoded []byte) error {
	var certificate chain.FinalityCertificate
	if err := rlp.DecodeBytes(encoded, &certificate); err != nil {
		return fmt.Errorf("decode the finality certificate of a block: %w", err)
	}
	(*c.finalityHandler.Load())(certificate)
	return nil
}

// splitFinality passes on the certificate that ends answer, and returns the RLP of the block before it.
func (c *Client) splitFinality(answer []byte) ([]byte, error) {
	_, certificate, err := rlp.SplitList(answer)
	if err != nil {
		return nil, err
	}
	return answer[:len(answer)-len(certificate)], c.handleEncodedFinality(certificate)
}

// GetFinalityCertificate implements Reader.
func (c *Client) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	return c.CompleteCertificate(ctx, chain.FinalityCertificate{Block: block})
}

// CompleteCertificate adds the signatures that partial lacks. Concurrent calls for one block share their requests.
func (c *Client) CompleteCertificate(ctx context.Context, partial chain.FinalityCertificate) (chain.FinalityCertificate, error) {
	if cached, isCached := c.finality.complete.Get(partial.Block); isCached {
		return cached, nil
	}
	results := c.finality.inFlight.DoChan(string(partial.Block.Hash[:]), func() (any, error) {
		certificates := []chain.FinalityCertificate{partial}
		_, err := c.CollectSignatures(context.WithoutCancel(ctx), certificates)
		if err == nil {
			c.finality.complete.Add(partial.Block, certificates[0])
		}
		return certificates[0], err
	})
	select {
	case result := <-results:
		return result.Val.(chain.FinalityCertificate), result.Err
	case <-ctx.Done():
		return partial, archiveapi.MarkUnavailable(ctx.Err())
	}
}

// CollectSignatures asks every producer at once, and merges the answers into certificates until all are complete.
// certificates is not empty, is in ascending order, and spans at most MaxFinalityBlocks. answerCount includes the producers that have pruned them.
func (c *Client) CollectSignatures(ctx context.Context, certificates []chain.FinalityCertificate) (answerCount int, _ error) {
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
	sources := c.listAskedProducers(ctx)
	outcomes := make(chan outcome, len(sources))
	for _, source := range sources {
		go func() {
			answer, err := c.fetchSignatures(ctx, source, blocks)
			outcomes <- outcome{source, answer, err}
		}()
	}
	var failed failures
	quorumSize := verifier.GetMembers(blocks.Last).QuorumSize()
	for range sources {
		var result outcome
		select {
		case result = <-outcomes:
		case <-ctx.Done():
			return answerCount, fmt.Errorf("%w: %d producers did not sign block %d as final within %s",
				chainview.ErrUnavailable, quorumSize, blocks.Last, finalityLookupTimeout)
		}
		if result.err != nil {
			if failed.add(result.source, result.err); errors.Is(result.err, chainview.ErrPruned) {
				answerCount++
			}
			continue
		}
		answerCount++
		for _, answered := range result.answer {
			if index := slices.IndexFunc(certificates, func(own chain.FinalityCertificate) bool { return own.Block == answered.Block }); index >= 0 {
				certificates[index] = certificates[index].Merge(answered.Signatures, verifier)
			}
		}
		if !slices.ContainsFunc(certificates, IsIncomplete) {
			return answerCount, nil
		}
		failed.add(result.source, fmt.Errorf("it has fewer than %d signatures that the block is final", quorumSize))
	}
	return answerCount, failed.summarize()
}

func IsIncomplete(certificate chain.FinalityCertificate) bool { return !certificate.IsComplete() }

// fetchSignatures lets a request that has started outlive ctx, because canceling it would close its connection.
func (c *Client) fetchSignatures(ctx context.Context, source *producer, blocks history.Range) ([]chain.FinalityCertificate, error) {
	release, err := c.finality.budgets[source].Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	answer, err := source.send(context.WithoutCancel(ctx), archiveapi.FinalityMethod, &archiveapi.Query{From: chain.Slot{Block: blocks.First}, Height: blocks.Last})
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
