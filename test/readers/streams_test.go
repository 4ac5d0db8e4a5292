package readers

import (
	"errors"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

var merchant = common.Address{0xaa}

// listSequence requires that events have no gap or repeat, and returns the payments that remain after all voids.
func listSequence(t *testing.T, events []client.Event, next client.Position) map[client.Position]common.Hash {
	payments := map[client.Position]common.Hash{}
	for _, event := range events {
		switch {
		case event.Batch != nil:
			require.Equal(t, next, event.Batch.Position)
			for _, raw := range event.Batch.Transactions {
				payments[next] = crypto.Keccak256Hash(raw)
				next.TransactionIndex++
			}
		case event.Seal != nil:
			require.Equal(t, next, client.Position{BlockNumber: event.Seal.BlockNumber, TransactionIndex: event.Seal.TransactionCount})
			next = client.Position{BlockNumber: next.BlockNumber + 1}
		case event.Void != nil:
			require.Equal(t, next.BlockNumber, event.Void.BlockNumber)
			for next.TransactionIndex > event.Void.TransactionIndex {
				next.TransactionIndex--
				delete(payments, next)
			}
		}
	}
	return payments
}

// TestPayoutAndFollowersSurviveGatewayFailures kills, then pauses, the gateway that a wallet and two followers use.
func TestPayoutAndFollowersSurviveGatewayFailures(t *testing.T) {
	const paymentsPerPhase = 500
	cluster := startDevnet(t, false)
	urls := cluster.ListRPCURLs("gateway")
	sequence := record(t, newClient(t, urls...).FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}))
	payments := record(t, newClient(t, urls...).FollowPayments(newContext(t), []common.Address{merchant}, client.FollowOptions{}))
	connection := newClient(t, urls...)
	wallet := newWallet(t, connection, 0)

	var receipts []*client.Receipt
	for _, fault := range [][]string{{"kill", "gateway-0"}, {"pause", "gateway-1"}, {"start", "gateway-0"}} {
		var pending []*client.PendingPayment
		for index := range paymentsPerPhase {
			payment, err := wallet.Submit(newContext(t), client.Transfer{To: merchant, Value: big.NewInt(1)})
			require.NoError(t, err)
			if pending = append(pending, payment); index == paymentsPerPhase/2 {
				cluster.Fault(fault...)
			}
		}
		for _, payment := range pending {
			receipt, err := payment.Wait(newContext(t))
			require.NoError(t, err)
			receipts = append(receipts, receipt)
		}
	}
	last := receipts[len(receipts)-1]
	expected := map[client.Position]common.Hash{}
	for _, receipt := range receipts {
		expected[receipt.Position] = receipt.Hash
	}
	events := sequence.waitForEvent(t, matchSeal(last.BlockNumber))
	assert.Equal(t, expected, listSequence(t, events, client.Position{BlockNumber: 1}))

	var finalHashes []common.Hash
	isPreconfirmed := map[common.Hash]bool{}
	for _, event := range payments.waitForEvent(t, matchPayment(last.Hash, client.StatusFinal)) {
		if payment := event.Payment; payment != nil {
			require.Equal(t, expected[payment.Position], payment.Hash)
			if payment.Status == client.StatusFinal {
				finalHashes = append(finalHashes, payment.Hash)
			} else {
				require.False(t, isPreconfirmed[payment.Hash])
				isPreconfirmed[payment.Hash] = true
			}
		}
	}
	assert.True(t, slices.EqualFunc(receipts, finalHashes, func(receipt *client.Receipt, hash common.Hash) bool { return receipt.Hash == hash }))
	balance, err := connection.GetBalance(newContext(t), merchant)
	require.NoError(t, err)
	assert.EqualValues(t, len(receipts), balance.Int64())

	// The restarted gateway has lost its window, and still serves an early cursor.
	cursorIndex := slices.IndexFunc(events, func(event client.Event) bool { return event.Batch != nil })
	resumed := record(t, newClient(t, urls[0]).FollowSequence(newContext(t), client.FollowOptions{Cursor: events[cursorIndex].Cursor}))
	joined := slices.Concat(events[:cursorIndex+1], resumed.waitForEvent(t, matchSeal(last.BlockNumber)))
	assert.Equal(t, expected, listSequence(t, joined, client.Position{BlockNumber: 1}))
}

