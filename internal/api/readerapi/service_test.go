package readerapi

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func isPositive(value float64) bool { return value > 0 }
func isZero(value float64) bool     { return value == 0 }

func TestInvalidSubscriptions(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	cursor := gateway.subscribe(t, "/", "sequence", nil).expectHeartbeats(1).Checkpoint
	otherChain := newCursorCodec(chainfixture.NewNetwork(2).Genesis.ComputeHash(), "sequence").formatCursor(position{Block: 1})
	for _, test := range []struct {
		name     string
		start    options
		expected string
	}{
		{"blocks", nil, "unknown subscription"},
		{"sequence", options{"from_block": 1}, "unknown field"},
		{"sequence", options{"fromBlock": 1, "FromBlock": 2}, `unknown field "FromBlock"`},
		{"payments", options{"addresses": []string{"0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee"}}, "EIP-55 checksum"},
		{"sequence", options{"fromBlock": -1}, "invalid subscription options"},
		{"sequence", options{"fromBlock": 1, "cursor": cursor}, "not both"},
		{"sequence", options{"cursor": ""}, "malformed cursor"},
		{"sequence", options{"cursor": otherChain}, "another chain"},
		{"sequence", options{"encoding": "xml"}, `encoding is "xml"`},
		{"sequence", options{"addresses": getAddresses(1)}, "addresses is an option of"},
		{"sequence", options{"heartbeatMilliseconds": 499}, "heartbeatMilliseconds is 499, expected 500 to 30000"},
		{"sequence", options{"heartbeatMilliseconds": "0x7531"}, "heartbeatMilliseconds is 30001"},
		{"sequence", options{"heartbeatMilliseconds": uint64(1)<<63 + 1000}, "expected 500 to 30000"},
		{"sequence", options{"heartbeatMilliseconds": 1000.5}, "invalid subscription options"},
		{"payments", nil, "addresses has 0 elements"},
		{"payments", options{"addresses": []string{"0x12"}}, "invalid subscription options"},
		{"payments", options{"addresses": getAddresses(1), "cursor": cursor}, "another kind of subscription"},
	} {
		_, refusal := gateway.trySubscribe(t, "/", test.name, test.start)
		require.NotNil(t, refusal, test.expected)
		assert.Equal(t, jsonrpc.CodeInvalidParams, refusal.Code)
		assert.Contains(t, refusal.Message, test.expected)
	}
}

func TestGatewayWithoutFreshSourceDisconnectsAndRefuses(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	live := gateway.subscribe(t, "/", "sequence", nil)
	waiting := gateway.subscribe(t, "/provisional", "payments", options{"addresses": getAddresses(1), "fromBlock": 100})
	gateway.SetFreshness(chainview.Freshness{})
	assert.Contains(t, live.readCloseReason(), "no fresh source")
	assert.Contains(t, waiting.readCloseReason(), "no fresh source")
	_, refusal := gateway.trySubscribe(t, "/", "sequence", nil)
	require.NotNil(t, refusal)
	assert.Equal(t, jsonrpc.CodeUnavailable, refusal.Code)
}

func TestHeartbeatsGoOnUntilAStaleGatewayDisconnects(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	reader := gateway.subscribe(t, "/", "sequence", nil)
	gateway.SetFreshness(chainview.Freshness{})
	for isPreconfirming := true; isPreconfirming; {
		isPreconfirming = reader.expectHeartbeats(1).Preconfirming
	}
	assert.Contains(t, reader.readCloseReason(), "no fresh source")
}

func TestShutdownGivesAReason(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, network.NewBranch(), Limits{})
	reader := gateway.subscribe(t, "/", "sequence", nil)
	reader.expectHeartbeats(1)
	gateway.stop()
	assert.Contains(t, reader.readCloseReason(), "shutting down")
}

// publishUntilDemotion publishes large batches until a reader that does not read has left the live feed.
func publishUntilDemotion(t *testing.T, gateway *testGateway, branch *chainfixture.Branch, live *testReader) {
	for testutil.ToFloat64(gateway.service.metrics.demotions) == 0 {
		batch := branch.AddTransfers(chainfixture.Transfer{Memo: make([]byte, 120<<10)})
		gateway.publishAll(branch)
		require.EqualValues(t, batch.FirstIndex, live.readEvent().FirstIndex)
	}
}

func TestSlowReaderLeavesTheFeedAndRejoins(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	slow, live := gateway.subscribe(t, "/", "sequence", nil), gateway.subscribe(t, "/", "sequence", nil)
	slow.expectHeartbeats(2)
	publishUntilDemotion(t, gateway, branch, live)
	for index := range branch.Head().Count {
		require.EqualValues(t, index, slow.readEvent().FirstIndex)
	}
	waitForMetric(t, gateway.service.metrics.catchingUp, isZero)
	branch.Seal()
	gateway.publishAll(branch)
	assert.Equal(t, live.readEvent(), slow.readEvent())
}

func TestStalledReaderIsDisconnected(t *testing.T) {
	t.Parallel()
	limits := DefaultLimits()
	limits.StallTimeoutSeconds = 1
	branch := network.NewBranch()
	gateway := startGateway(t, branch, limits)
	gateway.subscribe(t, "/", "sequence", nil).expectHeartbeats(2)
	publishUntilDemotion(t, gateway, branch, gateway.subscribe(t, "/", "sequence", nil))
	waitForMetric(t, gateway.service.metrics.disconnects.WithLabelValues(reasonStalled), isPositive)
	waitForMetric(t, gateway.service.metrics.subscriptions.WithLabelValues("sequence"), func(count float64) bool { return count == 1 })
}

func TestCatchUpHerdLoadsEachBlockOnce(t *testing.T) {
	t.Parallel()
	const blockCount, readerCount = 20, 40
	branch := network.NewBranch()
	for range blockCount {
		addBatch(branch, 2, 1)
		branch.Seal()
	}
	gateway := startGateway(t, branch, Limits{})
	var readers []*testReader
	for range readerCount {
		readers = append(readers, gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1}))
	}
	for _, reader := range readers {
		for number := range blockCount {
			require.Len(t, reader.readEvent().Transactions, 2)
			require.EqualValues(t, number+1, reader.readEvent().BlockNumber)
		}
	}
	assert.EqualValues(t, blockCount, testutil.ToFloat64(gateway.service.metrics.blockLoads))
}

func TestExhaustedCatchUpBudgetDoesNotDelayLiveReaders(t *testing.T) {
	t.Parallel()
	limits := DefaultLimits()
	limits.CatchUpBytesPerSecond = 1
	branch := network.NewBranch()
	for range 3 {
		branch.Seal()
	}
	gateway := startGateway(t, branch, limits)
	behind, live := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1}), gateway.subscribe(t, "/", "sequence", nil)
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	live.expect("batch 4/0+1 preconfirmed")
	assert.Empty(t, behind.expectHeartbeats(2).Checkpoint)
}
