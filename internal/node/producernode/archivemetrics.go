package producernode

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zamora-pay/zanzibar/internal/storage/archive"
)

// registerScrubMetrics exports the health of a producer's stored history.
func registerScrubMetrics(registerer prometheus.Registerer, store *archive.Store) {
	registerer.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_scrub_age_seconds", Help: "Time since the last whole scrub of the history ended, or since the start.",
		}, func() float64 { return store.GetScrubStatus().Age.Seconds() }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "zanzibar_producer_scrub_corrupt_files_total", Help: "Files of the history in which a scrub or a read found new damage.",
		}, func() float64 { return float64(store.GetScrubStatus().CorruptFileCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_under_replicated_blocks", Help: "Retained blocks of which no majority of the producers has shown a good copy.",
		}, func() float64 { return float64(store.GetScrubStatus().UnderReplicatedBlockCount) }),
	)
}
