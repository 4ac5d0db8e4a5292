package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

type metrics struct {
	linkUp             *prometheus.GaugeVec
	refusedConnections prometheus.Counter
	lanes              [wire.LaneClient + 1]laneMetrics
}

type laneMetrics struct {
	sentMessages, sentBytes, receivedBytes prometheus.Counter
	droppedLinkDown, droppedQueueFull      prometheus.Counter
	skippedMessages                        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, credentials *Credentials) *metrics {
	factory := promauto.With(registerer)
	newCounterVector := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		linkUp: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "zanzibar_transport_link_up", Help: "1 while the link to a node is established.",
		}, []string{"remote", "lane"}),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "zanzibar_transport_refused_connections_total",
			Help: "Inbound connections refused for their certificate, chain, role or a duplicate identity.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zanzibar_transport_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's cluster certificate expires.",
	}, func() float64 { return float64(credentials.getExpiry().Unix()) })

	sentMessages := newCounterVector("zanzibar_transport_sent_messages_total", "Messages written to links.", "lane")
	sentBytes := newCounterVector("zanzibar_transport_sent_bytes_total", "Bytes written to links, before encryption.", "lane")
	receivedBytes := newCounterVector("zanzibar_transport_received_bytes_total", "Bytes read from links, after decryption.", "lane")
	dropped := newCounterVector("zanzibar_transport_dropped_messages_total", "Messages that were not queued for a link.", "lane", "reason")
	skipped := newCounterVector("zanzibar_transport_skipped_messages_total",
		"Received messages of a type or a statement version that only a later release knows.", "lane")
	for lane := wire.LanePeer; lane <= wire.LaneClient; lane++ {
		name := lane.String()
		m.lanes[lane] = laneMetrics{
			sentMessages: sentMessages.WithLabelValues(name), sentBytes: sentBytes.WithLabelValues(name),
			receivedBytes:   receivedBytes.WithLabelValues(name),
			droppedLinkDown: dropped.WithLabelValues(name, "link_down"), droppedQueueFull: dropped.WithLabelValues(name, "queue_full"),
			skippedMessages: skipped.WithLabelValues(name),
		}
	}
	return m
}

// declareLink exports the gauge of an expected link, so that one that never connects shows as down.
func (m *metrics) declareLink(remote wire.Address) prometheus.Gauge {
	return m.linkUp.WithLabelValues(remote.Node.String(), remote.Lane.String())
}

func (m *metrics) setLinkUp(remote wire.Address, isUp bool) {
	if isUp {
		m.declareLink(remote).Set(1)
	} else {
		m.declareLink(remote).Set(0)
	}
}
