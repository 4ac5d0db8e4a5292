package bench

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const configChangesTimeout = 2 * time.Second

// updateBoundChanges records the final changes of the maximum round trip. That call needs a quorum, and a run does not.
func (r *run) updateBoundChanges(ctx context.Context, client *rpc.Client) {
	bounds, err := fetchBoundChanges(ctx, client, r.history.Genesis)
	if err != nil {
		r.logf("fetch the configuration changes: %v", err)
		return
	}
	r.history.BoundChanges = bounds
}

func fetchBoundChanges(ctx context.Context, client *rpc.Client, genesis *chain.Genesis) ([]checker.BoundChange, error) {
	ctx, cancel := context.WithTimeout(ctx, configChangesTimeout)
	defer cancel()
	var changes []chain.ConfigChange
	if err := client.CallContext(ctx, &changes, "zanzibar_getConfigChanges"); err != nil {
		return nil, err
	}
	schedule, err := chain.Schedule{Genesis: genesis}.Merge(changes)
	if err != nil {
		return nil, err
	}
	var bounds []checker.BoundChange
	for _, change := range schedule.Changes {
		if change.Setting == chain.SettingMaxRoundTrip {
			height := uint64(change.Height)
			bounds = append(bounds, checker.BoundChange{Height: height, Bound: schedule.GetFreshnessBound(height)})
		}
	}
	return bounds, nil
}
