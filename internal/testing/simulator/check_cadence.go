package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// promisedSealGap is the bound of promise 1.
	promisedSealGap = 1500 * time.Millisecond
	// degradedViewGap bounds the time between new blocks in views when more than one producer has failed. A block that is
	// replaced at once, or whose producer stops right after the seal, is served only by that producer and enters no view.
	degradedViewGap = 2 * promisedSealGap
)

// updateSealDuty notes whether the node is a running producer with a chain.
func (n *node) updateSealDuty() {
	if n.incarnation == nil || n.sealer == nil {
		return
	}
	s := n.sealer
	if n.pauseCount > 0 || s.isResigned {
		s.dutySince = 0
	} else if s.dutySince == 0 {
		if status := n.getProducerStatus(); (status.IsVoter || !s.isNewChain) && (!status.State.NeedsRecovery || status.Head.Sequence > 0) {
			s.dutySince = n.cluster.now
		}
	}
}

// checkSealGap is I5 and, in a run whose faults permit less than promisedSealGap, I1. It must precede each update of the times that it reads.
func (c *cluster) checkSealGap() {
	h := &c.history
	for n := range c.iterate(c.producers) {
		if n.incarnation == nil || n.sealer.dutySince == 0 {
			continue
		}
		getGap := func(since time.Duration) time.Duration { return c.now - max(since, n.sealer.dutySince) }
		h.worstSealGap = max(h.worstSealGap, getGap(h.sealedAt))
		if gap := getGap(h.sealedAt); gap > c.maxSealGap {
			check := CheckCadence
			if c.maxSealGap == logFaultSealGap {
				check = CheckSealIsolation
			}
			c.fail(check, "no seal for %s while %s runs, and the limit is %s", gap, n, c.maxSealGap)
		}
		if gap := getGap(h.shownAt); gap > promisedSealGap {
			c.fail(CheckCadence, "no node has served a new block for %s while %s runs", gap, n)
		}
		if gap := getGap(h.appliedAt); gap > c.maxViewGap {
			c.fail(CheckCadence, "no view has had a new block for %s while %s runs, and the limit is %s", gap, n, c.maxViewGap)
		}
		// Without a lasting quorum, a shorter chain may replace a longer one, whose heights are then sealed again.
		// The loss of one producer cannot cause that.
		if gap := getGap(h.sealedHeightAt); (c.requiresNewHeights || c.maxSealGap < promisedSealGap) && gap > promisedSealGap {
			c.fail(CheckCadence, "no node has shown a new height for %s while %s runs", gap, n)
		}
	}
}

// recordPublishedBlock records a block that the sealer beside f serves. It must be whole.
func (c *cluster) recordPublishedBlock(f *follower, block *chain.Block) {
	record := c.history.entries[block.SealEntry().Hash]
	for _, entry := range slices.Backward(block.Entries) {
		if entry.Hash != record.Hash {
			c.fail(CheckCadence, "%s publishes block %d with entry %s, expected %s", f.node, block.Number(), entry.Position(), record.Position())
		}
		record = record.parent
	}
	if record.Kind != chain.KindSeal {
		c.fail(CheckCadence, "%s publishes block %d without entry %s", f.node, block.Number(), record.Position())
	}
	c.recordShownSeal(f, block.SealEntry())
}

// recordShownSeal records a block that the clients of f can read, in its view or from its sealer.
func (c *cluster) recordShownSeal(f *follower, seal *chain.Entry) {
	h := &c.history
	if h.entries[seal.Hash].markSeen(f, func(record *entryRecord) *sighting { return &record.shown }) {
		c.checkSealGap()
		h.shownAt = c.now
	}
	if seal.Block > h.sealedHeight {
		c.checkSealGap()
		h.sealedHeight, h.sealedHeightAt = seal.Block, c.now
	}
}

// recordAppliedSeal records the newest seal in the view of f.
func (c *cluster) recordAppliedSeal(f *follower, seal *chain.Entry) {
	if h := &c.history; h.entries[seal.Hash].markSeen(f, func(record *entryRecord) *sighting { return &record.applied }) {
		c.checkSealGap()
		h.appliedAt = c.now
	}
}

// sighting says whether clients can have seen an entry in a sealed block.
type sighting struct {
	isSeen bool
	// isRewriteUnseen is set from when a producer that lost this seal writes the same bytes again, until its own clients see them.
	isRewriteUnseen bool
}

// markSeen marks a seal and its ancestors as seen at f, and reports whether the seal is new to clients.
func (r *entryRecord) markSeen(f *follower, getSighting func(*entryRecord) *sighting) bool {
	own := getSighting(r)
	isNew := !own.isSeen
	if own.isRewriteUnseen && f.node.id == wire.Producer(r.Producer) {
		own.isRewriteUnseen, isNew = false, true
	}
	for record := r; record != nil && !getSighting(record).isSeen; record = record.parent {
		getSighting(record).isSeen = true
	}
	return isNew
}