// subscribe returns the error of a sequence subscription, and the connection.
func subscribe(t *testing.T, cluster *devnettest.Devnet, gateway string, options any) (*websocket.Conn, *client.Error) {
	socket, response, err := websocket.DefaultDialer.Dial(cluster.GetNode(gateway).WebSocketURL, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "zanzibar_subscribe", "params": []any{"sequence", options}}))
	var reply struct{ Error *client.Error }
	require.NoError(t, socket.ReadJSON(&reply))
	return socket, reply.Error
}

func TestStreamsWithoutAFreshSourceAndWithoutTheLog(t *testing.T) {
	cluster := startDevnet(t, true)
	socket, refusal := subscribe(t, cluster, "gateway-0", nil)
	require.Nil(t, refusal)
	connection := newClient(t, cluster.ListRPCURLs("gateway")...)
	payments := record(t, connection.FollowPayments(newContext(t), []common.Address{merchant}, client.FollowOptions{}))

	cluster.Fault("cut", "gateway-0", "producers")
	var err error
	for err == nil {
		_, _, err = socket.ReadMessage()
	}
	closed, isClosed := errors.AsType[*websocket.CloseError](err)
	require.True(t, isClosed, "%v", err)
	assert.Contains(t, closed.Text, "no fresh source")
	_, refusal = subscribe(t, cluster, "gateway-0", nil)
	require.NotNil(t, refusal)
	assert.Equal(t, client.CodeUnavailable, refusal.Code)

	cluster.Fault("kill", "brokers")
	receipt := pay(t, newWallet(t, connection, 0), merchant)
	assert.Equal(t, client.StatusFinal, receipt.Confirmation)
	events := payments.waitForEvent(t, func(event client.Event) bool { return event.Payment != nil })
	assert.Equal(t, []any{receipt.Hash, client.StatusFinal}, []any{getLast(events).Payment.Hash, getLast(events).Payment.Status})
}

func TestExpiredCursor(t *testing.T) {
	// Retention deletes whole files of 128 MiB.
	const memoBytes, paymentCount = 120 << 10, 1200
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 100, GatewayCount: 1, BrokerCount: 1})
	cluster.Fault("stop", "producers")
	for _, producer := range cluster.ReadManifest().ListNodes("producer") {
		contents, err := os.ReadFile(producer.ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(producer.ConfigFile, append([]byte("retention_blocks = 2\n"), contents...), 0o600))
	}
	cluster.Fault("start", "producers")
	connection := newClient(t, cluster.ListRPCURLs("gateway")...)
	var cursor string
	for event, err := range connection.FollowSequence(newContext(t), client.FollowOptions{}) {
		require.NoError(t, err)
		cursor = event.Cursor
		break
	}

	wallet := newWallet(t, connection, 0)
	var payers errgroup.Group
	payers.SetLimit(16)
	for range paymentCount {
		payers.Go(func() error {
			_, err := wallet.Pay(newContext(t), client.Transfer{To: merchant, Value: new(big.Int), Memo: make([]byte, memoBytes)})
			return err
		})
	}
	require.NoError(t, payers.Wait())
	cluster.Fault("wipe", "gateway-0")
	cluster.Fault("start", "gateway-0")
	cluster.WaitUntilPreconfirming()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * pollInterval) {
		socket, refusal := subscribe(t, cluster, "gateway-0", map[string]string{"cursor": cursor})
		require.NoError(t, socket.Close())
		if refusal != nil && refusal.Code == client.CodeExpired {
			return
		}
		require.True(t, time.Now().Before(deadline), "the cursor did not expire; the last refusal is %v", refusal)
	}
}
