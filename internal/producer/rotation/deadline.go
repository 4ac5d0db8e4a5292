package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation/tracker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ExportProof returns the watchdog's newest proof on the clocks of the other nodes, for a heartbeat. That may reach a
// peer which cannot get the seal, so it carries no proof until the gateways can serve the block.
func (m *Machine) ExportProof(now monotime.Time, listBrokerClocks func(monotime.Time) []uint64) wire.SealProof {
	if m.HasUnshownSeal(now, m.head.LastSeal().Block) {
		return wire.SealProof{}
	}
	proof := m.SealTimer.GetProof()
	exported := wire.SealProof{Height: proof.Height, BrokerClocks: listBrokerClocks(proof.At)}
	for _, p := range m.peers.List() {
		exported.ProducerClocks[p.Index] = p.TranslateProof(proof)
	}
	return exported
}

// isUp reports whether promise 1 binds the producer: it has a chain, that chain has begun, and it is not stopping.
func (m *Machine) isUp() bool {
	return m.hasChain() && !m.startup.IsNewChain() && !m.Ranker.IsResigned()
}

// hasChain reports whether the producer may seal alone. A disk that was known to be lost at the start first needs a
// chain from somebody. Learning of a loss later changes nothing, or it would restart the watchdog while it runs.
func (m *Machine) hasChain() bool {
	isLost := m.hadRecoveryFlag && m.acceptor.Current().NeedsRecovery
	return !isLost || m.head.Tip().Sequence > 0
}

// mustSealNewHeight reports whether this follower seals past the greatest height, because all recent seals have
// repeated a height. Two solo seals win by parent rule 2, and void the batches that they lack. So it creates such a
// chain only if that lacks none.
func (m *Machine) mustSealNewHeight(now monotime.Time) bool {
	height, isExpired := m.SealTimer.FindExpiredHeight(now)
	if m.Role() != RoleFollower || !isExpired || !m.ledger.IsPrepared(m.head.Tip()) {
		return false
	}
	if leader := m.election.FindLiveLeader(now); leader != nil && leader.Status.HearsReceiver {
		// That leader knows the height and its age.
		return false
	}
	needsOneSeal := m.head.LastSeal().Block == height
	if m.finality.IsBehind() {
		// This chain is abandoned, so it voids nothing, and is not worth repeating heights on.
		return needsOneSeal
	}
	soloSealCount := m.head.LastSeal().Block - min(m.head.LastSeal().Block, m.tree.GetLastSeal(m.tree.Best()).Block)
	return soloSealCount >= 2 || (soloSealCount == 0 && needsOneSeal) || m.holdsAllCommitted(now)
}

// holdsAllCommitted reports whether the head contains every committed entry. Each is on a disk of any quorum of voters,
// and no more are added while no peer knows a leader. With all producers in touch, none needs to be a voter.
func (m *Machine) holdsAllCommitted(now monotime.Time) bool {
	best := m.tree.Best().Position()
	hearsAll := m.peers.HasAll(func(p *tracker.Peer) bool { return m.peers.IsReachable(now, p) && p.HasAnswered() })
	hearsQuorum := m.IsVoter() && m.peers.HasResponsiveQuorum(now)
	mayKnowMore := func(p *tracker.Peer) bool {
		return m.peers.IsReachable(now, p) && (p.Status.Leader != wire.NoProducer || p.Status.Accepted.Outranks(best))
	}
	return (hearsAll || hearsQuorum) && m.tree.Contains(m.head.Tip(), best) && !m.peers.HasAny(mayKnowMore)
}

// postponeDeadlineForCatchUp gives a follower that has missed whole blocks in a pause as long as after a start to
// receive and execute them. A seal on a prefix of them would mark their preconfirmations void.
func (m *Machine) postponeDeadlineForCatchUp(now monotime.Time) {
	if !m.wasPauseLong || m.Role() != RoleFollower || !m.SealTimer.IsExpired(now) {
		return
	}
	if m.isCopying(now) || m.catchUp.IsCopyingLog(now) || !m.ledger.IsPrepared(m.head.Tip()) {
		m.SealTimer.PostponeDeadline(now + m.timeouts.StatusPeriod)
	}
}

// sealAtDeadline returns the action of a producer whose watchdog has expired. Each path ends in a seal in this step.
func (m *Machine) sealAtDeadline(now monotime.Time) Action {
	const reason = "the seal deadline passed"
	switch {
	case m.Role() == RoleLeader && m.head.HasUncommittedSeal(m.acceptor.Promised()), m.isLeaseExpired(now):
		return m.openSolo(now, reason)
	case m.Role() != RoleFollower:
		m.Gate.CountDeadlineSeal()
		return Action{Kind: ActionSeal, IsForced: true}
	}
	m.followHead(now, false)
	if !m.ledger.IsPrepared(m.head.Tip()) {
		// One seal on a prefix of the chain wins by no parent rule, so it voids nothing that this producer holds.
		return m.sealAsFollower(m.ledger.GetAppliedSeal(), 0, reason)
	}
	_, source := m.election.FindQuorumSource(now)
	if source != nil || m.isCopying(now) || m.catchUp.IsAwaitingLog(now) {
		return m.sealAsFollower(m.head.Tip(), 0, reason)
	}
	return m.openSolo(now, reason)
}

func (m *Machine) sealAsFollower(parent *chain.Entry, minHeight uint64, reason string) Action {
	m.Gate.CountDeadlineSeal()
	m.logger.Warn("sealing as a follower",
		"reason", reason, "parent", parent.Position(), "head", m.head.Tip().Position())
	return Action{Kind: ActionFollowerSeal, Parent: parent, Epoch: parent.Epoch, IsSolo: true, MinHeight: minHeight}
}
