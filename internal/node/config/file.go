package config

import (
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Defaults of the optional fields.
const (
	// DefaultAdminListen is a free port on loopback.
	DefaultAdminListen       = "127.0.0.1:0"
	DefaultRetentionBytes    = 64 << 20
	DefaultPaymentCacheBytes = 128 << 20
	// MinPaymentCacheBytes leaves a quarter to the filter of older payments.
	MinPaymentCacheBytes = 4 * lookupguard.MinBytes
)

// File is the TOML form of a node's configuration. Node describes the fields. Relative paths are
// relative to the directory of the file.
type File struct {
	Name                string `toml:"name"`
	DataDirectory       string `toml:"data_directory"`
	GenesisFile         string `toml:"genesis_file"`
	GenesisAccountsFile string `toml:"genesis_accounts_file,omitempty"`
	SigningKeyFile      string `toml:"signing_key_file,omitempty"`

	ReadAccess     access.Mode    `toml:"read_access,omitempty"`
	TokenKeysFile  string         `toml:"token_keys_file,omitempty"`
	AllowedOrigins access.Origins `toml:"allowed_origins,omitempty"`

	ClusterListen string `toml:"cluster_listen,omitempty"`
	RPCListen     string `toml:"rpc_listen,omitempty"`
	MetricsListen string `toml:"metrics_listen"`
	AdminListen   string `toml:"admin_listen,omitempty"`

	Producers        []string `toml:"producers,omitempty"`
	Brokers          []string `toml:"brokers,omitempty"`
	AllowedGateways  []string `toml:"allowed_gateways,omitempty"`
	AllowedVerifiers []string `toml:"allowed_verifiers,omitempty"`
	TrustedProxies   []string `toml:"trusted_proxies,omitempty"`

	HistoryURL       string `toml:"history_url,omitempty"`
	WasNeverRestored bool   `toml:"was_never_restored,omitempty"`

	RetentionBlocks uint64 `toml:"retention_blocks,omitempty"`
	RetentionBytes  uint64 `toml:"retention_bytes,omitempty"`
	RecordByteLimit uint64 `toml:"record_byte_limit,omitempty"`

	PaymentCacheBytes uint64 `toml:"payment_cache_bytes,omitempty"`
	BlockCacheBytes   uint64 `toml:"block_cache_bytes,omitempty"`

	StoresState *bool `toml:"store_state,omitempty"`

	Verifiers       map[string]string `toml:"verifiers,omitempty"`
	Replicas        map[string]string `toml:"replicas,omitempty"`
	StatusEndpoints map[string]string `toml:"status_endpoints,omitempty"`

	ClusterTLS   transport.CredentialFiles `toml:"cluster_tls"`
	RPCTLS       *PublicTLS                `toml:"rpc_tls,omitempty"`
	RPCLimits    jsonrpc.Limits            `toml:"rpc_limits,omitempty"`
	ReaderLimits readerapi.Limits          `toml:"reader_limits,omitempty"`
}

// PublicTLS holds the paths of the PEM files of the public API.
type PublicTLS struct {
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
}

// parseFile decodes a configuration and makes the checks that need no other file.
func parseFile(contents []byte) (*File, wire.NodeID, error) {
	file := &File{AdminListen: DefaultAdminListen, RPCLimits: jsonrpc.DefaultLimits(), ReaderLimits: readerapi.DefaultLimits()}
	if err := DecodeTOML(contents, file); err != nil {
		return nil, wire.NodeID{}, err
	}
	node, err := wire.ParseNodeID(file.Name)
	if err != nil {
		return nil, node, fmt.Errorf("field name: %w", err)
	}
	for _, validate := range []func(wire.Role) error{
		file.validatePresence, file.validateAccess, file.validateAddresses, file.validateReplicas, file.validateLimits,
	} {
		if err := validate(node.Role); err != nil {
			return nil, node, err
		}
	}
	return file, node, nil
}

// validatePresence checks that the fields that role needs are set, and that those of other roles are not.
func (f *File) validatePresence(role wire.Role) error {
	isProducer, isBroker, isGateway := role == wire.RoleProducer, role == wire.RoleBroker, role == wire.RoleGateway
	const required, optional = true, false
	for _, field := range []struct {
		name                       string
		isSet, applies, isRequired bool
	}{
		{"data_directory", f.DataDirectory != "", role != wire.RoleVerifier, required},
		{"genesis_file", f.GenesisFile != "", true, required},
		{"genesis_accounts_file", f.GenesisAccountsFile != "", isProducer, required},
		{"signing_key_file", f.SigningKeyFile != "", role.HasSigningKey(), required},
		{"cluster_listen", f.ClusterListen != "", true, !isGateway},
		{"replicas", f.Replicas != nil, isGateway, optional},
		{"rpc_listen", f.RPCListen != "", role.ServesWallets(), required},
		{"read_access", f.ReadAccess != "", role.ServesWallets(), optional}, // validateAccess requires it.
		{"token_keys_file", f.TokenKeysFile != "", role.ServesWallets(), optional},
		{"allowed_origins", f.AllowedOrigins != nil, role.ServesWallets(), optional},
		{"metrics_listen", f.MetricsListen != "", true, required},
		{"admin_listen", f.AdminListen != "", true, required},
		{"producers", len(f.Producers) > 0, !isBroker, required},
		{"brokers", len(f.Brokers) > 0, isBroker || isGateway, required},
		{"verifiers", f.Verifiers != nil, isGateway, optional},
		{"allowed_verifiers", f.AllowedVerifiers != nil, isProducer, optional},
		{"allowed_gateways", f.AllowedGateways != nil, !isGateway, optional},
		{"trusted_proxies", f.TrustedProxies != nil, role.ServesWallets(), optional},
		{"retention_blocks", f.RetentionBlocks != 0, isProducer, optional},
		{"history_url", f.HistoryURL != "", isProducer, optional},
		{"was_never_restored", f.WasNeverRestored, isProducer, optional},
		{"retention_bytes", f.RetentionBytes != 0, isBroker, optional},
		{"record_byte_limit", f.RecordByteLimit != 0, isBroker, optional},
		{"payment_cache_bytes", f.PaymentCacheBytes != 0, isGateway, optional},
		{"store_state", f.StoresState != nil, isGateway, optional},
		{"block_cache_bytes", f.BlockCacheBytes != 0, role.ServesWallets(), optional},
		{"rpc_limits", f.RPCLimits != jsonrpc.DefaultLimits(), role.ServesWallets(), optional},
		{"reader_limits", f.ReaderLimits != readerapi.DefaultLimits(), isGateway, optional},
		{"cluster_tls.ca_file", f.ClusterTLS.Authority != "", true, required},
		{"cluster_tls.certificate_file", f.ClusterTLS.Certificate != "", true, required},
		{"cluster_tls.key_file", f.ClusterTLS.Key != "", true, required},
		{"rpc_tls", f.RPCTLS != nil, role.ServesWallets(), optional},
		{"rpc_tls.certificate_file", f.RPCTLS != nil && f.RPCTLS.CertificateFile != "", f.RPCTLS != nil, required},
		{"rpc_tls.key_file", f.RPCTLS != nil && f.RPCTLS.KeyFile != "", f.RPCTLS != nil, required},
	} {
		if field.isSet && !field.applies {
			return fmt.Errorf("field %s does not apply to a %s", field.name, role)
		}
		if !field.isSet && field.applies && field.isRequired {
			return fmt.Errorf("field %s is missing", field.name)
		}
	}
	return nil
}

func (f *File) validateAddresses(wire.Role) error {
	if err := CheckHistoryURL(f.HistoryURL); err != nil {
		return err
	}
	for _, field := range [][2]string{
		{"cluster_listen", f.ClusterListen}, {"rpc_listen", f.RPCListen},
		{"metrics_listen", f.MetricsListen}, {"admin_listen", f.AdminListen},
	} {
		if err := validateHostPort(field[0], field[1], false); err != nil && field[1] != "" {
			return err
		}
	}
	for name, endpoints := range map[string][]string{"producers": f.Producers, "brokers": f.Brokers} {
		for index, endpoint := range endpoints {
			if err := validateHostPort(fmt.Sprintf("%s[%d]", name, index), endpoint, true); err != nil {
				return err
			}
		}
	}
	for table, endpoints := range map[string]map[string]string{
		"status_endpoints": f.StatusEndpoints, "verifiers": f.Verifiers, "replicas": f.Replicas,
	} {
		for name, endpoint := range endpoints {
			if node, err := wire.ParseNodeID(name); err != nil {
				return fmt.Errorf("table %s: %w", table, err)
			} else if table == "verifiers" && node.Role != wire.RoleVerifier {
				return fmt.Errorf("table verifiers has the key %q, expected verifier-N", name)
			}
			if err := validateHostPort(table+"."+name, endpoint, true); err != nil {
				return err
			}
		}
	}
	for role, names := range map[wire.Role][]string{wire.RoleGateway: f.AllowedGateways, wire.RoleVerifier: f.AllowedVerifiers} {
		for index, name := range names {
			if node, err := wire.ParseNodeID(name); err != nil || node.Role != role {
				return fmt.Errorf("field allowed_%ss[%d] is %q, expected %s-N", role, index, name, role)
			}
		}
	}
	return nil
}

func (f *File) validateReplicas(wire.Role) error {
	for name := range f.Replicas {
		// validateAddresses has checked the name.
		if node, _ := wire.ParseNodeID(name); node.Role != wire.RoleGateway || name == f.Name {
			return fmt.Errorf("table replicas has the key %q, expected the name of another gateway", name)
		}
	}
	if f.Replicas != nil && len(f.Replicas) == 0 {
		return errors.New("table replicas is empty, expected at least 1 gateway with a ledger")
	}
	if f.Replicas != nil && f.ClusterListen != "" {
		return errors.New("field cluster_listen does not apply to a gateway with the table replicas, which has no ledger")
	}
	return nil
}

func (f *File) validateLimits(wire.Role) error {
	if f.PaymentCacheBytes != 0 && f.PaymentCacheBytes < MinPaymentCacheBytes {
		return fmt.Errorf("field payment_cache_bytes is %d, expected at least %d", f.PaymentCacheBytes, MinPaymentCacheBytes)
	}
	if err := f.RPCLimits.Validate(); err != nil {
		return fmt.Errorf("table rpc_limits: %w", err)
	}
	if err := f.ReaderLimits.Validate(); err != nil {
		return fmt.Errorf("table reader_limits: %w", err)
	}
	return nil
}
