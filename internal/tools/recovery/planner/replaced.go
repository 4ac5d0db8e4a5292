package planner

import "github.com/zamora-pay/zanzibar/internal/protocol/chain"

// traceCurrentChain returns the path to the best usable quorum entry that is first-hand. It ignores a generation that
// only the object storage has, because the writer of that may hold a retired key.
func (g *graph) traceCurrentChain() path {
	var maxGeneration uint64
	for source, generation := range g.generations {
		if !source.IsStorage {
			maxGeneration = max(maxGeneration, generation)
		}
	}
	best := g.base
	for _, v := range g.ordered {
		if v.isUsable() && v.isFirstHand && !v.isSolo && chain.GetGeneration(v.position.Epoch) <= maxGeneration {
			best = selectHigher(best, v)
		}
	}
	return buildPath(best)
}

// findReplacedSnapshotBlock returns the block of the oldest collected snapshot of the object storage, if the chain
// lacks that snapshot and a later generation exists. Otherwise it returns 0.
func (p *Plan) findReplacedSnapshotBlock() uint64 {
	var oldest *Source
	for _, source := range p.input.Sources {
		if source.IsStorage && (oldest == nil || source.Snapshot.Block < oldest.Snapshot.Block) {
			oldest = source
		}
	}
	if oldest == nil || oldest.Snapshot.Block <= p.Base.Block || p.path.contains(oldest.Snapshot) ||
		chain.GetGeneration(oldest.Snapshot.Epoch) >= p.graph.usedGeneration {
		return 0
	}
	return oldest.Snapshot.Block
}

// findReplacedBlock returns the first block up to KeptBlock that may differ in the chain of lost, or 0. lost is an entry
// beyond best, and counts only if it is of a later generation.
func (p *Plan) findReplacedBlock(lost *vertex) uint64 {
	if chain.GetGeneration(lost.position.Epoch) <= chain.GetGeneration(p.Best.Epoch) {
		return 0
	}
	oldest, parent := lost, p.graph.vertices[lost.parentHash]
	for parent != nil && !p.path.contains(parent.position) {
		oldest, parent = parent, p.graph.vertices[parent.parentHash]
	}
	switch {
	case parent == nil:
		// No evidence shows the block of the fork.
		return 1
	case oldest.position.Block > p.KeptBlock:
		return 0
	}
	return oldest.position.Block
}
