package transport

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// CredentialFiles are the paths of a node's PEM files.
type CredentialFiles struct {
	// Authority holds the certificates of the cluster's CA, and the keys that it has revoked.
	Authority string `toml:"ca_file"`
	// Certificate has the node name as its only DNS name.
	Certificate string `toml:"certificate_file"`
	Key         string `toml:"key_file"`
}

// Credentials are a node's identity in one cluster. Each handshake reads the files again, so a
// renewed certificate needs no restart. Credentials are safe for concurrent use.
type Credentials struct {
	node        wire.NodeID
	genesisHash common.Hash
	files       CredentialFiles
	protocols   []applicationProtocol
	// peers maps each open *tls.Conn to the func(error) that closes it.
	peers sync.Map
	// forwardingPeers has a weak.Pointer[tls.Conn] for each connection between a light gateway and a replica.
	forwardingPeers sync.Map
	// loaded is mu.current, for the callers that must not wait for a reload.
	loaded atomic.Pointer[keyMaterial]
	// validStatements holds the recent inputs for which VerifyStatement has returned true.
	validStatements *lru.Cache[statementKey, struct{}]

	mu struct {
		sync.Mutex
		current *keyMaterial
	}
}

type keyMaterial struct {
	fileDigest  [sha256.Size]byte
	authorities *x509.CertPool
	revoked     revokedKeys
	certificate tls.Certificate
}

// verifyCertificate returns an error unless an authority has issued certificate to node, it is valid at validAt,
// and it is not revoked.
func (m *keyMaterial) verifyCertificate(certificate *x509.Certificate, node wire.NodeID, validAt time.Time) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: m.authorities, DNSName: node.String(), CurrentTime: validAt}); err != nil {
		return err
	}
	return m.revoked.checkCertificate(certificate)
}

// LoadCredentials reads files and checks that they hold a valid certificate for node.
func LoadCredentials(node wire.NodeID, genesisHash common.Hash, files CredentialFiles) (*Credentials, error) {
	credentials := &Credentials{node: node, genesisHash: genesisHash, files: files, validStatements: lru.NewCache[statementKey, struct{}](validStatementCount)}
	credentials.setMessageVersions(wire.MinFormatVersion, wire.FormatVersion)
	if _, err := credentials.reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Node returns the node that the credentials identify.
func (c *Credentials) Node() wire.NodeID { return c.node }

// reload returns the newest valid key material. If the files are invalid, as they are in the middle
// of a renewal, it returns the previous material together with the error.
func (c *Credentials) reload() (*keyMaterial, error) {
	authorityPEM, authorityError := textfile.Read(c.files.Authority)
	certificatePEM, certificateError := textfile.Read(c.files.Certificate)
	keyPEM, keyError := keyfile.Read(c.files.Key)
	digest := sha256.Sum256(slices.Concat(authorityPEM, certificatePEM, keyPEM))

	c.mu.Lock()
	defer c.mu.Unlock()
	defer func() { c.loaded.Store(c.mu.current) }()
	if authorityError != nil {
		return c.mu.current, authorityError
	}
	err := cmp.Or(certificateError, keyError)
	if err == nil && c.mu.current != nil && c.mu.current.fileDigest == digest {
		return c.mu.current, nil
	}
	material := &keyMaterial{fileDigest: digest, authorities: x509.NewCertPool(), revoked: parseRevokedKeys(authorityPEM)}
	if !material.authorities.AppendCertsFromPEM(authorityPEM) {
		return c.mu.current, fmt.Errorf("CA file %s holds no PEM certificate", c.files.Authority)
	}
	if err == nil {
		material.certificate, err = tls.X509KeyPair(certificatePEM, keyPEM)
	}
	if err == nil {
		err = material.verifyCertificate(material.certificate.Leaf, c.node, time.Now())
	}
	if err != nil {
		if c.mu.current != nil {
			// The revocations of other nodes apply even while this node's own files do not fit.
			previous := *c.mu.current
			previous.fileDigest, previous.revoked = [sha256.Size]byte{}, material.revoked
			c.mu.current = &previous
		}
		return c.mu.current, fmt.Errorf("certificate %s with key %s: %w", c.files.Certificate, c.files.Key, err)
	}
	c.mu.current = material
	return material, nil
}

// Reload reads the files again, as a handshake does, and returns why the previous ones stay in use.
func (c *Credentials) Reload() error {
	_, err := c.reload()
	return err
}

// getExpiry returns the expiry of the certificate that the next handshake will use.
func (c *Credentials) getExpiry() time.Time {
	material, _ := c.reload()
	return material.certificate.Leaf.NotAfter
}

func (c *Credentials) newConfig() *tls.Config {
	material, _ := c.reload()
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{material.certificate},
		RootCAs:          material.authorities,
		ClientCAs:        material.authorities,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		VerifyConnection: material.revoked.checkConnection,
		// A resumed session would skip the check of a renewed or expired certificate.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NewClientConfig returns the TLS configuration for one connection to the given node and lane.
func (c *Credentials) NewClientConfig(to wire.Address) *tls.Config {
	config := c.newConfig()
	config.ServerName = to.Node.String()
	config.NextProtos = c.listIdentifiers(to.Lane)
	return config
}

// NewServerConfig returns the TLS configuration for one accepted connection.
func (c *Credentials) NewServerConfig() *tls.Config {
	config := c.newConfig()
	config.NextProtos = c.listIdentifiers(lanes...)
	return config
}

// identifyDialer returns the authenticated node and the lane of an accepted connection.
func (c *Credentials) identifyDialer(state tls.ConnectionState) (wire.Address, error) {
	node, err := identifyNode(state)
	if err != nil {
		return wire.Address{}, err
	}
	protocol, isFound := c.findProtocol(state.NegotiatedProtocol)
	if !isFound {
		return wire.Address{}, errors.New("no application protocol was negotiated")
	}
	return wire.Address{Node: node, Lane: protocol.lane}, nil
}

// identifyNode returns the node that the peer's verified certificate names.
func identifyNode(state tls.ConnectionState) (wire.NodeID, error) {
	names := state.PeerCertificates[0].DNSNames
	if len(names) != 1 {
		return wire.NodeID{}, fmt.Errorf("certificate has the DNS names %q, expected one node name", names)
	}
	return wire.ParseNodeID(names[0])
}

// mayDial reports whether the roles of two nodes permit dialer to open a connection on lane.
func mayDial(dialer, target wire.NodeID, lane wire.Lane) bool {
	if dialer == target || target.Role == wire.RoleGateway {
		return false
	}
	if dialer.Role == wire.RoleVerifier {
		return lane == wire.LaneClient && target.Role == wire.RoleProducer
	}
	if target.Role == wire.RoleVerifier {
		return lane == wire.LaneClient && dialer.Role == wire.RoleGateway
	}
	switch lane {
	case wire.LanePeer:
		return dialer.Role == target.Role && dialer.Index < target.Index
	case wire.LaneLog:
		return dialer.Role == wire.RoleGateway
	case wire.LaneClient:
		return dialer.Role == wire.RoleGateway || dialer.Role == wire.RoleProducer && target.Role == wire.RoleProducer
	case laneArchive:
		return dialer.Role != wire.RoleBroker && target.Role == wire.RoleProducer
	}
	return false
}
