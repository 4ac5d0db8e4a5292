// Package node holds the process shells: the goroutines, sockets, files and clock around the state
// machines of a producer, a broker and a gateway, and the whole of a verifier.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/api/walletapi"
	"github.com/zamora-pay/zanzibar/internal/network/connlimit"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/affinity"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/heap"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

// drainTimeout bounds the wait for the calls in flight at a graceful stop.
const drainTimeout = 3 * time.Second

// paymentDrainTimeout is the part of drainTimeout after which the sends that still wait are answered with what is known.
// The API server cancels the remaining reads at the same time.
const paymentDrainTimeout = 2500 * time.Millisecond

// errNeedsSnapshot restarts a producer whose next block the others no longer retain, or that lacks its key for a block
// which they may have passed. A start downloads their state.
var errNeedsSnapshot = errors.New("the producer cannot continue from its next block")

// process is what the shells of all roles share.
type process struct {
	*config.Node
	logger   *slog.Logger
	clock    clock
	registry *prometheus.Registry
	monitor  *monitor
	keys     *linkauth.KeyState
	// needsSnapshot is set if the node has restarted to download one.
	needsSnapshot bool
	// storedFinalHeight is the final height in a producer's entry store at its start, which its restored state may be short of.
	storedFinalHeight uint64
	// restarts holds the first argument of requestRestart.
	restarts chan error
	// ctx ends when the process has drained or a task has failed. stopping ends earlier, when a stop is requested.
	ctx, stopping context.Context
	tasks         *errgroup.Group
	// drains are the steps of a graceful stop. They run at the same time, while everything else still works.
	drains []func(ctx context.Context)
	// afterDrains may be nil. It is the last step of a graceful stop.
	afterDrains func()
	// closers run in reverse order after all tasks have ended.
	closers []func() error
}

// Run runs the node until ctx ends, and then stops it gracefully.
func Run(ctx context.Context, configuration *config.Node, logger *slog.Logger) error {
	for needsSnapshot := false; ; needsSnapshot = true {
		err := runProcess(ctx, configuration, logger, needsSnapshot)
		if !errors.Is(err, errNeedsSnapshot) && !errors.Is(err, errChainReplaced) {
			return err
		}
		logger.Warn("restarting to download a snapshot", "reason", err)
	}
}

func runProcess(ctx context.Context, configuration *config.Node, logger *slog.Logger, needsSnapshot bool) error {
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	p := &process{Node: configuration, logger: logger, clock: newClock(), registry: prometheus.NewRegistry(), stopping: ctx, needsSnapshot: needsSnapshot, restarts: make(chan error, 1)}
	p.tasks, p.ctx = errgroup.WithContext(running)

	err := p.start()
	if err == nil {
		logger.Info("node started")
		p.keepToPreferredCPUs()
		select {
		case <-p.ctx.Done():
		case <-ctx.Done():
			p.drain()
		case err = <-p.restarts:
			p.drain()
		}
	} else if ctx.Err() != nil {
		err = nil
	}
	cancel()
	err = errors.Join(err, p.tasks.Wait())
	for index := len(p.closers) - 1; index >= 0; index-- {
		err = errors.Join(err, p.closers[index]())
	}
	return err
}

// reserveHeap runs once, although Run may start a node again. A second reservation would lie past the heap that is in use.
var reserveHeap = sync.OnceValue(heap.Reserve)

func (p *process) start() error {
	// Only the roles that hold the chain have a large heap.
	if p.ID.Role.ServesWallets() {
		region := reserveHeap()
		p.runTask(func() { region.Populate(p.ctx) })
	}
	p.runTask(func() { heap.PaceCollector(p.ctx) })
	if err := p.initializeKeys(); err != nil {
		return err
	}
	if err := p.startMonitor(); err != nil {
		return err
	}
	switch p.ID.Role {
	case wire.RoleProducer:
		return p.startProducer()
	case wire.RoleBroker:
		return p.startBroker()
	case wire.RoleVerifier:
		return p.startVerifier()
	default:
		return p.startGateway()
	}
}

func (p *process) keepToPreferredCPUs() {
	if len(p.PreferredCPUs) > 0 {
		p.runTask(func() {
			if err := affinity.Run(p.ctx, p.PreferredCPUs); err != nil {
				p.logger.Warn("field preferred_cpus has no effect", "error", err)
			}
		})
	}
}

