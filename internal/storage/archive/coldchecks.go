package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/coldstore"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// An intact object does not show that its block is on this chain. An abandoned block has a valid seal too, and a block
// of a chain that a recovery has replaced has valid finality signatures. So a block of the storage counts only if it
// was final, and is also of the current generation, in an index, or linked to a block that is known.

// cachedFinalSealCount takes about 8 MiB.
const cachedFinalSealCount = 1 << 16

var errOtherParent = errors.New("it has another parent")

func (c *coldHistory) isOfCurrentGeneration(block *history.SingleBlock) bool {
	return chain.GetGeneration(block.Seal.Epoch) == c.GetGeneration()
}

// followLinks reads the blocks after first, until isAnchor approves of one or the local disk confirms it.
// Its error wraps neither coldstore.ErrAbsent nor coldstore.ErrCorrupt, which would describe first.
func (c *coldHistory) followLinks(
	ctx context.Context, first *history.SingleBlock, isAnchor func(*history.SingleBlock) bool,
) error {
	snapshot, _ := c.state.ReadSnapshotSeal()
	current, isLinked := first, true
	isUndecided := func() bool {
		if snapshot != nil && snapshot.Block == current.Seal.Block {
			isLinked = snapshot.Hash == current.Seal.Hash
			return false
		}
		if next, err := c.blocks.ReadUndecodedBlock(current.Seal.Block + 1); err == nil {
			isLinked = next.Entries[0].Parent == current.Seal.Hash
			return false
		}
		return !isAnchor(current)
	}
	var err error
	if isUndecided() {
		err = c.storage.VisitBlocks(ctx, first.Seal.Block+1, math.MaxUint64, c.verifier,
			func(next *history.SingleBlock) bool {
				isLinked = next.Parent == current.Seal.Hash
				if !isLinked {
					return false
				}
				current = next
				return isUndecided()
			})
	}
	const format = "block %d of the storage is not linked to this chain at block %d: %w"
	switch {
	case errors.Is(err, coldstore.ErrAbsent) || errors.Is(err, coldstore.ErrCorrupt):
		err = errors.New(err.Error())
	case err == nil && !isLinked:
		err = errOtherParent
	case err == nil:
		return nil
	}
	return fmt.Errorf(format, first.Seal.Block, current.Seal.Block+1, err)
}

// checkFinal fails unless block was final in its generation. An object lacks a quorum's signatures if they came after
// its block had expired, as at the end of a long solo chain.
func (c *coldHistory) checkFinal(ctx context.Context, block *history.SingleBlock) error {
	isFinal := func(block *history.SingleBlock) bool {
		return block.Proofs.Finality.IsComplete() || c.finalSeals.Contains(block.Seal.Hash)
	}
	if isFinal(block) {
		return nil
	}
	visited := []common.Hash{block.Seal.Hash}
	err := c.followLinks(ctx, block, func(next *history.SingleBlock) bool {
		if len(visited) < cachedFinalSealCount {
			visited = append(visited, next.Seal.Hash)
		}
		return isFinal(next)
	})
	if err != nil {
		return err
	}
	for _, hash := range visited {
		c.finalSeals.Add(hash, struct{}{})
	}
	return nil
}

// isConfirmedByPeer reports whether a running peer of this generation has block in its final chain.
func (c *coldHistory) isConfirmedByPeer(ctx context.Context, block *history.SingleBlock) bool {
	if c.options.Remote == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, coldReadTimeout)
	defer cancel()
	comparisons := c.compareWithPeers(ctx, archiveapi.IdentifyBlock(block.Seal))
	return slices.ContainsFunc(comparisons, func(peer peerComparison) bool {
		return peer.hasVerdict(archiveapi.VerdictSame) && peer.height == block.Seal.Block && peer.IsRunning &&
			peer.TipGeneration >= c.GetGeneration()
	})
}

// checkOnChain fails unless block, and so each of its ancestors, is on this producer's final chain. It needs no index.
func (c *coldHistory) checkOnChain(ctx context.Context, block *history.SingleBlock) error {
	isOfThisChain := c.isOfCurrentGeneration(block) || c.isLinked(block)
	if isOfThisChain && block.Proofs.Finality.IsComplete() {
		return nil
	}
	if c.isConfirmedByPeer(ctx, block) {
		c.finalSeals.Add(block.Seal.Hash, struct{}{})
		return nil
	}
	if !isOfThisChain {
		if err := c.linkToCurrentGeneration(ctx, block); err != nil {
			return err
		}
	}
	return c.checkFinal(ctx, block)
}

