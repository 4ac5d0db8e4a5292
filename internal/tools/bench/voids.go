package bench

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const maxVoidRangeBlocks = 10_000

// voidSightings holds the first sighting of each void mark. One goroutine at a time uses it.
type voidSightings []checker.Void

func (s *voidSightings) recordVoid(seen checker.Void) {
	index := slices.IndexFunc(*s, func(void checker.Void) bool { return void.Mark == seen.Mark })
	if index < 0 {
		*s = append(*s, seen)
	} else if seen.IsFinal {
		(*s)[index].IsFinal = true
	}
}

// fetchFinalVoids asks for the marks of all blocks from firstBlock on, to learn which became final.
func (r *run) fetchFinalVoids(ctx context.Context, firstBlock uint64) error {
	for ; firstBlock <= r.blocks.getFetchedHeight(); firstBlock += maxVoidRangeBlocks {
		nodes := append([]uint8{r.heads.pickCurrentNode()}, r.clients.servingNodes...)
		err := r.clients.callWithFailover(ctx, nodes, 0, func(client *rpc.Client) error {
			voids, err := fetchVoids(ctx, client, firstBlock)
			for _, void := range voids {
				void.SeenAt = r.getTime()
				r.voids.recordVoid(void)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchVoids returns the marks of maxVoidRangeBlocks blocks from firstBlock on, without SeenAt.
func fetchVoids(ctx context.Context, client *rpc.Client, firstBlock uint64) ([]checker.Void, error) {
	var marks []struct {
		BlockNumber, FirstIndex hexutil.Uint64
		Final                   bool
	}
	lastBlock := firstBlock + maxVoidRangeBlocks - 1
	err := client.CallContext(ctx, &marks, "zanzibar_getVoids", hexutil.Uint64(firstBlock), hexutil.Uint64(lastBlock))
	if err != nil {
		return nil, err
	}
	voids := make([]checker.Void, len(marks))
	for index, mark := range marks {
		voids[index].Mark = chain.VoidMark{Block: uint64(mark.BlockNumber), Index: uint32(mark.FirstIndex)}
		voids[index].IsFinal = mark.Final
	}
	return voids, nil
}
