// Package config loads and checks the configuration of one node.
package config

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
)

// Node is a checked configuration, with its keys loaded and its paths made absolute.
type Node struct {
	ID            wire.NodeID
	DataDirectory string
	Genesis       *chain.Genesis
	// GenesisAccountsFile is a producer's snapshot of the opening balances.
	GenesisAccountsFile string
	// Keyring holds the signing keys of this node. It is nil on a gateway and on a verifier.
	Keyring     *keyring.File
	Credentials *transport.Credentials
	// CredentialFiles is also set by LoadWithoutKeys.
	CredentialFiles transport.CredentialFiles

	// TokenVerifier is set if read_access is "private".
	TokenVerifier  *access.Verifier
	AllowedOrigins access.Origins

	// ClusterListen is empty on a gateway that serves no light gateways, and RPCListen on a broker and on a verifier.
	ClusterListen string
	RPCListen     string
	// RPCTLS is nil if the public API is served without TLS.
	RPCTLS *tls.Config
	// RPCCertificate is what RPCTLS serves. Its files are read again only by its method Reload.
	RPCCertificate *PublicCertificate
	MetricsListen  string
	// AdminListen serves profiling and administration to the holders of the key in CredentialFiles.
	AdminListen string

	// Producers and Brokers hold the endpoints (host:port) that this node dials, by index. A producer
	// has no Brokers, and a broker no Producers.
	Producers []string
	Brokers   []string
	// Verifiers holds the endpoints of the verifiers that a gateway dials.
	Verifiers map[wire.NodeID]string
	// Replicas holds the endpoints of the gateways that answer the reads of a light gateway.
	Replicas map[wire.NodeID]string
	// AllowedGateways and AllowedVerifiers name the nodes of those roles that may connect. If a list is nil, all with a certificate may.
	AllowedGateways, AllowedVerifiers []string
	// TrustedProxies may name the clients of the public API.
	TrustedProxies jsonrpc.TrustedProxies
	// StatusEndpoints maps the names of the nodes that the status page shows to their metrics endpoints.
	StatusEndpoints map[string]string

	// RetentionBlocks is the number of final blocks that a producer keeps, or 0 for all.
	RetentionBlocks uint64
	// HistoryURL names the object storage of a producer, or is empty.
	HistoryURL string
	// WasNeverRestored is described at archive.Options.
	WasNeverRestored bool
	// RetentionBytes is the size of a broker's window of entries.
	RetentionBytes uint64
	// RecordByteLimit is the largest entry that a broker stores. It is at least the genesis limit.
	RecordByteLimit uint64
	// PaymentCacheBytes bounds what a gateway remembers of the final payments that have left its window.
	PaymentCacheBytes uint64
	// BlockCacheBytes bounds the wallet API's cache of encoded blocks. It is 0 for the default of that API.
	BlockCacheBytes uint64
	// StoresState says whether a gateway keeps the final state on its disk. If it is nil, the size of the ledger decides.
	StoresState *bool

	RPCLimits    jsonrpc.Limits
	ReaderLimits readerapi.Limits
}

// IsLightGateway reports whether the node is a gateway without a ledger.
func (n *Node) IsLightGateway() bool { return len(n.Replicas) > 0 }

// IsAllowed reports whether remote may connect to this node. It suits transport.Options.
func (n *Node) IsAllowed(remote wire.NodeID) bool {
	var names []string
	switch remote.Role {
	case wire.RoleGateway:
		names = n.AllowedGateways
	case wire.RoleVerifier:
		names = n.AllowedVerifiers
	}
	return names == nil || slices.Contains(names, remote.String())
}

// Load reads the configuration file at path and the files that it names. Its errors name the field.
func Load(path string) (*Node, error) { return loadFile(path, true) }

// LoadWithoutKeys is Load that leaves Keyring, Credentials and RPCTLS nil, so an expired certificate does not fail it.
func LoadWithoutKeys(path string) (*Node, error) { return loadFile(path, false) }

