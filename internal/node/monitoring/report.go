package monitoring

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/producer/gate"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Report is the state of one node. Times are in seconds, and ages count up to the report.
// A part is nil until its event loop runs. A producer has the parts Producer and Gateway.
type Report struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	// MinProtocolVersion and MaxProtocolVersion bound the versions that the node supports.
	MinProtocolVersion chain.ProtocolVersion `json:"minProtocolVersion"`
	MaxProtocolVersion chain.ProtocolVersion `json:"maxProtocolVersion"`
	LinkVersions       LinkVersions          `json:"linkVersions"`
	// NotReadyReason is empty if /readyz succeeds.
	NotReadyReason string             `json:"notReadyReason,omitempty"`
	LoopAges       map[string]float64 `json:"loopAges"`
	// TimerLag is starvation.Detector.GetLag of a gateway.
	TimerLag float64 `json:"timerLag,omitempty"`
	// ConnectedNodes names the nodes whose links to this one all show recent progress. It is nil until the node has a mesh.
	ConnectedNodes []string        `json:"connectedNodes"`
	Producer       *ProducerReport `json:"producer,omitempty"`
	Broker         *BrokerReport   `json:"broker,omitempty"`
	Gateway        *GatewayReport  `json:"gateway,omitempty"`
}

// ProducerReport describes the state machine that seals.
type ProducerReport struct {
	Role                  string            `json:"role"`
	IsVoter               bool              `json:"isVoter"`
	Impairment            string            `json:"impairment,omitempty"`
	RefusalReason         string            `json:"refusalReason,omitempty"`
	NeedsRecovery         bool              `json:"needsRecovery"`
	NeedsDiskConfirmation bool              `json:"needsDiskConfirmation"`
	IsLogHealthy          bool              `json:"isLogHealthy"`
	Generation            uint64            `json:"generation,omitempty"`
	Epoch                 uint64            `json:"epoch"`
	SealAge               float64           `json:"sealAge"`
	DiskLatency           float64           `json:"diskLatency"`
	ArchiveLag            uint64            `json:"archiveLag"`
	MissingBlockCount     uint64            `json:"missingBlockCount"`
	LogGateways           []LogGateway      `json:"logGateways,omitempty"`
	VerdictCounts         map[string]uint64 `json:"verdictCounts"`
	UnresolvedCount       uint64            `json:"unresolvedBatchCount"`

	status *producer.Status
}

// LogGateway is a producer's breaker for a gateway that carries its appends.
type LogGateway struct {
	Name        string  `json:"name"`
	IsClosed    bool    `json:"isClosed"`
	ProgressAge float64 `json:"progressAge"`
}

// BrokerReport describes a broker.
type BrokerReport struct {
	IsRecovering bool    `json:"isRecovering"`
	Impairment   string  `json:"impairment,omitempty"`
	TipHeight    uint64  `json:"tipHeight"`
	ProgressAge  float64 `json:"progressAge"`
	DiskLatency  float64 `json:"diskLatency"`
}

// GatewayReport describes the state machine behind the public API.
type GatewayReport struct {
	BlockReport
	// RequiredProtocolVersion is the newest that the chain has activated or recorded for a later block. Other releases
	// read it before they replace this node.
	RequiredProtocolVersion chain.ProtocolVersion `json:"requiredProtocolVersion"`
	// ProtocolVersion is that of the newest final block.
	ProtocolVersion    chain.ProtocolVersion `json:"protocolVersion"`
	IsFinalFresh       bool                  `json:"isFinalFresh"`
	IsProvisionalFresh bool                  `json:"isProvisionalFresh"`
	IsPreconfirming    bool                  `json:"isPreconfirming"`
	Source             string                `json:"source"`
	Leader             string                `json:"leader,omitempty"`
	LeaderProgressAge  float64               `json:"leaderProgressAge"`
	BrokerProgressAges []float64             `json:"brokerProgressAges,omitempty"`
	// OutageReason is set if the node serves less than its view would allow. It says what else is missing.
	OutageReason string `json:"outageReason,omitempty"`
	// IsLight is set on a light gateway, which answers no lookups.
	IsLight bool `json:"isLight,omitempty"`
	// FreshnessBound is the age of progress at which a breaker opens.
	FreshnessBound float64 `json:"freshnessBound,omitempty"`
	// Latencies holds one element for each recent second, newest first.
	Latencies []LatencyCounts `json:"latencies,omitempty"`
	// LatencyMaxima holds the greatest latency of each of those seconds.
	LatencyMaxima []float64 `json:"latencyMaxima,omitempty"`

	status *gateway.Status
}

// BlockReport describes the blocks in a node's view.
type BlockReport struct {
	SealedHeight uint64  `json:"sealedHeight"`
	FinalHeight  uint64  `json:"finalHeight"`
	SealedAge    float64 `json:"sealedAge"`
	FinalAge     float64 `json:"finalAge"`
	// WorstGap is the longest gap that ended in the last HistorySeconds.
	WorstGap  float64    `json:"worstGap"`
	Sightings []Sighting `json:"sightings,omitempty"`
	Voids     []Void     `json:"voids,omitempty"`
	VoidCount uint64     `json:"voidCount"`
}

