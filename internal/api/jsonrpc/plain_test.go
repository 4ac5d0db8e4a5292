package jsonrpc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// stockRequests are in the layouts of viem, ethers, go-ethereum and Python's json module.
var stockRequests = []string{
	`{"jsonrpc":"2.0","id":12,"method":"eth_sendRawTransactionSync","params":["0x02f86c8204d2",5000]}`,
	`{"method":"eth_sendRawTransaction","params":["0x02f86c8204d2"],"id":0,"jsonrpc":"2.0"}`,
	`{"jsonrpc":"2.0","id":"a","method":"eth_blockNumber"}` + "\n",
	`{"jsonrpc": "2.0", "method": "eth_getBlockByNumber", "params": ["latest", false, null], "id": null}`,
	`{"jsonrpc":"2.0","method":"eth_chainId","params":[]}`,
}

// requireSameParse compares the plain parser with the general one, and reports whether it took message.
func requireSameParse(t *testing.T, message string) bool {
	const maxBatchCalls = 3
	limits := DefaultLimits()
	limits.MaxBatchCalls, limits.MaxNestingDepth = maxBatchCalls, plainDepth
	elements, isBatch := splitPlainBatch(message, maxBatchCalls, nil)
	if !isBatch {
		_, isPlain := parsePlainMessage(message)
		if !isPlain {
			return false
		}
		elements = []string{message}
	}
	expected, isExpectedBatch, err := splitAnyMessage(message, &limits, nil)
	require.Nil(t, err, message)
	require.Equal(t, isExpectedBatch, isBatch)
	require.Len(t, elements, len(expected))
	for index, element := range elements {
		parsed, isPlain := parsePlainMessage(element)
		require.True(t, isPlain)
		require.Equal(t, parseAnyRequest(expected[index]), parsed)
	}
	return true
}

func TestRequestsOfStockClientsArePlain(t *testing.T) {
	for _, message := range stockRequests {
		require.True(t, requireSameParse(t, message), message)
	}
	require.True(t, requireSameParse(t, "["+stockRequests[0]+","+stockRequests[1]+", "+stockRequests[3]+"]\n"))
	require.False(t, requireSameParse(t, "["+strings.Repeat(stockRequests[0]+",", 3)+stockRequests[0]+"]"))
}

func TestPlainParserAgreesAfterEveryChangeOfOneByte(t *testing.T) {
	for _, message := range append([]string{"[" + stockRequests[4] + "," + stockRequests[1] + "]"}, stockRequests...) {
		for index := range len(message) {
			requireSameParse(t, message[:index])
			requireSameParse(t, message[:index]+message[index+1:])
			for value := range 256 {
				changed := message[:index] + string([]byte{byte(value)})
				requireSameParse(t, changed+message[index+1:])
				requireSameParse(t, changed+message[index:])
			}
		}
	}
}

func FuzzPlainMessage(f *testing.F) {
	for _, message := range stockRequests {
		f.Add(message)
		f.Add("[" + message + "," + message + "]")
	}
	f.Add(`{"jsonrpc":"2.0","jsonrpc":1,"id":1,"id":"` + strings.Repeat("a", maxIDBytes-1) + `","method":"a"}`)
	f.Fuzz(func(t *testing.T, message string) { requireSameParse(t, message) })
}