func (p *process) drain() {
	p.logger.Info("stopping")
	p.monitor.isDraining.Store(true)
	ctx, cancel := context.WithTimeout(p.ctx, drainTimeout)
	defer cancel()
	var group errgroup.Group
	for _, drain := range p.drains {
		group.Go(func() error { drain(ctx); return nil })
	}
	if _ = group.Wait(); p.afterDrains != nil {
		p.afterDrains()
	}
}

// requestRestart stops the node gracefully, and starts it again in the same process. It does not block.
func (p *process) requestRestart(cause error) {
	select {
	case p.restarts <- cause:
	default:
	}
}

// runTask runs a task that cannot fail until the process ends.
func (p *process) runTask(task func()) { p.tasks.Go(func() error { task(); return nil }) }

// newMesh returns a mesh that is closed with the process. Only the mesh with a registerer is monitored.
func (p *process) newMesh(registerer prometheus.Registerer, handler func(wire.Address, wire.Message), onIdle func(wire.Address)) *transport.Mesh {
	mesh := transport.NewMesh(transport.Options{
		Credentials: p.Credentials, Handler: handler, OnIdle: onIdle, Logger: p.logger, Registerer: registerer, IsAllowed: p.IsAllowed,
	})
	p.tasks.Go(func() error {
		defer mesh.Close()
		select {
		case <-p.ctx.Done():
			return nil
		case err := <-mesh.Errors():
			return err
		}
	})
	if registerer != nil {
		p.monitor.observer.SetLinks(mesh)
	}
	return mesh
}

func (p *process) serveMesh(mesh *transport.Mesh, archiveHandler http.Handler) error {
	listener, err := p.listen("cluster_listen", p.ClusterListen)
	if err == nil {
		p.tasks.Go(func() error { return mesh.Serve(listener, archiveHandler) })
	}
	return err
}

func dialAll(mesh *transport.Mesh, role wire.Role, endpoints []string, lanes ...wire.Lane) {
	for index, endpoint := range endpoints {
		for _, lane := range lanes {
			mesh.Dial(wire.Address{Node: wire.NodeID{Role: role, Index: uint16(index)}, Lane: lane}, endpoint)
		}
	}
}

// newArchiveClient returns a client of the archives of all producers but this node.
func (p *process) newArchiveClient(getLeader func() (wire.NodeID, bool)) *archiveclient.Client {
	options := archiveclient.Options{Genesis: p.Genesis, Verifier: p.keys.Final, GetLeader: getLeader}
	for index, endpoint := range p.Producers {
		if producer := wire.Producer(uint8(index)); producer != p.ID {
			client, baseURL := transport.NewArchiveClient(p.Credentials, producer, endpoint)
			options.Producers = append(options.Producers, archiveapi.Endpoint{Node: producer, Client: client, BaseURL: baseURL})
		}
	}
	return archiveclient.New(options)
}

// serveAPI starts the public API. Only gateways serve readers.
func (p *process) serveAPI(backend *backend) error {
	listener, err := p.listen("rpc_listen", p.RPCListen)
	if err != nil {
		return err
	}
	portCapacity := connlimit.GetBudget().RPCCount
	server := jsonrpc.NewServer(jsonrpc.Options{
		Limits: p.RPCLimits, Logger: p.logger, Registerer: p.registry, TLS: p.RPCTLS, TrustedProxies: p.TrustedProxies, PortCapacity: portCapacity,
	})
	walletapi.Register(server, backend, walletapi.Options{Version: GetVersion(), BlockCacheBytes: p.BlockCacheBytes})
	if p.ID.Role == wire.RoleGateway {
		readers := readerapi.Register(server, backend, readerapi.Options{Limits: p.ReaderLimits})
		p.runTask(func() { readers.Run(p.ctx) })
	}
	listener = connlimit.NewListener(listener, portCapacity, p.logger)
	p.tasks.Go(func() error { return server.Serve(socket.Listener{Listener: listener}) })
	// A shutdown that runs out of time cancels the remaining calls, which is all that its error reports.
	p.drains = append(p.drains, func(ctx context.Context) {
		defer time.AfterFunc(paymentDrainTimeout, backend.follower.endCalls).Stop()
		_ = server.Shutdown(ctx)
	})
	context.AfterFunc(p.ctx, func() { _ = server.Shutdown(p.ctx) })
	return nil
}
