package gateway

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// announcer holds what a gateway needs to prove the final key changes to the brokers and the producers.
type announcer struct {
	// dueAt is the time of the next announcement.
	dueAt monotime.Time
	// final is the seal for which upstream.keyDigest was computed.
	final *chain.Entry
	// attestations holds the newest one of each producer.
	attestations [chain.ProducerCount]wire.KeyAttestation
}

// ProposeConfigChange sends change to every producer, so that a leader which ignores it delays it by one turn at most.
func (m *Machine) ProposeConfigChange(change *chain.ConfigChange) {
	m.sendToRole(wire.RoleProducer, chain.ProducerCount, &wire.ConfigProposal{Change: *change})
}

// announceKeyChanges sends the final key changes when they are new, and once per interval. It is how a broker, which has no
// ledger, learns of them, and how a producer that has missed them can still verify what the gateways relay.
func (m *Machine) announceKeyChanges(now monotime.Time) {
	a, view := &m.announcer, m.replica.View()
	if m.id.Role != wire.RoleGateway || now < a.dueAt && view.Final == a.final {
		return
	}
	schedule := view.GetFinalSchedule(m.genesis).SelectKeyChanges()
	digest := schedule.ComputeKeyDigest(view.Final.Block)
	if a.final = view.Final; now < a.dueAt && digest == m.upstream.keyDigest {
		return
	}
	a.dueAt, m.upstream.keyDigest = now+m.genesis.Interval(), digest
	if len(schedule.Changes) == 0 {
		return
	}
	message := &wire.KeyChanges{Changes: schedule.Changes, Attestations: a.selectAttestations(schedule)}
	// The producers answer with their attestations.
	m.sendToRole(wire.RoleProducer, chain.ProducerCount, message)
	if len(message.Attestations) >= chain.FinalityQuorum {
		m.sendToRole(wire.RoleBroker, len(m.genesis.BrokerKeys), message)
	}
}

func (a *announcer) selectAttestations(schedule chain.Schedule) []wire.KeyAttestation {
	headHash := schedule.ComputeHeadHash()
	return slices.DeleteFunc(slices.Clone(a.attestations[:]), func(other wire.KeyAttestation) bool { return other.HeadHash != headHash })
}

func (a *announcer) handleAttestation(attestation *wire.KeyAttestation) {
	if attestation.Producer >= chain.ProducerCount {
		return
	}
	held := &a.attestations[attestation.Producer]
	if held.HeadHash != attestation.HeadHash {
		a.dueAt = 0
	}
	*held = *attestation
}

func (m *Machine) sendToRole(role wire.Role, nodeCount int, message wire.Message) {
	for index := range nodeCount {
		m.environment.Send(wire.Address{Node: wire.NodeID{Role: role, Index: uint16(index)}, Lane: wire.LaneClient}, message)
	}
}
