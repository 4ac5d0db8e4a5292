package client

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	ethcrypto "github.com/ethereum/go-ethereum/crypto"
)

// Signer holds the key of an account. An *ecdsa.PrivateKey is one, and so is the crypto.Signer of an HSM or a key
// service. Its public key is an *ecdsa.PublicKey on secp256k1, or for an Envelope also on P-256. Sign gets a digest of
// 32 bytes, which it must not hash again, and returns the signature in ASN.1. It may be called concurrently.
type Signer = crypto.Signer

// scalarBytes is the size of a coordinate, and of each half of a signature, on both curves.
const scalarBytes = 32

// accountKey is a Signer whose public key has been checked.
type accountKey struct {
	signer  Signer
	public  *ecdsa.PublicKey
	address common.Address
	isP256  bool
}

// GetAddress returns the address of the account of signer.
func GetAddress(signer Signer) (common.Address, error) {
	key, err := newAccountKey(signer)
	if err != nil {
		return common.Address{}, err
	}
	return key.address, nil
}

func newAccountKey(signer Signer) (*accountKey, error) {
	if signer == nil {
		return nil, errors.New("signer is nil")
	}
	public, isECDSA := signer.Public().(*ecdsa.PublicKey)
	if !isECDSA {
		return nil, fmt.Errorf("the signer's public key is a %T, expected an *ecdsa.PublicKey", signer.Public())
	}
	key := &accountKey{signer: signer, public: public, isP256: public.Curve == elliptic.P256()}
	if !key.isP256 && public.Params().N.Cmp(ethcrypto.S256().Params().N) != 0 {
		return nil, fmt.Errorf("the signer's curve is %q, expected secp256k1 or P-256", public.Params().Name)
	}
	key.address = ethcrypto.PubkeyToAddress(*public)
	return key, nil
}

// newSecp256k1Key is newAccountKey for a use that has no P-256 form.
func newSecp256k1Key(signer Signer) (*accountKey, error) {
	key, err := newAccountKey(signer)
	if err == nil && key.isP256 {
		return nil, errors.New("the signer's curve is P-256, expected secp256k1: only the sender of an Envelope may use P-256")
	}
	return key, err
}

// signScalars returns r and the lower of the two valid s, which is the only one that the chain accepts.
func (k *accountKey) signScalars(digest common.Hash) ([]byte, error) {
	encoded, err := k.signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	if err != nil {
		return nil, err
	}
	var scalars struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(encoded, &scalars); err != nil {
		return nil, fmt.Errorf("the signer's signature is not in ASN.1: %w", err)
	}
	order := k.public.Params().N
	for _, scalar := range []*big.Int{scalars.R, scalars.S} {
		if scalar.Sign() <= 0 || scalar.Cmp(order) >= 0 {
			return nil, fmt.Errorf("the signer's signature has the scalar %v, expected 1 to the curve's order", scalar)
		}
	}
	if negated := new(big.Int).Sub(order, scalars.S); negated.Cmp(scalars.S) < 0 {
		scalars.S = negated
	}
	signature := make([]byte, 2*scalarBytes)
	scalars.R.FillBytes(signature[:scalarBytes])
	scalars.S.FillBytes(signature[scalarBytes:])
	return signature, nil
}

// signRecoverable returns r, s and the parity of a secp256k1 signature.
func (k *accountKey) signRecoverable(digest common.Hash) ([]byte, error) {
	if private, isInMemory := k.signer.(*ecdsa.PrivateKey); isInMemory {
		// The standard library has only slow, variable-time code for this curve.
		return ethcrypto.Sign(digest[:], private)
	}
	scalars, err := k.signScalars(digest)
	if err != nil {
		return nil, err
	}
	for parity := range byte(2) {
		signature := append(scalars, parity)
		recovered, err := ethcrypto.SigToPub(digest[:], signature)
		if err == nil && ethcrypto.PubkeyToAddress(*recovered) == k.address {
			return signature, nil
		}
	}
	return nil, fmt.Errorf("the signer's signature of %s is not by the key of %s", digest, k.address)
}