func (c *coldHistory) isLinked(block *history.SingleBlock) bool {
	c.linked.Lock()
	defer c.linked.Unlock()
	return c.linked.byGeneration[chain.GetGeneration(block.Seal.Epoch)].Covers(block.Seal.Block, block.Seal.Block)
}

// linkToCurrentGeneration follows the links from first, and adds the blocks on that path to linked.
func (c *coldHistory) linkToCurrentGeneration(ctx context.Context, first *history.SingleBlock) error {
	path := map[uint64]history.Range{}
	err := c.followLinks(ctx, first, func(next *history.SingleBlock) bool {
		generation, number := chain.GetGeneration(next.Seal.Epoch), next.Seal.Block
		path[generation] = history.Range{First: cmp.Or(path[generation].First, number), Last: number}
		return c.isOfCurrentGeneration(next)
	})
	if err != nil {
		return err
	}
	c.linked.Lock()
	defer c.linked.Unlock()
	for generation, blocks := range path {
		c.linked.byGeneration[generation] = c.linked.byGeneration[generation].Merge(history.Coverage{blocks})
	}
	return nil
}

// checkIndexedBlock is checkOnChain for a block that an index covers. coldIndex may be nil.
func (c *coldHistory) checkIndexedBlock(
	ctx context.Context, block *history.SingleBlock, coldIndex *history.Index,
) error {
	slot := chain.Slot{Block: block.Seal.Block}
	isOfThisChain := c.isOfCurrentGeneration(block)
	for _, index := range []*history.Index{c.index, c.prunedIndex.Index, coldIndex} {
		if isOfThisChain || index == nil {
			continue
		}
		slots, _, err := index.Lookup(history.GetBlockKey(block.Seal.Seal().BlockHash), slot, slot.Block, 1)
		if err != nil {
			return err
		}
		isOfThisChain = len(slots) > 0
	}
	if !isOfThisChain {
		return fmt.Errorf("%w: no index shows that block %d of the storage is final", chainview.ErrUnavailable, slot.Block)
	}
	err := c.checkFinal(ctx, block)
	if errors.Is(err, errOtherParent) {
		return c.storage.ReportCorruption(err)
	}
	return err
}

// parentHashes names a block as the next one does.
type parentHashes struct{ sealEntry, block common.Hash }

// findParentHashes returns nil if the block after number is not known to be of this chain. coldIndex may be nil.
func (c *coldHistory) findParentHashes(
	ctx context.Context, number uint64, coldIndex *history.Index,
) (*parentHashes, error) {
	if next, err := c.blocks.ReadUndecodedBlock(number + 1); err == nil {
		return &parentHashes{next.Entries[0].Parent, next.SealEntry().Seal().Header.ParentHash}, nil
	}
	next, err := c.storage.ReadBlock(ctx, number+1, c.verifier)
	if err == nil {
		err = c.checkIndexedBlock(ctx, next, coldIndex)
	}
	if errors.Is(err, history.ErrUnreachable) {
		return nil, err
	} else if err != nil {
		return nil, nil //nolint:nilerr // The caller checks the block itself.
	}
	return &parentHashes{next.Parent, next.Seal.Seal().Header.ParentHash}, nil
}

// findBlockHash returns the hash of a block of this chain. It is unknown if the storage has lost that block and the
// next. coldIndex has no block of another chain after number.
func (c *coldHistory) findBlockHash(
	ctx context.Context, number uint64, coldIndex *history.Index,
) (_ common.Hash, isKnown bool, _ error) {
	if hash, err := c.blocks.ReadBlockHash(number); err == nil {
		return hash, true, nil
	}
	parent, err := c.findParentHashes(ctx, number, coldIndex)
	if err != nil {
		return common.Hash{}, false, err
	} else if parent != nil {
		return parent.block, true, nil
	}
	block, err := c.storage.ReadBlock(ctx, number, c.verifier)
	if errors.Is(err, coldstore.ErrAbsent) || errors.Is(err, coldstore.ErrCorrupt) {
		return common.Hash{}, false, nil
	} else if err != nil {
		return common.Hash{}, false, err
	}
	return block.Seal.Seal().BlockHash, true, c.checkOnChain(ctx, block)
}