func loadFile(path string, needsKeys bool) (*Node, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	file, id, err := parseFile(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.resolvePaths(directory)
	node, err := loadNode(file, id, needsKeys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*chain.Genesis, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return chain.ParseGenesis(contents)
}

func (f *File) resolvePaths(directory string) {
	paths := []*string{
		&f.DataDirectory, &f.GenesisFile, &f.GenesisAccountsFile, &f.SigningKeyFile, &f.TokenKeysFile,
		&f.ClusterTLS.Authority, &f.ClusterTLS.Certificate, &f.ClusterTLS.Key,
	}
	if f.RPCTLS != nil {
		paths = append(paths, &f.RPCTLS.CertificateFile, &f.RPCTLS.KeyFile)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

func loadNode(file *File, id wire.NodeID, needsKeys bool) (*Node, error) {
	genesis, err := ReadGenesis(file.GenesisFile)
	if err != nil {
		return nil, fmt.Errorf("field genesis_file: %w", err)
	}
	node := &Node{
		ID: id, DataDirectory: file.DataDirectory, Genesis: genesis, GenesisAccountsFile: file.GenesisAccountsFile,
		ClusterListen: file.ClusterListen, RPCListen: file.RPCListen, MetricsListen: file.MetricsListen, AdminListen: file.AdminListen,
		Producers: file.Producers, Brokers: file.Brokers, AllowedGateways: file.AllowedGateways, StatusEndpoints: file.StatusEndpoints,
		Verifiers: parseEndpoints(file.Verifiers), Replicas: parseEndpoints(file.Replicas),
		AllowedVerifiers: file.AllowedVerifiers, RetentionBlocks: file.RetentionBlocks,
		WasNeverRestored:  file.WasNeverRestored,
		HistoryURL:        file.HistoryURL,
		RetentionBytes:    cmp.Or(file.RetentionBytes, DefaultRetentionBytes),
		RecordByteLimit:   cmp.Or(file.RecordByteLimit, genesis.RecordByteLimit),
		PaymentCacheBytes: cmp.Or(file.PaymentCacheBytes, DefaultPaymentCacheBytes), BlockCacheBytes: file.BlockCacheBytes,
		StoresState: file.StoresState, CredentialFiles: file.ClusterTLS,
		RPCLimits: file.RPCLimits, ReaderLimits: file.ReaderLimits,
	}
	if err := node.validateAgainstGenesis(); err != nil {
		return nil, err
	}
	if node.TrustedProxies, err = jsonrpc.ParseTrustedProxies(file.TrustedProxies); err != nil {
		return nil, err
	}
	if err := node.loadAccess(file); err != nil {
		return nil, err
	}
	if !needsKeys {
		return node, nil
	}
	if id.Role.HasSigningKey() {
		if node.Keyring, err = keyring.Load(file.SigningKeyFile, id, genesis); err != nil {
			return nil, fmt.Errorf("field signing_key_file: %w", err)
		}
	}
	if node.Credentials, err = transport.LoadCredentials(id, genesis.ComputeHash(), file.ClusterTLS); err != nil {
		return nil, fmt.Errorf("field cluster_tls: %w", err)
	}
	if file.RPCTLS != nil {
		if node.RPCCertificate, err = loadPublicCertificate(*file.RPCTLS); err != nil {
			return nil, fmt.Errorf("field rpc_tls: %w", err)
		}
		node.RPCTLS = node.RPCCertificate.newServerConfig()
	}
	return node, nil
}

// parseEndpoints takes a table whose names parseFile has checked.
func parseEndpoints(table map[string]string) map[wire.NodeID]string {
	endpoints := make(map[wire.NodeID]string, len(table))
	for name, endpoint := range table {
		node, _ := wire.ParseNodeID(name)
		endpoints[node] = endpoint
	}
	return endpoints
}

func (n *Node) validateAgainstGenesis() error {
	genesis := n.Genesis
	switch {
	case n.Producers != nil && len(n.Producers) != len(genesis.ProducerKeys):
		return fmt.Errorf("field producers has %d endpoints, but the genesis has %d producers", len(n.Producers), len(genesis.ProducerKeys))
	case n.Brokers != nil && len(n.Brokers) != len(genesis.BrokerKeys):
		return fmt.Errorf("field brokers has %d endpoints, but the genesis has %d brokers", len(n.Brokers), len(genesis.BrokerKeys))
	case n.RecordByteLimit < genesis.RecordByteLimit:
		return fmt.Errorf("field record_byte_limit is %d, below the recordByteLimit of the genesis, %d", n.RecordByteLimit, genesis.RecordByteLimit)
	case n.RetentionBytes < genesis.RecordByteLimit:
		return fmt.Errorf("field retention_bytes is %d, below the recordByteLimit of the genesis, %d", n.RetentionBytes, genesis.RecordByteLimit)
	}
	return nil
}
