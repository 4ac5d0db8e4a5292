package simulator

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// FirstLightGatewaySeed plus a lower seed has the kind of run of that seed, in which all gateways but one are light.
const FirstLightGatewaySeed = 100_000_000_000

// isLight reports whether n is a light gateway. Such a node serves no reads but those of its seals.
func (n *node) isLight() bool {
	return n.cluster.hasLightGateways && n.id.Role == wire.RoleGateway && n.id.Index > 0
}

// downloadState returns what the gateway n reads from a producer's snapshot of the final block height.
func (n *node) downloadState(height uint64) (*ledger.Ledger, *chain.Entry) {
	state, final := n.cluster.buildLedger(height)
	if !n.isLight() {
		return state, final
	}
	var snapshot bytes.Buffer
	err := state.WriteSnapshot(&snapshot, final, state.Checkpoint())
	if err == nil {
		state, _, err = ledger.ReadSnapshotHeader(&snapshot, n.cluster.genesis)
	}
	return must(state, err), final
}

// expandExcerpts returns the message that a gateway's machine gets for a received one.
func (f *follower) expandExcerpts(message wire.Message) wire.Message {
	excerpts, isExcerpts := message.(*wire.Excerpts)
	if !isExcerpts {
		return message
	}
	expanded := excerpts.Expand()
	if expanded == nil || !f.node.isLight() {
		f.node.cluster.fail(CheckAnswer, "%s got excerpts that it cannot use", f.node)
	}
	return expanded
}

// getFullGateway returns the gateway that answers the reads of the light ones.
func (c *cluster) getFullGateway() *node { return c.getNode(wire.NodeID{Role: wire.RoleGateway}) }

// recordPromise assigns a preconfirmation of f to the node that answers the status and void reads of f's clients.
func (c *cluster) recordPromise(f *follower, given *promise) {
	if !f.node.isLight() {
		f.promises = append(f.promises, given)
		return
	}
	c.clients.lightPromises = append(c.clients.lightPromises, &lightPromise{promise: *given})
	if full := c.getFullGateway(); full.incarnation != nil && full.follower != nil {
		c.adoptLightPromises(full.follower)
	}
}

// lightPromise is a preconfirmation that a light gateway gave.
type lightPromise struct {
	promise
	// adopter is the last process of the full gateway that has applied the batch, or nil.
	adopter *follower
}

// adoptLightPromises adds those of lightPromises whose batch f has applied to f.promises, if f is the full gateway.
// A node that never had the batch reports the void only with its notice, which findUnreportedVoid requires.
func (c *cluster) adoptLightPromises(f *follower) {
	if len(c.clients.lightPromises) == 0 || f.node != c.getFullGateway() {
		return
	}
	replica := f.machine.Replica()
	c.clients.lightPromises = slices.DeleteFunc(c.clients.lightPromises, func(given *lightPromise) bool {
		isApplied := func(batch *entryRecord) bool {
			content := chain.FindPayment([]*chain.Entry{batch.Entry}, given.slot)
			isBatch := func(entry *chain.Entry) bool { return entry.Hash == batch.Hash }
			return batch.isCertified && content != nil && content.Hash == given.payment.Hash &&
				(replica.Contains(batch.Position()) || slices.ContainsFunc(replica.View().Reverted, isBatch))
		}
		if given.adopter != f && slices.ContainsFunc(given.payment.batches, isApplied) {
			given.adopter, f.promises = f, append(f.promises, new(given.promise))
		}
		return given.slot.Block <= replica.View().Final.Block
	})
}

// tryHandOff repeats a call of a light gateway on the full one, and reports whether that is running. The record keeps
// only the second call, so the checks fail if the first has had any effect.
func (c *cluster) tryHandOff(made *call) bool {
	replica := c.getFullGateway()
	if replica.incarnation == nil || replica.follower == nil {
		return false
	}
	if errors.Is(made.err, chainview.ErrOutcomeUnknown) {
		// The payment may be preconfirmed already.
		c.checkLogIsFresh(made.node.follower)
	}
	c.clients.handOffCount++
	made.payment.calls = slices.DeleteFunc(made.payment.calls, func(other *call) bool { return other == made })
	c.submit(replica, made.goal, made.timeout, made.payment)
	return true
}

// hasVoidMark reports whether the final block with that number has a void mark.
func (c *cluster) hasVoidMark(number uint64) bool {
	_, isMarked := chain.GetVoidMark(c.history.blocks[number].SealEntry().Seal().Header)
	return isMarked
}
