package simulator

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// entryRecord is the ground truth about one entry.
type entryRecord struct {
	*chain.Entry
	parent    *entryRecord
	writtenAt time.Duration
	// durableOn holds the nodes that have completed a write of the entry, and durableAt the first time for each producer.
	durableOn nodeSet
	durableAt [maxProducerCount]time.Duration
	// isCertified is set once a certificate covers the entry.
	isCertified bool
	// shown is about a block that a sealer or a view serves, and applied about views alone.
	shown, applied sighting
}

// history is the ground truth of a run, as the disks and the links show it.
type history struct {
	entries map[common.Hash]*entryRecord
	// seals lists the seals of all chains by block number.
	seals map[uint64][]*entryRecord
	// rewrittenSeals lists the seals that repeat an earlier one byte for byte.
	rewrittenSeals []*chain.Entry
	// certified lists the batches that a certificate covers.
	certified       []*entryRecord
	lastCertificate *chain.Certificate
	// voids lists the preconfirmations that the final chain does not honor.
	voids []chain.Notice
	// blocks is the final chain, from block 0, and finalAt the time at which each was first called final.
	blocks  []*chain.Block
	finalAt []time.Duration
	// finalState is the state after the last of blocks.
	genesisLedger, finalState *ledger.Ledger
	paymentTypes              paymentTypesRecord
	// committed is the greatest position that any producer has called committed.
	committed chain.Position
	// shownCommitted and shownHeight are the newest committed entry and final block in any view.
	shownCommitted chain.Position
	shownHeight    uint64
	// brokerAnsweredAt holds the time of each broker's last view.
	brokerAnsweredAt [brokerCount]time.Duration

	sealedAt, worstSealGap time.Duration
	// shownAt is when a node last showed a seal that no node had shown, and appliedAt the same for the blocks in views.
	shownAt, appliedAt time.Duration
	// withdrawnAt is when the newest block that exemptWithdrawnBlock counted was published.
	withdrawnAt time.Duration
	published   publication
	// sealedHeight is the greatest height that any node has shown, provisional or final, first at sealedHeightAt.
	sealedHeight   uint64
	sealedHeightAt time.Duration
	// The counts show that a fault took effect.
	openCount, soloOpenCount, replayCount, refusalCount, rejectionCount, recoveryCount int
}

func (c *cluster) initializeHistory(state *ledger.Ledger) {
	seal := c.genesis.BuildSeal()
	c.history = history{
		entries: map[common.Hash]*entryRecord{seal.Hash: {Entry: seal}}, seals: map[uint64][]*entryRecord{},
		blocks: []*chain.Block{{Entries: []*chain.Entry{seal}}}, finalAt: []time.Duration{0},
		genesisLedger: state, finalState: state.Clone(),
		paymentTypes: paymentTypesRecord{map[common.Hash]*payment{}, map[common.Address]bool{}, map[[2]common.Hash]uint64{}},
	}
}

func (h *history) getFinalHeight() uint64 { return uint64(len(h.blocks) - 1) }

// measureQuorumTime returns the part of from to until in which blocks became final at most two seconds apart.
func (h *history) measureQuorumTime(from, until time.Duration) (total time.Duration) {
	for height, finalAt := range h.finalAt[1:] {
		if previous := h.finalAt[height]; finalAt-previous <= 2*time.Second {
			total += max(0, min(finalAt, until)-max(previous, from))
		}
	}
	return total
}

// getAncestor returns the entry with that sequence number in the chain of tip, or tip if that is shorter.
func (h *history) getAncestor(tip chain.Position, sequence uint64) *entryRecord {
	record := h.entries[tip.Hash]
	for record.Sequence > sequence {
		record = record.parent
	}
	return record
}

func (h *history) isAncestor(ancestor, tip chain.Position) bool {
	return ancestor.IsZero() || h.getAncestor(tip, ancestor.Sequence).Hash == ancestor.Hash
}

// hasSeal reports whether a seal that matches closes the block of batch, in any chain that contains it.
func (h *history) hasSeal(batch *entryRecord, matches func(*entryRecord) bool) bool {
	return slices.ContainsFunc(h.seals[batch.Block], func(seal *entryRecord) bool { return matches(seal) && h.isAncestor(batch.Position(), seal.Position()) })
}

// findDivergence returns the first entry of the chain of tip that the chain of other lacks, or nil.
func (h *history) findDivergence(tip, other chain.Position) (divergence *entryRecord) {
	first, second := h.entries[tip.Hash], h.entries[other.Hash]
	for first != second {
		if first.Sequence >= second.Sequence {
			divergence, first = first, first.parent
		} else {
			second = second.parent
		}
	}
	return divergence
}

// observeProducerMessage records and checks what a producer sends.
func (c *cluster) observeProducerMessage(sender *node, to wire.Address, message wire.Message) {
	switch message := message.(type) {
	case *wire.Append:
		c.recordEntry(message.Entry)
	case *wire.PeerStatus:
		c.recordPositions(sender, message.Committed, message.Final)
		c.checkVotes(sender, message)
		if len(c.onElection) > 0 && (message.Proposal != 0 || message.Handover != 0 && message.Leader == wire.NoProducer) {
			for _, inject := range c.onElection {
				c.runAfter(c.drawDuration(0, 4*(c.linkDelay+c.fsyncDuration)), inject)
			}
			c.onElection = nil
		}
	case *wire.Heartbeat:
		c.observeHeartbeat(sender, message)
	case *wire.FetchResult:
		c.checkFinalityCertificates(sender, message.FinalityCertificates)
	case *wire.ProducerReport:
		if message.Heartbeat != nil {
			c.observeHeartbeat(sender, message.Heartbeat)
		}
	}
}

