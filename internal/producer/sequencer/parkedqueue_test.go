package sequencer

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParkedQueueMatchesASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue parkedQueue
	var expected []parkedRequest
	for order := range uint64(20_000) {
		// Phases of growth to many segments alternate with phases that empty the queue.
		insertionPercent := []int{75, 15}[order/1000%2]
		switch {
		case len(expected) == 0 || random.IntN(100) < insertionPercent:
			added := parkedRequest{nonce: random.Uint64N(100), order: order}
			position := queue.findPosition(added.nonce)
			index, _ := slices.BinarySearchFunc(expected, added.nonce+1, func(parked parkedRequest, nonce uint64) int {
				return cmp.Compare(parked.nonce, nonce)
			})
			lower := slices.Collect(queue.descendFrom(position))
			slices.Reverse(lower)
			require.True(t, slices.Equal(expected[:index], lower), "order %d", order)
			queue.insertAt(position, added)
			expected = slices.Insert(expected, index, added)
		case random.IntN(200) == 0:
			isRemoved := func(parked parkedRequest) bool { return parked.order%3 == order%3 }
			queue.removeAll(slices.DeleteFunc(slices.Clone(expected), func(parked parkedRequest) bool {
				return !isRemoved(parked)
			}))
			expected = slices.DeleteFunc(expected, isRemoved)
		case random.IntN(2) == 0:
			require.Equal(t, expected[0], queue.getLowest())
			queue.removeLowest()
			expected = expected[1:]
		default:
			require.Equal(t, expected[len(expected)-1], queue.getHighest())
			queue.removeHighest()
			expected = expected[:len(expected)-1]
		}
		require.Equal(t, len(expected), queue.length)
		require.True(t, slices.Equal(expected, slices.Collect(queue.ascend)), "order %d", order)
	}
}
