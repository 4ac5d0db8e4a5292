package access

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/golang-jwt/jwt/v5"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Scope is what a token may read: either everything, or 1 to MaxAddressCount addresses.
type Scope struct {
	IsOperator bool
	Addresses  []common.Address
}

// Issuer signs the tokens of one chain.
type Issuer struct {
	key      crypto.Signer
	method   jwt.SigningMethod
	audience string
}

// GenerateKey returns a new Ed25519 key for NewIssuer, in PEM format. Its tokens cost a node the least to verify.
func GenerateKey() ([]byte, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: der}), err
}

// NewIssuer takes a PKCS #8 private key in PEM format.
func NewIssuer(keyPEM []byte, genesisHash common.Hash) (*Issuer, error) {
	block, _ := pem.Decode(keyPEM)
	if block == nil || block.Type != privateKeyBlockType {
		return nil, fmt.Errorf("expected a PEM block of type %q", privateKeyBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, canSign := parsed.(crypto.Signer)
	if !canSign {
		return nil, fmt.Errorf("a key of type %T cannot sign", parsed)
	}
	method, err := selectSigningMethod(key.Public())
	if err != nil {
		return nil, err
	}
	return &Issuer{key: key, method: method, audience: genesisHash.Hex()}, nil
}

// EncodePublicKey returns the PEM block that a Verifier needs.
func (i *Issuer) EncodePublicKey() []byte {
	der, _ := x509.MarshalPKIXPublicKey(i.key.Public()) // NewIssuer has checked the type.
	return pem.EncodeToMemory(&pem.Block{Type: publicKeyBlockType, Bytes: der})
}

// IssueToken returns a token that is valid until expiresAt, rounded up to a second.
func (i *Issuer) IssueToken(scope Scope, expiresAt time.Time) (string, error) {
	payload := &claims{IsOperator: scope.IsOperator}
	payload.Audience = jwt.ClaimStrings{i.audience}
	payload.ExpiresAt = jwt.NewNumericDate(expiresAt.Add(time.Second - 1))
	for _, address := range scope.Addresses {
		payload.Addresses = append(payload.Addresses, chain.CheckedAddress{Address: address})
	}
	if err := payload.validateScope(); err != nil {
		return "", err
	}
	return jwt.NewWithClaims(i.method, payload).SignedString(i.key)
}
