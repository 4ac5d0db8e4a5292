package broker

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// impairmentTimeout is the silence of the gateways, or the duration of one write, from which a broker counts toward
	// no majority. It scales with the interval.
	impairmentTimeout = 3 * time.Second
	// maxLagBlockCount is the same for the distance to another broker's tip.
	maxLagBlockCount = 3
)

// Counters count what this broker has done since its start.
type Counters struct {
	EntryCount, AckCount, RefusalCount, RepairedEntryCount uint64
}

// Status is a snapshot of a broker, for metrics and checks.
type Status struct {
	Counters
	IsRecovering bool
	// Impairment says why a broker that has recovered sends no acks, or is empty.
	Impairment string
	Tip        chain.Position
	// ProgressAge is the time since a new heartbeat arrived.
	ProgressAge   time.Duration
	DiskLatency   time.Duration
	RetainedBytes int
}

// GetStatus returns the status after the last Step.
func (m *Machine) GetStatus(now monotime.Time) Status {
	status := Status{
		Counters: m.counters, IsRecovering: m.isRecovering, Impairment: m.describeImpairment(now), Tip: m.getTip(), ProgressAge: now,
		DiskLatency: m.queue.GetLatency(now), RetainedBytes: m.tree.ByteCount(),
	}
	for index := range m.Genesis.Members().All() {
		status.ProgressAge = min(status.ProgressAge, now-m.authors[index].heartbeatAt)
	}
	return status
}

func (m *Machine) observeSender(now monotime.Time, sender wire.NodeID) {
	if sender.Role == wire.RoleGateway {
		m.gatewayHeardAt = now
	} else if int(sender.Index) < len(m.peersHeardAt) {
		m.peersHeardAt[sender.Index] = now
	}
}

func (m *Machine) hearsAllPeers(since monotime.Time) bool {
	for broker, heardAt := range m.peersHeardAt {
		if heardAt < since && broker != int(m.Index) {
			return false
		}
	}
	return true
}

// describeImpairment does not blame the broker for stopped producers or gateways: all other brokers then stand still too.
func (m *Machine) describeImpairment(now monotime.Time) string {
	tip, peerTip, timeout := m.getTip(), m.repair.greatestPeerTip, m.Genesis.Scale(impairmentTimeout)
	switch {
	case m.isRecovering:
		return ""
	case m.lacksKey:
		return "it lacks its signing key"
	case m.queue.IsWriting() && now-m.queue.GetWriteStartTime() > timeout:
		return "its disk is full or does not respond"
	case now-m.gatewayHeardAt > timeout && !m.hearsAllPeers(now-timeout):
		return "it hears no gateway"
	case !m.AreKeysConfirmed(now):
		return "neither a majority of the brokers nor two gateways confirm its keys"
	case peerTip.Outranks(tip) && peerTip.Block > tip.Block+maxLagBlockCount:
		return "it does not get the entries that the other brokers get"
	default:
		return ""
	}
}
