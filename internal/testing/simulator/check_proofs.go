package simulator

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// proofArchiver records the certificates that one process has passed on for the producers' archives.
type proofArchiver struct {
	follower *follower
	archived map[uint64]chain.BlockCertificates
	// owed holds the preconfirmations that the process gave for blocks that it does not show as final.
	owed []promise
}

// Append implements replica.Archiver.
func (a *proofArchiver) Append(block *chain.Block) {
	n := a.follower.node
	if n.id.Role == wire.RoleProducer && block.Number() > n.sealer.appendedHeight {
		n.cluster.fail(CheckFinality, "%s shows block %d as final before its archive has it", n, block.Number())
	}
}

// PutCertificates implements replica.Archiver.
func (a *proofArchiver) PutCertificates(certificates chain.BlockCertificates) {
	n, c := a.follower.node, a.follower.node.cluster
	if attached := certificates.Attached; attached != nil && !c.history.isAncestor(attached.Prefix.Position, a.follower.machine.Replica().Tree().Final().Position()) {
		c.fail(CheckAnswer, "%s archived a certificate of %s, which is not in its final chain", n, attached.Prefix.Position)
	}
	for _, detached := range certificates.Detached {
		if !detached.IsConsistent() {
			c.fail(CheckAnswer, "%s archived a detached certificate of %s with other payments", n, detached.Certificate.Prefix.Position)
		}
	}
	a.archived[certificates.Block] = a.archived[certificates.Block].Merge(certificates)
}

// checkProofs requires that a node has archived a proof of each preconfirmation that it gave, once it shows that block as final.
func (c *cluster) checkProofs(f *follower) {
	f.proofs.owed = slices.DeleteFunc(f.proofs.owed, func(given promise) bool {
		isFinal := given.slot.Block <= f.getFinalHeight()
		if !isFinal || given.payment.finalSlot != given.slot {
			return isFinal
		}
		if f.node.isLight() && c.hasVoidMark(given.slot.Block) {
			// A detached certificate needs all payments of its block. This one still has its finality proof.
			return true
		}
		leaf := chain.FindPayment(c.history.blocks[given.slot.Block].Entries, given.slot).ComputeLeaf()
		if f.proofs.archived[given.slot.Block].Select(given.slot.Index, leaf).IsEmpty() {
			c.fail(CheckProof, "%s preconfirmed payment %s at %v, where it is final, and archived no certificate for it", f.node, given.payment, given.slot)
		}
		return isFinal
	})
}
