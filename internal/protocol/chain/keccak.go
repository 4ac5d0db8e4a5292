package chain

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/keccak"
)

// KeccakWayCount is the number of messages that ComputeKeccaks hashes at a time, or a multiple of it.
const KeccakWayCount = keccak.MaxLaneCount

// ComputeKeccak returns the Keccak-256 hash of the concatenation of parts. It does not allocate.
func ComputeKeccak(parts ...[]byte) common.Hash { return keccak.ComputeHash(parts...) }

// ComputeKeccaks sets hashes[i] to the Keccak-256 hash of messages[i], in vector lanes. It does not allocate.
func ComputeKeccaks(messages [][]byte, hashes []common.Hash) { keccak.ComputeHashes(messages, hashes) }
