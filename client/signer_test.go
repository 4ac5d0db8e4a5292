package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"io"
	"math/big"
	"sync/atomic"
	"testing"

	ethcrypto "github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

var errSignerOffline = errors.New("the signer is offline")

// remoteSigner answers like an HSM: in ASN.1, without the parity, and with the high s in every second signature.
type remoteSigner struct {
	key            *ecdsa.PrivateKey
	public         crypto.PublicKey
	signatureCount atomic.Int64
	isOffline      atomic.Bool
}

func newRemoteSigner(wallet uint64) *remoteSigner {
	key := allocation.DeriveDevnetKey(wallet)
	return &remoteSigner{key: key, public: key.Public()}
}

func (s *remoteSigner) Public() crypto.PublicKey { return s.public }

func (s *remoteSigner) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	if s.isOffline.Load() {
		return nil, errSignerOffline
	}
	signature, err := ethcrypto.Sign(digest, s.key)
	if err != nil {
		return nil, err
	}
	scalars := struct{ R, S *big.Int }{new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])}
	if s.signatureCount.Add(1)%2 == 0 {
		scalars.S.Sub(s.key.Params().N, scalars.S)
	}
	return asn1.Marshal(scalars)
}

func TestWalletPaysThroughARemoteSignerAndOutlastsItsOutage(t *testing.T) {
	cluster, signer := newFakeCluster(), newRemoteSigner(0)
	connection := newClient(t, cluster.startGateway(t, nil))
	wallet, err := connection.NewWallet(newContext(t), signer, client.WalletOptions{MaxInFlight: 1})
	require.NoError(t, err)
	defer wallet.Close()
	transfer := client.Transfer{To: merchant, Value: big.NewInt(1)}

	signer.isOffline.Store(true)
	_, err = wallet.Pay(newContext(t), transfer)
	require.ErrorIs(t, err, errSignerOffline)
	signer.isOffline.Store(false)
	for index := range 16 {
		receipt, err := wallet.Pay(newContext(t), transfer)
		require.NoError(t, err)
		require.EqualValues(t, index, receipt.TransactionIndex)
	}

	signer.key = allocation.DeriveDevnetKey(1)
	_, err = wallet.Pay(newContext(t), transfer)
	require.ErrorContains(t, err, "is not by the key of "+wallet.Address().Hex())
}

func TestWalletRefusesKeysOfOtherCurves(t *testing.T) {
	connection := newClient(t, newFakeCluster().startGateway(t, nil))
	generateKey := func(curve elliptic.Curve) client.Signer {
		key, err := ecdsa.GenerateKey(curve, rand.Reader)
		require.NoError(t, err)
		return key
	}
	for message, signer := range map[string]client.Signer{
		"P-256, expected secp256k1":             generateKey(elliptic.P256()),
		`"P-384", expected secp256k1 or P-256`:  generateKey(elliptic.P384()),
		"ed25519.PublicKey, expected an *ecdsa": ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		"signer is nil":                         nil,
	} {
		_, err := connection.NewWallet(newContext(t), signer, client.WalletOptions{})
		require.ErrorContains(t, err, message)
	}
}
