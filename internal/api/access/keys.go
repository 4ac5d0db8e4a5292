package access

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/golang-jwt/jwt/v5"
	voied25519 "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	// maxKeyCount bounds the signature checks of one token, which is tried with every key.
	maxKeyCount = 8
	minRSABits  = 2048
	maxRSABits  = 4096

	publicKeyBlockType  = "PUBLIC KEY"
	privateKeyBlockType = "PRIVATE KEY"
)

// verificationKey is a public key with the one algorithm that its type selects. A token cannot choose another.
type verificationKey struct {
	der    []byte
	public crypto.PublicKey
	method jwt.SigningMethod
	// expanded is set for Ed25519. It halves the time of a check.
	expanded *voied25519.ExpandedPublicKey
	// removed ends when the key has left the verifier.
	removed context.Context
	remove  context.CancelCauseFunc
}

func (k *verificationKey) isEqual(other *verificationKey) bool { return bytes.Equal(k.der, other.der) }

// standardRules accept the same signatures as crypto/ed25519.
var standardRules = &voied25519.Options{Verify: voied25519.VerifyOptionsStdLib}

func (k *verificationKey) hasSigned(text string, signature []byte) bool {
	if k.expanded != nil {
		return voied25519.VerifyExpandedWithOptions(k.expanded, []byte(text), signature, standardRules)
	}
	return k.method.Verify(text, signature, k.public) == nil
}

// parsePublicKeys returns the distinct keys of 1 to maxKeyCount PEM blocks. It refuses a damaged block, which
// pem.Decode would skip.
func parsePublicKeys(contents []byte) ([]*verificationKey, error) {
	// pem.Decode skips any other text as a comment. Every JSON Web Key has this member.
	if bytes.Contains(contents, []byte(`"kty"`)) {
		return nil, errors.New("found a JSON Web Key, expected only PEM blocks: convert it to a PUBLIC KEY block")
	}
	var keys []*verificationKey
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		key, err := parsePublicKey(block)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d: %w", len(keys)+1, err)
		}
		keys = append(keys, key)
	}
	if blockCount := bytes.Count(contents, []byte("-----BEGIN")); blockCount != len(keys) {
		return nil, fmt.Errorf("only %d of %d PEM blocks are complete", len(keys), blockCount)
	}
	if len(keys) == 0 || len(keys) > maxKeyCount {
		return nil, fmt.Errorf("found %d public keys in PEM format, expected 1 to %d", len(keys), maxKeyCount)
	}
	slices.SortFunc(keys, func(first, second *verificationKey) int { return bytes.Compare(first.der, second.der) })
	return slices.CompactFunc(keys, (*verificationKey).isEqual), nil
}

func parsePublicKey(block *pem.Block) (*verificationKey, error) {
	if block.Type != publicKeyBlockType {
		return nil, fmt.Errorf("its type is %.40q, expected %q", block.Type, publicKeyBlockType)
	}
	public, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	method, err := selectSigningMethod(public)
	if err != nil {
		return nil, err
	}
	key := &verificationKey{der: block.Bytes, public: public, method: method}
	if edwards, isEdwards := public.(ed25519.PublicKey); isEdwards {
		key.expanded, err = voied25519.NewExpandedPublicKey(voied25519.PublicKey(edwards))
		if err != nil {
			return nil, err
		}
	}
	key.removed, key.remove = context.WithCancelCause(context.Background())
	return key, nil
}

func selectSigningMethod(public crypto.PublicKey) (jwt.SigningMethod, error) {
	switch public := public.(type) {
	case ed25519.PublicKey:
		return jwt.SigningMethodEdDSA, nil
	case *ecdsa.PublicKey:
		if public.Curve == elliptic.P256() {
			return jwt.SigningMethodES256, nil
		}
	case *rsa.PublicKey:
		if bitCount := public.N.BitLen(); minRSABits <= bitCount && bitCount <= maxRSABits {
			return jwt.SigningMethodRS256, nil
		}
	}
	return nil, errors.New("unsupported key: expected P-256, Ed25519, or RSA of 2048 to 4096 bits")
}
