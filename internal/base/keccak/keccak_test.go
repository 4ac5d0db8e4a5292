package keccak

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestHashesMatchGoEthereum(t *testing.T) {
	implementations := []func([][]byte, []common.Hash){ComputeHashes}
	for _, newSponges := range constructors {
		implementations = append(implementations, newSponges().computeHashes)
	}
	byteCounts := rapid.OneOf(
		rapid.IntRange(0, 4*rateBytes), rapid.IntRange(rateBytes-9, rateBytes+1), rapid.Just(2*rateBytes),
	)
	messageGenerator := rapid.Custom(func(t *rapid.T) []byte {
		byteCount := byteCounts.Draw(t, "byteCount")
		return rapid.SliceOfN(rapid.Byte(), byteCount, byteCount).Draw(t, "message")
	})
	rapid.Check(t, func(t *rapid.T) {
		messageCount := rapid.IntRange(0, 3*MaxLaneCount+1).Draw(t, "messageCount")
		messages := rapid.SliceOfN(messageGenerator, messageCount, messageCount).Draw(t, "messages")
		for _, computeHashes := range implementations {
			hashes := make([]common.Hash, len(messages))
			computeHashes(messages, hashes)
			for index, message := range messages {
				require.Equal(t, crypto.Keccak256Hash(message), hashes[index], "message %d", index)
			}
		}
	})
}

func BenchmarkHashesOf64Transfers(b *testing.B) {
	messages, hashes := make([][]byte, 64), make([]common.Hash, 64)
	for index := range messages {
		messages[index] = make([]byte, 115)
	}
	b.Run("lanes=1", func(b *testing.B) {
		for b.Loop() {
			for index, message := range messages {
				hashes[index] = ComputeHash(message)
			}
		}
	})
	for _, newSponges := range constructors {
		s := newSponges()
		b.Run(fmt.Sprint("lanes=", s.laneCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				s.computeHashes(messages, hashes)
			}
		})
	}
}
