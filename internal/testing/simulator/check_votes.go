package simulator

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// voteRecord is what a producer has promised and acknowledged, in all its incarnations.
type voteRecord struct {
	promise uint64
	ack     chain.Position

	// The other fields belong to the current incarnation.
	isVoter     bool
	lastPromise uint64
	lastAck     chain.Position
	// required is the least tip that a voter must hold: its acks, as far as they can have committed anything.
	required chain.Position
}

func (n *node) beginVoteRecord() {
	v := &n.votes
	*v = voteRecord{promise: v.promise, ack: v.ack, required: v.ack}
	if committed := n.cluster.history.committed; v.ack.Outranks(committed) {
		v.required = committed
	}
}

// checkVotes is I8: a vote is durable, comes from a voter that has caught up, and keeps every earlier promise.
func (c *cluster) checkVotes(n *node, status *wire.PeerStatus) {
	v := &n.votes
	if status.Voter && !v.isVoter {
		v.isVoter = true
		if accepted := n.getProducerStatus().State.Accepted; v.required.Outranks(accepted) {
			c.fail(CheckRecovery, "%s votes with the tip %s, but %s was committed with its help", n, accepted, v.required)
		}
	}
	// A producer that learns of its replacement withdraws its votes.
	if status.Promise != v.lastPromise && status.Promise != 0 {
		if durable := n.disk.decodeState().Promised; !status.Voter || durable < status.Promise {
			c.fail(CheckRecovery, "%s promised epoch %d with %d on its disk, voter %t", n, status.Promise, durable, status.Voter)
		}
	}
	if status.Ack != v.lastAck && !status.Ack.IsZero() {
		if !status.Voter || !c.history.entries[status.Ack.Hash].durableOn.contains(n) {
			c.fail(CheckRecovery, "%s acknowledged %s before its disk held it, or before it could vote", n, status.Ack)
		}
		// A promise that a lost disk forgot binds only if its candidate still counts it, which recovery finds out.
		if status.Ack.Epoch < v.lastPromise || status.Ack.Epoch < v.promise && n.disk.lostAt == 0 {
			c.fail(CheckFinality, "%s acknowledged %s after its promise of epoch %d", n, status.Ack, v.promise)
		}
	}
	v.lastPromise, v.lastAck = status.Promise, status.Ack
	v.promise, v.ack = max(v.promise, status.Promise), chain.MaxPosition(v.ack, status.Ack)
}
