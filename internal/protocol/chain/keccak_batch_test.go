package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestComputeKeccaksMatchesGoEthereum(t *testing.T) {
	byteCounts := rapid.OneOf(rapid.IntRange(0, 600), rapid.SampledFrom([]int{0, 134, 135, 136, 137, 271, 272, 273}))
	messageGenerator := rapid.Custom(func(t *rapid.T) []byte {
		byteCount := byteCounts.Draw(t, "byteCount")
		return rapid.SliceOfN(rapid.Byte(), byteCount, byteCount).Draw(t, "message")
	})
	rapid.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOfN(messageGenerator, 0, 13).Draw(t, "messages")
		hashes := make([]common.Hash, len(messages))
		ComputeKeccaks(messages, hashes)
		for index, message := range messages {
			require.Equal(t, crypto.Keccak256Hash(message), hashes[index], "message %d of %d bytes", index, len(message))
		}
	})
}

func BenchmarkKeccakOf64Transfers(b *testing.B) {
	messages, hashes := make([][]byte, 64), make([]common.Hash, 64)
	for index := range messages {
		messages[index] = make([]byte, 115)
	}
	b.Run("serial", func(b *testing.B) {
		for b.Loop() {
			for index, message := range messages {
				hashes[index] = ComputeKeccak(message)
			}
		}
	})
	b.Run("four-way", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			ComputeKeccaks(messages, hashes)
		}
	})
}
