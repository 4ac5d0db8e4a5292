// Package shell holds what the processes of all roles share: tasks, listeners, links, keys and monitoring.
package shell

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/eventloop"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

// drainTimeout bounds the wait for the calls in flight at a graceful stop.
const drainTimeout = 3 * time.Second

// ErrNeedsSnapshot restarts a producer whose next block the others no longer retain, or that lacks its key for a block
// which they may have passed. A start downloads their state.
var ErrNeedsSnapshot = errors.New("the producer cannot continue from its next block")

// Process is what the shells of all roles share.
type Process struct {
	*config.Node
	Logger   *slog.Logger
	Clock    eventloop.Clock
	Registry *prometheus.Registry
	Monitor  *Monitor
	Keys     *linkauth.KeyState
	// NeedsSnapshot is set if the node has restarted to download one.
	NeedsSnapshot bool
	// StoredFinalHeight is the final height in a producer's entry store at its start,
	// which its restored state may be short of.
	StoredFinalHeight uint64
	// restarts holds the first argument of requestRestart.
	restarts chan error
	// malformedBlockLog reports the first downloaded block that does not decode.
	malformedBlockLog sync.Once
	// Context ends when the process has drained or a task has failed. stopping ends earlier, when a stop is requested.
	Context, Stopping context.Context
	Tasks             *errgroup.Group
	// Drains are the steps of a graceful stop. They run at the same time, while everything else still works.
	Drains []func(ctx context.Context)
	// AfterDrains may be nil. It is the last step of a graceful stop.
	AfterDrains func()
	// Closers run in reverse order after all tasks have ended.
	Closers []func() error
}

// Run runs the process that startRole fills with tasks until ctx ends, and then stops it gracefully.
func Run(ctx context.Context, configuration *config.Node, logger *slog.Logger, startRole func(*Process) error) error {
	for needsSnapshot := false; ; needsSnapshot = true {
		err := runProcess(ctx, configuration, logger, needsSnapshot, startRole)
		if !errors.Is(err, ErrNeedsSnapshot) && !errors.Is(err, ErrChainReplaced) {
			return err
		}
		logger.Warn("restarting to download a snapshot", "reason", err)
	}
}

func runProcess(
	ctx context.Context, configuration *config.Node, logger *slog.Logger, needsSnapshot bool,
	startRole func(*Process) error,
) error {
	running, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	p := &Process{
		Node:          configuration,
		Logger:        logger,
		Clock:         eventloop.NewClock(),
		Registry:      prometheus.NewRegistry(),
		Stopping:      ctx,
		NeedsSnapshot: needsSnapshot,
		restarts:      make(chan error, 1),
	}
	p.Tasks, p.Context = errgroup.WithContext(running)

	err := p.start(startRole)
	if err == nil {
		logger.Info("node started")
		select {
		case <-p.Context.Done():
		case <-ctx.Done():
			p.Drain()
		case err = <-p.restarts:
			p.Drain()
		}
	} else if ctx.Err() != nil {
		err = nil
	}
	cancel()
	err = errors.Join(err, p.Tasks.Wait())
	for index := len(p.Closers) - 1; index >= 0; index-- {
		err = errors.Join(err, p.Closers[index]())
	}
	return err
}

func (p *Process) start(startRole func(*Process) error) error {
	if err := p.startHeapTasks(); err != nil {
		return err
	}
	if p.TokenVerifier != nil {
		p.RunTask(func() { p.TokenVerifier.WatchKeys(p.Context, p.Logger) })
	}
	if err := p.InitializeKeys(); err != nil {
		return err
	}
	if err := p.startMonitor(); err != nil {
		return err
	}
	p.watchCertificates(certificateReloadInterval)
	return startRole(p)
}

func (p *Process) Drain() {
	p.Logger.Info("stopping")
	p.Monitor.isDraining.Store(true)
	ctx, cancel := context.WithTimeout(p.Context, drainTimeout)
	defer cancel()
	var group errgroup.Group
	for _, drain := range p.Drains {
		group.Go(func() error { drain(ctx); return nil })
	}
	if _ = group.Wait(); p.AfterDrains != nil {
		p.AfterDrains()
	}
}

// RequestRestart stops the node gracefully. If cause is ErrNeedsSnapshot or ErrChainReplaced, Run then starts it again
// in the same process, and otherwise returns cause. It does not block.
func (p *Process) RequestRestart(cause error) {
	select {
	case p.restarts <- cause:
	default:
	}
}

// RunTask runs a task that cannot fail until the process ends.
func (p *Process) RunTask(task func()) { p.Tasks.Go(func() error { task(); return nil }) }

// NewMesh returns a mesh that is closed with the process. Only the mesh with a registerer is monitored.
func (p *Process) NewMesh(
	registerer prometheus.Registerer, handler func(wire.Address, wire.Message), onIdle func(wire.Address),
) *transport.Mesh {
	mesh := transport.NewMesh(transport.Options{
		Handler: func(from wire.Address, message wire.Message) {
			if from.Node.Role == wire.RoleGateway || p.AdmitProtocolVersion(message) {
				handler(from, message)
			}
		},
		Credentials: p.Credentials, OnIdle: onIdle, Logger: p.Logger, Registerer: registerer, IsAllowed: p.IsAllowed,
	})
	p.Tasks.Go(func() error {
		defer mesh.Close()
		select {
		case <-p.Context.Done():
			return nil
		case err := <-mesh.Errors():
			return err
		}
	})
	if registerer != nil {
		p.Monitor.Observer.SetLinks(mesh)
	}
	return mesh
}

func (p *Process) ServeMesh(mesh *transport.Mesh, archiveHandler http.Handler) error {
	listener, err := p.Listen("cluster_listen", p.ClusterListen)
	if err == nil {
		p.Tasks.Go(func() error { return mesh.Serve(listener, archiveHandler) })
	}
	return err
}

func DialAll(mesh *transport.Mesh, role wire.Role, endpoints []string, lanes ...wire.Lane) {
	for index, endpoint := range endpoints {
		for _, lane := range lanes {
			mesh.Dial(wire.Address{Node: wire.NodeID{Role: role, Index: uint16(index)}, Lane: lane}, endpoint)
		}
	}
}

// NewArchiveClient returns a client of the archives of all producers but this node.
func (p *Process) NewArchiveClient(getLeader func() (wire.NodeID, bool)) *archiveclient.Client {
	options := archiveclient.Options{Genesis: p.Genesis, Verifier: p.Keys.Final, GetLeader: getLeader}
	for index, endpoint := range p.Producers {
		if producer := wire.Producer(uint8(index)); producer != p.ID {
			client, baseURL := transport.NewArchiveClient(p.Credentials, producer, endpoint)
			options.Producers = append(options.Producers, archiveapi.Endpoint{Node: producer, Client: client, BaseURL: baseURL})
		}
	}
	return archiveclient.New(options)
}

func ReadUnixTime() uint64 { return uint64(max(time.Now().Unix(), 0)) }

// ErrChainReplaced restarts a gateway, which drops its view and every cache of final answers.
var ErrChainReplaced = errors.New("the producers may have replaced the gateway's final blocks")
