package gatewayloop

import (
	"context"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// cachedCertificateBlockCount bounds the certificates that were read from the history. A detached one takes 32 bytes per payment.
const cachedCertificateBlockCount = 8

// cachedFinalityBlockCount bounds the verified finality certificates, of a few hundred bytes each.
const cachedFinalityBlockCount = 256

// certificateCache keeps the certificates that a node has read from the history. It is safe for concurrent use.
type certificateCache struct {
	blocks  *lru.Cache[uint64, chain.BlockCertificates]
	lookups singleflight.Group
	// finality holds complete certificates whose signatures verifyFinality has checked.
	finality *lru.Cache[finalityKey, chain.FinalityCertificate]
}

// finalityKey names a block, and the revision of the keys that have verified its certificate.
type finalityKey struct {
	block       chain.BlockSummary
	keyRevision uint64
}

func newCertificateCache() *certificateCache {
	return &certificateCache{
		blocks:   lru.NewCache[uint64, chain.BlockCertificates](cachedCertificateBlockCount),
		finality: lru.NewCache[finalityKey, chain.FinalityCertificate](cachedFinalityBlockCount),
	}
}

// verifyFinality returns held with only its valid signatures. Once they have been complete for a block, it checks none:
// every payment whose proof is asked for after its seal needs them, and under overload that is most payments.
func (c *certificateCache) verifyFinality(
	held chain.FinalityCertificate, keys *chain.Verifier,
) chain.FinalityCertificate {
	key := finalityKey{block: held.Block, keyRevision: keys.GetRevision()}
	verified, isCached := c.finality.Get(key)
	if isCached {
		return verified
	}
	verified = chain.FinalityCertificate{Block: held.Block}.Merge(held.Signatures, keys)
	if verified.IsComplete() {
		c.finality.Add(key, verified)
	}
	return verified
}

// findCertificate is source.FindCertificate. One answer usually covers a whole block, so a call first waits for
// a lookup of its block that is in flight.
func (c *certificateCache) findCertificate(ctx context.Context, source archiveapi.Reader, slot chain.Slot, hash common.Hash) (found chain.BlockCertificates, err error) {
	isCached := func() bool {
		cached, _ := c.blocks.Get(slot.Block)
		found = cached.Select(slot.Index, hash)
		return !found.IsEmpty()
	}
	isLookedUp := false
	lookUp := func() (any, error) {
		if isLookedUp = true; isCached() {
			return nil, nil
		}
		if found, err = source.FindCertificate(ctx, slot, hash); !found.IsEmpty() {
			cached, _ := c.blocks.Get(slot.Block)
			c.blocks.Add(slot.Block, cached.Merge(found))
		}
		return nil, nil
	}
	if isCached() {
		return found, nil
	}
	if _, _, _ = c.lookups.Do(strconv.FormatUint(slot.Block, 10), lookUp); !isLookedUp {
		_, _ = lookUp()
	}
	return found, err
}

func (b *backend) FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (found chain.BlockCertificates, _ error) {
	var isFinal bool
	err := b.readReplica(func(r *replica.Replica) {
		found, isFinal = r.GetCertificates(slot.Block).Select(slot.Index, hash), slot.Block <= r.View().Final.Block
	})
	if err != nil || !found.IsEmpty() || !isFinal {
		return found, err
	}
	// The block has left the window, or this node missed its last heartbeats.
	return b.certificates.findCertificate(ctx, b.follower.History, slot, hash)
}

// GetFinalityCertificate needs no producer if a heartbeat or a fetch has supplied the certificate of block.
func (b *backend) GetFinalityCertificate(ctx context.Context, block chain.BlockSummary) (chain.FinalityCertificate, error) {
	var held chain.FinalityCertificate
	err := b.readReplica(func(r *replica.Replica) { held, _ = r.Tree().GetFinalityCertificate(block.Number) })
	if err == nil && held.Block == block {
		verified := b.certificates.verifyFinality(held, b.follower.Keys.Final)
		if verified.IsComplete() {
			return verified, nil
		}
	}
	return b.follower.History.GetFinalityCertificate(ctx, block)
}

func (b *backend) GetPaymentPaths(
	ctx context.Context, slot chain.Slot, leafCounts []uint32,
) (*chain.PaymentPaths, error) {
	lookUp := func(ctx context.Context) (*chain.PaymentPaths, error) {
		return b.follower.History.GetPaymentPaths(ctx, slot, leafCounts)
	}
	return lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Likely, lookUp)
}
