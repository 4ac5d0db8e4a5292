package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryElementIsACandidateOfItsKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, capacity := range []int{1, 4, 5, 100, MaxCapacity} {
		index := New(capacity)
		// The second mask puts all keys into the last group, from which they wrap around.
		for _, sharedBits := range []Key{0, 1<<32 - 1} {
			var keys []Key
			for index.Clear(); !index.IsFull() && (sharedBits == 0 || len(keys) < 500); {
				keys = append(keys, Key(random.Uint64())|sharedBits)
				index.Add(keys[len(keys)-1])
			}
			for position, key := range keys {
				candidates := slices.Collect(index.IterateCandidates(key))
				require.Contains(t, candidates, position)
				require.Less(t, slices.Max(candidates), len(keys))
			}
		}
	}
}

func TestAbsentKeysHaveFewCandidates(t *testing.T) {
	random, index := rand.New(rand.NewPCG(3, 4)), New(MaxCapacity)
	for !index.IsFull() {
		index.Add(Key(random.Uint64()))
	}
	require.Panics(t, func() { index.Add(1) })
	const searchCount = 100_000
	candidateCount := 0
	for range searchCount {
		for range index.IterateCandidates(Key(random.Uint64())) {
			candidateCount++
		}
	}
	require.Less(t, candidateCount, searchCount/50)
}
