package archive

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

const (
	// upperTreeCacheBytes covers about 25 million payments.
	upperTreeCacheBytes = 32 << 20
	// maxUpperTreeLoadCount bounds the blocks that are in memory for their trees.
	maxUpperTreeLoadCount = 4
)

// upperTreeCache keeps the Merkle trees of the blocks whose payments were last proven, by the hash of their seal entry.
type upperTreeCache struct {
	trees     *bytecache.Cache[common.Hash, *proof.UpperTree]
	loads     singleflight.Group
	loadSlots chan struct{}
}

func newUpperTreeCache() *upperTreeCache {
	return &upperTreeCache{
		trees:     bytecache.New[common.Hash, *proof.UpperTree](upperTreeCacheBytes),
		loadSlots: make(chan struct{}, maxUpperTreeLoadCount),
	}
}

// getTree reads the block from source unless its tree is cached. Concurrent calls share that read.
func (c *upperTreeCache) getTree(source archiveapi.Lookups, number uint64) (*proof.UpperTree, error) {
	seal, err := source.ReadSeal(number)
	if err != nil {
		return nil, err
	}
	loaded, err, _ := c.loads.Do(string(seal.Hash[:]), func() (any, error) {
		tree, isCached := c.trees.Get(seal.Hash)
		if isCached {
			return tree, nil
		}
		c.loadSlots <- struct{}{}
		defer func() { <-c.loadSlots }()
		tree, err := readUpperTree(source, number)
		if err == nil {
			c.trees.Add(seal.Hash, tree, tree.EstimateMemory())
		}
		return tree, err
	})
	tree, _ := loaded.(*proof.UpperTree)
	return tree, err
}

func readUpperTree(source archiveapi.Lookups, number uint64) (*proof.UpperTree, error) {
	encoded, err := source.ReadEncodedBlock(number)
	if err != nil {
		return nil, err
	}
	block, err := chain.SplitBlock(encoded)
	if err != nil {
		return nil, err
	}
	return proof.NewUpperTree(block)
}

// buildPaths implements ReadPaymentPaths for source, whose payments readPayments returns.
func (c *upperTreeCache) buildPaths(
	source archiveapi.Lookups, readPayments func([]chain.Slot) ([]archiveapi.PaymentLocation, error),
	slot chain.Slot, leafCounts []uint32,
) (*chain.PaymentPaths, error) {
	tree, err := c.getTree(source, slot.Block)
	if err != nil {
		return nil, err
	}
	return tree.BuildPaths(slot.Index, leafCounts, func(first, end uint32) ([]common.Hash, error) {
		slots := make([]chain.Slot, end-first)
		for offset := range slots {
			slots[offset] = chain.Slot{Block: slot.Block, Index: first + uint32(offset)}
		}
		locations, err := readPayments(slots)
		leaves := make([]common.Hash, len(locations))
		for offset, location := range locations {
			leaves[offset] = location.Payment.ComputeLeaf()
		}
		return leaves, err
	})
}

// ReadPaymentPaths implements archiveserver.Store.
func (s *Store) ReadPaymentPaths(slot chain.Slot, leafCounts []uint32) (*chain.PaymentPaths, error) {
	return s.upperTrees.buildPaths(s, s.blocks.ReadPayments, slot, leafCounts)
}

func (r coldReader) ReadPaymentPaths(slot chain.Slot, leafCounts []uint32) (*chain.PaymentPaths, error) {
	return r.cold.upperTrees.buildPaths(r, r.readPayments, slot, leafCounts)
}

// GetPaymentPaths implements Reader.
func (s *Store) GetPaymentPaths(
	ctx context.Context, slot chain.Slot, leafCounts []uint32,
) (*chain.PaymentPaths, error) {
	return answerQuery(ctx, s, slot.Block,
		func(local archiveapi.Lookups) (*chain.PaymentPaths, error) {
			return local.ReadPaymentPaths(slot, leafCounts)
		},
		func(remote *archiveclient.Client) (*chain.PaymentPaths, error) {
			return remote.GetPaymentPaths(ctx, slot, leafCounts)
		})
}
