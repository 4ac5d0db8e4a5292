package allocation

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Signature is an ECDSA signature with a low S, as Ethereum requires.
type Signature struct {
	R, S       uint256.Int
	RecoveryID uint8
}

// DevnetKeyring derives the addresses and signatures of devnet wallets in batches, several times faster than
// libsecp256k1 does singly. It is not constant-time, so it suits only wallets for load tests.
// It is safe for concurrent use.
type DevnetKeyring struct {
	table *baseTable
	// Secret, if it is not empty, replaces the devnet wallets by wallets whose keys depend on it.
	Secret []byte
}

// NewDevnetKeyring returns a keyring that is sized for about operationCount addresses and signatures.
func NewDevnetKeyring(operationCount int) *DevnetKeyring {
	return &DevnetKeyring{table: newBaseTable(operationCount)}
}

// DeriveAddresses returns the address of each of wallets.
func (k *DevnetKeyring) DeriveAddresses(wallets []uint32) []common.Address {
	keys, addresses := make([]uint256.Int, len(wallets)), make([]common.Address, len(wallets))
	for index, wallet := range wallets {
		key := deriveKeyBytes(k.Secret, uint64(wallet))
		keys[index].SetBytes32(key[:])
	}
	for index, publicKey := range k.table.multiplyBatch(keys) {
		encoded := publicKey.RawBytes()
		keyHash := chain.ComputeKeccak(encoded[:])
		addresses[index] = common.BytesToAddress(keyHash[:])
	}
	return addresses
}

// Sign returns the signature of each of digests by the wallet with the same index. The ECDSA nonce is the
// hash of the key and the digest, so equal inputs give equal signatures.
func (k *DevnetKeyring) Sign(wallets []uint32, digests []common.Hash) []Signature {
	keys, nonces, scalars := make([]fr.Element, len(wallets)), make([]fr.Element, len(wallets)), make([]uint256.Int, len(wallets))
	for index, wallet := range wallets {
		key := deriveKeyBytes(k.Secret, uint64(wallet))
		nonce := chain.ComputeKeccak(key[:], digests[index][:])
		keys[index].SetBytes(key[:])
		scalars[index] = nonces[index].SetBytes(nonce[:]).Bits()
	}
	inverses, signatures := fr.BatchInvert(nonces), make([]Signature, len(wallets))
	for index, point := range k.table.multiplyBatch(scalars) {
		var r, s, digest fr.Element
		x := point.X.Bytes()
		r.SetBytes(x[:])
		s.Mul(&r, &keys[index]).Add(&s, digest.SetBytes(digests[index][:])).Mul(&s, &inverses[index])
		recoveryID := uint8(point.Y.Bits()[0] & 1)
		if s.LexicographicallyLargest() {
			s.Neg(&s)
			recoveryID ^= 1
		}
		signatures[index] = Signature{R: r.Bits(), S: s.Bits(), RecoveryID: recoveryID}
	}
	return signatures
}
