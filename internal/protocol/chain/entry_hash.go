package chain

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

// maxSerialHashBytes is the longest write that a blake3.Hasher handles without starting goroutines. A seal must not
// wait for the scheduler.
const maxSerialHashBytes = 3 * guts.MaxSIMD * guts.ChunkSize

var entryHasherPool = sync.Pool{New: func() any { return blake3.New(common.HashLength, nil) }}

// computeEntryHash returns the hash of an encoded header and body. Every node hashes every batch, and BLAKE3 does that
// about four times as fast as SHA-256.
func computeEntryHash(unsigned []byte) (hash common.Hash) {
	if unsigned[0] < sectionedEntryFormat {
		return sha256fast.Sum256(unsigned)
	}
	hasher := entryHasherPool.Get().(*blake3.Hasher)
	defer entryHasherPool.Put(hasher)
	hasher.Reset()
	for part := range slices.Chunk(unsigned, maxSerialHashBytes) {
		_, _ = hasher.Write(part) // It never fails.
	}
	hasher.Sum(hash[:0])
	return hash
}
