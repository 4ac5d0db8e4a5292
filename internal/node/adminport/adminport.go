// Package adminport authenticates both ends of a node's admin port.
//
// The port is TLS, and each end must prove that it holds the node's own cluster key. So the port serves exactly the
// users who can read that key file, and a process that has taken the port of a stopped node cannot pose as the node.
// Only the key is read: a backup must work with an expired or damaged certificate.
package adminport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
)

// NewServerConfig returns the TLS configuration of the port. Each handshake reads the key again.
func NewServerConfig(files transport.CredentialFiles) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return loadConfig(files) },
	}
}

// NewClient returns a client for the https URLs of the port. It has no timeout, and uses no proxy.
func NewClient(files transport.CredentialFiles) (*http.Client, error) {
	config, err := loadConfig(files)
	if err != nil {
		return nil, fmt.Errorf("the admin port needs the node's key, so run as the node's user: %w", err)
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}, nil
}

// loadConfig returns a configuration that suits either end.
func loadConfig(files transport.CredentialFiles) (*tls.Config, error) {
	own, err := createCertificate(files.Key)
	if err != nil {
		return nil, err
	}
	verifyPeerKey := func(state tls.ConnectionState) error {
		if !bytes.Equal(state.PeerCertificates[0].RawSubjectPublicKeyInfo, own.Leaf.RawSubjectPublicKeyInfo) {
			return fmt.Errorf("the other end of the admin port does not hold the key in %s", files.Key)
		}
		return nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{*own},
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, //nolint:gosec // verifyPeerKey replaces the check of the certificate chain.
		VerifyConnection:       verifyPeerKey,
		SessionTicketsDisabled: true,
	}, nil
}

// createCertificate returns a self-signed certificate for the key at keyPath, because TLS cannot present a bare key.
func createCertificate(keyPath string) (*tls.Certificate, error) {
	key, err := keyfile.ReadSigner(keyPath)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "admin port"}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", keyPath, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
