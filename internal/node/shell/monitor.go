package shell

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/adminport"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/node/statuspage"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// StatusPeriod is the least time between two status snapshots of an event loop.
	StatusPeriod      = 10 * time.Millisecond
	readHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 5 * time.Minute
	// metricsRequestTimeout bounds a request to the metrics port. One to the admin port, such as a backup, has no bound.
	metricsRequestTimeout = 30 * time.Second
)

// ChainSource is the chain of a producer or a gateway.
type ChainSource interface {
	chainview.Backend
	// DescribeStaleView returns why the view is not fresh.
	DescribeStaleView() error
}

// monitoredChain makes a chainSource the target of an atomic pointer.
type monitoredChain struct{ ChainSource }

// Monitor holds the snapshots that the event loops publish. Each is nil until its state machine runs.
type Monitor struct {
	Producer   *monitoring.Snapshot[producer.Status]
	Broker     *monitoring.Snapshot[broker.Status]
	Gateway    *monitoring.Snapshot[gateway.Status]
	Observer   *monitoring.Monitor
	Backend    atomic.Pointer[monitoredChain]
	isDraining atomic.Bool
	// VerifierMesh is set on a verifier.
	VerifierMesh atomic.Pointer[transport.Mesh]
	// RetiredKeyError is set on a gateway by watchLostChanges.
	RetiredKeyError atomic.Pointer[error]
	// Admin serves the private port.
	Admin *http.ServeMux
}

// checkReady returns why the node should get no traffic, or nil.
func (m *Monitor) checkReady() error {
	backend, brokerStatus, producerStatus := m.Backend.Load(), m.Broker.Load(), m.Producer.Load()
	switch {
	case m.isDraining.Load():
		return errors.New("the node is stopping")
	case m.VerifierMesh.Load() != nil:
		return checkProducerLinks(m.VerifierMesh.Load())
	case producerStatus != nil && producerStatus.NeedsDiskConfirmation:
		return errors.New("the producer cannot prove that its disk is current, and votes once more producers have " +
			"answered: start them, or see zanzibar confirm-disk --help")
	case backend != nil && !backend.GetFreshness().Final:
		return backend.DescribeStaleView()
	case backend == nil && (brokerStatus == nil || brokerStatus.IsRecovering):
		return errors.New("the node is catching up")
	case brokerStatus != nil && brokerStatus.Impairment != "":
		return errors.New("the broker sends no acks: " + brokerStatus.Impairment)
	case producerStatus != nil && !producerStatus.IsVoter:
		return errors.New("the producer does not vote until it has caught up")
	case producerStatus != nil && producerStatus.Impairment != "":
		return errors.New("the producer cannot vote: " + producerStatus.Impairment)
	}
	if err := m.RetiredKeyError.Load(); err != nil {
		return *err
	}
	return cmp.Or(m.Observer.CheckHistory(), m.Observer.Starvation.Check())
}

