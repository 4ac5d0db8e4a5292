// Package devnet runs a whole cluster as child processes on loopback, and injects faults into it.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/faultproxy"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// waitReportInterval is the time between reports about a node that is not ready.
const waitReportInterval = 10 * time.Second

// Options configure Run. A nil pointer means the value that Directory was last run with, or the default.
type Options struct {
	Directory string
	// Executable is the program that has the commands producer, broker, gateway and verifier.
	Executable string
	// CommandName is how the user calls that program, for the suggested commands.
	CommandName       string
	WalletCount       *int
	ProducerCount     *int
	BrokerCount       *int
	GatewayCount      *int
	LightGatewayCount *int
	VerifierCount     *int
	BasePort          *int
	IsPrivate         *bool
	MaxRoundTrip      *time.Duration
	LeaderPriorities  []uint64
	RetentionBlocks   *uint64
	// HistoryURL is empty to keep the saved one, or to have no object storage.
	HistoryURL string
	// AllowedOrigins applies to a private devnet. A public one allows every origin.
	AllowedOrigins access.Origins
	BalancesFile   string
	HasLinkFaults  bool
	// Output receives progress and events.
	Output io.Writer
}

type supervisor struct {
	*console
	options *Options
	// directory is absolute.
	directory string
	settings  settings
	layout    *layout
	cluster   *provision.Cluster
	processes []*nodeProcess
	// network is nil without link faults.
	network *faultproxy.Network

	// shutdownMu is read-locked by the faults that act on processes, so none starts a node during the shutdown.
	shutdownMu     sync.RWMutex
	isShuttingDown bool

	manifestMu          sync.Mutex
	isManifestPublished bool
}

// Run creates or resumes the devnet in options.Directory, and runs it until ctx ends. It returns when
// every node has exited.
func Run(ctx context.Context, options *Options) error {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return err
	}
	var rows []allocation.Row
	if options.BalancesFile != "" {
		if rows, err = provision.ReadBalances(options.BalancesFile); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("a devnet is already running in %s; stop it, or choose another --dir", options.Directory)
	}
	defer lock.Close()
	s := &supervisor{console: newConsole(options.Output), options: options, directory: directory}
	if err := s.removeRuntimeFiles(); err != nil {
		return err
	}
	if err = s.run(ctx, rows); ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		err = nil
	}
	return errors.Join(err, s.removeRuntimeFiles())
}

func (s *supervisor) run(ctx context.Context, rows []allocation.Row) error {
	saved, err := readSavedSettings(s.directory)
	if err != nil {
		return err
	}
	if s.settings, err = resolveSettings(s.options, saved, rows); err != nil {
		return err
	}
	if s.layout, err = newLayout(s.settings, s.options.HasLinkFaults); err != nil {
		return err
	}
	if err := s.selectAccess(); err != nil {
		return err
	}
	s.layout.topology.HistoryURL = s.settings.HistoryURL
	if directory := objectstore.GetDirectory(s.settings.HistoryURL); directory != "" {
		if err := diskio.CreateDirectory(directory); err != nil {
			return fmt.Errorf("--history-url: %w", err)
		}
	}
	listeners, closePorts, err := s.layout.openPorts()
	if err != nil {
		return err
	}
	defer closePorts()
	if err := s.prepareBundles(ctx, saved == nil, rows); err != nil {
		return err
	}
	removeOrphanedVoteNotes()
	defer markVoteNotes(s.cluster.Genesis, s.directory)()
	if s.options.HasLinkFaults {
		// The proxies outlive ctx, because the nodes use their links while they stop.
		proxyContext, stopProxies := context.WithCancel(context.WithoutCancel(ctx))
		defer stopProxies()
		if err := s.startProxies(proxyContext, listeners); err != nil {
			return err
		}
	}
	defer s.stopNodes()
	if err := s.startNodes(ctx); err != nil {
		return err
	}
	server, err := s.serveControl(listeners[s.layout.controlPort])
	if err != nil {
		return err
	}
	defer server.Close()
	if err := s.publishManifest(); err != nil {
		return err
	}
	s.printEndpoints(s.buildManifest(), s.options.Directory, s.options.CommandName)
	<-ctx.Done()
	return nil
}

