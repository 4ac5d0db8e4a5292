package shell

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// certificateReloadInterval is the time between two reads of the TLS files.
const certificateReloadInterval = 5 * time.Second

// watchCertificates reloads the TLS files until the process ends. A node keeps its previous certificate while the
// files are invalid, so only the log and the metrics show a renewal or a revocation that has failed.
func (p *Process) watchCertificates(interval time.Duration) {
	factory := promauto.With(p.Registry)
	invalidFiles := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "zanzibar_tls_files_invalid",
		Help: "1 while the files of a TLS table of the configuration cannot be loaded, so the previous ones stay in use.",
	}, []string{"table"})
	watchTable := func(table string, reload func() error) {
		isInvalid := invalidFiles.WithLabelValues(table)
		p.RunTask(func() { p.reloadPeriodically(table, interval, reload, isInvalid) })
	}
	watchTable("cluster_tls", p.Credentials.Reload)
	if p.RPCCertificate != nil {
		watchTable("rpc_tls", p.RPCCertificate.Reload)
	}
	if !p.ID.Role.ServesWallets() {
		return
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "zanzibar_rpc_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the certificate of the public API expires, or +Inf without rpc_tls.",
	}, func() float64 {
		if p.RPCCertificate == nil {
			return math.Inf(1)
		}
		return float64(p.RPCCertificate.GetExpiry().Unix())
	})
}

// reloadPeriodically logs the start and the end of each run of failures.
func (p *Process) reloadPeriodically(table string, interval time.Duration, reload func() error, isInvalid prometheus.Gauge) {
	wasInvalid := false
	for ctxtime.Sleep(p.Context, interval) == nil {
		err := reload()
		switch {
		case err != nil && !wasInvalid:
			p.Logger.Error("cannot reload the TLS files: the previous ones stay in use", "table", table, "error", err)
			isInvalid.Set(1)
		case err == nil && wasInvalid:
			p.Logger.Info("the TLS files are valid again", "table", table)
			isInvalid.Set(0)
		}
		wasInvalid = err != nil
	}
}
