package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/node/brokernode"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// openStoppedNode locks the data directory of a producer or a broker.
func openStoppedNode(node *config.Node) (*datadir.Directory, error) {
	if !node.ID.Role.HasSigningKey() {
		return nil, fmt.Errorf("the configuration is that of %s, expected a producer or a broker", node.ID)
	}
	directory, err := datadir.Open(node.DataDirectory, node.ID, node.Genesis.ComputeHash())
	if errors.Is(err, datadir.ErrInUse) {
		return nil, fmt.Errorf("%w; stop %s first", err, node.ID)
	}
	return directory, err
}

// CheckLost fails if the producers that are not in lost form a quorum.
func CheckLost(genesis *chain.Genesis, lost []wire.NodeID) error {
	members := genesis.Members()
	survivors := members.Members().Filter(func(index uint8) bool {
		return !slices.Contains(lost,
			wire.Producer(index))
	})
	if members.HasQuorum(survivors) {
		return fmt.Errorf("%w: --lost leaves producers %s; start those and replace the others, which loses nothing",
			planner.ErrQuorumReadable, survivors)
	}
	return nil
}

// Fence collects a stopped producer or broker for the last time. A broker first stores a new generation, below which
// it acknowledges nothing from then on. lost must leave no quorum of producers, because only a recovery ends a fence.
//
// The plan's generation is the greatest fence or unixTime of any node.
func (e Evidence) Fence(
	ctx context.Context, node *config.Node, lost []wire.NodeID, unixTime uint64,
) (_ *Collection, err error) {
	if err := CheckLost(node.Genesis, lost); err != nil {
		return nil, err
	}
	directory, err := openStoppedNode(node)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if node.ID.Role == wire.RoleBroker {
		if err := e.fenceBroker(directory); err != nil {
			return nil, fmt.Errorf("fence %s: %w", node.ID, err)
		}
	}
	return e.collect(ctx, node.Genesis, node.ID.String(), func(c *collector) error {
		err := c.addNode(node, directory)
		c.FencedAt = unixTime
		if node.ID.Role == wire.RoleProducer {
			c.Summary.Fence = selectGeneration(max(c.greatestEpoch, c.Promised, c.Final.Epoch), unixTime)
		}
		return err
	})
}

func selectGeneration(greatestEpoch, unixTime uint64) uint64 {
	return chain.GetGeneration(chain.GetNextGenerationEpoch(greatestEpoch, unixTime))
}

// brokerDisk describes the entry store of a stopped broker.
type brokerDisk struct {
	fence, greatestEpoch uint64
}

func (e Evidence) inspectBroker(directory *datadir.Directory) (disk brokerDisk, _ error) {
	contents, err := entrystore.Visit(directory.EntriesPath(), e.Logger, func(entry *chain.Entry) {
		disk.greatestEpoch = max(disk.greatestEpoch, entry.Epoch)
	})
	if err != nil {
		return disk, err
	}
	state, err := broker.DecodeState(contents.State)
	disk.fence = state.FenceGeneration
	return disk, err
}

// fenceBroker ends the newest generation of the broker's entries. The fence does not follow the clock, because it
// spreads to all brokers: one that is stored after the plan, or by a fast clock, must not pass the plan's generation.
func (e Evidence) fenceBroker(directory *datadir.Directory) error {
	disk, err := e.inspectBroker(directory)
	if err != nil {
		return err
	}
	request := broker.FenceRequest{Generation: chain.GetGeneration(disk.greatestEpoch) + 1}
	return brokernode.Fence(directory, request, e.Logger)
}
