package config

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
)

// PublicCertificate is the certificate of the public API. It is safe for concurrent use.
type PublicCertificate struct {
	files   PublicTLS
	current atomic.Pointer[tls.Certificate]
}

func loadPublicCertificate(files PublicTLS) (*PublicCertificate, error) {
	loaded, err := keyfile.ReadCertificate(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	certificate := &PublicCertificate{files: files}
	certificate.current.Store(loaded)
	return certificate, nil
}

// Reload reads the files again. If they are invalid or expired, it fails and keeps the previous certificate.
func (c *PublicCertificate) Reload() error {
	loaded, err := keyfile.ReadCertificate(c.files.CertificateFile, c.files.KeyFile)
	if err != nil {
		return err
	}
	if expiry := loaded.Leaf.NotAfter; time.Now().After(expiry) {
		return fmt.Errorf("certificate %s expired at %s", c.files.CertificateFile, expiry.Format(time.RFC3339))
	}
	c.current.Store(loaded)
	return nil
}

// GetExpiry returns the expiry of the certificate that the next handshake will use.
func (c *PublicCertificate) GetExpiry() time.Time { return c.current.Load().Leaf.NotAfter }

func (c *PublicCertificate) newServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
	}
}
