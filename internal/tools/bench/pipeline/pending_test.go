package pipeline

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fastjson"
)

func TestPendingCallsMatchAMap(t *testing.T) {
	var pending pendingCalls
	expected, random := map[uint32]time.Duration{}, rand.New(rand.NewPCG(1, 2))
	for now := time.Duration(0); now < 20*time.Second; now += time.Millisecond {
		id := random.Uint32N(8) * pageLength / 2
		switch random.IntN(5) {
		case 0, 1:
			pending.add(id, now)
			expected[id] = now
		case 2, 3:
			_, isPending := expected[id]
			require.Equal(t, isPending, pending.remove(id))
			delete(expected, id)
		default:
			var expired []uint32
			cutoff := now - 20*time.Millisecond
			maps.DeleteFunc(expected, func(id uint32, queuedAt time.Duration) bool {
				if queuedAt <= cutoff {
					expired = append(expired, id)
				}
				return queuedAt <= cutoff
			})
			require.ElementsMatch(t, expired, pending.removeUntil(cutoff))
		}
	}
}

func TestResponsesOfAnyLayoutAreYielded(t *testing.T) {
	for message, expected := range map[string][]uint32{
		`{"jsonrpc":"2.0","id":4294967295,"result":1}`:                                           {4294967295},
		`{"jsonrpc":"2.0","id":4294967296,"result":1}`:                                           nil,
		`{"jsonrpc":"2.0","id":18446744073709551617,"result":1}`:                                 nil,
		`{"jsonrpc":"2.0","id":,"result":1}`:                                                     nil,
		`{"jsonrpc":"2.0","id":7,"stale":true,"result":1}`:                                       {7},
		`[{"jsonrpc":"2.0","id":5,"result":1},{"jsonrpc":"2.0","id":4,"stale":true,"result":1}]`: {5, 4},
		`[{"result":1,"id":2},{"id":3,"result":1}]`:                                              {2, 3},
	} {
		var ids []uint32
		claim := func(uint32) bool { return true }
		yieldResponses(new(fastjson.Parser), []byte(message), claim, func(id uint32, response Response) bool {
			require.Equal(t, 1, response.Parse().GetInt("result"), message)
			ids = append(ids, id)
			return true
		})
		require.Equal(t, expected, ids, message)
	}
}
