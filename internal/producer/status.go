package producer

import (
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/producer/logclient"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
)

// impairmentTimeout is the time without a quorum in reach, or the duration of one write,
// from which a producer counts toward no
// quorum. It scales with the interval.
const impairmentTimeout = 3 * time.Second

// Counters count what this producer has written or refused since its start.
type Counters struct {
	SealCount, EntryCount, PaymentCount, RefusalCount uint64
}

// Status is a snapshot of a producer, for metrics and checks.
type Status struct {
	Counters
	Role rotation.Role
	// Leader is the index of the producer that leads or is about to, or wire.NoProducer.
	Leader                uint8
	IsVoter, IsLive       bool
	NeedsDiskConfirmation bool
	IsFit                 bool
	// Impairment says why no vote of this producer can reach a peer, or is empty.
	Impairment string
	// RefusalReason says why the producer refuses every payment in its turns, or is empty.
	RefusalReason          string
	State                  rotation.State
	Head, Committed, Final chain.Position
	// SealedHeight is the newest sealed block in the chain of Head, and SealAge the time since its seal.
	SealedHeight     uint64
	SealAge          time.Duration
	DiskLatency      time.Duration
	UnfinalizedBytes int
	// UnresolvedBatchCount is the number of abandoned batches whose payments still lack an outcome.
	UnresolvedBatchCount uint64
	IsLogHealthy         bool
	LogGateways          []logclient.GatewayStatus
	VerdictCounts        [gate.VerdictCount]uint64
}

// GetStatus returns the status after the last Step.
func (m *Machine) GetStatus(now monotime.Time) Status {
	leader, _ := m.rotation.GetLeader(now)
	head := m.rotation.Head()
	return Status{
		Counters: m.counters, Role: m.rotation.Role(), Leader: leader, IsVoter: m.rotation.IsVoter(), IsLive: m.rotation.IsLive(now),
		NeedsDiskConfirmation: m.rotation.Disk.NeedsDiskConfirmation(),
		State:                 m.rotation.State(), Head: head.Position(), Committed: m.rotation.Finality.Committed(), Final: m.tree.Final().Position(),
		SealedHeight: m.tree.GetLastSeal(head).Block, SealAge: m.rotation.SealTimer.GetSealAge(now),
		DiskLatency: m.storage.queue.GetLatency(now), UnfinalizedBytes: m.chain.TailBytes(),
		UnresolvedBatchCount: m.storage.abandonedCount - m.environment.GetResubmittedCount(),
		IsLogHealthy:         m.log.IsPreconfirming(now), LogGateways: m.log.ListActiveGateways(now), VerdictCounts: m.rotation.Gate.VerdictCounts(),
		Impairment: m.describeImpairment(now), IsFit: m.rotation.Ranker.GetFitness() == wire.FitnessFit,
		RefusalReason: m.describeRefusal(),
	}
}

// observePeers must be called in each step.
func (m *Machine) observePeers(now monotime.Time) {
	if m.rotation.Links.IsConnectedToQuorum(now) {
		m.quorumConnectedAt = now
	}
}

func (m *Machine) describeImpairment(now monotime.Time) string {
	switch timeout := m.genesis.Scale(impairmentTimeout); {
	case now-m.quorumConnectedAt > timeout:
		return "it reaches no majority of the producers"
	case m.storage.queue.IsWriting() && now-m.storage.queue.GetWriteStartTime() > timeout:
		return "its disk is full or does not respond"
	case m.isArchiveFull():
		return "it takes no entries until its archive has stored the final blocks"
	default:
		return ""
	}
}

func (m *Machine) describeRefusal() string {
	if m.isArchiveBehind() {
		return "it has yet to store the final blocks, so its disk may be full or too slow"
	}
	return m.getOverloadReason()
}

// GetWork returns what the producer's ledger has done since the start.
func (m *Machine) GetWork() execution.Work { return m.chain.GetWork() }
