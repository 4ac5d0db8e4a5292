// Package keyfile reads and writes files that hold private keys.
package keyfile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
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
	return textfile.Read(path)
}

// ReadCertificate reads a PEM certificate chain and its key. It does not check the validity period.
func ReadCertificate(certificatePath, keyPath string) (*tls.Certificate, error) {
	certificatePEM, err := textfile.Read(certificatePath)
	if err != nil {
		return nil, err
	}
	keyPEM, err := Read(keyPath)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", certificatePath, keyPath, err)
	}
	return &certificate, nil
}

// ReadSigner reads the key of a TLS certificate without the certificate. It may be in PKCS #8, PKCS #1 or SEC 1 form.
func ReadSigner(path string) (crypto.Signer, error) {
	contents, err := Read(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		var key any
		switch block.Type {
		case pemType:
			key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case "RSA " + pemType:
			key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
		case "EC " + pemType:
			key, err = x509.ParseECPrivateKey(block.Bytes)
		}
		if err != nil {
			return nil, fmt.Errorf("key file %s: %w", path, err)
		}
		signer, isSigner := key.(crypto.Signer)
		if isSigner {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("key file %s holds no private key in PEM form that can sign", path)
}

// Block is one key of a key file, with its PEM headers.
type Block struct {
	Key     ed25519.PrivateKey
	Headers map[string]string
}

// Write atomically and durably writes key in PEM-encoded PKCS #8 form, for its owner only.
func Write(path string, key ed25519.PrivateKey) error { return writeBlocks(path, []Block{{Key: key}}) }

// Append is Write, but keeps the keys that the file already holds.
func Append(path string, block Block) error {
	blocks, err := ReadBlocks(path)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	return writeBlocks(path, append(blocks, block))
}

func writeBlocks(path string, blocks []Block) error {
	return diskio.WriteFile(path, func(file io.Writer) error {
		for _, block := range blocks {
			encoded, err := x509.MarshalPKCS8PrivateKey(block.Key)
			if err == nil {
				err = pem.Encode(file, &pem.Block{Type: pemType, Headers: block.Headers, Bytes: encoded})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// ReadEd25519 reads a key file that Write wrote.
func ReadEd25519(path string) (ed25519.PrivateKey, error) {
	blocks, err := ReadBlocks(path)
	if err != nil {
		return nil, err
	}
	if len(blocks) != 1 {
		return nil, fmt.Errorf("key file %s does not hold exactly one PEM block of type %q", path, pemType)
	}
	return blocks[0].Key, nil
}

// ReadBlocks reads a file of one or more Ed25519 keys.
func ReadBlocks(path string) (blocks []Block, _ error) {
	rest, err := Read(path)
	if err != nil {
		return nil, err
	}
	for len(blocks) == 0 || len(bytes.TrimSpace(rest)) != 0 {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil || block.Type != pemType {
			return nil, fmt.Errorf("key file %s does not hold exactly one PEM block of type %q for each key", path, pemType)
		}
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("key file %s: %w", path, err)
		}
		key, isEd25519 := parsed.(ed25519.PrivateKey)
		if !isEd25519 {
			return nil, fmt.Errorf("key file %s holds a %T, expected an Ed25519 key", path, parsed)
		}
		blocks = append(blocks, Block{key, block.Headers})
	}
	return blocks, nil
}
