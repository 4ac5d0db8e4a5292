package readerapi

import (
	"context"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// anchorState says whether a reader's position is known to be on this gateway's chain.
type anchorState uint8

const (
	// anchorFromBlock is a start that makes no claim about the chain, and may lie in the future.
	anchorFromBlock anchorState = iota
	// anchorUnchecked is a cursor that the chain has not reached yet.
	anchorUnchecked
	anchorChecked
)

// checkAnchor compares at.Anchor with the chain, or sets it if it is zero. It returns state unchanged
// while current is too short for that.
func (s *Service) checkAnchor(ctx context.Context, current snapshot, at *position, state anchorState) (anchorState, error) {
	number, isKnown := at.getAnchorBlock(), at.Anchor != entryID{}
	// Only a cursor of version 1 is unchecked without an anchor. It precedes every generation but the first.
	if state == anchorUnchecked && !isKnown && chain.GetGeneration(current.Head().Epoch) > 0 {
		return state, fmt.Errorf("%w: a recovery has followed this cursor of version 1, which does not name its block",
			chainview.ErrChainReplaced)
	}
	if number > current.Final.Block {
		if state == anchorFromBlock {
			return state, nil
		}
		// A solo producer may hold the block without knowing that it is final.
		if entries := current.GetEntries(number); len(entries) > 0 && getSealID(entries) == at.Anchor {
			return anchorChecked, nil
		}
		return state, s.checkHeight(ctx, current, number)
	}
	seal, err := s.loadSealID(ctx, current, number)
	if err != nil {
		return state, err
	}
	if isKnown && seal != at.Anchor {
		return state, chainview.NewReplacedBlockError(number)
	}
	at.Anchor = seal
	return anchorChecked, nil
}

// checkHeight fails if a quorum vouches that the chain has not reached the block with that number.
// Without it, a reader would wait in silence until a restored chain regained the lost height.
func (s *Service) checkHeight(ctx context.Context, current snapshot, number uint64) error {
	if !current.freshness.Final || current.CheckReportedBlock(number) == nil {
		return nil
	}
	// A gateway that fails the barrier cannot tell, and its reader keeps waiting.
	if view, err := s.backend.WaitForView(ctx, chainview.Consistency{Barrier: true}); err == nil {
		return view.CheckReportedBlock(number)
	}
	return nil
}

// loadSealID returns the ID of the seal of a final block that is retained, or whose successor is.
func (s *Service) loadSealID(ctx context.Context, current snapshot, number uint64) (entryID, error) {
	var seal *chain.Entry
	var err error
	switch block := current.GetFinalBlock(number); {
	case number == current.Final.Block:
		seal = current.Final
	case block != nil:
		seal = block.SealEntry()
	case number == 0:
		seal = s.backend.Genesis().BuildSeal()
	default:
		seal, err = s.backend.GetFinalSeal(ctx, number)
	}
	if err == nil {
		return getEntryID(seal.Hash), nil
	}
	if chainview.IsPrunedInReach(err) {
		var successor []*chain.Entry
		if successor, err = s.history.getEntries(ctx, current, number+1); err == nil {
			return getEntryID(successor[0].Parent), nil
		}
	}
	return entryID{}, err
}
