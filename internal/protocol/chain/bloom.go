package chain

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// bloomBitsPerValue is the number of bits that an address or a topic sets in Ethereum's bloom.
const bloomBitsPerValue = 3

// BloomBuilder collects the addresses and topics of logs. Unlike types.Bloom.Add it hashes them several at a time, and
// skips a value that the previous log has at the same position, as the logs of a payout do with three of four.
// The zero value is ready.
type BloomBuilder struct {
	// values are parts of buffer, or of an array that it has outgrown.
	values   [][]byte
	buffer   []byte
	previous [1 + effects.MaxTopicCount][]byte
	hashes   []common.Hash
}

// AddLog copies the address and the topics of log.
func (b *BloomBuilder) AddLog(log *effects.Log) {
	b.addValue(0, log.Address[:])
	for index := range log.Topics {
		b.addValue(1+index, log.Topics[index][:])
	}
}

func (b *BloomBuilder) addValue(position int, value []byte) {
	if bytes.Equal(b.previous[position], value) {
		return
	}
	b.buffer = append(b.buffer, value...)
	b.previous[position] = b.buffer[len(b.buffer)-len(value):]
	b.values = append(b.values, b.previous[position])
}

// TakeBloom returns the bloom of the values, and removes them.
func (b *BloomBuilder) TakeBloom() (bloom types.Bloom) {
	b.hashes = slices.Grow(b.hashes[:0], len(b.values))[:len(b.values)]
	ComputeKeccaks(b.values, b.hashes)
	for index := range b.hashes {
		for part := range bloomBitsPerValue {
			bit := binary.BigEndian.Uint16(b.hashes[index][2*part:]) % types.BloomBitLength
			bloom[types.BloomByteLength-1-bit/8] |= 1 << (bit % 8)
		}
	}
	*b = BloomBuilder{values: b.values[:0], buffer: b.buffer[:0], hashes: b.hashes}
	return bloom
}
