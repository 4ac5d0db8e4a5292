// Package leadership holds what a quorum leader learns from the voters that follow it: which of its entries are
// committed, which read barriers are confirmed, and how recently a quorum has heard it.
//
// Each is the value that the leader and Q - 1 peers have reached. The caller passes in only valid votes.
package leadership

import (
	"cmp"

	"github.com/zamora-pay/zanzibar/internal/base/invariant"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// Commits applies the commit rule: an entry is committed once it is on the disk of the owner of its epoch, and enough
// peers for a quorum have acknowledged it, or a later entry, in that epoch.
type Commits struct {
	members membership.Configuration
	leader  uint8
	// acks holds each peer's newest ack in the epoch that the leader opened last.
	acks [membership.IndexLimit]chain.Position
}

// NewCommits returns the commit tracker of the producer with index leader.
func NewCommits(members membership.Configuration, leader uint8) Commits {
	return Commits{members: members, leader: leader}
}

// RecordAck records the newest ack of peer.
func (c *Commits) RecordAck(peer uint8, ack chain.Position) { c.acks[peer] = ack }

// Forget drops the ack of a peer that has restarted or has a newer disk, which may lack the acknowledged entries.
func (c *Commits) Forget(peer uint8) { c.acks[peer] = chain.Position{} }

// ForgetAll drops all acks.
func (c *Commits) ForgetAll() { clear(c.acks[:]) }

// FindCommitted returns the newest committed position in the epoch of durableTip, or the zero position.
// durableTip is the newest of the leader's own entries on its disk, or zero.
func (c *Commits) FindCommitted(durableTip chain.Position) chain.Position {
	if durableTip.IsZero() {
		return chain.Position{}
	}
	getPosition := func(member uint8) chain.Position {
		switch {
		case member == c.leader:
			return durableTip
		case c.acks[member].Epoch == durableTip.Epoch:
			return c.acks[member]
		default:
			return chain.Position{}
		}
	}
	committed := membership.GetCommittedPosition(c.members, c.leader, getPosition, compareRanks)
	holders := c.members.Members().Filter(func(member uint8) bool {
		return !committed.Outranks(getPosition(member))
	})
	isOwnEpoch := c.members.GetEpochOwner(durableTip.Epoch) == c.leader
	if !isOwnEpoch || !holders.Contains(c.leader) || !c.members.HasQuorum(holders) {
		invariant.Fail("producer %d with the durable tip %s commits %s, which only the producers %s of %s hold",
			c.leader, durableTip, committed, holders, c.members)
	}
	return committed
}

func compareRanks(a, b chain.Position) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
}
