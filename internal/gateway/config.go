package gateway

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// announcer holds what a gateway needs to prove the final key changes to the brokers and the producers.
type announcer struct {
	// dueAt is the time of the next announcement.
	dueAt monotime.Time
	// final is the seal for which upstream.keyDigest was computed.
	final *chain.Entry
	// attestations holds the newest one of each producer.
	attestations [membership.IndexLimit]wire.KeyAttestation
}

// ProposeConfigChange sends change to every producer, so that a leader which ignores it delays it by one turn at most.
func (m *Machine) ProposeConfigChange(change *chain.ConfigChange) {
	m.sendToProducers(&wire.ConfigProposal{Change: *change})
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
	m.sendToProducers(message)
	if len(message.Attestations) >= m.genesis.Members().QuorumSize() {
		for index := range uint8(len(m.genesis.BrokerKeys)) {
			m.environment.Send(getClientAddress(wire.Broker(index)), message)
		}
	}
}

func (a *announcer) selectAttestations(schedule chain.Schedule) (selected []wire.KeyAttestation) {
	headHash := schedule.ComputeHeadHash()
	for producer := range schedule.Genesis.Members().All() {
		if a.attestations[producer].HeadHash == headHash {
			selected = append(selected, a.attestations[producer])
		}
	}
	return selected
}

func (a *announcer) handleAttestation(attestation *wire.KeyAttestation) {
	if int(attestation.Producer) >= len(a.attestations) {
		return
	}
	held := &a.attestations[attestation.Producer]
	if held.HeadHash != attestation.HeadHash {
		a.dueAt = 0
	}
	*held = *attestation
}

func (m *Machine) sendToProducers(message wire.Message) {
	for index := range m.genesis.Members().All() {
		m.environment.Send(getClientAddress(wire.Producer(index)), message)
	}
}
