// Package keyfile reads and writes files that hold private keys.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"github.com/zamora-pay/zanzibar/internal/diskio"
)

const pemType = "PRIVATE KEY"

// Read returns the contents of a key file. Beside its owner, only the file's group may read it, as in a
// container's secret mount. The mode of a symbolic link's target counts.
func Read(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if permission := info.Mode().Perm(); permission&0o037 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, expected access by its owner only (chmod 600), or also reading by its group (chmod 640)", path, permission)
	}
	return os.ReadFile(path)
}

// Write atomically and durably writes key in PEM-encoded PKCS #8 form, for its owner only.
func Write(path string, key ed25519.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return diskio.WriteFile(path, func(file io.Writer) error { return pem.Encode(file, &pem.Block{Type: pemType, Bytes: encoded}) })
}

// ReadEd25519 reads a key file that Write wrote.
func ReadEd25519(path string) (ed25519.PrivateKey, error) {
	contents, err := Read(path)
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(contents)
	if block == nil || block.Type != pemType || len(bytes.TrimSpace(rest)) != 0 {
		return nil, fmt.Errorf("key file %s does not hold exactly one PEM block of type %q", path, pemType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key file %s holds a %T, expected an Ed25519 key", path, parsed)
	}
	return key, nil
}
