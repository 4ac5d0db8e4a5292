package readerapi

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const largeMemoBytes = 120 << 10

func addLargeBlocks(branch *chainfixture.Branch, blockCount, paymentCount int) {
	for range blockCount {
		for range paymentCount {
			branch.AddTransfers(chainfixture.Transfer{Receiver: 1, Memo: make([]byte, largeMemoBytes)})
		}
		branch.Seal()
	}
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// waitUntilSocketsAreFull returns once catch-up has loaded and sent nothing for a while.
func waitUntilSocketsAreFull(gateway *testGateway) {
	metrics := gateway.service.metrics
	for previous := 0.0; ; {
		time.Sleep(500 * time.Millisecond)
		progress := testutil.ToFloat64(metrics.catchUpBytes) + testutil.ToFloat64(metrics.blockLoads)
		if progress == previous && progress > 0 {
			return
		}
		previous = progress
	}
}

// TestReadersThatDoNotReadHoldNoBlocks must not run in parallel, because it measures the heap. An encoded block has 12 MiB.
func TestReadersThatDoNotReadHoldNoBlocks(t *testing.T) {
	const blockCount, maxGrowthBytes = 12, 48 << 20
	branch := network.NewBranch()
	addLargeBlocks(branch, blockCount, 50)
	limits := DefaultLimits()
	limits.CatchUpCacheBytes, limits.StallTimeoutSeconds = 8<<20, 600
	serverLimits := jsonrpc.DefaultLimits()
	serverLimits.TimeoutSeconds = 600
	for name, connectionCount := range map[string]int{"one connection": 1, "a connection per block": blockCount} {
		t.Run(name, func(t *testing.T) {
			gateway := startGatewayWithOptions(t, branch, limits, jsonrpc.Options{Limits: serverLimits})
			before := measureLiveBytes()
			var sockets []*websocket.Conn
			for range connectionCount {
				sockets = append(sockets, gateway.subscribe(t, "/", "sequence", nil).socket)
			}
			for index := range blockCount {
				for _, params := range [][]any{
					{"sequence", options{"fromBlock": index + 1}}, {"sequence", options{"fromBlock": index + 1, "encoding": "protobuf"}},
					{"payments", options{"fromBlock": index + 1, "addresses": getAddresses(1)}},
				} {
					require.NoError(t, sockets[index%connectionCount].WriteJSON(options{"jsonrpc": "2.0", "id": 2, "method": "zanzibar_subscribe", "params": params}))
				}
			}
			waitUntilSocketsAreFull(gateway)
			// On a slow machine a load may still be in progress. A reader that held its block would do so until one of those timeouts.
			require.EventuallyWithT(t, func(collected *assert.CollectT) {
				assert.Less(collected, measureLiveBytes()-before, maxGrowthBytes)
			}, 20*time.Second, 200*time.Millisecond)
		})
	}
}

func TestCatchUpContinuesAcrossWindows(t *testing.T) {
	t.Parallel()
	const blockCount, paymentCount = 2, 20
	branch := network.NewBranch()
	addLargeBlocks(branch, blockCount, paymentCount)
	for _, cacheBytes := range []int{1, DefaultLimits().CatchUpCacheBytes} {
		limits := DefaultLimits()
		limits.CatchUpCacheBytes = cacheBytes
		gateway := startGateway(t, branch, limits)
		for name, base := range map[string]options{"sequence": nil, "payments": {"addresses": getAddresses(1)}} {
			reader := gateway.subscribe(t, "/", name, withOption(base, "fromBlock", 1))
			for count := range blockCount * paymentCount {
				next := reader.readEvent()
				if next.Type == "seal" {
					next = reader.readEvent()
				}
				require.EqualValues(t, []int{1 + count/paymentCount, count % paymentCount}, []int{int(next.BlockNumber), int(next.FirstIndex + next.TransactionIndex)})
				if count == paymentCount+1 {
					reader = gateway.subscribe(t, "/", name, withOption(base, "cursor", reader.cursor))
				}
			}
		}
	}
}

func TestMembersThatShareAddressesAreRemovedInLinearTime(t *testing.T) {
	t.Parallel()
	// A search among the other members would take 2^37 comparisons, which is about a minute. Without one the removals take about a second.
	const memberCount, maxDuration = 1 << 18, 20 * time.Second
	payment := &paymentSummary{receiver: common.Address{1}}
	addresses := addressSet{payment.receiver: {}, {2}: {}, {3}: {}, {4}: {}}
	var set members
	readers := make([]subscriber, memberCount)
	for index := range readers {
		readers[index].unindexed = slices.Collect(maps.Keys(addresses))
		require.True(t, set.indexChunk(&readers[index]))
		set.add(&readers[index])
	}
	// The CPU time of the thread does not grow while other tests hold the cores.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readCPUTime := func() time.Duration {
		var elapsed unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed))
		return time.Duration(elapsed.Nano())
	}
	removeSubscriber := func(reader *subscriber) {
		set.remove(reader)
		for address := range addresses {
			set.unindexAddress(reader, address)
		}
	}
	start := readCPUTime()
	for index := memberCount - 1; index > 2; index-- {
		removeSubscriber(&readers[index])
		if index%1024 == 0 {
			require.Less(t, readCPUTime()-start, maxDuration)
		}
	}
	// The first removal moves the last member, which the second must then find.
	removeSubscriber(&readers[0])
	removeSubscriber(&readers[2])
	require.Equal(t, []*subscriber{&readers[1]}, slices.Collect(set.selectRecipients(payment)))
	removeSubscriber(&readers[1])
	require.False(t, set.contains(payment.receiver))
}

func TestOneClientLeavesRoomForAddresses(t *testing.T) {
	t.Parallel()
	limits := DefaultLimits()
	limits.MaxAddresses = 8
	gateway := startGateway(t, network.NewBranch(), limits)
	gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1, 2, 3, 4, 5, 6, 7)})
	_, refusal := gateway.trySubscribe(t, "/", "payments", options{"addresses": getAddresses(8)})
	require.NotNil(t, refusal)
	require.Equal(t, jsonrpc.CodeUnavailable, refusal.Code)
	require.Contains(t, refusal.Message, "this client's share of max_addresses")
}

func TestCatchUpWritesOnlyInItsSlots(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	addLargeBlocks(branch, 2, 10)
	gateway := startGateway(t, branch, Limits{})
	slots := gateway.service.catchUpFlusher.slots
	live := gateway.subscribe(t, "/", "sequence", nil)
	live.expectHeartbeats(2)
	for range cap(slots) {
		slots <- struct{}{}
	}
	behind := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1})
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	live.expect("batch 3/0+1 preconfirmed")
	live.expectHeartbeats(2)
	require.Less(t, testutil.ToFloat64(gateway.service.metrics.catchUpBytes), 3.0*largeMemoBytes, "only the first event is queued")
	for range cap(slots) {
		<-slots
	}
	behind.expect("batch 1/0+1 final", "batch 1/1+1 final")
}
