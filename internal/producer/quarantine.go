package producer

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// While no quorum leader confirms a producer's keys, a retired key may have signed the entries that gateways relay. Unless a broker has
// signed them, those wait in the tree's quarantine. Every heartbeat that reaches the machine is authentic,
// because linkauth then requires its TLS signature.

func (m *Machine) observeRelayedHeartbeat(now monotime.Time, heartbeat *wire.Heartbeat) {
	m.receiveFinalityCertificates(heartbeat.FinalityCertificates)
	m.rotation.ObserveHeartbeat(now, heartbeat)
	m.releaseEntries(now, heartbeat.ListPositions()...)
}

// releaseEntries takes the entries at positions, which are authentic, and their ancestors from the quarantine, now or when they arrive.
func (m *Machine) releaseEntries(now monotime.Time, positions ...chain.Position) {
	if m.rotation.NeedsLog(now) {
		m.receiveEntries(now, m.tree.Release(positions...))
	}
}

// receiveEntries is receiveEntry for entries that leave the quarantine.
func (m *Machine) receiveEntries(now monotime.Time, entries []*chain.Entry) (connectedCount int) {
	for _, entry := range entries {
		connectedCount += m.receiveRelayedEntry(now, wire.Address{}, entry, m.relayedKeys.quarantineChanges)
	}
	if connectedCount > 0 {
		// Full storage may have refused the rest, whose next fetch is progress again.
		m.fetchers.quarantinedSequence = 0
	}
	return connectedCount
}

// reportQuarantineProgress delays a solo epoch while a fetch that has reached entry is still on its way to an authentic position.
// While the brokers confirm the producer's keys, only their deliveries delay it: a fetch that lasts past the deadline costs a repeated height.
func (m *Machine) reportQuarantineProgress(now monotime.Time, entry *chain.Entry) {
	isLogAvailable := now-m.log.GetKeyConfirmationTime() < m.genesis.Scale(linkauth.ConfirmationLease)
	if !isLogAvailable && m.tree.IsQuarantined(entry.Hash) && entry.Sequence > m.fetchers.quarantinedSequence {
		m.fetchers.quarantinedSequence = entry.Sequence
		m.rotation.HandleCheckProgress(now, entry.Block)
	}
}

// stepQuarantine releases what the peers have named too, and empties the quarantine of a producer that is in touch with the quorum.
func (m *Machine) stepQuarantine(now monotime.Time) {
	if m.releaseEntries(now, m.rotation.Finality.Final(), m.rotation.Finality.Committed()); !m.rotation.NeedsLog(now) {
		m.tree.ClearQuarantine()
		m.fetchers.quarantinedSequence = 0
	}
}
