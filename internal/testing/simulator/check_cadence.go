package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// promisedSealGap is the bound of promise 1.
const promisedSealGap = 1500 * time.Millisecond

// maxHealthyTransit exceeds the time that a message spends on a link without a fault. A delay outlasts its fault, because links keep their order.
const maxHealthyTransit = 50 * time.Millisecond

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
	c.exemptWithdrawnBlock()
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
		if gap := getGap(h.appliedAt); gap > 2*promisedSealGap || gap > promisedSealGap && getGap(h.withdrawnAt) > promisedSealGap {
			c.fail(CheckCadence, "no view has had a new block for %s while %s runs", gap, n)
		}
		if gap := getGap(max(h.sealedHeightAt, n.sealer.updateHeightExemption())); gap > promisedSealGap {
			c.fail(CheckCadence, "no node has shown a new height for %s while %s runs", gap, n)
		}
	}
}

// recordHeldHeight records a seal that the process has loaded, published or stored.
func (s *sealer) recordHeldHeight(height uint64) {
	if height > s.heldHeight {
		s.heldHeight, s.heightExemptAt = height, s.cluster.now
	}
}

// updateHeightExemption returns the last time at which the producer could not extend the greatest height, or 0. It lacks that height, or has
// left it for a shorter chain whose leader it cannot inform: a link to a peer is faulty, or a peer has just stopped.
// Or it follows, and a new height takes a second solo seal on a chain that may lack committed entries.
// See journal/bugs/promise-11-greatest-height.md. The loss of a minority must cause none of these.
func (s *sealer) updateHeightExemption() time.Duration {
	c := s.cluster
	if c.forbidsHeightExemptions || c.maxSealGap < promisedSealGap {
		return 0
	}
	wereRunning, isHindered := s.runningPeers, false
	s.runningPeers = 0
	for peer := range c.iterate(c.producers &^ s.toSet()) {
		if peer.isRunning() {
			s.runningPeers |= peer.toSet()
		}
		isHindered = isHindered || c.isLinkImpaired(s.node, peer)
	}
	isHindered = isHindered || wereRunning&^s.runningPeers != 0
	if s.heldHeight < c.history.sealedHeight || isHindered && s.isFollowingShorterChain() ||
		(isHindered || s.lacksVoters()) && !s.hasSoundQuorum() && s.needsSecondSoloSeal() {
		s.heightExemptAt = c.now
	}
	return s.heightExemptAt
}

func (s *sealer) isFollowingShorterChain() bool {
	status := s.getProducerStatus()
	head := s.cluster.history.entries[status.Head.Hash]
	return status.Role == rotation.RoleFollower && head != nil && (head.Block < s.heldHeight || head.Block == s.heldHeight && head.Kind != chain.KindSeal)
}

// lacksVoters reports whether some peers, but not all, run and have a sound link to this producer, and it is not one of
// a quorum of voters among them.
func (s *sealer) lacksVoters() bool {
	c := s.cluster
	var heardCount, voterCount int
	for peer := range c.iterate(s.runningPeers) {
		if c.isLinkImpaired(peer, s.node) {
			continue
		}
		heardCount++
		if peer.votes.isVoter {
			voterCount++
		}
	}
	isInQuorum := s.votes.isVoter && 1+voterCount >= c.getQuorumSize()
	return heardCount > 0 && heardCount < c.producerCount-1 && !isInQuorum
}

// hasSoundQuorum reports whether this producer is a voter, and forms a quorum with the running voters to which it has
// sound links in both directions.
func (s *sealer) hasSoundQuorum() bool {
	c := s.cluster
	voterCount := 1
	for peer := range c.iterate(s.runningPeers) {
		if peer.votes.isVoter && !c.isLinkImpaired(peer, s.node) && !c.isLinkImpaired(s.node, peer) {
			voterCount++
		}
	}
	return s.votes.isVoter && voterCount >= c.getQuorumSize()
}

// isLinkImpaired reports whether a fault covers the link from one producer to another, or still delays its messages.
func (c *cluster) isLinkImpaired(sender, receiver *node) bool {
	return slices.ContainsFunc(c.network.faults, func(fault *linkFault) bool { return fault.covers(sender, receiver) }) ||
		c.network.lastArrival[sender.index][receiver.index][wire.LanePeer] > c.now+maxHealthyTransit
}

// needsSecondSoloSeal reports whether this is a follower whose chain has under two solo seals, and would have two or more at a new height.
func (s *sealer) needsSecondSoloSeal() bool {
	status := s.getProducerStatus()
	head := s.cluster.history.entries[status.Head.Hash]
	if status.Role != rotation.RoleFollower || head == nil {
		return false
	}
	soloSealCount := 0
	for record := head; record != nil && record.Solo && record.Block > status.Final.Block && soloSealCount < 2; record = record.parent {
		if record.Kind == chain.KindSeal {
			soloSealCount++
		}
	}
	return soloSealCount == 1 || soloSealCount == 0 && s.isFollowingShorterChain()
}

// recordPublishedBlock records a block that publisher serves. It must be whole.
func (c *cluster) recordPublishedBlock(publisher *sealer, block *chain.Block) {
	f := publisher.follower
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
	c.exemptWithdrawnBlock()
	c.history.published = publication{publisher, block.SealEntry().Position(), c.now}
}

// publication is a block that a sealer has served.
type publication struct {
	sealer *sealer
	seal   chain.Position
	at     time.Duration
}

// exemptWithdrawnBlock counts the newest published block as if a view had taken it, if its producer has stopped or follows another chain.
// Such blocks extend the limit for the views to at most twice promisedSealGap.
func (c *cluster) exemptWithdrawnBlock() {
	h := &c.history
	if p := h.published; c.allowsWithdrawnBlocks && p.at > h.appliedAt {
		if n := p.sealer.node; !n.isRunning() || n.sealer != p.sealer || !h.isAncestor(p.seal, n.getProducerStatus().Head) {
			h.withdrawnAt = p.at
		}
	}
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