func (s *supervisor) selectAccess() error {
	topology := s.layout.topology
	topology.ReadAccess = access.ModePublic
	topology.AllowedOrigins = access.Origins{access.AnyOrigin}
	if s.settings.IsPrivate {
		topology.ReadAccess = access.ModePrivate
		topology.AllowedOrigins = s.options.AllowedOrigins
	}
	return s.options.AllowedOrigins.Validate()
}

func (s *supervisor) prepareBundles(ctx context.Context, isNew bool, rows []allocation.Row) (err error) {
	if err := writeJSON(filepath.Join(s.directory, settingsName), s.settings); err != nil {
		return err
	}
	if isNew {
		s.printf("Creating a chain in %s.\n", s.options.Directory)
		s.cluster, err = provision.CreateCluster(ctx, s.directory, s.layout.topology,
			provision.Funding{WalletCount: s.settings.WalletCount, Rows: rows, Progress: s.printFundingProgress})
	} else {
		s.printf("Resuming the chain in %s.\n", s.options.Directory)
		s.cluster, err = provision.OpenCluster(s.directory)
	}
	if err != nil {
		return err
	}
	if err := s.cluster.EnsureTokenKeys(); err != nil {
		return err
	}
	for _, node := range s.layout.topology.ListNodes() {
		s.processes = append(s.processes, s.newProcess(node))
	}
	if err := forEachProcess(s.processes, func(process *nodeProcess) error {
		return s.cluster.WriteBundle(process.id, s.layout.buildConfiguration(process.id), clusterca.Validity)
	}); err != nil {
		return err
	}
	return os.MkdirAll(filepath.Join(s.directory, logsName), 0o755)
}

func (s *supervisor) newProcess(node wire.NodeID) *nodeProcess {
	bundle, file := provision.GetBundlePath(s.directory, node), s.layout.buildConfiguration(node)
	description := Node{
		Name: node.String(), Role: node.Role.String(),
		DataDirectory: filepath.Join(bundle, provision.DataDirectoryName), ConfigFile: filepath.Join(bundle, provision.ConfigurationName),
		LogFile:    filepath.Join(s.directory, logsName, node.String()+".log"),
		MetricsURL: "http://" + file.MetricsListen + metricsPath, AdminURL: "https://" + file.AdminListen,
	}
	if file.RPCListen != "" {
		description.RPCURL, description.WebSocketURL = "http://"+file.RPCListen, "ws://"+file.RPCListen
	}
	return &nodeProcess{
		id: node, description: description, executable: s.options.Executable, onUnexpectedExit: s.reportExit,
		threadCount: getThreadCount(node.Role, s.settings.GatewayCount),
	}
}

func (s *supervisor) startProxies(ctx context.Context, listeners map[int]net.Listener) error {
	var nodes []faultproxy.Node
	for _, process := range s.processes {
		configuration, err := config.Load(process.description.ConfigFile)
		if err != nil {
			return err
		}
		nodes = append(nodes, faultproxy.Node{Credentials: configuration.Credentials, Endpoint: configuration.ClusterListen})
	}
	s.network = faultproxy.NewNetwork(ctx, nodes)
	for pair, port := range s.layout.proxyPorts {
		s.network.Relay(listeners[port], pair[0], pair[1])
	}
	return nil
}

func (s *supervisor) listProcesses(roles ...wire.Role) []*nodeProcess {
	return slices.DeleteFunc(slices.Clone(s.processes), func(process *nodeProcess) bool { return !slices.Contains(roles, process.id.Role) })
}

