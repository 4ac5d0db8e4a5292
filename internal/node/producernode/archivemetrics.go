package producernode

import (
	"math"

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
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_lookup_pages", Help: "Local index pages that the lookup of an unknown hash reads.",
		}, func() float64 { return float64(store.CountLookupPages()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_disk_free_bytes", Help: "Free space on the file system of the archive.",
		}, func() float64 {
			freeBytes, err := store.GetFreeBytes()
			if err != nil {
				return math.NaN()
			}
			return float64(freeBytes)
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_upload_backlog_seconds",
			Help: "Chain time of the stored blocks that are not known to be in the object storage.",
		}, func() float64 { return store.GetStorageStatus().Backlog.Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zanzibar_producer_storage_missing_blocks",
			Help: "Blocks whose object is lost or corrupt, and which this producer cannot upload again.",
		}, func() float64 { return float64(store.GetStorageStatus().MissingBlockCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "zanzibar_producer_storage_failures_total", Help: "Requests to the object storage that failed.",
		}, func() float64 { return float64(store.GetStorageStatus().FailureCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "zanzibar_producer_storage_corrupt_objects_total",
			Help: "Reads of an object that was corrupt or lost.",
		}, func() float64 { return float64(store.GetStorageStatus().CorruptObjectCount) }),
	)
}
