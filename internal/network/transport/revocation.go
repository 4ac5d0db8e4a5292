package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
	"time"
)

const (
	// RevokedKeyPEMType marks a block of the CA file that holds a revoked public key, in PKIX form. A revocation names
	// the key and not a certificate, because every renewal issues another certificate for the same key.
	RevokedKeyPEMType = "REVOKED PUBLIC KEY"
	// RevokedNodePEMType marks a block that holds the name of a removed node, and revokes every certificate with that name.
	RevokedNodePEMType = "REVOKED NODE"
	// NodePEMHeader names the node of a revocation, for the operator.
	NodePEMHeader = "Node"
	// revocationCheckInterval bounds the time from a new CA file to the closing of the connections that it revokes.
	revocationCheckInterval = time.Second
)

var errRevoked = errors.New("the key of the certificate is revoked")

// revokedKeys is the set of the revoked public keys in PKIX form, and of the revoked node names.
type revokedKeys map[string]bool

func parseRevokedKeys(authorityPEM []byte) revokedKeys {
	keys := revokedKeys{}
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == RevokedKeyPEMType || block.Type == RevokedNodePEMType {
			keys[string(block.Bytes)] = true
		}
	}
	return keys
}

// checkCertificate returns errRevoked if the key or a name of certificate is revoked.
func (r revokedKeys) checkCertificate(certificate *x509.Certificate) error {
	isRevoked := func(key string) bool { return r[key] }
	if isRevoked(string(certificate.RawSubjectPublicKeyInfo)) || slices.ContainsFunc(certificate.DNSNames, isRevoked) {
		return errRevoked
	}
	return nil
}

// checkConnection is a tls.Config.VerifyConnection.
func (r revokedKeys) checkConnection(state tls.ConnectionState) error {
	return r.checkCertificate(state.PeerCertificates[0])
}

// runRevocationChecks closes the connections to revoked keys until the mesh closes, those of archive clients included.
func (m *Mesh) runRevocationChecks() {
	credentials := m.options.Credentials
	ticker := time.NewTicker(revocationCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
		if material, _ := credentials.reload(); len(material.revoked) > 0 {
			credentials.closeRevokedForwardingPeers(material.revoked)
			for connection, closeWith := range credentials.peers.Range {
				if err := material.revoked.checkConnection(connection.(*tls.Conn).ConnectionState()); err != nil {
					closeWith.(func(error))(err)
				}
			}
		}
	}
}
