package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// sampleWriter sends the samples of one scrape. Its labels are alternating names and values.
type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) writeSample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("zanzibar_"+name, help, nil, constantLabels), kind, value)
}

func (w sampleWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeSample(prometheus.GaugeValue, name, help, value, labels)
}

func (w sampleWriter) writeCounter(name, help string, value uint64, labels ...string) {
	w.writeSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (w sampleWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	if isSet {
		w.writeGauge(name, help, 1, labels...)
	} else {
		w.writeGauge(name, help, 0, labels...)
	}
}

// Describe implements prometheus.Collector. It describes nothing, because the metrics depend on which event loops run.
func (m *Monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(metrics chan<- prometheus.Metric) {
	w, report, genesis := sampleWriter(metrics), m.BuildReport(), m.options.Genesis
	w.writeGauge("node_info", "The node's name, role and version.", 1, "name", report.Name, "role", m.options.Node.Role.String(), "version", report.Version)
	w.writeFlag("ready", "1 while /readyz succeeds.", report.NotReadyReason == "")
	w.writeGauge("block_interval_seconds", "The block interval of the genesis.", genesis.Interval().Seconds())
	w.writeGauge("producer_quorum", "The number of producers that a commit needs.",
		float64(genesis.Members().QuorumSize()))
	w.writeGauge("broker_quorum", "The number of brokers that a preconfirmation needs.", float64(genesis.BrokerQuorum()))
	for loop, age := range report.LoopAges {
		w.writeGauge("event_loop_age_seconds", "Time since an event loop published its status.", age, "loop", loop)
	}
	if report.Producer != nil {
		w.writeProducer(report.Producer)
	}
	if report.Broker != nil {
		status := m.Broker.Load()
		w.writeFlag("broker_recovering", "1 while the broker sends no acks: it catches up, lacks its key, is cut off or cannot write.", report.Broker.IsRecovering || report.Broker.Impairment != "")
		w.writeGauge("broker_tip_height", "The block of the broker's newest entry.", float64(report.Broker.TipHeight))
		w.writeGauge("broker_progress_age_seconds", "Time since a new heartbeat of a producer arrived.", report.Broker.ProgressAge)
		w.writeGauge("broker_retained_bytes", "Size of the broker's window of entries.", float64(status.RetainedBytes))
		w.writeCounter("broker_entries_total", "Entries stored.", status.EntryCount)
		w.writeCounter("broker_acks_total", "Acks signed.", status.AckCount)
		w.writeCounter("broker_refused_entries_total", "Entries refused for their size.", status.RefusalCount)
		w.writeCounter("broker_repaired_entries_total", "Entries fetched to fill a gap.", status.RepairedEntryCount)
		w.writeDiskLatency(report.Broker.DiskLatency)
	}
	if report.Gateway != nil {
		w.writeGateway(report.Gateway)
		w <- m.blocks.gaps
		w <- m.latencies.buildMetric()
	}
}

func (w sampleWriter) writeDiskLatency(seconds float64) {
	w.writeGauge("disk_write_latency_seconds", "Recent time of a durable write to the entry store, including one in progress.", seconds)
}

func (w sampleWriter) writeProducer(report *ProducerReport) {
	status := report.status
	for _, role := range []rotation.Role{rotation.RoleFollower, rotation.RoleLeader, rotation.RoleSolo} {
		w.writeFlag("producer_role", "1 for the producer's current role.", status.Role == role, "role", role.String())
	}
	w.writeFlag("producer_voter", "1 while the producer can vote: it has finished recovery, reaches a majority and can write.", report.IsVoter && report.Impairment == "")
	w.writeFlag("producer_needs_recovery", "1 while the disk has the recovery flag.", report.NeedsRecovery)
	w.writeFlag("producer_needs_disk_confirmation", "1 while the producer waits for a peer's answer that zanzibar confirm-disk can replace.", report.NeedsDiskConfirmation)
	w.writeGauge("producer_epoch", "The promised epoch, within its generation. Each handover and takeover raises it.", float64(report.Epoch))
	w.writeGauge("producer_seal_age_seconds", "Time since the newest seal in the chain that the producer writes or follows.", report.SealAge)
	w.writeGauge("producer_unfinalized_bytes", "Size of the entries after the final block.", float64(status.UnfinalizedBytes))
	w.writeGauge("producer_unresolved_batches", "Abandoned batches with a payment that is neither final nor rejected.", float64(report.UnresolvedCount))
	w.writeGauge("producer_archive_lag_blocks", "Final blocks that are not yet durable in the archive.", float64(report.ArchiveLag))
	w.writeGauge("producer_missing_blocks", "Blocks whose data, proofs or pruned index the producer has yet to copy from its peers.", float64(report.MissingBlockCount))
	w.writeFlag("producer_log_healthy", "1 while the producer's breakers for the log are closed.", report.IsLogHealthy)
	for _, active := range report.LogGateways {
		w.writeFlag("producer_log_gateway_closed", "1 while the breaker of a gateway in use is closed.", active.IsClosed, "gateway", active.Name)
		w.writeGauge("producer_log_gateway_progress_age_seconds", "Age of the newest broker quorum proven through a gateway in use.",
			active.ProgressAge, "gateway", active.Name)
	}
	for verdict, count := range report.VerdictCounts {
		w.writeCounter("producer_gate_verdicts_total", "Verdicts of the pre-seal gate. All but yield mean proceed.", count, "reason", verdict)
	}
	w.writeCounter("producer_seals_total", "Blocks that this producer sealed.", status.SealCount)
	w.writeCounter("producer_entries_total", "Entries that this producer wrote.", status.EntryCount)
	w.writeCounter("producer_payments_total", "Payments that this producer sequenced.", status.PaymentCount)
	w.writeCounter("producer_refused_payments_total", "Payments that this producer refused.", status.RefusalCount)
	w.writeDiskLatency(report.DiskLatency)
}

func (w sampleWriter) writeGateway(report *GatewayReport) {
	status := report.status
	for grade, height := range map[string]uint64{"sealed": report.SealedHeight, "final": report.FinalHeight, "known_final": status.KnownFinalHeight} {
		w.writeGauge("height", "The newest block of each grade.", float64(height), "grade", grade)
	}
	for grade, age := range map[string]float64{"sealed": report.SealedAge, "final": report.FinalAge} {
		w.writeGauge("height_age_seconds", "Time since the height of each grade rose.", age, "grade", grade)
	}
	w.writeGauge("block_gap_worst_seconds", "The longest block gap of the last minute, including the open one.", max(report.WorstGap, report.SealedAge))
	w.writeCounter("void_marks_total", "Void marks seen in sealed blocks.", report.VoidCount)
	for view, isFresh := range map[string]bool{
		"final": report.IsFinalFresh, "provisional": report.IsProvisionalFresh, "preconfirming": report.IsPreconfirming,
	} {
		w.writeFlag("view_fresh", "1 while the proof of freshness for each kind of answer is valid.", isFresh, "view", view)
	}
	w.writeGauge("leader_progress_age_seconds", "Age of the newest probe that a leader answered and that the view has caught up with.", report.LeaderProgressAge)
	for index, age := range report.BrokerProgressAges {
		w.writeGauge("gateway_broker_progress_age_seconds", "Age of the newest proof of progress from a broker.", age, "broker", wire.Broker(uint8(index)).String())
	}
	for _, route := range status.Routes {
		w.writeCounter("route_payments_total", "Payments sent under heavy load, by the node that checks their signatures.", route.PaymentCount, "checker", route.Checker.String())
		w.writeCounter("route_failures_total", "Times that the payments sent to a checker were sent again because it fell behind.", route.FailureCount, "checker", route.Checker.String())
	}
	w.writeGauge("tracked_payments", "Payments that this node has taken and still follows one by one.", float64(status.TrackedCount))
	w.writeCounter("resubmitted_payments_total", "Payments submitted again after their batch was abandoned.", status.ResubmittedCount)
	for outcome, count := range map[string]uint64{
		"accepted": status.AcceptedCount, "preconfirmed": status.PreconfirmedCount, "final": status.FinalCount, "provisional": status.ProvisionalCount,
		"invalid": status.InvalidCount, "unavailable": status.UnavailableCount, "unknown": status.UnknownCount, "unconfirmed": status.UnconfirmedCount,
	} {
		w.writeCounter("payment_calls_total", "Payment calls that reached the state machine, by outcome.", count, "outcome", outcome)
	}
}
