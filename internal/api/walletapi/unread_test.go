package walletapi

import (
	"context"
	"fmt"
	"maps"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

const (
	unreadBudgetBytes = 4 << 20
	// maxUnreadHeapBytes is half of what the calls below would hold if any path kept their largest results.
	maxUnreadHeapBytes = 32 << 20
	unreadCallCount    = 300
)

// unreadTest is a node with small budgets, and a final envelope with a large memo and the greatest number of logs.
type unreadTest struct {
	*testNode
	registry *prometheus.Registry
	payment  *chain.Payment
}

func startUnreadTest(t *testing.T) *unreadTest {
	u := &unreadTest{testNode: newTestNode(t), registry: prometheus.NewRegistry()}
	u.payment = u.signEnvelope(false, envelope.Call{To: receiver, Input: make([]byte, 120<<10)})
	u.addLargestPayment()
	limits := jsonrpc.DefaultLimits()
	limits.MaxBufferedResponseBytes = unreadBudgetBytes
	limits.MaxBufferedRequestBytes = 2 * unreadBudgetBytes
	server := jsonrpc.NewServer(jsonrpc.Options{Limits: limits, Registerer: u.registry})
	cursors := new(testCursors)
	cursors.table.Store(openCursorTable(t))
	Register(server, u, Options{FilterCursors: cursors})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(socket.Listener{Listener: listener}) }()
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	u.address = listener.Addr().String()
	u.defaultClient = u.dial("/")
	return u
}

func (u *unreadTest) addLargestPayment() {
	result := &effects.Effects{Sender: sender, FeePayer: sender}
	for range 2 * envelope.MaxCallCount {
		event := effects.Event{Address: firstEmitter, Topics: []common.Hash{{0xee}, common.BytesToHash(sender[:])}}
		result.Events = append(result.Events, event)
	}
	u.branch.AddPayments(&chain.Payment{Raw: u.payment.Raw, Hash: u.payment.Hash, Sender: sender, Effects: result})
	u.branch.Seal()
	u.publish()
}

// Submit answers each send as a resend of the large payment.
func (u *unreadTest) Submit(submissions ...*chainview.Submission) {
	for _, submission := range submissions {
		submission.Done(u.getRecords()[0], nil)
	}
}

// readMetric returns the sum of a metric's values, and the values of their first labels.
func (u *unreadTest) readMetric(name string) (sum float64, labels []string) {
	families, err := u.registry.Gather()
	require.NoError(u.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() != name {
				break
			}
			sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			if len(metric.GetLabel()) > 0 {
				labels = append(labels, metric.GetLabel()[0].GetValue())
			}
		}
	}
	return sum, labels
}

func (u *unreadTest) waitForMetric(name string, isReached func(float64) bool) {
	require.Eventually(u.t, func() bool {
		sum, _ := u.readMetric(name)
		return isReached(sum)
	}, time.Minute, time.Millisecond, name)
}

func isZero(value float64) bool { return value == 0 }

// sendUnread sends one batch on a new WebSocket that reads nothing, and returns once its calls have finished.
func (u *unreadTest) sendUnread(method, params string, callCount int) *websocket.Conn {
	startCount, _ := u.readMetric("zanzibar_rpc_calls_total")
	conn, response, err := websocket.DefaultDialer.Dial("ws://"+u.address, nil)
	require.NoError(u.t, err)
	require.NoError(u.t, response.Body.Close())
	batch := "[" + strings.Join(slices.Repeat([]string{formatCall(method, params)}, callCount), ",") + "]"
	require.NoError(u.t, conn.WriteMessage(websocket.TextMessage, []byte(batch)))
	u.waitForMetric("zanzibar_rpc_calls_total", func(sum float64) bool { return sum == startCount+float64(callCount) })
	u.waitForMetric("zanzibar_rpc_waiting_reads", isZero)
	u.waitForMetric("zanzibar_rpc_waiting_payments", isZero)
	return conn
}

// measureHeap collects twice, which also empties the pools.
func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// listLargestParams has every method, with the parameters of its largest result. Add a new method here.
func (u *unreadTest) listLargestParams() map[string]string {
	hash, blockHash := fmt.Sprintf("%q", u.payment.Hash), fmt.Sprintf("%q", u.branch.Head().Seal().BlockHash)
	account, allLogs := fmt.Sprintf("%q", sender), `{"fromBlock":"0x1"}`
	small := fmt.Sprintf("%q", hexutil.Encode(u.signEnvelope(false, envelope.Call{To: receiver}).Raw))
	filterID := u.call("eth_newFilter", map[string]any{"fromBlock": "0x1"}).Raw
	transfer := fmt.Sprintf(`{"from":%s,"to":%q}`, account, receiver)
	paramsByMethod := map[string]string{
		"eth_subscribe": `"newHeads"`, "eth_unsubscribe": `"0x1"`, "eth_feeHistory": `"0x400","latest",[1,50,99]`,
		"eth_getBlockByNumber": `"0x1",true`, "eth_getBlockByHash": blockHash + ",true",
		"eth_getTransactionByBlockNumberAndIndex": `"0x1","0x0"`,
		"eth_getTransactionByBlockHashAndIndex":   blockHash + `,"0x0"`,
		"eth_getStorageAt":                        account + `,"0x0"`, "zanzibar_getVoids": `"0x0","latest"`,
		"zanzibar_submitConfigChange": "{}",
	}
	for params, methods := range map[string]string{
		"": "eth_chainId eth_accounts net_version net_listening web3_clientVersion zanzibar_getGenesis eth_gasPrice " +
			"eth_maxPriorityFeePerGas eth_coinbase eth_syncing zanzibar_getStatus eth_blockNumber zanzibar_getConfigChanges",
		small:    methodSend + " " + methodSendSync,
		transfer: "eth_estimateGas eth_call eth_fillTransaction",
		account:  "eth_getCode eth_getBalance eth_getTransactionCount zanzibar_listPayments",
		allLogs:  "eth_getLogs eth_newFilter",
		filterID: "eth_getFilterChanges eth_getFilterLogs",
		`"0x2"`:  "eth_uninstallFilter",
		hash: "eth_getTransactionReceipt zanzibar_getTransactionStatus eth_getTransactionByHash " +
			"eth_getRawTransactionByHash zanzibar_getPreconfirmation zanzibar_getPaymentProof",
		`"0x1"`: "eth_getHeaderByNumber eth_getBlockReceipts eth_getBlockTransactionCountByNumber " +
			"eth_getUncleCountByBlockNumber zanzibar_getRawBlock zanzibar_getFinalityCertificate",
		blockHash: "eth_getHeaderByHash eth_getBlockTransactionCountByHash eth_getUncleCountByBlockHash",
	} {
		for method := range strings.FieldsSeq(methods) {
			paramsByMethod[method] = params
		}
	}
	return paramsByMethod
}

