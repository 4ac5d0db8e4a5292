package finalchain

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// fetchNextRun is one attempt of ReadBlocks.
func (s *Source) fetchNextRun(ctx context.Context, nodes *client.Client, after Position) ([]*chain.Block, error) {
	height, err := s.waitForHeight(ctx, nodes, after.Number+1)
	if errors.Is(err, errStalled) && height > 0 {
		// A later generation that is no longer than the reader's chain cannot contain it.
		head, headError := s.fetchFinalSeal(ctx, nodes, height)
		if headError == nil && GetPosition(head).Generation > after.Generation {
			return nil, &ReplacedError{Lost: after, MaxCommonBlock: height}
		}
	}
	if err != nil {
		return nil, err
	}
	blocks, err := fetchBlocks(ctx, nodes, after.Number+1, min(height, after.Number+maxRunBlockCount))
	if err != nil {
		return nil, err
	}
	if err := s.refreshConfigChanges(ctx, nodes, blocks[len(blocks)-1].Number()); err != nil {
		return nil, err
	}
	for index, block := range blocks {
		if err := s.verifyBlock(block); err != nil {
			return nil, err
		}
		if index > 0 && !isChild(block, GetPosition(blocks[index-1].SealEntry())) {
			return nil, fmt.Errorf("block %d does not follow the block before it", block.Number())
		}
	}
	lastSeal := blocks[len(blocks)-1].SealEntry()
	if err := s.verifyFinality(ctx, nodes, lastSeal); err != nil {
		return nil, err
	}
	switch {
	case isChild(blocks[0], after):
		return blocks, nil
	case GetPosition(lastSeal).Generation < after.Generation:
		return nil, fmt.Errorf("block %d is of a chain that a recovery has replaced", lastSeal.Block)
	}
	return nil, &ReplacedError{Lost: after, MaxCommonBlock: after.Number}
}

func isChild(block *chain.Block, parent Position) bool {
	return block.SealEntry().Seal().Header.ParentHash == parent.Hash
}

// fetchBlocks returns unverified blocks from firstBlock on, up to lastBlock or maxRunBytes.
func fetchBlocks(ctx context.Context, nodes *client.Client, firstBlock, lastBlock uint64) ([]*chain.Block, error) {
	var blocks []*chain.Block
	for byteCount := 0; firstBlock <= lastBlock && byteCount < maxRunBytes; firstBlock += concurrentFetchCount {
		fetched := make([]*chain.Block, min(concurrentFetchCount, lastBlock-firstBlock+1))
		group, ctx := errgroup.WithContext(ctx)
		for index := range fetched {
			group.Go(func() (err error) {
				fetched[index], err = fetchBlock(ctx, nodes, firstBlock+uint64(index))
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, block := range fetched {
			for _, entry := range block.Entries {
				byteCount += len(entry.Encoded)
			}
		}
		blocks = append(blocks, fetched...)
	}
	return blocks, nil
}

// fetchBlock checks the number and the links between the entries, and decodes no batch.
func fetchBlock(ctx context.Context, nodes *client.Client, number uint64) (*chain.Block, error) {
	var encoded *hexutil.Bytes
	if err := callNode(ctx, nodes, &encoded, rawBlockMethod, hexutil.Uint64(number)); err != nil {
		return nil, fmt.Errorf("block %d: %w", number, err)
	}
	if encoded == nil {
		return nil, fmt.Errorf("the node lacks block %d", number)
	}
	block, err := chain.SplitBlock(*encoded)
	if err != nil {
		// The text alone, because unauthenticated bytes must not select an error that ends the export.
		return nil, fmt.Errorf("block %d: %s", number, err.Error())
	}
	if block.Number() != number {
		return nil, fmt.Errorf("the node sent block %d, expected %d", block.Number(), number)
	}
	return block, nil
}

// verifyBlock authenticates and decodes a result of fetchBlock, and learns the changes that it records.
func (s *Source) verifyBlock(block *chain.Block) error {
	seal := block.SealEntry()
	if !s.verifier.VerifyEntry(seal) {
		return fmt.Errorf("producer %d of this genesis did not sign block %d", seal.Producer, seal.Block)
	}
	if err := seal.GetProtocolVersion().CheckSupport(seal.Block); err != nil {
		return err
	}
	if err := chain.DecodeBodies(block.Entries); err != nil {
		return err
	}
	for _, entry := range block.Entries {
		change := entry.ConfigChange()
		if change == nil {
			continue
		}
		schedule := s.verifier.GetSchedule()
		if schedule.Contains(change.ComputeHash()) {
			continue
		}
		// A change that an abandoned block has recorded may hold the position of this one.
		previousIndex := slices.IndexFunc(schedule.Changes, func(known chain.ConfigChange) bool {
			return known.ComputeHash() == change.PreviousHash
		})
		err := s.LearnConfigChanges(append(slices.Clone(schedule.Changes[:previousIndex+1]), *change))
		if err != nil {
			return fmt.Errorf("block %d: %w", seal.Block, err)
		}
	}
	return nil
}

func (s *Source) verifyFinality(ctx context.Context, nodes *client.Client, seal *chain.Entry) error {
	var certificate proof.BlockCertificate
	err := callNode(ctx, nodes, &certificate, "zanzibar_getFinalityCertificate", hexutil.Uint64(seal.Block))
	if err != nil {
		return fmt.Errorf("finality certificate of block %d: %w", seal.Block, err)
	}
	if !certificate.ProvesFinal(chain.SummarizeBlock(seal), s.verifier) {
		return fmt.Errorf("no quorum has signed block %d with hash %s as final", seal.Block, seal.Seal().BlockHash)
	}
	return nil
}

// fetchFinalSeal returns the verified seal of one final block.
func (s *Source) fetchFinalSeal(ctx context.Context, nodes *client.Client, number uint64) (*chain.Entry, error) {
	block, err := fetchBlock(ctx, nodes, number)
	if err != nil {
		return nil, err
	}
	if err := s.refreshConfigChanges(ctx, nodes, number); err != nil {
		return nil, err
	}
	if err := s.verifyBlock(block); err != nil {
		return nil, err
	}
	return block.SealEntry(), s.verifyFinality(ctx, nodes, block.SealEntry())
}
