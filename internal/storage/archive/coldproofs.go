package archive

import (
	"context"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// adoptCertificates queues the valid certificates of an object that own, this producer's copy of its block, lacks. A
// stored block hides its object from every read, and the producers that uploaded them may be lost.
func (c *coldHistory) adoptCertificates(ctx context.Context, stored chain.BlockCertificates, own *history.SegmentCopy) {
	stored.Block = own.Blocks.First
	c.queueValidCertificates(ctx, stored, own.Proofs[0].Certificates)
}
