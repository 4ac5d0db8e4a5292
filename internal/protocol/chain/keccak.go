package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto/keccak"
)

// ComputeKeccak returns the Keccak-256 hash of the concatenation of parts. Unlike
// crypto.Keccak256Hash it does not allocate, because the hasher stays on the stack.
func ComputeKeccak(parts ...[]byte) (hash common.Hash) {
	hasher := keccak.NewLegacyKeccak256()
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(hash[:0])
	return hash
}