func TestNoMethodKeepsUnreadResultsOutsideTheBudgets(t *testing.T) {
	u := startUnreadTest(t)
	paramsByMethod := u.listLargestParams()
	_, served := u.readMetric("zanzibar_rpc_calls_total")
	require.ElementsMatch(t, served, slices.Collect(maps.Keys(paramsByMethod)))
	startBytes := measureHeap()
	for method, params := range paramsByMethod {
		conn := u.sendUnread(method, params, unreadCallCount)
		require.Less(t, measureHeap()-startBytes, maxUnreadHeapBytes, method)
		require.NoError(t, conn.Close())
		u.waitForMetric("zanzibar_rpc_buffered_response_bytes", isZero)
	}
}

func TestUnreadLogsSubscriptionsStayWithinTheBudgets(t *testing.T) {
	const connectionCount = 4
	u := startUnreadTest(t)
	startBytes := measureHeap()
	var last *websocket.Conn
	for range connectionCount {
		last = u.sendUnread("eth_subscribe", `"logs",{}`, unreadCallCount/connectionCount)
		defer last.Close()
	}
	u.waitForMetric("zanzibar_rpc_subscriptions", func(sum float64) bool { return sum == unreadCallCount })
	u.payment = u.signEnvelope(false, envelope.Call{To: receiver})
	u.addLargestPayment()
	// One client reads all its logs, which takes as long as the others need to fill their queues.
	for range 1 + unreadCallCount/connectionCount*2*envelope.MaxCallCount {
		_, _, err := last.ReadMessage()
		require.NoError(t, err)
	}
	require.Less(t, measureHeap()-startBytes, maxUnreadHeapBytes)
}

func TestFiltersOfSubscriptionsStayWithinABudget(t *testing.T) {
	u := startUnreadTest(t)
	topics := slices.Repeat([]common.Hash{{1}}, maxFilterValueCount)
	filter := map[string]any{"topics": slices.Repeat([]any{topics}, maxTopicCount)}
	var err error
	var id string
	for count := 0; err == nil; count++ {
		require.Less(t, count, unreadCallCount)
		err = u.defaultClient.Call(&id, "eth_subscribe", "logs", filter)
	}
	requireError(t, err, jsonrpc.CodeUnavailable, "max_buffered_request_bytes")
	require.True(t, u.call("eth_unsubscribe", id).Bool())
	u.call("eth_subscribe", "logs", filter)
}

// pageMeter measures the heap at the last page of a listing.
type pageMeter struct {
	*testNode
	heapBytes atomic.Int64
}

func (m *pageMeter) ListPayments(
	_ context.Context, _ common.Address, from chain.Slot, limit int,
) (page []chainview.PaymentRecord, _ error) {
	const paymentCount = 8 * maxRoundPaymentCount
	for index := from.Index; index < paymentCount && len(page) < limit; index++ {
		event := effects.Event{Address: firstEmitter, Topics: []common.Hash{{0xee}, common.BytesToHash(sender[:])}}
		page = append(page, chainview.PaymentRecord{Slot: chain.Slot{Block: 1, Index: index}, Payment: &chain.Payment{
			Raw: make([]byte, chain.MaxPaymentBytes), Sender: sender, Effects: &effects.Effects{Events: []effects.Event{event}},
		}})
	}
	if len(page) == 0 {
		m.heapBytes.Store(int64(measureHeap()))
	}
	return page, nil
}

func TestQueryOfLogsKeepsNoPayment(t *testing.T) {
	meter := &pageMeter{testNode: newTestNode(t)}
	meter.branch.SealUntil(10)
	meter.publish()
	meter.serve(meter)
	startBytes := measureHeap()
	filter := map[string]any{"fromBlock": "0x1", "topics": []any{nil, common.BytesToHash(sender[:])}}
	require.Len(t, meter.call("eth_getLogs", filter).Array(), 8*maxRoundPaymentCount)
	require.Less(t, int(meter.heapBytes.Load())-startBytes, maxUnreadHeapBytes)
}
