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

var (
	errOtherParent = errors.New("it has another parent")
	errNotIndexed  = fmt.Errorf("%w: no index shows that it is final", chainview.ErrUnavailable)
	errLostLink    = errors.New("the storage has lost that block")
)

// lostLinkError reports that the links from a block end before the block with number.
type lostLinkError struct{ number uint64 }

func (*lostLinkError) Error() string { return errLostLink.Error() }

func (*lostLinkError) Unwrap() error { return errLostLink }

func (c *coldHistory) isOfCurrentGeneration(block *history.SingleBlock) bool {
	return chain.GetGeneration(block.Seal.Epoch) == c.GetGeneration()
}

// followLinks reads the blocks after first, until isAnchor approves of one or the local disk confirms it.
// Its error wraps neither coldstore.ErrAbsent nor coldstore.ErrCorrupt, which would describe first.
func (c *coldHistory) followLinks(
	ctx context.Context, first *history.SingleBlock, isAnchor func(*history.SingleBlock) bool,
) error {
	snapshot, _ := c.state.ReadSnapshotSeal()
	current, isLinked, isLost := first, true, false
	isUndecided := func() bool {
		if snapshot != nil && snapshot.Block == current.Seal.Block {
			isLinked = snapshot.Hash == current.Seal.Hash
			return false
		}
		if next, err := c.blocks.ReadUndecodedBlock(current.Seal.Block + 1); err == nil {
			isLinked = next.Entries[0].Parent == current.Seal.Hash
			return false
		}
		if isAnchor(current) {
			return false
		}
		isLost = current != first && c.unlinked.get().Covers(current.Seal.Block, current.Seal.Block)
		return !isLost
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
	case isLost || errors.Is(err, coldstore.ErrAbsent) || errors.Is(err, coldstore.ErrCorrupt):
		err = &lostLinkError{current.Seal.Block + 1}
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

// isAncestorIfFinal reports whether the block of seal, if it was final, is an ancestor of the later one. The final
// blocks of a generation form one chain, and an epoch starts from all that the earlier epochs made final. A solo block
// has the epoch of its parent, and so may branch off within that.
func isAncestorIfFinal(seal, later *chain.Entry) bool {
	if chain.GetGeneration(seal.Epoch) != chain.GetGeneration(later.Epoch) || seal.Block >= later.Block {
		return false
	}
	return seal.Epoch < later.Epoch || seal.Epoch == later.Epoch && !seal.Solo && !later.Solo
}

// hasLocalDescendant is isAncestorIfFinal for the seals that the local disk has at hand.
func (c *coldHistory) hasLocalDescendant(seal *chain.Entry) bool {
	if snapshot, err := c.state.ReadSnapshotSeal(); err == nil && isAncestorIfFinal(seal, snapshot) {
		return true
	}
	return slices.ContainsFunc(c.blocks.GetCoverage(), func(stored history.Range) bool {
		later, err := c.blocks.ReadSeal(stored.First)
		return err == nil && isAncestorIfFinal(seal, later)
	})
}

// readNextStoredBlock returns the first intact block from first on that is not in unlinked, or nil.
func (c *coldHistory) readNextStoredBlock(ctx context.Context, first uint64) (*history.SingleBlock, error) {
	for {
		gap, _ := c.unlinked.get().FindGap(first, math.MaxUint64)
		listed, err := c.storage.ListBlocks(ctx, gap.First, 1)
		if len(listed) == 0 {
			return nil, err
		}
		first = listed[0].First
		if !gap.Contains(first) {
			continue
		}
		block, err := c.storage.ReadBlock(ctx, first, c.verifier)
		if !errors.Is(err, coldstore.ErrAbsent) && !errors.Is(err, coldstore.ErrCorrupt) {
			return block, err
		}
		first++
	}
}

// linkToCurrentGeneration shows that first, if it was final, is of this chain. Where a lost block ends the links, a
// later block that is linked must show that.
func (c *coldHistory) linkToCurrentGeneration(ctx context.Context, first *history.SingleBlock) error {
	var lostLink error
	for start := first; start != nil; {
		isShown := start == first
		err := c.markLinkedPath(ctx, start, func(next *history.SingleBlock) bool {
			isShown = isShown || isAncestorIfFinal(first.Seal, next.Seal)
			return c.isOfCurrentGeneration(next) || isShown && c.isLinked(next)
		})
		lost, isLost := errors.AsType[*lostLinkError](err)
		switch {
		case err == nil && isShown, isLost && c.hasLocalDescendant(first.Seal):
			c.markLinked(chain.GetGeneration(first.Seal.Epoch), selectBlock(first.Seal.Block))
			return nil
		case !isLost:
			return cmp.Or(err, lostLink)
		}
		lostLink = cmp.Or(lostLink, err)
		start, err = c.readNextStoredBlock(ctx, lost.number)
		if err != nil {
			return err
		}
	}
	return lostLink
}

// markLinkedPath is followLinks, and adds the blocks on that path to linked.
func (c *coldHistory) markLinkedPath(
	ctx context.Context, first *history.SingleBlock, isAnchor func(*history.SingleBlock) bool,
) error {
	path := map[uint64]history.Range{}
	err := c.followLinks(ctx, first, func(next *history.SingleBlock) bool {
		generation, number := chain.GetGeneration(next.Seal.Epoch), next.Seal.Block
		path[generation] = history.Range{First: cmp.Or(path[generation].First, number), Last: number}
		return isAnchor(next)
	})
	if err != nil {
		return err
	}
	for generation, blocks := range path {
		c.markLinked(generation, history.Coverage{blocks})
	}
	return nil
}

func (c *coldHistory) markLinked(generation uint64, blocks history.Coverage) {
	c.linked.Lock()
	defer c.linked.Unlock()
	c.linked.byGeneration[generation] = c.linked.byGeneration[generation].Merge(blocks)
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
		return fmt.Errorf("block %d of the storage: %w", slot.Block, errNotIndexed)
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
	err = c.checkOnChain(ctx, block)
	if errors.Is(err, errLostLink) {
		return common.Hash{}, false, nil
	}
	return block.Seal.Seal().BlockHash, true, err
}
