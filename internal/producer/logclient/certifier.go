package logclient

import (
	"cmp"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// maxWaitingAckCount bounds the acks of one broker that wait for their entry to be committed.
const maxWaitingAckCount = 1024

// certifier turns acks into certificates. A certificate uses only acks of committed entries, so that
// every node that holds the committed chain can prove a payment against each of them.
//
// Those entries must also have been committed in their own epoch. Every quorum entry of a higher rank then contains
// them, so a recovery that selects the greatest entry on the brokers' disks keeps them. An entry that only a later
// epoch commits can be outranked by a dead fork of an epoch in between.
type certifier struct {
	// ownCommitted is the newest committed position of the last epoch in which this producer committed an entry.
	ownCommitted chain.Position
	// waiting holds each broker's acks of entries that are not yet committed, oldest first.
	waiting [][]chain.BrokerAck
	// blocks holds the two newest blocks with a committed ack, indexed by block number mod 2.
	blocks       [2]blockAcks
	certificates []*chain.Certificate
	// withheldBlock is the argument of WithholdCertificates.
	withheldBlock uint64
}

type blockAcks struct {
	number uint64
	// acks holds the newest committed ack of each broker that has one.
	acks        []chain.BrokerAck
	hasNewAck   bool
	certificate *chain.Certificate
}

func (a *certifier) add(ack *chain.BrokerAck) {
	if len(a.waiting[ack.Broker]) == maxWaitingAckCount {
		a.waiting[ack.Broker] = a.waiting[ack.Broker][1:]
	}
	a.waiting[ack.Broker] = append(a.waiting[ack.Broker], *ack)
}

// isCertifiable reports whether the producer has committed the acknowledged entry in its current epoch.
func (a *certifier) isCertifiable(ack *chain.BrokerAck) bool {
	position := ack.Prefix.Position
	return position.Epoch == a.ownCommitted.Epoch && position.Sequence <= a.ownCommitted.Sequence
}

func (b *blockAcks) record(ack *chain.BrokerAck) {
	position := ack.Prefix.Position
	if position.Block < b.number {
		return
	}
	if position.Block > b.number {
		*b = blockAcks{number: position.Block}
	}
	index := slices.IndexFunc(b.acks, func(other chain.BrokerAck) bool { return other.Broker == ack.Broker })
	if index < 0 {
		b.acks = append(b.acks, *ack)
	} else if position.Outranks(b.acks[index].Prefix.Position) {
		b.acks[index] = *ack
	}
	b.hasNewAck = true
}

// Certify issues a certificate for each block in which a majority of the brokers has acknowledged more
// payments of the chain of committed, and reports whether it issued any.
func (c *Client) Certify(committed *chain.Entry) bool {
	a := &c.acks
	if !committed.Solo && c.Genesis.Members().GetEpochOwner(committed.Epoch) == c.Index {
		a.ownCommitted = committed.Position()
	}
	for broker := range a.waiting {
		a.waiting[broker] = slices.DeleteFunc(a.waiting[broker], func(ack chain.BrokerAck) bool {
			position := ack.Prefix.Position
			if position.Outranks(committed.Position()) {
				return false
			}
			if a.isCertifiable(&ack) && c.Tree.Contains(committed, position) {
				a.blocks[position.Block%2].record(&ack)
			}
			return true
		})
	}
	isIssued := false
	for index := range a.blocks {
		isIssued = c.certifyBlock(&a.blocks[index], committed) || isIssued
	}
	if isIssued {
		a.certificates = nil
		for _, block := range a.blocks {
			if block.certificate != nil && block.number+1 >= committed.Block {
				a.certificates = append(a.certificates, block.certificate)
			}
		}
	}
	return isIssued
}

// WithholdCertificates makes Certify issue no further certificate for any block up to that one.
func (c *Client) WithholdCertificates(block uint64) { c.acks.withheldBlock = block }

func (c *Client) certifyBlock(block *blockAcks, committed *chain.Entry) bool {
	if !block.hasNewAck || block.number <= c.acks.withheldBlock {
		return false
	}
	block.hasNewAck = false
	// A void can remove committed entries, and their acks must not count for the chain that replaced them.
	block.acks = slices.DeleteFunc(block.acks, func(ack chain.BrokerAck) bool {
		return !c.acks.isCertifiable(&ack) || !c.Tree.Contains(committed, ack.Prefix.Position)
	})
	if block.certificate != nil && !c.Tree.Contains(committed, block.certificate.Prefix.Position) {
		block.certificate = nil
	}
	quorum := c.Genesis.BrokerQuorum()
	if len(block.acks) < quorum {
		return false
	}
	slices.SortStableFunc(block.acks, func(first, second chain.BrokerAck) int {
		return cmp.Compare(second.Prefix.Position.Sequence, first.Prefix.Position.Sequence)
	})
	prefix := block.acks[quorum-1].Prefix
	if prefix.Position.Count == 0 || block.certificate != nil && prefix.Position.Count <= block.certificate.Prefix.Position.Count {
		return false
	}
	c.checkCertifiable(prefix, block.acks[:quorum], committed)
	block.certificate = &chain.Certificate{
		Prefix: prefix, Acks: slices.Clone(block.acks[:quorum]),
		Signature: c.Signer.Sign(chain.DomainCertificate, prefix.Position.Block, prefix.Statement(c.Index)),
	}
	return true
}

// checkCertifiable panics unless prefix is committed in an epoch of this producer, and acks show it to be on the disks
// of a majority of the brokers.
func (c *Client) checkCertifiable(prefix chain.Prefix, acks []chain.BrokerAck, committed *chain.Entry) {
	position := prefix.Position
	var holders membership.Set
	for _, ack := range acks {
		acked := c.Tree.Get(ack.Prefix.Position.Hash)
		if acked != nil && acked.Block == position.Block && c.Tree.Contains(acked, position) {
			holders = holders.With(ack.Broker)
		}
	}
	entry := c.Tree.Get(position.Hash)
	isCommitted := entry != nil && !entry.Solo && entry.Prefix() == prefix && c.Tree.Contains(committed, position)
	owner := c.Genesis.Members().GetEpochOwner(position.Epoch)
	isOwnEpoch := owner == c.Index && position.Epoch == c.acks.ownCommitted.Epoch
	if !isCommitted || !isOwnEpoch || holders.Len() < c.Genesis.BrokerQuorum() {
		invariant.Fail("producer %d certifies %s, held by the brokers %s of %d; committed %s, in its own epoch %s",
			c.Index, position, holders, len(c.Genesis.BrokerKeys), committed.Position(), c.acks.ownCommitted)
	}
}

// GetCertificates returns this producer's newest certificate of block and of the block before it. The result is immutable.
func (c *Client) GetCertificates(block uint64) []*chain.Certificate {
	c.acks.certificates = chain.DropOldCertificates(c.acks.certificates, block)
	return c.acks.certificates
}
