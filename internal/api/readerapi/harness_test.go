package readerapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const testTimeout = 30 * time.Second

var network = chainfixture.NewNetwork(1)

type options = map[string]any

// testGateway is a reader API on a socket, over an in-memory backend.
type testGateway struct {
	*chainfixture.Backend
	service *Service
	url     string
	stop    context.CancelFunc
}

func startGateway(t testing.TB, branch *chainfixture.Branch, limits Limits) *testGateway {
	return startGatewayWithOptions(t, branch, limits, jsonrpc.Options{})
}

func startGatewayWithOptions(t testing.TB, branch *chainfixture.Branch, limits Limits, serverOptions jsonrpc.Options) *testGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := jsonrpc.NewServer(serverOptions)
	ctx, cancel := context.WithCancel(context.Background())
	gateway := &testGateway{Backend: chainfixture.NewBackend(branch), url: "ws://" + listener.Addr().String(), stop: cancel}
	gateway.service = Register(server, gateway.Backend, Options{Limits: limits})
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(socket.Listener{Listener: listener}) })
	group.Go(func() { gateway.service.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		_ = server.Shutdown(ctx)
		group.Wait()
	})
	return gateway
}

func (g *testGateway) publishAll(branch *chainfixture.Branch) { g.Publish(branch, branch.Head()) }

func waitForMetric(t *testing.T, metric prometheus.Collector, isReached func(float64) bool) {
	t.Helper()
	require.Eventually(t, func() bool { return isReached(testutil.ToFloat64(metric)) }, testTimeout, time.Millisecond)
}

// testEvent has the fields of all JSON events.
type testEvent struct {
	Memo                                           hexutil.Bytes
	BlockTimestamp                                 hexutil.Uint64
	Type, Cursor, Checkpoint, Confirmation, Status string

	BlockNumber, FirstIndex, TransactionIndex, TransactionCount, SealedHeight, FinalHeight hexutil.Uint64

	Transactions       []hexutil.Bytes
	Hash, BlockHash    common.Hash
	From, To, FeePayer common.Address
	Value              *hexutil.Big
	Preconfirming      bool
	Transfers          []struct {
		Index    hexutil.Uint64
		From, To common.Address
		Value    *hexutil.Big
		Memo     hexutil.Bytes
	}
}

func (e testEvent) String() string {
	switch e.Type {
	case "batch":
		return fmt.Sprintf("batch %d/%d+%d %s", e.BlockNumber, e.FirstIndex, len(e.Transactions), e.Confirmation)
	case "seal":
		return fmt.Sprintf("seal %d of %d %s", e.BlockNumber, e.TransactionCount, e.Confirmation)
	case "void":
		return fmt.Sprintf("void %d/%d", e.BlockNumber, e.FirstIndex)
	default:
		return fmt.Sprintf("%s %d/%d %s", e.Type, e.BlockNumber, e.TransactionIndex, e.Status)
	}
}

type testReader struct {
	t      testing.TB
	socket *websocket.Conn
	id     string
	// cursor is that of the last event that readEvent returned.
	cursor string
}

func (g *testGateway) trySubscribe(t testing.TB, path, name string, start options) (*testReader, *jsonrpc.Error) {
	socket, response, err := websocket.DefaultDialer.Dial(g.url+path, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, socket.WriteJSON(options{"jsonrpc": "2.0", "id": 1, "method": "zanzibar_subscribe", "params": []any{name, start}}))
	var reply struct {
		Result string
		Error  *jsonrpc.Error
	}
	require.NoError(t, socket.ReadJSON(&reply))
	return &testReader{t: t, socket: socket, id: reply.Result}, reply.Error
}

func (g *testGateway) subscribe(t testing.TB, path, name string, start options) *testReader {
	reader, refusal := g.trySubscribe(t, path, name, start)
	require.Nil(t, refusal)
	return reader
}

func (r *testReader) readNotification() (testEvent, error) {
	var notification struct {
		Method string
		Params struct {
			Subscription string
			Result       json.RawMessage
		}
	}
	var next testEvent
	if err := r.socket.ReadJSON(&notification); err != nil {
		return next, err
	}
	require.Equal(r.t, "zanzibar_subscription", notification.Method)
	require.Equal(r.t, r.id, notification.Params.Subscription)
	decoder := json.NewDecoder(strings.NewReader(string(notification.Params.Result)))
	decoder.DisallowUnknownFields()
	require.NoError(r.t, decoder.Decode(&next))
	require.Equal(r.t, next.Type == "heartbeat", next.Cursor == "", "every event but the heartbeat has a cursor")
	return next, nil
}

// readEvent skips heartbeats.
func (r *testReader) readEvent() testEvent {
	r.t.Helper()
	require.NoError(r.t, r.socket.SetReadDeadline(time.Now().Add(testTimeout)))
	for {
		next, err := r.readNotification()
		require.NoError(r.t, err)
		if next.Type != "heartbeat" {
			r.cursor = next.Cursor
			return next
		}
	}
}

func (r *testReader) expect(expected ...string) {
	r.t.Helper()
	for _, description := range expected {
		require.Equal(r.t, description, r.readEvent().String())
	}
}

// expectHeartbeats requires that the next count notifications are heartbeats, and returns the last.
func (r *testReader) expectHeartbeats(count int) (last testEvent) {
	r.t.Helper()
	for range count {
		var err error
		last, err = r.readNotification()
		require.NoError(r.t, err)
		require.Equal(r.t, "heartbeat", last.Type, "%v", last)
	}
	return last
}

// readCloseReason discards notifications until the gateway closes the connection.
func (r *testReader) readCloseReason() string {
	for {
		if _, err := r.readNotification(); err != nil {
			var closed *websocket.CloseError
			require.ErrorAs(r.t, err, &closed)
			return closed.Text
		}
	}
}

// addBatch appends count payments of value from wallet 0 to wallet 1.
func addBatch(branch *chainfixture.Branch, count int, value int64) *chain.Entry {
	transfers := make([]chainfixture.Transfer, count)
	for index := range transfers {
		transfers[index] = chainfixture.Transfer{Sender: 0, Receiver: 1, Value: value}
	}
	return branch.AddTransfers(transfers...)
}

func getAddresses(wallets ...uint64) (addresses []common.Address) {
	for _, wallet := range wallets {
		addresses = append(addresses, allocation.DeriveDevnetAddress(wallet))
	}
	return addresses
}
