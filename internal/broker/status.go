package broker

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// impairmentTimeout is the silence of all other nodes, or the duration of one write, from which a broker counts toward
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
	for index := range m.authors {
		status.ProgressAge = min(status.ProgressAge, now-m.authors[index].heartbeatAt)
	}
	return status
}

// describeImpairment does not blame the broker for stopped producers or gateways: the other brokers then stand still too.
func (m *Machine) describeImpairment(now monotime.Time) string {
	tip, peerTip, timeout := m.getTip(), m.repair.greatestPeerTip, m.Genesis.Scale(impairmentTimeout)
	switch {
	case m.isRecovering:
		return ""
	case m.lacksKey:
		return "it lacks its signing key"
	case m.queue.IsWriting() && now-m.queue.GetWriteStartTime() > timeout:
		return "its disk is full or does not respond"
	case now-m.heardAt > timeout && len(m.Genesis.BrokerKeys) > 1:
		return "it hears no gateway and no other broker"
	case peerTip.Outranks(tip) && peerTip.Block > tip.Block+maxLagBlockCount:
		return "it does not get the entries that the other brokers get"
	default:
		return ""
	}
}
