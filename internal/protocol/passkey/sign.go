package passkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
)

// ComputeAddress returns the address of a P-256 key.
func ComputeAddress(key crypto.PublicKey) (common.Address, error) {
	var signature Signature
	if err := signature.setKey(key); err != nil {
		return common.Address{}, err
	}
	return signature.GetAddress(), nil
}

// SignP256 signs digest with signer, whose key must be on P-256. An *ecdsa.PrivateKey is such a signer.
func SignP256(signer crypto.Signer, digest common.Hash) (*Signature, error) {
	der, err := signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	if err != nil {
		return nil, err
	}
	return completeSignature(Signature{Type: TypeP256}, signer.Public(), der)
}

// NewWebAuthn converts an authenticator's assertion, whose signature is der, in ASN.1 DER.
// The challenge that was passed to the authenticator must be the transaction's digest.
func NewWebAuthn(key crypto.PublicKey, authenticatorData, clientDataJSON, der []byte) (*Signature, error) {
	if len(authenticatorData) != authenticatorDataBytes {
		return nil, newInvalidError("authenticatorData has %d bytes, not %d; extensions are not supported",
			len(authenticatorData), authenticatorDataBytes)
	}
	signature := Signature{Type: TypeWebAuthn, AuthenticatorData: authenticatorData, ClientDataJSON: clientDataJSON}
	return completeSignature(signature, key, der)
}

// SignWebAuthn signs digest as a browser at origin and an authenticator that holds the key of signer would.
func SignWebAuthn(signer crypto.Signer, digest common.Hash, relyingPartyID, origin string) (*Signature, error) {
	relyingPartyHash := sha256.Sum256([]byte(relyingPartyID))
	authenticatorData := make([]byte, authenticatorDataBytes)
	copy(authenticatorData, relyingPartyHash[:])
	authenticatorData[flagsOffset] = flagUserPresent | flagUserVerified
	clientDataJSON, err := json.Marshal(struct {
		Type        string `json:"type"`
		Challenge   string `json:"challenge"`
		Origin      string `json:"origin"`
		CrossOrigin bool   `json:"crossOrigin"`
	}{Type: assertionType, Challenge: base64.RawURLEncoding.EncodeToString(digest[:]), Origin: origin})
	if err != nil {
		return nil, err
	}
	hash := computeAssertionHash(authenticatorData, clientDataJSON)
	der, err := signer.Sign(rand.Reader, hash[:], crypto.SHA256)
	if err != nil {
		return nil, err
	}
	return NewWebAuthn(signer.Public(), authenticatorData, clientDataJSON, der)
}

// completeSignature adds key and the integers of der to signature. Authenticators return a high s half of the time,
// so it replaces that by the equivalent low one.
func completeSignature(signature Signature, key crypto.PublicKey, der []byte) (*Signature, error) {
	if err := signature.setKey(key); err != nil {
		return nil, err
	}
	var integers struct{ R, S *big.Int }
	rest, err := asn1.Unmarshal(der, &integers)
	if err != nil || len(rest) > 0 || !isScalar(integers.R) || !isScalar(integers.S) {
		return nil, newInvalidError("der is not a P-256 signature in ASN.1 DER")
	}
	negatedS := new(big.Int).Sub(curveOrder, integers.S)
	if negatedS.Cmp(integers.S) < 0 {
		integers.S = negatedS
	}
	integers.R.FillBytes(signature.R[:])
	integers.S.FillBytes(signature.S[:])
	return Parse(signature.Encode())
}

func isScalar(integer *big.Int) bool { return integer.Sign() > 0 && integer.Cmp(curveOrder) < 0 }

func (s *Signature) setKey(key crypto.PublicKey) error {
	ecdsaKey, isECDSA := key.(*ecdsa.PublicKey)
	if !isECDSA || ecdsaKey.Curve != elliptic.P256() {
		return errors.New("the key is not an ECDSA key on P-256")
	}
	encoded, err := ecdsaKey.Bytes()
	if err != nil {
		return fmt.Errorf("encode the public key: %w", err)
	}
	copy(s.X[:], encoded[1:])
	copy(s.Y[:], encoded[1+integerBytes:])
	return nil
}
