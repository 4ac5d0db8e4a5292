package archive

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// FindPageStart implements Reader.
func (s *Store) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	start, err := answerQuery(ctx, s, archiveapi.GetLastBlock(end),
		func(local archiveapi.Lookups) (*chain.Slot, error) {
			return local.FindLocalPageStart(address, end, limit)
		},
		func(remote *archiveclient.Client) (*chain.Slot, error) {
			return remote.FindPageStart(ctx, address, end, limit)
		})
	if err == nil && *start == end && s.isPeerRetentionLonger.Load() {
		// The peer may have earlier payments. Without its answer, the read of the page fails.
		if earlier, err := s.options.Remote.FindPageStart(ctx, address, end, limit); err == nil {
			return earlier, nil
		}
	}
	return start, err
}

// FindLocalPageStart implements archiveserver.Store.
func (s *Store) FindLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	limit = max(1, min(limit, archiveapi.MaxPageStartSlots))
	slots, coverage, err := s.index.LookupBackward(history.GetAddressKey(address), s.getRetentionFloor(), end, limit)
	if err != nil {
		return nil, err
	}
	start, firstSearched := end, uint64(1)
	if len(slots) > 0 {
		start = slots[len(slots)-1]
	}
	if len(slots) == limit {
		firstSearched = start.Block
	}
	if err := s.checkIndexed(coverage, firstSearched, archiveapi.GetLastBlock(end)); err != nil {
		return nil, err
	}
	if s.cold != nil && len(slots) < limit && s.GetCompleteFloor() > 1 {
		return nil, fmt.Errorf("%w: %s may have earlier payments in the object storage", chainview.ErrPruned, address)
	}
	return &start, nil
}
