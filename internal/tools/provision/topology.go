package provision

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
)

const (
	loopbackHost               = "127.0.0.1"
	maxCertificateValidityDays = 3650
	// publishedChainID was in the example topology of the first releases.
	publishedChainID = 7701
)

var (
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$`)
	// unitValuePattern matches the values that need no escaping in a systemd unit.
	unitValuePattern = regexp.MustCompile(`^[A-Za-z0-9/._-]+$`)
	// genesisFieldNames rewrites an error about the genesis file to name the topology's field.
	genesisFieldNames = strings.NewReplacer(
		"genesis field leaderPriorities", "field leader_priority",
		"genesis field ", "field genesis.", "chainId", "chain_id", "blockIntervalMilliseconds", "block_interval_milliseconds",
		"turnLength", "turn_length", "baseFee", "base_fee", "minimumBalance", "minimum_balance",
		"blockGasLimit", "block_gas_limit",
		"blockByteLimit", "block_byte_limit", "recordByteLimit", "record_byte_limit",
		"maxRoundTripMilliseconds", "max_round_trip")
)

// Topology is the TOML description of a cluster. A node's index is its position in its list.
type Topology struct {
	CertificateValidityDays int `toml:"certificate_validity_days"`
	// ReadAccess and AllowedOrigins are copied to the configuration of every gateway and producer. Without
	// ReadAccess, a deployment is private, and a test deployment public.
	ReadAccess     access.Mode    `toml:"read_access,omitempty"`
	AllowedOrigins access.Origins `toml:"allowed_origins,omitempty"`
	// HistoryURL is copied to the configuration of every producer.
	HistoryURL string `toml:"history_url,omitempty"`
	// TrustedProxies is copied to the configuration of every gateway.
	TrustedProxies []string          `toml:"trusted_proxies,omitempty"`
	Genesis        GenesisParameters `toml:"genesis"`
	Service        Service           `toml:"service"`
	// Ports holds the defaults for all machines.
	Ports     Ports     `toml:"ports"`
	Producers []Machine `toml:"producer"`
	Brokers   []Machine `toml:"broker"`
	Gateways  []Machine `toml:"gateway"`
	// Verifiers is optional.
	Verifiers []Machine `toml:"verifier,omitempty"`

	// isTestChain is set while the bundles of a chain of test money are written.
	isTestChain bool
}

// GenesisParameters are the fields of chain.Genesis that an operator chooses.
type GenesisParameters struct {
	// ChainID is 0 for the default: a random ID in a deployment, and the devnet's in a test chain.
	ChainID                   uint64               `toml:"chain_id"`
	BlockIntervalMilliseconds uint64               `toml:"block_interval_milliseconds"`
	TurnLength                uint64               `toml:"turn_length"`
	BaseFee                   uint64               `toml:"base_fee"`
	FeeAccount                chain.CheckedAddress `toml:"fee_account"`
	BlockGasLimit             uint64               `toml:"block_gas_limit"`
	BlockByteLimit            uint64               `toml:"block_byte_limit"`
	RecordByteLimit           uint64               `toml:"record_byte_limit"`
	// Authority is zero for none.
	Authority chain.CheckedAddress `toml:"authority,omitempty"`
	// MinimumBalance is a decimal string, which a BaseFee of 0 needs.
	MinimumBalance *uint256.Int `toml:"minimum_balance,omitempty"`
	// MaxRoundTrip is 0 for the default.
	MaxRoundTrip RoundTrip `toml:"max_round_trip,omitempty"`
}

// Service holds the settings of the systemd units.
type Service struct {
	User       string `toml:"user"`
	Executable string `toml:"executable"`
	// Directory is where each machine keeps its bundle, in a subdirectory named after the node.
	Directory string `toml:"directory"`
}

// Ports are the listening ports of a node. Each role uses only those that it needs.
type Ports struct {
	Cluster uint16 `toml:"cluster,omitempty"`
	RPC     uint16 `toml:"rpc,omitempty"`
	Metrics uint16 `toml:"metrics,omitempty"`
	Admin   uint16 `toml:"admin,omitempty"`
}

// Machine says where one node runs.
type Machine struct {
	// Host is the name or IP address at which the other nodes reach the machine.
	Host string `toml:"host"`
	// Site names the machines that can fail together. All machines have one, or none has.
	Site string `toml:"site,omitempty"`
	// ListenHost is the address to bind. If it is empty, the node listens on all interfaces, except that a
	// producer serves its API on loopback.
	ListenHost string `toml:"listen_host,omitempty"`
	// Ports overrides Topology.Ports.
	Ports Ports `toml:"ports,omitempty,inline"`
	// LeaderPriority applies to a producer. Turns rotate among the fit producers with the greatest.
	LeaderPriority uint64 `toml:"leader_priority,omitempty"`
	// IsLight marks a gateway without a ledger. The other gateways answer its reads.
	IsLight bool `toml:"light,omitempty"`
	// IsRemoved marks a gateway or a verifier that is gone. It stays in the list, so that no later node gets its name.
	IsRemoved bool `toml:"removed,omitempty"`
}

// NewDefaultTopology returns the defaults of all optional fields, and no machines.
func NewDefaultTopology() *Topology {
	genesis := chain.NewDefaultGenesis()
	return &Topology{
		CertificateValidityDays: 365,
		Genesis: GenesisParameters{
			BlockIntervalMilliseconds: genesis.BlockIntervalMilliseconds, TurnLength: genesis.TurnLength,
			BaseFee: genesis.BaseFee, FeeAccount: chain.CheckedAddress{Address: genesis.FeeAccount}, BlockGasLimit: genesis.BlockGasLimit,
			BlockByteLimit: genesis.BlockByteLimit, RecordByteLimit: genesis.RecordByteLimit,
		},
		Service: Service{User: "zanzibar", Executable: "/usr/local/bin/zanzibar", Directory: "/var/lib/zanzibar"},
		Ports:   Ports{Cluster: 7600, RPC: 8545, Metrics: 7601, Admin: 7602},
	}
}

// ParseTopology decodes and validates a topology file.
func ParseTopology(contents []byte) (*Topology, error) {
	topology := NewDefaultTopology()
	if err := config.DecodeTOML(contents, topology); err != nil {
		return nil, err
	}
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	return topology, nil
}

// Validate returns an error that names the first invalid field.
func (t *Topology) Validate() error {
	if err := membership.CheckOfferedSize(len(t.Producers)); err != nil {
		return fmt.Errorf("the number of [[producer]] tables %w", err)
	}
	switch {
	case len(t.Brokers) < 1 || len(t.Brokers) > chain.MaxBrokerCount:
		return fmt.Errorf("there are %d [[broker]] tables, expected 1 to %d", len(t.Brokers), chain.MaxBrokerCount)
	case len(t.Gateways) < 1 || len(t.Gateways) > math.MaxUint16:
		return fmt.Errorf("there are %d [[gateway]] tables, expected 1 to %d", len(t.Gateways), math.MaxUint16)
	case len(t.Verifiers) > math.MaxUint16:
		return fmt.Errorf("there are %d [[verifier]] tables, expected at most %d", len(t.Verifiers), math.MaxUint16)
	case slices.ContainsFunc(slices.Concat(t.Producers, t.Brokers), func(machine Machine) bool { return machine.IsRemoved }):
		return errors.New("field removed applies only to a gateway or a verifier")
	case !slices.ContainsFunc(t.Gateways, func(machine Machine) bool { return !machine.IsRemoved }):
		return errors.New("field removed is set on every gateway, expected at least 1 without it")
	case t.CertificateValidityDays < 1 || t.CertificateValidityDays > maxCertificateValidityDays:
		return fmt.Errorf("field certificate_validity_days is %d, expected 1 to %d", t.CertificateValidityDays, maxCertificateValidityDays)
	case !unitValuePattern.MatchString(t.Service.User):
		return fmt.Errorf("field service.user is %q, expected a user name", t.Service.User)
	}
	for field, value := range map[string]string{"executable": t.Service.Executable, "directory": t.Service.Directory} {
		if !path.IsAbs(value) || !unitValuePattern.MatchString(value) {
			return fmt.Errorf("field service.%s is %q, expected an absolute path of letters, digits and ._-", field, value)
		}
	}
	if err := t.newGenesis().Validate(); err != nil {
		return errors.New(genesisFieldNames.Replace(err.Error()))
	}
	if err := config.CheckHistoryURL(t.HistoryURL); err != nil {
		return err
	}
	if directory := objectstore.GetDirectory(
		t.HistoryURL,
	); directory != "" &&
		!unitValuePattern.MatchString(directory) {
		return fmt.Errorf("field history_url names %q, expected a path of letters, digits and ._-", directory)
	}
	if _, err := jsonrpc.ParseTrustedProxies(t.TrustedProxies); err != nil {
		return err
	}
	return cmp.Or(t.getReadAccess().Validate(), t.AllowedOrigins.Validate(), t.validateMachines(),
		t.validateLightGateways(), t.validateSites(), t.validateLeaderPriorities())
}

func (t *Topology) getReadAccess() access.Mode { return cmp.Or(t.ReadAccess, access.ModePrivate) }

func (t *Topology) validateMachines() error {
	portOwners := map[string]string{}
	for _, node := range t.ListNodes() {
		machine := t.GetMachine(node)
		if !isHost(machine.Host) {
			return fmt.Errorf("%s: field host is %q, expected a host name or an IP address without a port", node, machine.Host)
		}
		if machine.ListenHost != "" && !isHost(machine.ListenHost) {
			return fmt.Errorf("%s: field listen_host is %q, expected a host name or an IP address without a port", node, machine.ListenHost)
		}
		for _, port := range []struct {
			name   string
			number uint16
			isUsed bool
		}{
			{"cluster", machine.Ports.Cluster, t.HasClusterPort(node)},
			{"rpc", machine.Ports.RPC, node.Role.ServesWallets()},
			{"metrics", machine.Ports.Metrics, true}, {"admin", machine.Ports.Admin, true},
		} {
			if !port.isUsed {
				continue
			}
			owner, endpoint := fmt.Sprintf("ports.%s of %s", port.name, node), joinHostPort(machine.Host, port.number)
			if port.number == 0 {
				return fmt.Errorf("field %s is 0, expected 1 to 65535", owner)
			}
			if other, isTaken := portOwners[endpoint]; isTaken {
				return fmt.Errorf("fields %s and %s both use %s; give nodes that share a host their own ports", other, owner, endpoint)
			}
			portOwners[endpoint] = owner
		}
	}
	return nil
}

func isHost(host string) bool { return net.ParseIP(host) != nil || hostNamePattern.MatchString(host) }

func joinHostPort(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

// newGenesis returns a genesis with the chosen parameters, zero keys and no accounts.
func (t *Topology) newGenesis() *chain.Genesis {
	genesis, chosen := chain.NewDefaultGenesis(), &t.Genesis
	genesis.ChainID = cmp.Or(chosen.ChainID, genesis.ChainID)
	genesis.BlockIntervalMilliseconds, genesis.TurnLength = chosen.BlockIntervalMilliseconds, chosen.TurnLength
	genesis.BaseFee, genesis.FeeAccount = chosen.BaseFee, chosen.FeeAccount.Address
	genesis.BlockGasLimit, genesis.BlockByteLimit, genesis.RecordByteLimit = chosen.BlockGasLimit, chosen.BlockByteLimit, chosen.RecordByteLimit
	genesis.Authority = chosen.Authority.Address
	genesis.MinimumBalance = chosen.MinimumBalance
	genesis.MaxRoundTripMilliseconds = chosen.MaxRoundTrip.Milliseconds
	genesis.LeaderPriorities = t.listLeaderPriorities()
	genesis.HasExactBlooms = t.ReadAccess == access.ModePublic
	genesis.ProducerKeys = make([]chain.PublicKey, len(t.Producers))
	genesis.BrokerKeys = make([]chain.PublicKey, len(t.Brokers))
	return genesis
}

func (t *Topology) getMachineList(role wire.Role) *[]Machine {
	return map[wire.Role]*[]Machine{
		wire.RoleProducer: &t.Producers, wire.RoleBroker: &t.Brokers, wire.RoleGateway: &t.Gateways, wire.RoleVerifier: &t.Verifiers,
	}[role]
}

func (t *Topology) getMachines(role wire.Role) []Machine { return *t.getMachineList(role) }

// ListNodes returns the producers, then the brokers, then the gateways and the verifiers that are not removed.
func (t *Topology) ListNodes() []wire.NodeID {
	var nodes []wire.NodeID
	for role := wire.RoleProducer; role <= wire.RoleVerifier; role++ {
		for index, machine := range t.getMachines(role) {
			if !machine.IsRemoved {
				nodes = append(nodes, wire.NodeID{Role: role, Index: uint16(index)})
			}
		}
	}
	return nodes
}

// GetMachine returns the machine of a node of ListNodes, with the default ports filled in.
func (t *Topology) GetMachine(node wire.NodeID) Machine {
	machine := t.getMachines(node.Role)[node.Index]
	machine.Ports = Ports{
		Cluster: cmp.Or(machine.Ports.Cluster, t.Ports.Cluster), RPC: cmp.Or(machine.Ports.RPC, t.Ports.RPC),
		Metrics: cmp.Or(machine.Ports.Metrics, t.Ports.Metrics), Admin: cmp.Or(machine.Ports.Admin, t.Ports.Admin),
	}
	return machine
}

func (t *Topology) listEndpoints(role wire.Role) []string {
	endpoints := make([]string, len(t.getMachines(role)))
	for index := range endpoints {
		endpoints[index] = t.getClusterEndpoint(wire.NodeID{Role: role, Index: uint16(index)})
	}
	return endpoints
}

func (t *Topology) getClusterEndpoint(node wire.NodeID) string {
	machine := t.GetMachine(node)
	return joinHostPort(machine.Host, machine.Ports.Cluster)
}

func (t *Topology) getMetricsEndpoint(node wire.NodeID) string {
	machine := t.GetMachine(node)
	return joinHostPort(machine.Host, machine.Ports.Metrics)
}

// ListWarnings describes the fields that are probably not the operator's own choice.
func (t *Topology) ListWarnings() []string {
	if t.Genesis.ChainID != publishedChainID {
		return nil
	}
	return []string{fmt.Sprintf("field genesis.chain_id is %d, as in an earlier example, so payments can be replayed "+
		"on every chain that copied it; remove the field to get a random ID", publishedChainID)}
}

// BuildConfiguration returns the configuration of a node, with paths that are relative to its bundle.
func (t *Topology) BuildConfiguration(node wire.NodeID) *config.File {
	machine := t.GetMachine(node)
	file := &config.File{
		Name: node.String(), GenesisFile: GenesisName, ClusterTLS: clusterca.NodeFiles,
		MetricsListen: joinHostPort(machine.ListenHost, machine.Ports.Metrics),
		AdminListen:   joinHostPort(loopbackHost, machine.Ports.Admin),
	}
	file.StatusEndpoints, file.Verifiers = map[string]string{}, map[string]string{}
	for _, other := range t.ListNodes() {
		file.StatusEndpoints[other.String()] = t.getMetricsEndpoint(other)
		if node.Role == wire.RoleGateway && other.Role == wire.RoleVerifier {
			file.Verifiers[other.String()] = t.getClusterEndpoint(other)
		}
	}
	if node.Role != wire.RoleVerifier {
		file.DataDirectory = DataDirectoryName
	}
	if node.Role.HasSigningKey() {
		file.SigningKeyFile = SigningKeyName
	}
	if t.HasClusterPort(node) {
		file.ClusterListen = joinHostPort(machine.ListenHost, machine.Ports.Cluster)
	}
	if node.Role == wire.RoleGateway {
		file.TrustedProxies = t.TrustedProxies
		file.Replicas = t.listReplicaEndpoints(machine)
	}
	if node.Role.ServesWallets() {
		file.RPCListen = joinHostPort(machine.ListenHost, machine.Ports.RPC)
		file.ReadAccess = t.getReadAccess()
		file.TokenKeysFile = TokenKeysName
		file.AllowedOrigins = t.AllowedOrigins
	}
	// Clients belong on the gateways. A producer's API has no TLS, and shares a process with the seal path.
	if node.Role == wire.RoleProducer && machine.ListenHost == "" && !t.isTestChain {
		file.RPCListen = joinHostPort(loopbackHost, machine.Ports.RPC)
	}
	if node.Role != wire.RoleBroker {
		file.Producers = t.listEndpoints(wire.RoleProducer)
	}
	switch node.Role {
	case wire.RoleProducer:
		file.GenesisAccountsFile = accountsName
		file.HistoryURL = t.HistoryURL
	case wire.RoleBroker, wire.RoleGateway:
		file.Brokers = t.listEndpoints(wire.RoleBroker)
	}
	return file
}
