// Package keccak computes Keccak-256 hashes without allocating, and many at once in vector lanes.
package keccak

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto/keccak"
)

const (
	rateBytes  = 136
	stateWords = 25
	// MaxLaneCount is the greatest number of messages that one permutation advances.
	MaxLaneCount = 8
)

// ComputeHash returns the hash of the concatenation of parts. Unlike crypto.Keccak256Hash it does not allocate,
// because the hasher stays on the stack.
func ComputeHash(parts ...[]byte) (hash common.Hash) {
	hasher := keccak.NewLegacyKeccak256()
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(hash[:0])
	return hash
}

// sponges are several states that one permutation advances together.
type sponges struct {
	laneCount int
	// words holds word w of lane l at index w*laneCount + l.
	words   []uint64
	permute func()
}

var (
	// constructors holds the implementations that this build has and this CPU can run, the fastest first.
	constructors = append(listEightLaneConstructors(), listFourLaneConstructors()...)
	spongesPool  = sync.Pool{New: func() any { return constructors[0]() }}
)

// ComputeHashes sets hashes[i] to the hash of messages[i]. The messages may have any lengths.
func ComputeHashes(messages [][]byte, hashes []common.Hash) {
	if len(messages) < 2 || len(constructors) == 0 {
		for index, message := range messages {
			hashes[index] = ComputeHash(message)
		}
		return
	}
	s := spongesPool.Get().(*sponges)
	s.computeHashes(messages, hashes)
	spongesPool.Put(s)
}

// absorbBlock adds the next block of message to lane, with the padding if it is the last, and returns the rest.
func (s *sponges) absorbBlock(lane int, message []byte) (rest []byte, isLast bool) {
	words, stride := s.words, s.laneCount
	block := message[:min(len(message), rateBytes)]
	index := lane
	for ; len(block) >= 8; block = block[8:] {
		words[index] ^= binary.LittleEndian.Uint64(block)
		index += stride
	}
	if len(message) >= rateBytes {
		return message[rateBytes:], false
	}
	tail := uint64(0x01)
	for position := len(block) - 1; position >= 0; position-- {
		tail = tail<<8 | uint64(block[position])
	}
	words[index] ^= tail
	words[(rateBytes/8-1)*stride+lane] ^= 0x80 << 56
	return nil, true
}

func (s *sponges) squeezeHash(lane int, hash *common.Hash) {
	for word := range common.HashLength / 8 {
		binary.LittleEndian.PutUint64(hash[8*word:], s.words[word*s.laneCount+lane])
	}
}

func (s *sponges) clearLane(lane int) {
	for index := lane; index < len(s.words); index += s.laneCount {
		s.words[index] = 0
	}
}

// computeHashes gives each lane the next message as soon as it has finished one.
func (s *sponges) computeHashes(messages [][]byte, hashes []common.Hash) {
	// The state of a lane that is not busy is meaningless.
	var lanes [MaxLaneCount]struct {
		rest           []byte
		messageIndex   int
		isBusy, isLast bool
	}
	for startedCount, finishedCount := 0, 0; finishedCount < len(messages); {
		areAllIdle := startedCount == finishedCount
		if areAllIdle {
			clear(s.words)
		}
		for index := range s.laneCount {
			lane := &lanes[index]
			if !lane.isBusy && startedCount < len(messages) {
				lane.rest, lane.messageIndex, lane.isBusy = messages[startedCount], startedCount, true
				startedCount++
				if !areAllIdle {
					s.clearLane(index)
				}
			}
			if lane.isBusy {
				lane.rest, lane.isLast = s.absorbBlock(index, lane.rest)
			}
		}
		s.permute()
		for index := range s.laneCount {
			lane := &lanes[index]
			if lane.isBusy && lane.isLast {
				s.squeezeHash(index, &hashes[lane.messageIndex])
				lane.isBusy = false
				finishedCount++
			}
		}
	}
}
