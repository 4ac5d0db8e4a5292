package simulator

import (
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
)

// checkCommit requires that a newly committed entry is on the disks of a quorum and extends the final chain.
func (c *cluster) checkCommit(claimant *node, committed chain.Position) {
	h := &c.history
	if holders := h.entries[committed.Hash].durableOn & c.producers; holders.count() < c.getQuorumSize() {
		c.fail(CheckFinality, "%s calls %s committed, which is on disk only at [%s]", claimant, committed, c.formatSet(holders))
	}
	if final := h.blocks[h.getFinalHeight()].SealEntry().Position(); !h.isAncestor(final, committed) {
		c.fail(CheckFinality, "%s calls %s committed, which does not extend the final %s", claimant, committed, final)
	}
}

// checkBrokerAck requires that the entry and its ancestors in its block are on the broker's disk, and pass its fence.
func (c *cluster) checkBrokerAck(sender *node, acked chain.Position) {
	if fence := sender.readBrokerState().FenceGeneration; chain.GetGeneration(acked.Epoch) < fence {
		c.fail(CheckRecovery, "%s acknowledged %s, although it is fenced at generation %d", sender, acked, fence)
	}
	for record := c.history.entries[acked.Hash]; record.Block == acked.Block; record = record.parent {
		if !record.durableOn.contains(sender) {
			c.fail(CheckDurability, "%s acknowledged %s, but %s is not on its disk", sender, acked, record.Position())
		}
	}
}

// checkCertificate is I3.
func (c *cluster) checkCertificate(issuer *node, certificate *chain.Certificate) {
	h, position := &c.history, certificate.Prefix.Position
	if certificate == h.lastCertificate {
		return
	}
	h.lastCertificate = certificate
	c.checkCertificateKeys(issuer, certificate)
	var signers nodeSet
	for _, ack := range certificate.Acks {
		if acked := ack.Prefix.Position; acked.Block == position.Block && h.isAncestor(position, acked) {
			signers |= c.nodes[c.producerCount+int(ack.Broker)].toSet()
		}
	}
	if signers.count() < c.genesis.BrokerQuorum() || h.entries[position.Hash].Solo {
		c.fail(CheckDurability, "%s certified %s with the acks of [%s]", issuer, formatEntry(h.entries[position.Hash].Entry), c.formatSet(signers))
	}
	for record := h.entries[position.Hash]; record.Block == position.Block && !record.isCertified; record = record.parent {
		isOnBrokerQuorum := (record.durableOn & c.brokers).count() >= c.genesis.BrokerQuorum()
		if !isOnBrokerQuorum || (record.durableOn&c.producers).count() < c.getQuorumSize() {
			c.fail(CheckDurability, "%s certified %s, but %s is on disk only at [%s]", issuer, position, record.Position(), c.formatSet(record.durableOn))
		}
		if record.isCertified = true; record.Kind == chain.KindBatch {
			h.certified = append(h.certified, record)
		}
	}
}

// checkFinalityCertificates requires that a producer sends only complete certificates, and only of final blocks.
func (c *cluster) checkFinalityCertificates(sender *node, certificates []chain.FinalityCertificate) {
	h := &c.history
	for _, certificate := range certificates {
		block := certificate.Block
		if block.Number > h.getFinalHeight() {
			// The sender may not have announced that block yet.
			c.recordFinal(sender, sender.getProducerStatus().Final)
		}
		if block.Number > h.getFinalHeight() || chain.SummarizeBlock(h.blocks[block.Number].SealEntry()) != block {
			c.fail(CheckFinality, "%s sent a finality certificate of a block %d that is not final", sender, block.Number)
		} else if len(certificate.Signatures) != c.getQuorumSize() {
			c.fail(CheckFinality, "%s sent %d finality signatures of block %d", sender, len(certificate.Signatures), block.Number)
		}
	}
}

// checkCertifiedBatches is I4: each preconfirmed payment is final at its slot, or a void mark covers that slot.
func (c *cluster) checkCertifiedBatches() {
	h := &c.history
	for _, batch := range h.certified {
		block := h.blocks[batch.Block]
		for index, content := range chain.IteratePayments([]*chain.Entry{batch.Entry}) {
			slot := chain.Slot{Block: batch.Block, Index: index}
			c.checkSoloSeals(batch, content, slot)
			if !content.HasSameOutcome(chain.FindPayment(block.Entries, slot)) {
				c.checkVoid(batch, block, slot)
				h.voids = append(h.voids, chain.Notice{Hash: content.Hash, Voided: slot})
			}
		}
	}
}

