package allocation

import (
	"crypto/ecdsa"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

const devnetKeyPrefix = "zanzibar devnet wallet "

// GetDevnetBalance returns the opening balance of each devnet wallet, 10^24.
func GetDevnetBalance() *uint256.Int {
	return new(uint256.Int).Exp(uint256.NewInt(10), uint256.NewInt(24))
}

// DeriveDevnetKeyBytes returns the big-endian private key of a devnet wallet. The keys are public knowledge.
func DeriveDevnetKeyBytes(index uint64) [32]byte {
	var buffer [len(devnetKeyPrefix) + 20]byte
	return chain.ComputeKeccak(strconv.AppendUint(append(buffer[:0], devnetKeyPrefix...), index, 10))
}

// DeriveDevnetKey returns the key pair of a devnet wallet.
func DeriveDevnetKey(index uint64) *ecdsa.PrivateKey {
	key := DeriveDevnetKeyBytes(index)
	return crypto.ToECDSAUnsafe(key[:])
}

// DeriveDevnetAddress returns the address of a devnet wallet.
func DeriveDevnetAddress(index uint64) common.Address {
	return crypto.PubkeyToAddress(DeriveDevnetKey(index).PublicKey)
}
