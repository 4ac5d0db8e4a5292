package hashindex

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func buildHash(number uint64) (hash common.Hash) {
	binary.LittleEndian.PutUint64(hash[:], number)
	return hash
}

func TestIndexMatchesAList(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Few distinct hashes make long overflow chains.
		distinctCount := uint64(5) << (seed % 12)
		var index Index
		list, firstOrdinal := []common.Hash{{}}, 1
		for range 300 {
			for range random.IntN(70) {
				list = append(list, buildHash(random.Uint64N(distinctCount)))
			}
			index.Add(list[index.GetNextOrdinal():])
			if random.IntN(8) == 0 {
				firstOrdinal += random.IntN(len(list) - firstOrdinal + 1)
				index.ExpireBefore(uint64(firstOrdinal))
			}
			hash := buildHash(random.Uint64N(distinctCount))
			var expected []uint64
			for ordinal := firstOrdinal; ordinal < len(list); ordinal++ {
				if list[ordinal] == hash {
					expected = append(expected, uint64(ordinal))
				}
			}
			var found []uint64
			for ordinal := range index.IterateCandidates(&hash) {
				require.GreaterOrEqual(t, ordinal, uint64(firstOrdinal), "seed %d", seed)
				if list[ordinal] == hash {
					found = append(found, ordinal)
				}
			}
			slices.Sort(found)
			require.Equal(t, expected, found, "seed %d", seed)
		}
	}
}

func TestSteadyRateNeedsOneTable(t *testing.T) {
	const liveCount, batchLength = 10_000, 100
	var index Index
	hashes := make([]common.Hash, batchLength)
	for range 4 * liveCount / batchLength {
		for offset := range hashes {
			hashes[offset] = buildHash(index.GetNextOrdinal() + uint64(offset))
		}
		index.Add(hashes)
		index.ExpireBefore(max(index.GetNextOrdinal(), liveCount+1) - liveCount)
	}
	require.Len(t, index.tables, 1)
	require.LessOrEqual(t, len(index.tables[0].buckets)*elementsPerBucket, 2*(liveCount+2*batchLength))
}

// BenchmarkIndex is the work of one of twelve gateways at 400,000 payments a second. It indexes every payment, and
// searches for a twelfth of them before they arrive.
func BenchmarkIndex(b *testing.B) {
	const liveCount, batchLength, gatewayCount = 2_000_000, 1200, 12
	var index Index
	hashes := make([]common.Hash, batchLength)
	for b.Loop() {
		for offset := range hashes {
			hashes[offset] = buildHash(index.GetNextOrdinal() + uint64(offset))
		}
		for offset := range batchLength / gatewayCount {
			for range index.IterateCandidates(&hashes[offset]) {
			}
		}
		index.Add(hashes)
		index.ExpireBefore(max(index.GetNextOrdinal(), liveCount+1) - liveCount)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchLength), "ns/payment")
}
