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
	for index := range f.proofs.owed {
		given := &f.proofs.owed[index]
		attached := f.machine.Replica().GetCertificates(given.slot.Block).Attached
		if attached != nil && attached.Prefix.Position.Count > given.slot.Index {
			given.certificate = attached
		}
	}
	f.proofs.owed = slices.DeleteFunc(f.proofs.owed, func(given promise) bool {
		isFinal := given.slot.Block <= f.getFinalHeight()
		if !isFinal || given.payment.finalSlot != given.slot {
			return isFinal
		}
		if f.node.isLight() && c.isCertificateVoided(given.certificate) {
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

// isCertificateVoided reports whether the final block of certificate, which may be nil, has a void mark and leaves out
// an entry that certificate names. Only its detached form then proves a payment.
func (c *cluster) isCertificateVoided(certificate *chain.Certificate) bool {
	if certificate == nil || !c.hasVoidMark(certificate.Prefix.Position.Block) {
		return false
	}
	seal := c.history.blocks[certificate.Prefix.Position.Block].SealEntry().Position()
	positions := []chain.Position{certificate.Prefix.Position}
	for _, ack := range certificate.Acks {
		positions = append(positions, ack.Prefix.Position)
	}
	return slices.ContainsFunc(positions, func(position chain.Position) bool {
		if position.Sequence > seal.Sequence {
			return !c.history.isAncestor(seal, position)
		}
		return !c.history.isAncestor(position, seal)
	})
}
