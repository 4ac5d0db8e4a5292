package node

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/replica"
)

// cachedCertificateBlockCount bounds the certificates that were read from the history. A detached one takes 32 bytes per payment.
const cachedCertificateBlockCount = 8

func (b *backend) FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (found chain.BlockCertificates, _ error) {
	var isFinal bool
	err := b.readReplica(func(r *replica.Replica) {
		found, isFinal = r.GetCertificates(slot.Block).Select(slot.Index, hash), slot.Block <= r.View().Final.Block
	})
	if err != nil || !found.IsEmpty() || !isFinal {
		return found, err
	}
	cached, _ := b.certificates.Get(slot.Block)
	if found = cached.Select(slot.Index, hash); !found.IsEmpty() {
		return found, nil
	}
	// The block has left the window, or this node missed its last heartbeats.
	if found, err = b.follower.history.FindCertificate(ctx, slot, hash); !found.IsEmpty() {
		b.certificates.Add(slot.Block, cached.Merge(found))
	}
	return found, err
}
