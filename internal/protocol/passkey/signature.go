// Package passkey parses, verifies and encodes the P-256 and WebAuthn sender signatures of a type 0x76 transaction.
//
//	0x01 || r || s || x || y || prehash flag
//	0x02 || authenticatorData || clientDataJSON || r || s || x || y
//
// Nobody but the signer can turn an accepted signature into another accepted one for the same address and digest:
// s must be in the lower half of its range, the prehash flag must be 0 or 1, and every other byte is signed or is
// the key.
package passkey

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

// Type is the first byte of an encoded signature.
type Type byte

const (
	TypeP256     Type = 0x01
	TypeWebAuthn Type = 0x02
)

const (
	integerBytes = 32
	// integersBytes is the size of r, s, x and y.
	integersBytes = 4 * integerBytes
	// P256Bytes is the size of an encoded signature of TypeP256.
	P256Bytes = 1 + integersBytes + 1
	// MaxBytes is the greatest size of an encoded signature.
	MaxBytes = 2049
	// uncompressedKeyPrefix precedes x and y in SEC 1.
	uncompressedKeyPrefix = 0x04
)

var (
	// ErrUnsupportedType is returned for a signature that is neither P-256 nor WebAuthn.
	ErrUnsupportedType = errors.New("senderSignature has an unsupported type")
	// ErrInvalid is returned for a signature that is malformed or does not verify.
	ErrInvalid = errors.New("senderSignature is invalid")

	curveOrder = elliptic.P256().Params().N
	orderBytes = curveOrder.Bytes()
	maxSBytes  = new(big.Int).Rsh(curveOrder, 1).Bytes()
)

// Signature is a parsed signature. Its integers are big-endian.
type Signature struct {
	Type Type
	R, S [integerBytes]byte
	// X and Y are the signer's public key.
	X, Y [integerBytes]byte
	// IsPrehashed is set for TypeP256 if the key signed the SHA-256 hash of the digest, as WebCrypto does.
	IsPrehashed bool
	// AuthenticatorData and ClientDataJSON are set for TypeWebAuthn.
	AuthenticatorData, ClientDataJSON []byte
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// Parse checks all that needs no digest and no curve arithmetic. The result refers to the bytes of encoded.
// The caller handles secp256k1 signatures, which have 65 bytes and no type byte.
func Parse(encoded []byte) (*Signature, error) {
	if len(encoded) == 0 {
		return nil, newInvalidError("it is empty")
	}
	signature := &Signature{Type: Type(encoded[0])}
	var err error
	switch signature.Type {
	case TypeP256:
		err = signature.parseP256(encoded)
	case TypeWebAuthn:
		err = signature.parseWebAuthn(encoded)
	default:
		err = fmt.Errorf("%w: 0x%02x is not secp256k1 (65 bytes), P-256 (0x01) or WebAuthn (0x02)",
			ErrUnsupportedType, encoded[0])
	}
	if err != nil {
		return nil, err
	}
	return signature, nil
}

func (s *Signature) parseP256(encoded []byte) error {
	if len(encoded) != P256Bytes {
		return newInvalidError("a P-256 signature has %d bytes, not %d", P256Bytes, len(encoded))
	}
	prehashFlag := encoded[P256Bytes-1]
	if prehashFlag > 1 {
		return newInvalidError("the prehash flag is %d, not 0 or 1", prehashFlag)
	}
	s.IsPrehashed = prehashFlag == 1
	return s.parseIntegers(encoded[1:])
}

func (s *Signature) parseIntegers(encoded []byte) error {
	for index, integer := range []*[integerBytes]byte{&s.R, &s.S, &s.X, &s.Y} {
		copy(integer[:], encoded[index*integerBytes:])
	}
	var zero [integerBytes]byte
	if s.R == zero || bytes.Compare(s.R[:], orderBytes) >= 0 {
		return newInvalidError("r is not between 1 and the curve's order")
	}
	if s.S == zero || bytes.Compare(s.S[:], maxSBytes) > 0 {
		return newInvalidError("s is not between 1 and half of the curve's order")
	}
	return nil
}

// GetAddress returns the address of the key that s names. Only Verify shows that this key signed.
func (s *Signature) GetAddress() common.Address {
	return common.BytesToAddress(crypto.Keccak256(s.X[:], s.Y[:]))
}

// Verify checks that s, a result of Parse or of a constructor, signs digest. It returns the signer's address.
func (s *Signature) Verify(digest common.Hash) (common.Address, error) {
	signedHash := [sha256.Size]byte(digest)
	if s.Type == TypeWebAuthn {
		if err := checkClientData(s.ClientDataJSON, digest); err != nil {
			return common.Address{}, err
		}
		signedHash = computeAssertionHash(s.AuthenticatorData, s.ClientDataJSON)
	} else if s.IsPrehashed {
		signedHash = sha256fast.Sum256(digest[:])
	}
	encodedKey := slices.Concat([]byte{uncompressedKeyPrefix}, s.X[:], s.Y[:])
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), encodedKey)
	if err != nil {
		return common.Address{}, newInvalidError("x and y are not a point of P-256")
	}
	if !ecdsa.Verify(key, signedHash[:], new(big.Int).SetBytes(s.R[:]), new(big.Int).SetBytes(s.S[:])) {
		return common.Address{}, newInvalidError("its key did not sign this transaction")
	}
	return s.GetAddress(), nil
}

// Verify parses encoded, checks that it signs digest, and returns the signer's address.
func Verify(encoded []byte, digest common.Hash) (common.Address, error) {
	signature, err := Parse(encoded)
	if err != nil {
		return common.Address{}, err
	}
	return signature.Verify(digest)
}

// Encode returns the bytes that Parse reads.
func (s *Signature) Encode() []byte {
	encoded := slices.Concat([]byte{byte(s.Type)}, s.AuthenticatorData, s.ClientDataJSON)
	encoded = slices.Concat(encoded, s.R[:], s.S[:], s.X[:], s.Y[:])
	switch {
	case s.Type == TypeWebAuthn:
		return encoded
	case s.IsPrehashed:
		return append(encoded, 1)
	default:
		return append(encoded, 0)
	}
}
