package archive

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/history"
)

const (
	// pageStartMethod answers with a chain.Slot. The From of its query is the end of the page.
	pageStartMethod = "page-start"
	// maxPageStartSlots bounds the index items that one search visits.
	maxPageStartSlots = 4096
)

// getLastBlock returns the last block that has a slot before end.
func getLastBlock(end chain.Slot) uint64 {
	if end.Index == 0 && end.Block > 0 {
		return end.Block - 1
	}
	return end.Block
}

// FindPageStart implements Reader.
func (s *Store) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	return answerQuery(ctx, s, getLastBlock(end),
		func() (*chain.Slot, error) { return s.findLocalPageStart(address, end, limit) },
		func(remote *Client) (*chain.Slot, error) { return remote.FindPageStart(ctx, address, end, limit) })
}

// FindPageStart implements Reader.
func (c *Client) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	arguments := &query{Address: address, From: end, Height: getLastBlock(end), Limit: uint32(min(limit, maxPageStartSlots))}
	return lookUp(ctx, c, pageStartMethod, arguments, func(start *chain.Slot) bool { return start != nil && start.Compare(end) <= 0 })
}

func (s *Store) findLocalPageStart(address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	limit = max(1, min(limit, maxPageStartSlots))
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
	if err := s.checkIndexed(coverage, firstSearched, getLastBlock(end)); err != nil {
		return nil, err
	}
	return &start, nil
}
