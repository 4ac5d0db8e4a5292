//go:build linux && !race

package readers

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	maxResidentBytes     = 3 << 30
	floodConnectionCount = 10
)

func encodeCall(method string, params ...any) string {
	encoded, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
	return string(encoded)
}

func joinCalls(calls []string) string { return "[" + strings.Join(calls, ",") + "]" }

// runUnderMemoryCap kills node as soon as it exceeds maxResidentBytes during run.
func runUnderMemoryCap(t *testing.T, node *devnet.Node, name string, run func()) {
	process, err := procfs.NewProc(node.PID)
	require.NoError(t, err)
	var group sync.WaitGroup
	defer group.Wait()
	done, start, peakBytes := make(chan struct{}), time.Now(), 0
	group.Go(func() {
		defer close(done)
		run()
	})
	for {
		statistics, err := process.Stat()
		require.NoError(t, err)
		if peakBytes = max(peakBytes, statistics.ResidentMemory()); peakBytes > maxResidentBytes {
			_ = syscall.Kill(node.PID, syscall.SIGKILL)
			t.Fatalf("%s took %s to %d MiB", name, node.Name, peakBytes>>20)
		}
		select {
		case <-done:
			t.Logf("%s on %s: %d MiB, %s", name, node.Name, peakBytes>>20, time.Since(start).Round(time.Millisecond))
			return
		case <-time.After(pollInterval):
		}
	}
}

// postFlood sends body on floodConnectionCount connections at once. Each must get its whole response within testTimeout.
func postFlood(t *testing.T, url, body string) {
	var group sync.WaitGroup
	defer group.Wait()
	for range floodConnectionCount {
		group.Go(func() {
			response, err := (&http.Client{Timeout: testTimeout}).Post(url, "application/json", strings.NewReader(body))
			if assert.NoError(t, err) {
				_, err = io.Copy(io.Discard, response.Body)
				assert.NoError(t, errors.Join(err, response.Body.Close()))
			}
		})
	}
}

// requireResult shows that a flood of call is no flood of invalid calls.
func requireResult(t require.TestingT, url, call string) {
	response, err := http.Post(url, "application/json", strings.NewReader(call))
	require.NoError(t, err)
	defer response.Body.Close()
	var answer struct{ Result, Error any }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	require.NotNil(t, answer.Result, "%v", answer.Error)
}

// TestFloodsStayUnderAMemoryCap asks for 60 MiB of memos in every way, from many connections at once.
func TestFloodsStayUnderAMemoryCap(t *testing.T) {
	const walletCount, paymentsPerWallet, memoBytes, batchCallCount = 50, 10, 120 << 10, 1000
	// The nodes inherit this, which leaves cores to the clusters of other tests.
	t.Setenv("GOMAXPROCS", "4")
	cluster := startDevnet(t, false)
	connection, merchant := newClient(t, cluster.ListRPCURLs("gateway")...), common.Address{1}
	receipts := make([]*client.Receipt, walletCount*paymentsPerWallet)
	var group sync.WaitGroup
	for walletIndex := range walletCount {
		wallet := newWallet(t, connection, uint64(walletIndex))
		group.Go(func() {
			for index := range paymentsPerWallet {
				receipt, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1), Memo: make([]byte, memoBytes)})
				assert.NoError(t, err)
				receipts[walletIndex*paymentsPerWallet+index] = receipt
			}
		})
	}
	group.Wait()
	require.False(t, t.Failed())
	lastBlock := slices.MaxFunc(receipts, func(a, b *client.Receipt) int { return cmp.Compare(a.BlockNumber, b.BlockNumber) }).BlockNumber
	record(t, connection.FollowSequence(newContext(t), client.FollowOptions{})).waitForEvent(t, matchSeal(lastBlock+1))

	floods := map[string][]string{
		"zanzibar_submitConfigChange": {encodeCall("zanzibar_submitConfigChange", json.RawMessage(`{"approvals":[`+strings.Repeat("{},", 10<<20)+`{}]}`))},
	}
	var subscriptions []string
	for index := range batchCallCount {
		receipt := receipts[index%len(receipts)]
		for method, params := range map[string][]any{
			"zanzibar_getPreconfirmation": {receipt.Hash}, "zanzibar_getPaymentProof": {receipt.Hash}, "eth_getTransactionByHash": {receipt.Hash},
			"eth_getBlockByNumber": {receipt.BlockNumber, true}, "zanzibar_listPayments": {merchant, map[string]any{"limit": 1000}},
		} {
			floods[method] = append(floods[method], encodeCall(method, params...))
		}
		subscriptions = append(subscriptions, encodeCall("zanzibar_subscribe", "payments", map[string]any{"fromBlock": receipt.BlockNumber, "addresses": []any{merchant}}))
	}
	for _, name := range []string{"producer-0", "gateway-0"} {
		node := cluster.GetNode(name)
		for _, method := range slices.Sorted(maps.Keys(floods)) {
			if method != "zanzibar_submitConfigChange" {
				require.EventuallyWithT(t, func(t *assert.CollectT) { requireResult(t, node.RPCURL, floods[method][0]) }, testTimeout, pollInterval)
			}
			runUnderMemoryCap(t, &node, method, func() { postFlood(t, node.RPCURL, joinCalls(floods[method])) })
		}
	}
	gateway := cluster.GetNode("gateway-1")
	for range floodConnectionCount {
		socket, response, err := websocket.DefaultDialer.Dial(gateway.WebSocketURL, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		defer socket.Close()
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(joinCalls(subscriptions))))
	}
	runUnderMemoryCap(t, &gateway, "unread subscriptions", func() { time.Sleep(3 * time.Second) })
	pay(t, newWallet(t, connection, walletCount), merchant)
}
