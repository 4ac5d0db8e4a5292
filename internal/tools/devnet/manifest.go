package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

// DefaultDirectory is the devnet directory of commands that are given none.
const DefaultDirectory = "devnet"

// Names in a devnet directory, beside those of package provision.
const (
	ManifestName = "devnet.json"
	controlName  = "control.json"
	settingsName = "settings.json"
	lockName     = "devnet.lock"
	logsName     = "logs"
)

// ErrNotRunning reports a directory without a running devnet.
var ErrNotRunning = errors.New("no devnet is running")

// ProcessState says whether a node's process runs.
type ProcessState string

// The process states.
const (
	StateRunning ProcessState = "running"
	StatePaused  ProcessState = "paused"
	StateStopped ProcessState = "stopped"
)

// Manifest is the contents of devnet.json.
type Manifest struct {
	ChainID     uint64 `json:"chainId"`
	GenesisFile string `json:"genesisFile"`
	// WalletCount is the number of funded devnet wallets.
	WalletCount int `json:"wallets"`
	// HasLinkFaults is set if the links go through the fault proxies.
	HasLinkFaults bool `json:"faults"`
	// LightGatewayCount is the number of the last gateways that have no ledger.
	LightGatewayCount int `json:"lightGateways,omitempty"`
	// IsPrivate is set if balances and payments need a token.
	IsPrivate bool `json:"private"`
	// SupervisorPID is the process of "devnet up", which also runs the proxies.
	SupervisorPID int    `json:"supervisorPid"`
	Nodes         []Node `json:"nodes"`
}

// Node describes one node of a running devnet.
type Node struct {
	Name string `json:"name"`
	// Role is "producer", "broker", "gateway" or "verifier".
	Role string `json:"role"`
	// PID is the node's newest process, which has exited if State is StateStopped.
	PID           int          `json:"pid"`
	State         ProcessState `json:"state"`
	DataDirectory string       `json:"dataDir"`
	ConfigFile    string       `json:"configFile"`
	LogFile       string       `json:"logFile"`
	// RPCURL and WebSocketURL are empty for a broker and for a verifier.
	RPCURL       string `json:"rpcUrl,omitempty"`
	WebSocketURL string `json:"wsUrl,omitempty"`
	// MetricsURL ends in /metrics. The same port serves /healthz and /readyz.
	MetricsURL string `json:"metricsUrl"`
	AdminURL   string `json:"adminUrl"`
}

// GetMonitoringURL returns the URL of path on the node's metrics port.
func (n *Node) GetMonitoringURL(path string) string {
	return strings.TrimSuffix(n.MetricsURL, metricsPath) + path
}

const metricsPath = "/metrics"

// ReadManifest reads devnet.json from directory. It fails with ErrNotRunning if there is none.
func ReadManifest(directory string) (*Manifest, error) {
	manifest := new(Manifest)
	if err := readRuntimeFile(directory, ManifestName, manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

// ListNodes returns the nodes of one role, by index.
func (m *Manifest) ListNodes(role string) []Node {
	var nodes []Node
	for _, node := range m.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// FindNode returns the node with that name.
func (m *Manifest) FindNode(name string) (Node, bool) {
	for _, node := range m.Nodes {
		if node.Name == name {
			return node, true
		}
	}
	return Node{}, false
}

// readRuntimeFile reads a file that exists only while a devnet runs.
func readRuntimeFile(directory, name string, target any) error {
	err := readJSON(filepath.Join(directory, name), target)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s; start one with \"zanzibar devnet up\", or name its directory with --dir", ErrNotRunning, directory)
	}
	return err
}

func readJSON(path string, target any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(contents, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	return diskio.WriteFile(path, func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}
