package config

import (
	"crypto/tls"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
)

// publicCertificateReloadInterval bounds how often handshakes of the public API read the files again.
const publicCertificateReloadInterval = 10 * time.Second

// newPublicTLSConfig returns a server configuration that picks up renewed files without a restart.
// While the files are invalid it keeps the previous certificate.
func newPublicTLSConfig(files PublicTLS) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	reload := func() error {
		certificatePEM, err := os.ReadFile(files.CertificateFile)
		if err != nil {
			return err
		}
		keyPEM, err := keyfile.Read(files.KeyFile)
		if err != nil {
			return err
		}
		certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
		if err == nil {
			current.Store(&certificate)
		}
		return err
	}
	if err := reload(); err != nil {
		return nil, err
	}
	reloads := &rate.Sometimes{Interval: publicCertificateReloadInterval}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			reloads.Do(func() { _ = reload() })
			return current.Load(), nil
		},
	}, nil
}