// startNodes starts the producers at one instant, and the gateways only once the producers have a
// leader, so that no producer is starved at its start, finds itself alone and seals solo.
func (s *supervisor) startNodes(ctx context.Context) error {
	s.printf("Starting %d producers, %d brokers and %d gateways.\n", len(s.layout.topology.Producers), s.settings.BrokerCount, s.settings.GatewayCount)
	var started []*nodeProcess
	for _, stage := range []struct {
		role  wire.Role
		check func(context.Context, *Node) error
	}{{wire.RoleBroker, checkHealthy}, {wire.RoleProducer, checkReady}, {wire.RoleVerifier, checkReady}, {wire.RoleGateway, checkReady}} {
		processes := s.listProcesses(stage.role)
		if err := forEachProcess(processes, (*nodeProcess).start); err != nil {
			return err
		}
		started = append(started, processes...)
		if err := s.waitForNodes(ctx, processes, started, stage.check); err != nil {
			return err
		}
	}
	return s.waitForNodes(ctx, s.listProcesses(wire.RoleProducer, wire.RoleGateway), started, CheckPreconfirming)
}

// waitForNodes polls each of awaited until check passes. It fails as soon as one of required exits.
func (s *supervisor) waitForNodes(ctx context.Context, awaited, required []*nodeProcess, check func(context.Context, *Node) error) error {
	reportedAt := time.Now()
	for _, process := range awaited {
		for {
			for _, other := range required {
				if err := other.checkRunning(); err != nil {
					return err
				}
			}
			checkError := check(ctx, &process.description)
			if checkError == nil {
				break
			}
			if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("wait for %s: %w", process.id, err)
			}
			if time.Since(reportedAt) >= waitReportInterval {
				s.printf("Still waiting for %s (log: %s): %v\n", process.id, process.description.LogFile, checkError)
				reportedAt = time.Now()
			}
		}
	}
	return nil
}

func (s *supervisor) stopNodes() {
	s.shutdownMu.Lock()
	s.isShuttingDown = true
	s.shutdownMu.Unlock()
	s.printf("Stopping the nodes.\n")
	for _, role := range []wire.Role{wire.RoleGateway, wire.RoleVerifier, wire.RoleProducer, wire.RoleBroker} {
		_ = forEachProcess(s.listProcesses(role), (*nodeProcess).stop) // Stopping cannot fail.
	}
}

func (s *supervisor) reportExit(process *nodeProcess, exitStatus string) {
	s.printf("%s %s ended with %s (log: %s)\n", time.Now().Format(timeLayout), process.id, exitStatus, process.description.LogFile)
	if err := s.updateManifest(); err != nil {
		s.printf("%v\n", err)
	}
}

func (s *supervisor) buildManifest() *Manifest {
	manifest := &Manifest{
		ChainID:           s.cluster.Genesis.ChainID,
		GenesisFile:       filepath.Join(s.directory, provision.GenesisName),
		WalletCount:       s.settings.WalletCount,
		IsPrivate:         s.settings.IsPrivate,
		LightGatewayCount: s.settings.LightGatewayCount,
		HasLinkFaults:     s.options.HasLinkFaults,
		SupervisorPID:     os.Getpid(),
	}
	for _, process := range s.processes {
		manifest.Nodes = append(manifest.Nodes, process.describe())
	}
	return manifest
}

func (s *supervisor) publishManifest() error {
	s.manifestMu.Lock()
	s.isManifestPublished = true
	s.manifestMu.Unlock()
	return s.updateManifest()
}

func (s *supervisor) updateManifest() error {
	s.manifestMu.Lock()
	defer s.manifestMu.Unlock()
	if !s.isManifestPublished {
		return nil
	}
	return writeJSON(filepath.Join(s.directory, ManifestName), s.buildManifest())
}

func (s *supervisor) removeRuntimeFiles() error {
	s.manifestMu.Lock()
	defer s.manifestMu.Unlock()
	s.isManifestPublished = false
	for _, name := range []string{ManifestName, controlName} {
		if err := os.Remove(filepath.Join(s.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
