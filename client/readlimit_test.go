package client_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"
)

const readLimitData = `{"limit":"max_client_reads_per_second"}`

// startLimitedGateway admits the reads of a batch one by one, as a node does. readCount counts those that it has admitted.
func startLimitedGateway(t *testing.T, cluster *fakeCluster, allowRead func() bool) (url string, readCount *atomic.Int64) {
	handler, readCount := cluster.newHandler(t), new(atomic.Int64)
	return startServer(t, newCallHandler(func(call json.RawMessage) json.RawMessage {
		if !strings.HasPrefix(gjson.GetBytes(call, "method").Str, "eth_send") {
			if isAllowed := allowRead(); !isAllowed && cluster.isEarlierRelease {
				return bytes.Replace(refuseCall(call, "null"), []byte("refused"), []byte("limit exceeded: max_client_reads_per_second is 20, try again or elsewhere"), 1)
			} else if !isAllowed {
				return refuseCall(call, readLimitData)
			}
			readCount.Add(1)
		}
		return serveCall(handler, call)
	})), readCount
}

// Other traffic from the same address takes each token at once, so no two calls are admitted together.
func TestPayoutsNeedOneTokenAtATime(t *testing.T) {
	t.Parallel()
	p := newPayroll(t, 20)
	p.url, _ = startLimitedGateway(t, p.cluster, rate.NewLimiter(100, 1).Allow)
	p.finishAndRequirePaidOnce()
}

// A call that competes with all others for each token can lose until its deadline.
func TestViewRepeatsOneLimitedCallAtATime(t *testing.T) {
	t.Parallel()
	const callCount, refusedRepeatCount = 8, 4
	handler := newFakeCluster().newHandler(t)
	var mutex sync.Mutex
	attemptCounts, repeatCount := map[string]int{}, 0
	url := startServer(t, newCallHandler(func(call json.RawMessage) json.RawMessage {
		mutex.Lock()
		defer mutex.Unlock()
		if gjson.GetBytes(call, "method").Str != "eth_getBalance" {
			return serveCall(handler, call)
		}
		key := gjson.GetBytes(call, "params.1").Str
		if attemptCounts[key]++; attemptCounts[key] > 1 {
			repeatCount++
		}
		if attemptCounts[key] == 1 || repeatCount <= refusedRepeatCount {
			return refuseCall(call, readLimitData)
		}
		return serveCall(handler, call)
	}))
	view, err := newClient(t, url).WaitForFinalView(newContext(t))
	require.NoError(t, err)
	var calls sync.WaitGroup
	for index := range hexutil.Uint64(callCount) {
		calls.Go(func() {
			assert.NoError(t, view.Call(newContext(t), new(hexutil.Big), "eth_getBalance", merchant, index))
		})
	}
	calls.Wait()
	for _, attemptCount := range attemptCounts {
		assert.Contains(t, []int{2, 2 + refusedRepeatCount}, attemptCount)
	}
}

func TestPayoutsUseALowReadLimitForTheirLookups(t *testing.T) {
	t.Parallel()
	const payoutCount = 60
	p := newPayroll(t, payoutCount)
	url, readCount := startLimitedGateway(t, p.cluster, rate.NewLimiter(20, 20).Allow)
	p.url = url
	p.finishAndRequirePaidOnce()
	assert.Less(t, readCount.Load(), int64(4*payoutCount))
}

// Those nodes name the limit only in the message, and a call needs its header's token too.
func TestPayoutsUseALowReadLimitOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	const payoutCount = 40
	p := newPayroll(t, payoutCount)
	p.cluster.isEarlierRelease = true
	url, readCount := startLimitedGateway(t, p.cluster, rate.NewLimiter(20, 20).Allow)
	p.url = url
	p.finishAndRequirePaidOnce()
	assert.Less(t, readCount.Load(), int64(6*payoutCount))
}