// Sighting is the time since a node first saw a sealed height, with the number of payments in that block.
type Sighting struct {
	Height       uint64  `json:"height"`
	PaymentCount uint32  `json:"paymentCount"`
	Age          float64 `json:"age"`
}

// BuildReport returns the current state. Its ages keep growing while an event loop is stalled.
func (m *Monitor) BuildReport() *Report {
	report := &Report{
		Name: m.options.Node.String(), Version: m.options.Version, LoopAges: map[string]float64{},
		MinProtocolVersion: chain.MinProtocolVersion, MaxProtocolVersion: chain.MaxProtocolVersion,
		LinkVersions: GetLinkVersions(), TimerLag: m.Starvation.GetLag().Seconds(),
	}
	if err := m.options.CheckReady(); err != nil {
		report.NotReadyReason = err.Error()
	}
	for loop, age := range m.getLoopAges() {
		report.LoopAges[loop] = age.Seconds()
	}
	if links := m.links.Load(); links != nil {
		report.ConnectedNodes = []string{}
		for _, node := range (*links).ListConnectedNodes() {
			report.ConnectedNodes = append(report.ConnectedNodes, node.String())
		}
		slices.Sort(report.ConnectedNodes)
	}
	if status := m.Producer.Load(); status != nil {
		report.Producer = m.buildProducerReport(status, m.Producer.getAge())
	}
	if status := m.Broker.Load(); status != nil {
		report.Broker = &BrokerReport{
			IsRecovering: status.IsRecovering, Impairment: status.Impairment, TipHeight: status.Tip.Block,
			ProgressAge: m.convertAge(status.ProgressAge + m.Broker.getAge()), DiskLatency: status.DiskLatency.Seconds(),
		}
	}
	if status, source := m.Gateway.Load(), m.chain.Load(); status != nil && source != nil {
		report.Gateway = m.buildGatewayReport(status, m.Gateway.getAge(), *source)
	}
	return report
}

// convertAge returns age in seconds. Progress that never happened has the age of the process.
func (m *Monitor) convertAge(age time.Duration) float64 {
	return min(age, time.Since(m.startedAt)).Seconds()
}

func (m *Monitor) buildProducerReport(status *producer.Status, snapshotAge time.Duration) *ProducerReport {
	report := &ProducerReport{
		NeedsDiskConfirmation: status.NeedsDiskConfirmation,
		Role:                  status.Role.String(), IsVoter: status.IsVoter, Impairment: status.Impairment, NeedsRecovery: status.State.NeedsRecovery, IsLogHealthy: status.IsLogHealthy,
		Generation: chain.GetGeneration(status.State.Promised), Epoch: chain.GetEpochInGeneration(status.State.Promised),
		SealAge: m.convertAge(status.SealAge + snapshotAge), DiskLatency: status.DiskLatency.Seconds(),
		VerdictCounts: map[string]uint64{}, UnresolvedCount: status.UnresolvedBatchCount, status: status,
		RefusalReason: status.RefusalReason,
	}
	if archive := m.archive.Load(); archive != nil {
		report.ArchiveLag = status.Final.Block - min(status.Final.Block, (*archive).DurableHeight())
		report.MissingBlockCount = (*archive).CountMissingBlocks()
	}
	for _, active := range status.LogGateways {
		report.LogGateways = append(report.LogGateways, LogGateway{active.Node.String(), active.IsClosed, m.convertAge(active.ProgressAge + snapshotAge)})
	}
	for verdict, count := range status.VerdictCounts {
		report.VerdictCounts[gate.Verdict(verdict).String()] = count
	}
	return report
}

func (m *Monitor) buildGatewayReport(status *gateway.Status, snapshotAge time.Duration, source Chain) *GatewayReport {
	latencies, latencyMaxima := m.latencies.getRecentSeconds()
	freshness := source.GetFreshness()
	report := &GatewayReport{
		BlockReport:  m.blocks.buildReport(time.Now()),
		IsFinalFresh: freshness.Final, IsProvisionalFresh: freshness.Provisional, IsPreconfirming: freshness.Preconfirming,
		LeaderProgressAge: m.convertAge(status.LeaderProgressAge + snapshotAge), Latencies: latencies, LatencyMaxima: latencyMaxima, status: status,
		IsLight: status.IsLight,
	}
	if describer, isDescriber := source.(OutageDescriber); isDescriber {
		report.OutageReason = describer.DescribeOutage()
	}
	if view, _ := source.GetView(); view != nil {
		final, newest := view.GetFinalSchedule(m.options.Genesis), view.GetSchedule(m.options.Genesis)
		report.ProtocolVersion = final.GetProtocolVersion(view.Final.Block)
		report.FreshnessBound = final.GetFreshnessBound(view.Final.Block + 1).Seconds()
		// A cancellation that is not final may be abandoned.
		report.RequiredProtocolVersion = max(
			final.GetProtocolVersion(chain.NewestBlock), newest.GetProtocolVersion(chain.NewestBlock))
	}
	report.Voids, report.VoidCount = m.voids.getVoids()
	if status.Source != (wire.NodeID{}) {
		report.Source = status.Source.String()
	}
	if status.Leader != wire.NoProducer {
		report.Leader = wire.Producer(status.Leader).String()
	}
	for _, age := range status.BrokerProgressAges {
		report.BrokerProgressAges = append(report.BrokerProgressAges, m.convertAge(age+snapshotAge))
	}
	return report
}
