package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/node/statuspage"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const (
	// statusPeriod is the least time between two status snapshots of an event loop.
	statusPeriod      = 10 * time.Millisecond
	readHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 5 * time.Minute
	// metricsRequestTimeout bounds a request to the metrics port. One to the admin port, such as a backup, has no bound.
	metricsRequestTimeout = 30 * time.Second
)

// monitor holds the snapshots that the event loops publish. Each is nil until its state machine runs.
type monitor struct {
	producer   *monitoring.Snapshot[producer.Status]
	broker     *monitoring.Snapshot[broker.Status]
	gateway    *monitoring.Snapshot[gateway.Status]
	observer   *monitoring.Monitor
	backend    atomic.Pointer[backend]
	isDraining atomic.Bool
	// verifierMesh is set on a verifier.
	verifierMesh atomic.Pointer[transport.Mesh]
	// retiredKeyError is set on a gateway by watchLostChanges.
	retiredKeyError atomic.Pointer[error]
	// admin serves the private port.
	admin *http.ServeMux
}

// checkReady returns why the node should get no traffic, or nil.
func (m *monitor) checkReady() error {
	backend, brokerStatus, producerStatus := m.backend.Load(), m.broker.Load(), m.producer.Load()
	switch {
	case m.isDraining.Load():
		return errors.New("the node is stopping")
	case m.verifierMesh.Load() != nil:
		return checkProducerLinks(m.verifierMesh.Load())
	case producerStatus != nil && producerStatus.NeedsDiskConfirmation:
		return errors.New("the producer cannot prove that its disk is current, and votes once both other producers have answered: start them, or see zanzibar confirm-disk --help")
	case backend != nil && !backend.GetFreshness().Final:
		return backend.describeStaleView()
	case backend == nil && (brokerStatus == nil || brokerStatus.IsRecovering):
		return errors.New("the node is catching up")
	case brokerStatus != nil && brokerStatus.Impairment != "":
		return errors.New("the broker sends no acks: " + brokerStatus.Impairment)
	case producerStatus != nil && !producerStatus.IsVoter:
		return errors.New("the producer does not vote until it has caught up")
	case producerStatus != nil && producerStatus.Impairment != "":
		return errors.New("the producer cannot vote: " + producerStatus.Impairment)
	}
	if err := m.retiredKeyError.Load(); err != nil {
		return *err
	}
	return nil
}

// checkPreconfirming is checkReady for a load balancer that prefers the nodes that serve preconfirmations.
func (m *monitor) checkPreconfirming() error {
	if err := m.checkReady(); err != nil {
		return err
	}
	if backend := m.backend.Load(); backend == nil || !backend.GetFreshness().Preconfirming {
		return errors.New("the node serves no preconfirmations")
	}
	return nil
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	}
}

func (m *monitor) getPayment(ctx context.Context, hash common.Hash) (chainview.PaymentRecord, error) {
	if backend := m.backend.Load(); backend != nil {
		return backend.GetPayment(ctx, hash)
	}
	return chainview.PaymentRecord{}, fmt.Errorf("%w: the node holds no chain", chainview.ErrUnavailable)
}

// monitorBackend adds the chain of a producer or gateway to the readiness check, the metrics and the status page.
func (p *process) monitorBackend(source *backend) {
	p.monitor.backend.Store(source)
	p.runTask(func() { p.monitor.observer.WatchChain(p.ctx, source) })
}

func (p *process) startMonitor() error {
	m := &monitor{admin: http.NewServeMux()}
	m.observer = monitoring.New(monitoring.Options{Node: p.ID, Genesis: p.Genesis, Version: GetVersion(), Logger: p.logger, CheckReady: m.checkReady})
	m.producer, m.broker, m.gateway = &m.observer.Producer, &m.observer.Broker, &m.observer.Gateway
	p.monitor = m
	p.runTask(func() { m.observer.Run(p.ctx) })
	p.registry.MustRegister(m.observer)
	prometheus.WrapRegistererWithPrefix("zanzibar_", p.registry).MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	public := http.NewServeMux()
	statuspage.Register(public, statuspage.Options{
		Node: p.ID, Genesis: p.Genesis, Endpoints: p.StatusEndpoints, BuildReport: m.observer.BuildReport, GetPayment: m.getPayment,
	})
	public.Handle("GET /metrics", promhttp.HandlerFor(p.registry, promhttp.HandlerOpts{}))
	public.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	public.HandleFunc("GET /readyz", newCheckHandler(m.checkReady))
	public.HandleFunc("GET /readyz/preconfirming", newCheckHandler(m.checkPreconfirming))
	p.monitor.admin.HandleFunc("/debug/pprof/", pprof.Index)
	p.monitor.admin.HandleFunc("/debug/pprof/profile", pprof.Profile)
	p.monitor.admin.HandleFunc("/debug/pprof/trace", pprof.Trace)
	budget := connlimit.GetBudget()
	if err := p.serveHTTP("metrics_listen", p.MetricsListen, budget.MetricsCount, &http.Server{Handler: public, ReadTimeout: metricsRequestTimeout, WriteTimeout: metricsRequestTimeout}); err != nil {
		return err
	}
	return p.serveHTTP("admin_listen", p.AdminListen, budget.AdminCount, &http.Server{Handler: p.monitor.admin})
}

func (p *process) serveHTTP(field, address string, maxConnectionCount int, server *http.Server) error {
	listener, err := p.listen(field, address)
	if err != nil {
		return err
	}
	p.logger.Info("listening", "field", field, "address", listener.Addr())
	listener = connlimit.NewListener(listener, maxConnectionCount, p.logger)
	server.ReadHeaderTimeout, server.IdleTimeout = readHeaderTimeout, httpIdleTimeout
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		connlimit.SetIdle(connection, state != http.StateActive)
	}
	context.AfterFunc(p.ctx, func() { _ = server.Close() })
	p.tasks.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve %s: %w", field, err)
		}
		return nil
	})
	return nil
}
