// Package clusterca is the certificate authority of the links between nodes.
package clusterca

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// Validity is the lifetime of the authority's own certificate.
	Validity = 30 * 365 * 24 * time.Hour
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = 7 * 24 * time.Hour

	authorityCertificateName = "ca.crt"
	authorityKeyName         = "ca.key"
)

// NodeFiles are the names of the files that Issue writes.
var NodeFiles = transport.CredentialFiles{Authority: authorityCertificateName, Certificate: "node.crt", Key: "node.key"}

// Authority issues node certificates.
type Authority struct {
	directory   string
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// Create generates an authority and writes its certificate and key into directory, which it creates.
func Create(directory string) (*Authority, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := newTemplate("Zanzibar cluster CA", Validity)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	if err := keyfile.Write(filepath.Join(directory, authorityKeyName), key); err != nil {
		return nil, err
	}
	if err := writeCertificate(filepath.Join(directory, authorityCertificateName), encoded); err != nil {
		return nil, err
	}
	return Load(directory)
}

// Load reads the authority that Create wrote into directory.
func Load(directory string) (*Authority, error) {
	key, err := keyfile.ReadEd25519(filepath.Join(directory, authorityKeyName))
	if err != nil {
		return nil, fmt.Errorf("load the CA key: %w", err)
	}
	certificate, err := readCertificate(filepath.Join(directory, authorityCertificateName))
	if err != nil {
		return nil, err
	}
	return &Authority{directory: directory, certificate: certificate, key: key}, nil
}

func getNodeFiles(directory string) transport.CredentialFiles {
	return transport.CredentialFiles{
		Authority:   filepath.Join(directory, NodeFiles.Authority),
		Certificate: filepath.Join(directory, NodeFiles.Certificate),
		Key:         filepath.Join(directory, NodeFiles.Key),
	}
}

// Issue writes NodeFiles for node into directory and returns their paths. It keeps a key that is already there.
func (a *Authority) Issue(directory string, node wire.NodeID, validity time.Duration) (transport.CredentialFiles, error) {
	files := getNodeFiles(directory)
	key, err := keyfile.ReadEd25519(files.Key)
	if os.IsNotExist(err) {
		if _, key, err = ed25519.GenerateKey(nil); err == nil {
			err = keyfile.Write(files.Key, key)
		}
	}
	if err != nil {
		return files, err
	}
	if err := a.WriteAuthorityFile(directory); err != nil {
		return files, err
	}
	return files, a.writeNodeCertificate(files.Certificate, node, key.Public(), validity)
}

// Renew atomically replaces the certificate in directory by a new one for the same key. It does not need that key.
func (a *Authority) Renew(directory string, node wire.NodeID, validity time.Duration) (transport.CredentialFiles, error) {
	files := getNodeFiles(directory)
	previous, err := a.readIssuedCertificate(files.Certificate, node)
	if err != nil {
		return files, err
	}
	return files, a.writeNodeCertificate(files.Certificate, node, previous.PublicKey, validity)
}

func (a *Authority) readIssuedCertificate(path string, node wire.NodeID) (*x509.Certificate, error) {
	certificate, err := readCertificate(path)
	if err == nil && (certificate.CheckSignatureFrom(a.certificate) != nil || certificate.VerifyHostname(node.String()) != nil) {
		err = fmt.Errorf("%s is not a certificate that this CA issued to %s", path, node)
	}
	return certificate, err
}

// Revoke adds the key of the certificate in directory to the authority's own CA file. WriteAuthorityFile passes it on.
func (a *Authority) Revoke(directory string, node wire.NodeID) error {
	certificate, err := a.readIssuedCertificate(getNodeFiles(directory).Certificate, node)
	if err != nil {
		return err
	}
	headers := map[string]string{transport.NodePEMHeader: node.String()}
	return a.copyAuthorityFile(a.directory, pem.EncodeToMemory(&pem.Block{Type: transport.RevokedKeyPEMType, Headers: headers, Bytes: certificate.RawSubjectPublicKeyInfo}))
}

// RevokeName is Revoke for every certificate of node, whose name is never used again. It needs none of them.
func (a *Authority) RevokeName(node wire.NodeID) error {
	return a.copyAuthorityFile(a.directory, encodeRevokedName(node))
}

// IsNameRevoked reports whether the authority's own CA file is readable and has the result of RevokeName.
func (a *Authority) IsNameRevoked(node wire.NodeID) bool {
	contents, _ := textfile.Read(filepath.Join(a.directory, authorityCertificateName))
	return bytes.Contains(contents, encodeRevokedName(node))
}

func encodeRevokedName(node wire.NodeID) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: transport.RevokedNodePEMType, Headers: map[string]string{transport.NodePEMHeader: node.String()}, Bytes: []byte(node.String())})
}

// Rekey is Issue with a new key.
func (a *Authority) Rekey(directory string, node wire.NodeID, validity time.Duration) error {
	if err := os.Remove(getNodeFiles(directory).Key); err != nil && !os.IsNotExist(err) {
		return err
	}
	_, err := a.Issue(directory, node, validity)
	return err
}

// WriteAuthorityFile writes the CA file, with the revoked keys, into directory.
func (a *Authority) WriteAuthorityFile(directory string) error {
	return a.copyAuthorityFile(directory, nil)
}

func (a *Authority) copyAuthorityFile(directory string, suffix []byte) error {
	contents, err := textfile.Read(filepath.Join(a.directory, authorityCertificateName))
	if err != nil {
		return err
	}
	return writePublicFile(filepath.Join(directory, authorityCertificateName), append(contents, suffix...))
}

func (a *Authority) writeNodeCertificate(path string, node wire.NodeID, publicKey crypto.PublicKey, validity time.Duration) error {
	template := newTemplate(node.String(), validity)
	template.DNSNames = []string{node.String()}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	if err != nil {
		return fmt.Errorf("issue the certificate of %s: %w", node, err)
	}
	return writeCertificate(path, encoded)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, BasicConstraintsValid: true,
		NotBefore: now.Add(-backdating), NotAfter: now.Add(validity),
	}
}

func writeCertificate(path string, encoded []byte) error {
	return writePublicFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

func writePublicFile(path string, contents []byte) error {
	if err := diskio.WriteFile(path, func(file io.Writer) error { _, err := file.Write(contents); return err }); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

func readCertificate(path string) (*x509.Certificate, error) {
	contents, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(contents)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}
