package rotation

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// GetDeadline returns when the watchdog expires.
func (m *Machine) GetDeadline() monotime.Time { return m.watchdog.GetDeadline() }

// ExportProof returns the watchdog's newest proof on the clocks of the other nodes, for a heartbeat. That may reach a peer
// which cannot get the seal, so it carries no proof until the gateways can serve the block.
func (m *Machine) ExportProof(now monotime.Time, listBrokerClocks func(provenAt monotime.Time) []uint64) wire.SealProof {
	if m.HasUnshownSeal(now, m.lastSeal.Block) {
		return wire.SealProof{}
	}
	proof := m.watchdog.GetProof()
	exported := wire.SealProof{Height: proof.Height, BrokerClocks: listBrokerClocks(proof.At)}
	for index := range m.peers {
		exported.ProducerClocks[m.peers[index].index] = m.peers[index].translateProof(proof)
	}
	return exported
}

// translateProof returns the time of proof on the peer's clock, or 0. It keeps the result, which outlasts the samples.
func (p *peer) translateProof(proof watchdog.Proof) uint64 {
	if p.provenAt != proof.At {
		p.provenAt, p.provenClock = proof.At, p.clocks.FindEarlierReading(proof.At)
	}
	return uint64(p.provenClock)
}

// HandlePublished records that the owner has published its seal of that height to its clients.
func (m *Machine) HandlePublished(now monotime.Time, height uint64) {
	m.watchdog.RecordPublication(now, height)
}

// recordProof passes a proof to the watchdog, unless its seal is behind the head and so no progress to a client.
func (m *Machine) recordProof(now monotime.Time, proof watchdog.Proof) {
	if proof.Height >= m.lastSeal.Block {
		m.watchdog.RecordProof(now, proof)
	}
}

// isUp reports whether promise 1 binds the producer: it has a chain, that chain has begun, and it is not stopping.
func (m *Machine) isUp() bool { return m.hasChain() && !m.recovery.isNewChain && !m.isResigned }

// mustSealNewHeight reports whether this follower seals past the greatest height, because all recent seals have repeated a height.
// Two solo seals win by parent rule 2, and void the batches that they lack. So it creates such a chain only if that lacks none.
func (m *Machine) mustSealNewHeight(now monotime.Time) bool {
	height, age := m.pacer.GetGreatestHeight(now)
	if m.role != RoleFollower || !m.pacer.IsNewHeightOverdue(now) || !m.watchdog.IsHeightExpired(now, height, now-age) || !m.ledger.IsPrepared(m.head) {
		return false
	}
	if leader := m.findLiveLeader(now); leader != nil && leader.status.HearsReceiver {
		// That leader knows the height and its age.
		return false
	}
	if m.IsBehind() {
		// This chain is abandoned, so it voids nothing, and is not worth repeating heights on.
		return m.lastSeal.Block == height
	}
	soloSealCount := m.lastSeal.Block - min(m.lastSeal.Block, m.tree.GetLastSeal(m.tree.Best()).Block)
	return soloSealCount >= 2 || soloSealCount == 0 && m.lastSeal.Block == height || m.holdsAllCommitted(now)
}

// holdsAllCommitted reports whether the head contains every committed entry. Each is on the disk of one of any two voters,
// and no more are added while no peer knows a leader. With all three producers in touch, none needs to be a voter.
func (m *Machine) holdsAllCommitted(now monotime.Time) bool {
	best := m.tree.Best().Position()
	hearsBothPeers := m.findPeer(func(p *peer) bool { return !m.isReachable(now, p) || !p.hasAnswered() }) == nil
	return (hearsBothPeers || m.recovery.isVoter && m.hasResponsiveVoter(now)) && m.tree.Contains(m.head, best) && m.findPeer(func(p *peer) bool {
		return m.isReachable(now, p) && (p.status.Leader != wire.NoProducer || p.status.Accepted.Outranks(best))
	}) == nil
}

// sealAtDeadline returns the action of a producer whose watchdog has expired. Each path ends in a seal within this step.
func (m *Machine) sealAtDeadline(now monotime.Time) Action {
	const reason = "the seal deadline passed"
	switch {
	case m.role == RoleLeader && m.hasUncommittedSeal(), m.isLeaseExpired(now):
		return m.openSolo(now, reason)
	case m.role != RoleFollower:
		m.verdictCounts[gate.ProceedDeadline]++
		return Action{Kind: ActionSeal}
	}
	m.followHead(now, false)
	parent := m.head
	switch {
	case !m.ledger.IsPrepared(parent):
		// One seal on a prefix of the chain wins by no parent rule, so it voids nothing that this producer holds.
		parent = m.ledger.GetAppliedSeal()
	case !m.isCopying(now) && !m.isCopyingLog(now) && m.findLiveLeader(now) == nil && m.findRelay(now) == nil:
		return m.openSolo(now, reason)
	}
	return m.sealAsFollower(parent, 0, reason)
}

func (m *Machine) sealAsFollower(parent *chain.Entry, minHeight uint64, reason string) Action {
	m.verdictCounts[gate.ProceedDeadline]++
	m.logger.Warn("sealing as a follower", "reason", reason, "parent", parent.Position(), "head", m.head.Position())
	return Action{Kind: ActionFollowerSeal, Parent: parent, Epoch: parent.Epoch, IsSolo: true, MinHeight: minHeight}
}
