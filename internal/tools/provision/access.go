package provision

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/node/config"
)

const (
	// TokenKeyName is the private key in a cluster directory that signs tokens. No node needs it.
	TokenKeyName = "token.key"
	// TokenKeysName holds the public keys whose tokens the nodes accept, in a cluster directory and in each bundle.
	TokenKeysName = "token-keys.pem"
)

// accessFieldPattern matches the definitions of the fields that SetAccess writes. An array may span lines.
var accessFieldPattern = regexp.MustCompile(
	`(?m)^[ \t]*(read_access|token_keys_file)[ \t]*=.*\n?|^[ \t]*allowed_origins[ \t]*=(?s:.*?)\][ \t\r]*(#.*)?$\n?`)

// OpenTokenIssuer returns the issuer of the cluster in directory. The error is fs.ErrNotExist if it has no key.
func OpenTokenIssuer(directory string) (*access.Issuer, error) {
	genesis, err := config.ReadGenesis(filepath.Join(directory, GenesisName))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, TokenKeyName)
	key, err := keyfile.Read(path)
	if err != nil {
		return nil, err
	}
	issuer, err := access.NewIssuer(key, genesis.ComputeHash())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return issuer, nil
}

// EnsureTokenKeys writes the public keys, and a private key, unless the directory has public keys already.
func (c *Cluster) EnsureTokenKeys() error {
	keysPath := filepath.Join(c.Directory, TokenKeysName)
	if _, err := os.Stat(keysPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	issuer, err := OpenTokenIssuer(c.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		issuer, err = c.createTokenKey()
	}
	if err != nil {
		return err
	}
	return writeContents(keysPath, issuer.EncodePublicKey())
}

func (c *Cluster) createTokenKey() (*access.Issuer, error) {
	key, err := access.GenerateKey()
	if err != nil {
		return nil, err
	}
	if err := writeContents(filepath.Join(c.Directory, TokenKeyName), key); err != nil {
		return nil, err
	}
	return access.NewIssuer(key, c.Genesis.ComputeHash())
}

// copyTokenKeys gives a bundle the cluster's public keys, if a node could load them.
func (c *Cluster) copyTokenKeys(bundle string) error {
	path := filepath.Join(c.Directory, TokenKeysName)
	if _, err := access.NewVerifier(path, c.Genesis.ComputeHash()); err != nil {
		return err
	}
	keys, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return writeContents(filepath.Join(bundle, TokenKeysName), keys)
}

// SetAccess writes the topology's ReadAccess and AllowedOrigins, and the cluster's public keys, into the bundles of
// the gateways and producers. It edits the text of each configuration, which keeps the operator's fields and comments.
func (d *Deployment) SetAccess() error {
	if err := d.Topology.Validate(); err != nil {
		return err
	}
	if err := d.EnsureTokenKeys(); err != nil {
		return err
	}
	fields, err := toml.Marshal(struct {
		ReadAccess     access.Mode    `toml:"read_access"`
		TokenKeysFile  string         `toml:"token_keys_file"`
		AllowedOrigins access.Origins `toml:"allowed_origins,omitempty"`
	}{d.Topology.ReadAccess, TokenKeysName, d.Topology.AllowedOrigins})
	if err != nil {
		return err
	}
	for _, node := range d.Topology.ListNodes() {
		if !node.Role.ServesWallets() {
			continue
		}
		bundle := GetBundlePath(d.Directory, node)
		if err := d.copyTokenKeys(bundle); err != nil {
			return err
		}
		if err := replaceAccessFields(filepath.Join(bundle, ConfigurationName), fields); err != nil {
			return fmt.Errorf("%s: %w", node, err)
		}
	}
	return writeTOML(filepath.Join(d.Directory, TopologyName), d.Topology)
}

// replaceAccessFields puts fields at the start of the file, where no table has begun.
func replaceAccessFields(path string, fields []byte) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	contents, err = config.ConvertToUTF8(contents)
	if err != nil {
		return err
	}
	contents = slices.Concat(fields, accessFieldPattern.ReplaceAll(contents, nil))
	if err := config.DecodeTOML(contents, new(config.File)); err != nil {
		return fmt.Errorf("%s is unchanged, because the result would be invalid: %w", path, err)
	}
	return writeContents(path, contents)
}

func writeContents(path string, contents []byte) error {
	return diskio.WriteFile(path, func(writer io.Writer) error {
		_, err := writer.Write(contents)
		return err
	})
}
