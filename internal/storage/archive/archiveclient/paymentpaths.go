package archiveclient

import (
	"context"
	"errors"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// clientPathLimits is apart from ClientLookupLimits, because a producer may read a whole block for an answer.
var clientPathLimits = admission.Limits{MaxConcurrent: 16, MaxQueued: 2048, QueueTimeout: 2 * time.Second}

// GetPaymentPaths implements Reader.
func (c *Client) GetPaymentPaths(
	ctx context.Context, slot chain.Slot, leafCounts []uint32,
) (paths *chain.PaymentPaths, _ error) {
	release, err := c.paths.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	arguments := &archiveapi.Query{From: slot, Height: slot.Block, LeafCounts: leafCounts}
	err = c.call(ctx, archiveapi.PaymentPathsMethod, arguments, func(answer *response) error {
		decoded, err := decodeAnswer[chain.PaymentPaths](answer)
		if err != nil {
			return err
		}
		if decoded == nil || decoded.Index != slot.Index || len(decoded.Paths) != len(leafCounts) {
			return errors.New("answer does not match the query")
		}
		paths = decoded
		return nil
	})
	return paths, err
}
