package chain

import (
	"encoding/binary"
	"sync"

	"github.com/cloudflare/circl/simd/keccakf1600"
	"github.com/ethereum/go-ethereum/common"
)

const (
	keccakRateBytes  = 136
	keccakStateWords = 25
	// KeccakWayCount is the number of sponges that one SIMD permutation advances.
	KeccakWayCount = 4
)

// keccakStates are on the heap, because the permutation needs an aligned state and a stack may move.
var keccakStates = sync.Pool{New: func() any { return new(keccakf1600.StateX4) }}

// interleavedState holds word w of sponge s at index w*KeccakWayCount+s.
type interleavedState [keccakStateWords * KeccakWayCount]uint64

// absorbBlock adds the next block of message to the sponge way, with the padding if it is the last, and returns the remainder.
func (s *interleavedState) absorbBlock(way int, message []byte) (remainder []byte, isLast bool) {
	var block *[keccakRateBytes]byte
	if isLast = len(message) < keccakRateBytes; isLast {
		block = new([keccakRateBytes]byte)
		block[copy(block[:], message)] = 0x01
		block[keccakRateBytes-1] |= 0x80
	} else {
		block, remainder = (*[keccakRateBytes]byte)(message), message[keccakRateBytes:]
	}
	for word := range keccakRateBytes / 8 {
		s[word*KeccakWayCount+way&(KeccakWayCount-1)] ^= binary.LittleEndian.Uint64(block[8*word:])
	}
	return remainder, isLast
}

// squeezeHash reads the hash of the sponge way, and clears that sponge.
func (s *interleavedState) squeezeHash(way int, hash *common.Hash) {
	for word := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(hash[8*word:], s[word*KeccakWayCount+way&(KeccakWayCount-1)])
	}
	for word := range keccakStateWords {
		s[word*KeccakWayCount+way&(KeccakWayCount-1)] = 0
	}
}

// ComputeKeccaks sets hashes[i] to the Keccak-256 hash of messages[i]. With AVX2 it hashes four messages at a time,
// of any lengths. It does not allocate.
func ComputeKeccaks(messages [][]byte, hashes []common.Hash) {
	if len(messages) < 2 || !keccakf1600.IsEnabledX4() {
		for index, message := range messages {
			hashes[index] = ComputeKeccak(message)
		}
		return
	}
	permutation := keccakStates.Get().(*keccakf1600.StateX4)
	defer keccakStates.Put(permutation)
	state := (*interleavedState)(permutation.Initialize(false))
	clear(state[:])
	// A sponge is idle while its hash is nil. Once no message is left for it, its state is meaningless.
	var sponges [KeccakWayCount]struct {
		remainder []byte
		hash      *common.Hash
		isLast    bool
	}
	for startedCount, finishedCount := 0, 0; finishedCount < len(messages); {
		for way := range sponges {
			sponge := &sponges[way]
			if sponge.hash == nil && startedCount < len(messages) {
				sponge.remainder, sponge.hash = messages[startedCount], &hashes[startedCount]
				startedCount++
			}
			if sponge.hash != nil {
				sponge.remainder, sponge.isLast = state.absorbBlock(way, sponge.remainder)
			}
		}
		permutation.Permute()
		for way := range sponges {
			if sponge := &sponges[way]; sponge.hash != nil && sponge.isLast {
				state.squeezeHash(way, sponge.hash)
				sponge.hash = nil
				finishedCount++
			}
		}
	}
}
