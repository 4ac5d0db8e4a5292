package allocation

import (
	"crypto/ecdsa"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	devnetKeyPrefix = "zanzibar devnet wallet "
	// walletsPerBatch amortizes the inversions of multiplyBatch, and keeps its operands in the cache.
	walletsPerBatch = 1024
)

// GetDevnetBalance returns the opening balance of each devnet wallet, 10^24.
func GetDevnetBalance() *uint256.Int {
	return new(uint256.Int).Exp(uint256.NewInt(10), uint256.NewInt(24))
}

// DeriveDevnetKeyBytes returns the big-endian private key of a devnet wallet. The keys are public knowledge.
func DeriveDevnetKeyBytes(index uint64) [32]byte { return deriveKeyBytes(nil, index) }

// deriveKeyBytes returns the private key of a wallet, which only those who know secret can compute.
func deriveKeyBytes(secret []byte, index uint64) [32]byte {
	var buffer [32 + len(devnetKeyPrefix) + 20]byte
	prefix := append(append(buffer[:0], secret...), devnetKeyPrefix...)
	return chain.ComputeKeccak(strconv.AppendUint(prefix, index, 10))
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

// deriveAddresses returns the addresses of the devnet wallets 0 to walletCount-1, using all CPUs.
// It calls onProgress on the caller's goroutine, with the number of addresses derived so far.
func deriveAddresses(walletCount int, onProgress func(doneCount int)) []common.Address {
	if walletCount == 0 {
		return nil
	}
	addresses, keyring := make([]common.Address, walletCount), NewDevnetKeyring(walletCount)
	batchCount := (walletCount + walletsPerBatch - 1) / walletsPerBatch
	finishedLengths := make(chan int, batchCount)
	var startedCount atomic.Int64
	for range min(runtime.GOMAXPROCS(0), batchCount) {
		go func() {
			for {
				first := int(startedCount.Add(1)-1) * walletsPerBatch
				if first >= walletCount {
					return
				}
				wallets := make([]uint32, min(walletsPerBatch, walletCount-first))
				for offset := range wallets {
					wallets[offset] = uint32(first + offset)
				}
				finishedLengths <- copy(addresses[first:], keyring.DeriveAddresses(wallets))
			}
		}()
	}
	for doneCount := 0; doneCount < walletCount; {
		doneCount += <-finishedLengths
		onProgress(doneCount)
	}
	return addresses
}