// checkSoloSeals is I4 for provisional blocks: each solo seal of the slot's block holds the payment there, or has a mark that covers it.
func (c *cluster) checkSoloSeals(batch *entryRecord, content *chain.Payment, slot chain.Slot) {
	for _, seal := range c.history.seals[slot.Block] {
		mark, isMarked := chain.GetVoidMark(seal.Seal().Header)
		if seal.Solo && !isMarked {
			c.fail(CheckPosition, "%s has no void mark", formatEntry(seal.Entry))
		}
		if !seal.Solo || mark.Index <= slot.Index {
			continue
		}
		holder := seal
		for holder.FirstIndex > slot.Index {
			holder = holder.parent
		}
		if held := chain.FindPayment([]*chain.Entry{holder.Entry}, slot); !content.HasSameOutcome(held) {
			c.fail(CheckPosition, "%s neither honors nor voids the preconfirmed %s", formatEntry(seal.Entry), formatEntry(batch.Entry))
		}
	}
}

func (c *cluster) checkVoid(batch *entryRecord, block *chain.Block, slot chain.Slot) {
	open := c.history.findDivergence(block.SealEntry().Position(), batch.Position())
	mark, isMarked := chain.GetVoidMark(block.SealEntry().Seal().Header)
	author := c.nodes[open.Producer]
	switch {
	case !isMarked || mark.Index > slot.Index:
		c.fail(CheckPosition, "the preconfirmed %s is not in the final chain, and no void mark covers %v", formatEntry(batch.Entry), slot)
	case !c.allowsVoids:
		c.fail(CheckPosition, "the preconfirmed %s is void, although at most %d producers failed",
			formatEntry(batch.Entry), c.getMaxFailureCount())
	case batch.durableOn.contains(author) && batch.durableAt[author.index] < open.writtenAt && author.disk.lostAt < batch.durableAt[author.index]:
		c.fail(CheckPosition, "%s voided %s with %s, although it held the batch", author, batch.Position(), formatEntry(open.Entry))
	}
}

// checkFinalBlock executes a block on the reference ledger, and compares the header with a recomputation.
func (c *cluster) checkFinalBlock(block *chain.Block) {
	h, seal := &c.history, block.SealEntry().Seal()
	var accumulator chain.Accumulator
	for index, content := range block.Payments() {
		p, slot := c.clients.byHash[content.Hash], chain.Slot{Block: block.Number(), Index: index}
		if p.isFinal() {
			c.fail(CheckOutcome, "payment %s is final at %v and at %v", p, p.finalSlot, slot)
		}
		p.finalSlot, p.resolvedAt = slot, c.now
		c.checkFinalEffects(p, content, seal.Header.Time)
		accumulator.Add(content.ComputeLeaf())
	}
	for _, entry := range block.Entries {
		if entry.GetProtocolVersion() > chain.ProtocolVersion1 && entry.Timestamp != seal.Header.Time {
			c.fail(CheckLedger, "the final %s has the timestamp %d, and its block %d", formatEntry(entry), entry.Timestamp, seal.Header.Time)
		}
		if _, err := h.finalState.ExecuteEntry(entry); err != nil {
			c.fail(CheckLedger, "final block %d does not execute: %v", block.Number(), err)
		}
		for _, notice := range entry.Notices() {
			if p := c.clients.byHash[notice.Hash]; notice.Rejection != "" && !p.isRejected {
				p.isRejected, p.resolvedAt = true, c.now
				p.rejection = notice.Rejection
				h.rejectionCount++
			}
		}
	}
	c.checkSupplies()
	var supply uint256.Int
	for index := range h.finalState.AccountCount() {
		_, account := h.finalState.GetAccountByIndex(index)
		supply.Add(&supply, &account.Balance)
	}
	lattice, parent := commitment.ComputeLattice(h.finalState), h.blocks[block.Number()-1].SealEntry().Seal()
	switch {
	case !supply.Eq(c.genesis.TotalSupply):
		c.fail(CheckLedger, "the balances after block %d add up to %s, expected %s", block.Number(), &supply, c.genesis.TotalSupply)
	case seal.Header.Root != lattice.StateRoot() || seal.Header.MixDigest != accumulator.Root():
		c.fail(CheckLedger, "the state root or the payments root of block %d differs from a recomputation", block.Number())
	case seal.Header.ParentHash != parent.BlockHash || seal.Header.Time < parent.Header.Time:
		c.fail(CheckLedger, "the header of block %d does not follow its parent", block.Number())
	}
}
