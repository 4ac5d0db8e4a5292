package transport

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// RevokedKeyPEMType marks a block of the CA file that holds a revoked public key, in PKIX form. A revocation names
	// the key and not a certificate, because every renewal issues another certificate for the same key.
	RevokedKeyPEMType = "REVOKED PUBLIC KEY"
	// RevokedNodePEMType marks a block that holds the name of a removed node, and revokes every certificate with that name.
	RevokedNodePEMType = "REVOKED NODE"
	// NodePEMHeader and TimePEMHeader name the node and the RFC 3339 time of a revocation. Earlier releases wrote no time.
	NodePEMHeader, TimePEMHeader = "Node", "Time"
	// revocationCheckInterval bounds the time from a new CA file to the closing of the connections that it revokes.
	revocationCheckInterval = time.Second
	// noCutoff is the cutoff with which every revocation applies.
	noCutoff = math.MaxUint64
)

var errRevoked = errors.New("the key of the certificate is revoked")

// revokedKeys holds the first revocation of each public key in PKIX form, and of each node name.
type revokedKeys map[string]revocation

type revocation struct {
	nodeName string
	// revokedAt is zero if the block has no valid time.
	revokedAt time.Time
}

// getUnixTime returns 0 for a revocation without a time. A time in the future is from a wrong clock, and gives 0 too.
func (r revocation) getUnixTime() uint64 {
	if r.revokedAt.After(time.Now()) {
		return 0
	}
	return uint64(max(0, r.revokedAt.Unix()))
}

func parseRevokedKeys(authorityPEM []byte) revokedKeys {
	keys := revokedKeys{}
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		if _, isKnown := keys[string(block.Bytes)]; !isKnown && (block.Type == RevokedKeyPEMType || block.Type == RevokedNodePEMType) {
			revokedAt, _ := time.Parse(time.RFC3339, block.Headers[TimePEMHeader])
			keys[string(block.Bytes)] = revocation{block.Headers[NodePEMHeader], revokedAt}
		}
	}
	return keys
}

// GetRevocationTime returns the Unix time of the newest revocation of a key of node, or 0. It reads no file.
func (c *Credentials) GetRevocationTime(node wire.NodeID) (unixTime uint64) {
	name := node.String()
	for _, revoked := range c.getLoadedMaterial().revoked {
		if revoked.nodeName == name {
			unixTime = max(unixTime, revoked.getUnixTime())
		}
	}
	return unixTime
}

// checkCertificate returns errRevoked if the key or a name of certificate was revoked before the Unix time cutoff.
func (r revokedKeys) checkCertificate(certificate *x509.Certificate, cutoff uint64) error {
	isRevoked := func(key string) bool {
		revoked, isKnown := r[key]
		return isKnown && revoked.getUnixTime() < cutoff
	}
	if isRevoked(string(certificate.RawSubjectPublicKeyInfo)) || slices.ContainsFunc(certificate.DNSNames, isRevoked) {
		return errRevoked
	}
	return nil
}

// checkConnection is a tls.Config.VerifyConnection.
func (r revokedKeys) checkConnection(state tls.ConnectionState) error {
	return r.checkCertificate(state.PeerCertificates[0], noCutoff)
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
			for connection, closeWith := range credentials.peers.Range {
				if err := material.revoked.checkConnection(connection.(*tls.Conn).ConnectionState()); err != nil {
					closeWith.(func(error))(err)
				}
			}
		}
	}
}
