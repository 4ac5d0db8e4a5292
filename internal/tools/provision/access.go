package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/node/config"
)

const (
	// TokenKeyName is the private key in a cluster directory that signs tokens. No node needs it.
	TokenKeyName = "token.key"
	// TokenKeysName holds the public keys whose tokens the nodes accept, in a cluster directory and in each bundle.
	TokenKeysName = "token-keys.pem"
)

// accessFields are the fields of a node's configuration that SetAccess writes.
type accessFields struct {
	ReadAccess     access.Mode    `toml:"read_access"`
	TokenKeysFile  string         `toml:"token_keys_file"`
	AllowedOrigins access.Origins `toml:"allowed_origins,omitzero"`
}

var accessFieldNames = []string{"read_access", "token_keys_file", "allowed_origins"}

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
	keys, err := textfile.Read(path)
	if err != nil {
		return err
	}
	return writeContents(filepath.Join(bundle, TokenKeysName), keys)
}

// SetAccess writes the topology's ReadAccess and AllowedOrigins, and the cluster's public keys, into the bundles of
// the gateways and producers. It edits the text of each configuration, which keeps the operator's fields and comments,
// and changes none unless all are valid. A bundle keeps its own token_keys_file, and its own allowed_origins unless
// replacesOrigins is set. keptFields describes each such field.
func (d *Deployment) SetAccess(replacesOrigins bool) (keptFields []string, _ error) {
	if err := d.Topology.Validate(); err != nil {
		return nil, err
	}
	configurations := map[string][]byte{}
	for _, node := range d.Topology.ListNodes() {
		if !node.Role.ServesWallets() {
			continue
		}
		bundle := GetBundlePath(d.Directory, node)
		path := filepath.Join(bundle, ConfigurationName)
		remainder, own, err := cutFields(path, accessFieldNames)
		if err != nil {
			return nil, fmt.Errorf("no bundle was changed, because %s is invalid: %w", path, err)
		}
		fields := accessFields{d.Topology.ReadAccess, TokenKeysName, d.Topology.AllowedOrigins}
		if own.TokenKeysFile != "" && own.TokenKeysFile != TokenKeysName {
			fields.TokenKeysFile = own.TokenKeysFile
			keptFields = append(keptFields, fmt.Sprintf("%s keeps its token_keys_file %q", node, own.TokenKeysFile))
		}
		if !replacesOrigins && own.AllowedOrigins != nil && !slices.Equal(own.AllowedOrigins, fields.AllowedOrigins) {
			fields.AllowedOrigins = own.AllowedOrigins
			keptFields = append(keptFields, fmt.Sprintf("%s keeps its allowed_origins %q", node, own.AllowedOrigins))
		}
		encoded, err := toml.Marshal(fields)
		if err != nil {
			return nil, err
		}
		// No table has begun at the start of the file.
		configurations[bundle] = slices.Concat(encoded, remainder)
	}
	return keptFields, d.writeAccess(configurations)
}

// writeAccess takes the new configuration of each bundle by the bundle's path.
func (d *Deployment) writeAccess(configurations map[string][]byte) error {
	if err := d.EnsureTokenKeys(); err != nil {
		return err
	}
	for bundle, contents := range configurations {
		if err := d.copyTokenKeys(bundle); err != nil {
			return err
		}
		if err := writeContents(filepath.Join(bundle, ConfigurationName), contents); err != nil {
			return err
		}
	}
	return d.saveTopology()
}

// cutFields returns the configuration at path without the lines of the named fields, and its accessFields. It also
// removes such a line from a table, where it lands if it is appended to the file.
func cutFields(path string, names []string) (remainder []byte, fields accessFields, _ error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fields, err
	}
	contents, err = textfile.ConvertToUTF8(contents)
	if err != nil {
		return nil, fields, err
	}
	var parser unstable.Parser
	// blanked is remainder with the line numbers of contents, for the errors.
	var blanked []byte
	offset := 0
	for parser.Reset(contents); parser.NextExpression(); {
		expression := parser.Expression()
		if !isNamedField(expression, names) {
			continue
		}
		start, end := int(expression.Raw.Offset), int(expression.Raw.Offset+expression.Raw.Length)
		_, rest, _ := bytes.Cut(contents[end:], []byte("\n"))
		end = len(contents) - len(rest)
		lineBreaks := bytes.Repeat([]byte("\n"), bytes.Count(contents[start:end], []byte("\n")))
		remainder = append(remainder, contents[offset:start]...)
		blanked = slices.Concat(blanked, contents[offset:start], lineBreaks)
		offset = end
	}
	if err := config.DecodeTOML(append(blanked, contents[offset:]...), new(config.File)); err != nil {
		return nil, fields, err
	}
	err = toml.Unmarshal(contents, &fields)
	return append(remainder, contents[offset:]...), fields, err
}

func isNamedField(expression *unstable.Node, names []string) bool {
	if expression.Kind != unstable.KeyValue {
		return false
	}
	key := expression.Key()
	return key.Next() && slices.Contains(names, string(key.Node().Data))
}

func writeContents(path string, contents []byte) error {
	return diskio.WriteFile(path, func(writer io.Writer) error {
		_, err := writer.Write(contents)
		return err
	})
}
