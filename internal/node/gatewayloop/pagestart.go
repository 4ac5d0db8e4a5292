package gatewayloop

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func (b *backend) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	return lookUpHistory(b, chainview.GetRequest(ctx), lookupguard.Likely, func(ctx context.Context) (*chain.Slot, error) {
		return b.follower.History.FindPageStart(ctx, address, end, limit)
	})
}
