package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	archived "github.com/zamora-pay/zanzibar/internal/storage/history"
)

// The evidence holds few of the blocks up to the base. Those stay where they are, so the plan says where that is.

// HistoryReport describes the blocks up to the base that one producer had at its last collection.
type HistoryReport struct {
	Name string `json:"name"`
	// Blocks are those that no other producer had.
	Blocks archived.Coverage `json:"blocks"`
}

// isOnChain reports whether the final seal of a source is in the recovered chain. The final blocks of one generation
// form one chain. The plan has no means to compare those before the base.
func (p *Plan) isOnChain(final chain.Position) bool {
	isSameGeneration := chain.GetGeneration(final.Epoch) == chain.GetGeneration(p.Base.Epoch)
	return final.Block < p.Base.Block && isSameGeneration || p.path.contains(final)
}

// describeHistory sets SoleCopies, BackupBlocks, RegainedBlocks and MissingBlocks.
func (p *Plan) describeHistory() error {
	upToBase := archived.Coverage{{First: 1, Last: p.Base.Block}}
	byNode := map[wire.NodeID]archived.Coverage{}
	for _, source := range p.input.Sources {
		if !source.IsStorage && !source.isGateway() && p.isOnChain(source.Final) {
			byNode[source.Node] = byNode[source.Node].Merge(source.Blocks.Intersect(upToBase))
		}
	}
	inBackups := byNode[wire.NodeID{}]
	delete(byNode, wire.NodeID{})
	var onProducers, onReturning archived.Coverage
	for _, node := range p.input.listNodes() {
		sole := byNode[node]
		onProducers = onProducers.Merge(sole)
		// A restored disk is named as lost too, but an original one may never run again.
		if !p.input.isLost(node) || !p.input.hasSource(node, func(source *Source) bool { return source.IsIntact }) {
			onReturning = onReturning.Merge(sole)
		}
		for other, blocks := range byNode {
			if other != node {
				sole = sole.Subtract(blocks)
			}
		}
		if len(sole) > 0 {
			p.SoleCopies = append(p.SoleCopies, HistoryReport{node.String(), sole})
		}
	}
	p.BackupBlocks = inBackups.Subtract(onReturning)
	// The storage keeps the expired blocks too, so it must have all from its first on, unless a disk has them.
	stored := p.listStoredBlocks()
	var required archived.Coverage
	if p.input.hasCollectedStorage() {
		first := min(p.Base.Block, cmp.Or(getFirstBlock(stored), p.Base.Block))
		required = upToBase.Intersect(archived.Coverage{{First: first, Last: p.Base.Block}}).Subtract(stored)
	}
	regainable := required
	floor, isKnown := p.findRetentionFloor()
	if isKnown {
		required = required.Merge(archived.Coverage{{First: floor, Last: p.Base.Block}}.Intersect(upToBase))
		p.BackupBlocks, regainable = p.BackupBlocks.Intersect(required), required
	} else if p.input.hasCollectedStorage() {
		// Nothing shows whether the blocks before its first were pruned, so the evidence supplies those that it can.
		regainable = upToBase.Subtract(stored)
	}
	held := onReturning.Merge(inBackups)
	if err := p.traceEarlierBlocks(regainable.Subtract(held)); err != nil {
		return err
	}
	if len(p.RegainedBlocks) > 0 {
		p.OldestBlock = min(p.OldestBlock, p.RegainedBlocks[0].First)
	}
	p.MissingBlocks = required.Subtract(held.Merge(onProducers).Merge(p.RegainedBlocks).Merge(stored))
	return nil
}

// getFirstBlock returns 0 for no blocks.
func getFirstBlock(blocks archived.Coverage) uint64 {
	if len(blocks) == 0 {
		return 0
	}
	return blocks[0].First
}

// findRetentionFloor returns the oldest block that any producer should have, if the evidence of one says that.
func (p *Plan) findRetentionFloor() (floor uint64, isKnown bool) {
	floor = math.MaxUint64
	for _, source := range p.input.Sources {
		if source.RetentionFloor == 0 || !p.isOnChain(source.Final) {
			continue
		}
		own := source.RetentionFloor
		if source.RetentionBlocks > 0 && p.Final.Block > source.RetentionBlocks {
			own = max(own, p.Final.Block-source.RetentionBlocks+1)
		}
		floor, isKnown = min(floor, own), true
	}
	return floor, isKnown
}

// listStoredBlocks returns the blocks that the object storage had when it was collected.
func (p *Plan) listStoredBlocks() (stored archived.Coverage) {
	for _, source := range p.input.Sources {
		if source.IsStorage {
			stored = stored.Merge(source.Blocks)
		}
	}
	return stored
}

// ListRequiredBlocks returns the blocks up to the base that the archive of a producer must hold, because the chain
// would otherwise lack them. Those of a backup are required of the producers that are named as lost, which are a
// majority and may be restored.
func (p *Plan) ListRequiredBlocks(node wire.NodeID) (fromBackup, soleCopies archived.Coverage) {
	if p.input.isLost(node) {
		return p.BackupBlocks, nil
	}
	index := slices.IndexFunc(p.SoleCopies, func(report HistoryReport) bool { return report.Name == node.String() })
	if index >= 0 {
		soleCopies = p.SoleCopies[index].Blocks
	}
	return nil, soleCopies
}

func (in *Input) hasCollectedStorage() bool {
	return slices.ContainsFunc(in.Sources, func(source *Source) bool { return source.IsStorage })
}

// KnowsStorageHeight reports whether the object storage had no valid block above Height when it was collected.
func (p *Plan) KnowsStorageHeight() bool { return p.input.hasCollectedStorage() && !p.IsHeightLimited }

// listUnreadSources returns a loss for each source that may hold more than the evidence does.
func (in *Input) listUnreadSources() (losses []Loss) {
	isConfigured := slices.ContainsFunc(in.Sources, func(source *Source) bool { return source.HasStorage })

	if (in.HasStorage || isConfigured) && !in.hasCollectedStorage() && !in.OmitsStorage {
		losses = append(losses, Loss{Evidence: "the object storage is not collected", IsUnproven: true})
	}
	for _, node := range in.listNodes() {
		isFenced := in.hasSource(node, func(source *Source) bool { return source.Fence > 0 })
		isComplete := func(source *Source) bool { return !source.HasFailedRead && (!isFenced || source.Fence > 0) }
		// A producer that is named as lost may have been restored.
		isNeeded := node.Role == wire.RoleProducer || !in.isLost(node)
		if isNeeded && in.hasSource(node, func(*Source) bool { return true }) && !in.hasSource(node, isComplete) {
			losses = append(losses, Loss{Evidence: "a file of " + node.String() + " was unreadable", IsUnproven: true})
		}
	}
	return losses
}

// FormatBlocks returns the first few ranges of blocks, for the operator.
func FormatBlocks(blocks archived.Coverage) string {
	const maxRangeCount = 3
	var ranges []string
	for _, listed := range blocks[:min(len(blocks), maxRangeCount)] {
		ranges = append(ranges, fmt.Sprintf("%d to %d", listed.First, listed.Last))
	}
	if len(blocks) > maxRangeCount {
		ranges = append(ranges, "and more")
	}
	return "blocks " + strings.Join(ranges, ", ")
}
