package readerapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The values of the reason label of zanzibar_reader_disconnects_total.
const (
	reasonStale    = "stale"
	reasonStalled  = "stalled"
	reasonExpired  = "expired"
	reasonReplaced = "replaced"
	reasonShutdown = "shutdown"
)

type metrics struct {
	subscriptions *prometheus.GaugeVec
	catchingUp    prometheus.Gauge
	liveBytes     prometheus.Counter
	catchUpBytes  prometheus.Counter
	blockLoads    prometheus.Counter
	demotions     prometheus.Counter
	disconnects   *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	sentBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "zanzibar_reader_sent_bytes_total", Help: "Bytes of events queued for readers, by live feed or catch-up.",
	}, []string{"mode"})
	return &metrics{
		subscriptions: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "zanzibar_reader_subscriptions", Help: "Active reader subscriptions.",
		}, []string{"stream"}),
		catchingUp: factory.NewGauge(prometheus.GaugeOpts{
			Name: "zanzibar_reader_catching_up", Help: "Subscriptions that are not on a live feed.",
		}),
		liveBytes: sentBytes.WithLabelValues("live"), catchUpBytes: sentBytes.WithLabelValues("catch_up"),
		blockLoads: factory.NewCounter(prometheus.CounterOpts{
			Name: "zanzibar_reader_block_loads_total", Help: "Final blocks read for catch-up because the cache lacked them.",
		}),
		demotions: factory.NewCounter(prometheus.CounterOpts{
			Name: "zanzibar_reader_demotions_total", Help: "Subscriptions moved from a live feed to catch-up.",
		}),
		disconnects: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zanzibar_reader_disconnects_total", Help: "Reader connections that the gateway closed.",
		}, []string{"reason"}),
	}
}
