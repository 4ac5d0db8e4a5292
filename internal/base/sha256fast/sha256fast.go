// Package sha256fast computes SHA-256 on paths whose speed matters.
//
// The CPU's SHA instructions have only legacy SSE encodings, and the libraries mix them with AVX instructions. While
// the upper halves of the vector registers are in use, an Intel CPU then takes 80 times as long for each hash. A
// thread stays in that state after the runtime of a build with GOEXPERIMENT=simd has resumed any preempted goroutine
// on it, so each function here leaves it first.
package sha256fast

import (
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/prysmaticlabs/gohashtree"
)

// maxWriteBytes bounds the input that a preemption inside a Write can slow down.
const maxWriteBytes = 16 << 10

type hasher struct{ hash.Hash }

// New returns a SHA-256 hasher for long inputs.
func New() hash.Hash { return hasher{sha256.New()} }

func (h hasher) Write(input []byte) (int, error) {
	for part := range slices.Chunk(input, maxWriteBytes) {
		clearUpperBits()
		h.Hash.Write(part)
	}
	return len(input), nil
}

// Sum256 returns the SHA-256 of message.
func Sum256(message []byte) [sha256.Size]byte {
	clearUpperBits()
	return sha256.Sum256(message)
}

// HashPairs sets parents[i] to the SHA-256 of children[2*i] and children[2*i+1], several at a time. children must have
// twice the length of parents, which must not be empty.
func HashPairs(parents, children [][sha256.Size]byte) {
	clearUpperBits()
	gohashtree.HashChunks(parents, children[:2*len(parents)])
	// Without the SHA instructions, the library itself leaves the upper halves in use.
	clearUpperBits()
}