func (c *cluster) observeHeartbeat(sender *node, heartbeat *wire.Heartbeat) {
	c.recordPositions(sender, heartbeat.Committed, heartbeat.Final)
	c.checkFinalityCertificates(sender, heartbeat.FinalityCertificates)
	for _, certificate := range heartbeat.Certificates {
		c.checkCertificate(sender, certificate)
	}
}

func (c *cluster) observeBrokerMessage(sender *node, message wire.Message) {
	switch message := message.(type) {
	case *wire.AppendAck:
		c.checkBrokerAck(sender, message.Ack.Prefix.Position)
	case *wire.LogView:
		c.history.brokerAnsweredAt[sender.id.Index] = c.now
	case *wire.AppendRefusal:
		c.history.refusalCount++
	}
}

// recordEntry sees each entry first when its author sends it.
func (c *cluster) recordEntry(entry *chain.Entry) {
	h := &c.history
	if known := h.entries[entry.Hash]; known != nil {
		// A producer that lost a seal in a crash may write the same bytes again. Every other copy shares the first one's pointer.
		if entry.Kind == chain.KindSeal && entry != known.Entry && !slices.Contains(h.rewrittenSeals, entry) {
			c.trace("%s writes %s again", wire.Producer(entry.Producer), formatEntry(entry))
			c.checkSealGap()
			h.sealedAt, h.rewrittenSeals = c.now, append(h.rewrittenSeals, entry)
			known.shown.isRewriteUnseen, known.applied.isRewriteUnseen = true, true
		}
		return
	}
	record := &entryRecord{Entry: entry, parent: h.entries[entry.Parent], writtenAt: c.now}
	h.entries[entry.Hash] = record
	if c.tracer.Output != nil {
		c.trace("%s writes %s", wire.Producer(entry.Producer), formatEntry(entry))
	}
	if uint64(len(entry.Encoded)) > c.genesis.RecordByteLimit {
		c.fail(CheckBounds, "%s has %d bytes, and the brokers' limit is %d", entry.Position(), len(entry.Encoded), c.genesis.RecordByteLimit)
	}
	if h.openCount+h.soloOpenCount-c.monitoredOpenCount > maxOpensPerMonitorPeriod {
		c.fail(CheckBounds, "more than %d epochs in %s", maxOpensPerMonitorPeriod, monitorPeriod)
	}
	switch {
	case entry.Kind == chain.KindSeal:
		c.checkSealGap()
		h.sealedAt, h.seals[entry.Block] = c.now, append(h.seals[entry.Block], record)
	case entry.Kind == chain.KindOpen && entry.Solo:
		h.soloOpenCount++
	case entry.Kind == chain.KindOpen:
		h.openCount++
	}
	for _, content := range chain.IteratePayments([]*chain.Entry{entry}) {
		if rule.IsExpiry(content) && c.clients.byHash[content.Hash] == nil {
			c.clients.byHash[content.Hash] = &payment{Payment: content}
		}
		p := c.clients.byHash[content.Hash]
		p.batches = append(p.batches, record)
	}
}

func (c *cluster) recordDurable(n *node, entry *chain.Entry) {
	record := c.history.entries[entry.Hash]
	if c.producers.contains(n) && !record.durableOn.contains(n) {
		record.durableAt[n.index] = c.now
	}
	record.durableOn |= n.toSet()
	if n.incarnation != nil && n.sealer != nil && entry.Kind == chain.KindSeal {
		n.sealer.recordHeldHeight(entry.Block)
	}
}

func (c *cluster) recordPositions(sender *node, committed, final chain.Position) {
	c.recordFinal(sender, final)
	if h := &c.history; !committed.IsZero() && committed.Outranks(h.committed) {
		c.checkCommit(sender, committed)
		h.committed = committed
	}
}

// recordFinal checks a claim that seal is final, and extends the final chain.
func (c *cluster) recordFinal(claimant *node, seal chain.Position) {
	h := &c.history
	if seal.Block <= h.getFinalHeight() {
		if known := h.blocks[seal.Block].SealEntry(); known.Hash != seal.Hash {
			c.fail(CheckFinality, "%s calls %s final, but %s was", claimant, seal, known.Position())
		}
		return
	}
	last := h.blocks[h.getFinalHeight()].SealEntry()
	var path []*chain.Entry
	for record := h.entries[seal.Hash]; record.Sequence > last.Sequence; record = record.parent {
		path = append(path, record.Entry)
	}
	slices.Reverse(path)
	if len(path) == 0 || path[0].Parent != last.Hash {
		c.fail(CheckFinality, "%s calls %s final, which does not extend the final %s", claimant, seal, last.Position())
		return
	}
	if holders := h.entries[seal.Hash].durableOn & c.producers; holders.count() < c.getQuorumSize() {
		c.fail(CheckFinality, "%s calls %s final, which is on disk only at [%s]", claimant, seal, c.formatSet(holders))
	}
	for index, entry := range path {
		if entry.Kind == chain.KindSeal {
			c.trace("block %d is final at %s", entry.Block, claimant)
			block := &chain.Block{Entries: path[index-int(entry.Offset) : index+1]}
			h.blocks, h.finalAt = append(h.blocks, block), append(h.finalAt, c.now)
			c.checkFinalBlock(block)
			c.checkBlockConfiguration(block)
		}
	}
}
