package simulator

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// survivingEvidence is the ground truth at the loss of two producers: the entries that the remaining disks connect to
// the archive of the third. Whatever runs until the recovery must lose none of them.
type survivingEvidence struct {
	at          time.Duration
	isConnected map[common.Hash]bool
}

// recordSurvivingEvidence reads the disks of the producers and the brokers outside lost.
func (c *cluster) recordSurvivingEvidence(lost nodeSet) *survivingEvidence {
	evidence := &survivingEvidence{at: c.now, isConnected: map[common.Hash]bool{}}
	children := map[common.Hash][]common.Hash{}
	for n := range c.iterate((c.producers | c.brokers) &^ lost) {
		for _, entry := range n.disk.entries {
			children[entry.Parent] = append(children[entry.Parent], entry.Hash)
		}
	}
	var connect func(hash common.Hash)
	connect = func(hash common.Hash) {
		if !evidence.isConnected[hash] {
			evidence.isConnected[hash] = true
			for _, child := range children[hash] {
				connect(child)
			}
		}
	}
	for n := range c.iterate(c.producers &^ lost) {
		connect(c.history.blocks[n.disk.archivedHeight].SealEntry().Hash)
	}
	return evidence
}

// checkPlan requires that plan keeps each final block and each certified batch that evidence or its guarantee covers,
// and takes only entries that a producer has written. It reports whether the plan keeps all of both.
func (c *cluster) checkPlan(plan *planner.Plan, evidence *survivingEvidence) (isLossless bool) {
	h := &c.history
	if h.entries[plan.Tip.Hash] == nil {
		c.fail(CheckFinality, "the plan continues from %s, which no producer has written", plan.Tip)
		return false
	}
	isLossless = true
	for _, block := range h.blocks {
		seal := block.SealEntry()
		if h.isAncestor(seal.Position(), plan.Tip) {
			continue
		}
		isLossless = false
		if evidence.isConnected[seal.Hash] && c.hasSurvivingQuorumDescendant(seal, evidence) {
			c.fail(CheckFinality, "the plan loses the final block %d, which the surviving disks held", seal.Block)
		}
	}
	for _, batch := range h.certified {
		if h.isAncestor(batch.Position(), plan.Tip) || c.wasVoided(batch, plan.Best, evidence.at) {
			continue
		}
		isLossless = false
		if plan.KeepsPreconfirmations || evidence.isConnected[batch.Hash] {
			c.fail(CheckPosition, "the plan loses the preconfirmed %s, and its guarantee of all preconfirmations is %t",
				formatEntry(batch.Entry), plan.KeepsPreconfirmations)
		}
	}
	return isLossless
}

// hasSurvivingQuorumDescendant reports whether evidence holds a quorum entry that is seal or follows it. Without one,
// no disk shows that a solo seal has become final.
func (c *cluster) hasSurvivingQuorumDescendant(seal *chain.Entry, evidence *survivingEvidence) bool {
	for hash := range evidence.isConnected {
		if record := c.history.entries[hash]; !record.Solo && c.history.isAncestor(seal.Position(), record.Position()) {
			return true
		}
	}
	return false
}

// wasVoided reports whether the quorum entry best left the chain of batch with a solo epoch that began before lostAt.
func (c *cluster) wasVoided(batch *entryRecord, best chain.Position, lostAt time.Duration) bool {
	divergence := c.history.findDivergence(best, batch.Position())
	return divergence != nil && divergence.Solo && divergence.writtenAt <= lostAt
}