// checkPreconfirming is checkReady for a load balancer that prefers the nodes that serve preconfirmations.
func (m *Monitor) checkPreconfirming() error {
	if err := m.checkReady(); err != nil {
		return err
	}
	if backend := m.Backend.Load(); backend == nil || !backend.GetFreshness().Preconfirming {
		return errors.New("the node serves no preconfirmations")
	}
	return m.Observer.CheckAdmission()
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

func (m *Monitor) getBackend() (chainview.Backend, error) {
	if backend := m.Backend.Load(); backend != nil {
		return backend, nil
	}
	return nil, fmt.Errorf("%w: the node holds no chain", chainview.ErrUnavailable)
}

// MonitorBackend adds the chain of a producer or gateway to the readiness check, the metrics and the status page.
func (p *Process) MonitorBackend(source ChainSource) {
	p.Monitor.Backend.Store(&monitoredChain{source})
	p.RunTask(func() { p.Monitor.Observer.WatchChain(p.Context, source) })
}

func (p *Process) startMonitor() error {
	m := &Monitor{Admin: http.NewServeMux()}
	m.Observer = monitoring.New(
		monitoring.Options{Node: p.ID, Genesis: p.Genesis, Version: GetVersion(), Logger: p.Logger, CheckReady: m.checkReady},
	)
	m.Producer, m.Broker, m.Gateway = &m.Observer.Producer, &m.Observer.Broker, &m.Observer.Gateway
	p.Monitor = m
	p.RunTask(func() { m.Observer.Run(p.Context) })
	if p.ID.Role == wire.RoleGateway {
		p.watchStarvation()
	}
	if p.ID.Role.ServesWallets() {
		p.RunTask(func() {
			m.Observer.WatchAdmission(p.Context, func(ctx context.Context, leader wire.NodeID) string {
				return statuspage.FetchRefusalReason(ctx, p.StatusEndpoints[leader.String()])
			})
		})
	}
	p.Registry.MustRegister(m.Observer)
	prometheus.WrapRegistererWithPrefix("zanzibar_", p.Registry).MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	public := http.NewServeMux()
	statuspage.Register(public, statuspage.Options{
		Node:             p.ID,
		Genesis:          p.Genesis,
		Endpoints:        p.StatusEndpoints,
		BuildReport:      m.Observer.BuildReport,
		GetBackend:       m.getBackend,
		GetRefusalReason: m.Observer.GetRefusalReason,
		IsLight:          p.IsLightGateway(),
		Verifier:         p.TokenVerifier,
	})
	public.Handle("GET /metrics", promhttp.HandlerFor(p.Registry, promhttp.HandlerOpts{}))
	public.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(writer, "ok") })
	public.HandleFunc("GET /readyz", newCheckHandler(m.checkReady))
	public.HandleFunc("GET /readyz/preconfirming", newCheckHandler(m.checkPreconfirming))
	p.Monitor.Admin.HandleFunc("/debug/pprof/", pprof.Index)
	p.Monitor.Admin.HandleFunc("/debug/pprof/profile", pprof.Profile)
	p.Monitor.Admin.HandleFunc("/debug/pprof/trace", pprof.Trace)
	budget := connlimit.GetBudget()
	if err := p.serveHTTP("metrics_listen", p.MetricsListen, budget.MetricsCount, &http.Server{Handler: public, ReadTimeout: metricsRequestTimeout, WriteTimeout: metricsRequestTimeout}); err != nil {
		return err
	}
	return p.serveHTTP("admin_listen", p.AdminListen, budget.AdminCount, &http.Server{
		Handler:   p.Monitor.Admin,
		TLSConfig: adminport.NewServerConfig(p.CredentialFiles),
		// Any local user can cause failed handshakes, which must not fill the log.
		ErrorLog: slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
	})
}

func (p *Process) watchStarvation() {
	detector := &p.Monitor.Observer.Starvation
	p.RunTask(func() { detector.MeasureLag(p.Context) })
	p.RunTask(func() {
		detector.CompareWithPeers(p.Context, func(ctx context.Context) []starvation.Peer {
			return statuspage.FetchPeerGateways(ctx, p.StatusEndpoints, p.ID)
		})
	})
}

func (p *Process) serveHTTP(field, address string, maxConnectionCount int, server *http.Server) error {
	listener, err := p.Listen(field, address)
	if err != nil {
		return err
	}
	p.Logger.Info("listening", "field", field, "address", listener.Addr())
	listener = connlimit.NewListener(listener, maxConnectionCount, p.Logger)
	if server.TLSConfig != nil {
		listener = tls.NewListener(listener, server.TLSConfig)
	}
	server.ReadHeaderTimeout, server.IdleTimeout = readHeaderTimeout, httpIdleTimeout
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		connlimit.SetIdle(connection, state != http.StateActive)
	}
	context.AfterFunc(p.Context, func() { _ = server.Close() })
	p.Tasks.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve %s: %w", field, err)
		}
		return nil
	})
	return nil
}

// checkProducerLinks returns an error if a verifier's mesh reaches no producer.
func checkProducerLinks(mesh *transport.Mesh) error {
	for index := range uint8(membership.IndexLimit) {
		if mesh.IsConnected(wire.Address{Node: wire.Producer(index), Lane: wire.LaneClient}) {
			return nil
		}
	}
	return errors.New("the verifier has no link to a producer")
}
