package readers

import (
	"crypto/rand"
	"encoding/json"
	"math/big"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// pollUnknownHashes asks for the receipts of a full batch of random hashes.
func pollUnknownHashes(t *testing.T, connection *rpc.Client) {
	batch := make([]rpc.BatchElem, 1000)
	for index := range batch {
		var hash common.Hash
		_, _ = rand.Read(hash[:]) // It never fails.
		batch[index] = rpc.BatchElem{Method: "eth_getTransactionReceipt", Args: []any{hash}, Result: new(json.RawMessage)}
	}
	assert.NoError(t, connection.BatchCall(batch))
}

func TestOldReceiptsAreServedDuringPollsOfUnknownHashes(t *testing.T) {
	cluster := startDevnet(t, false)
	urls := cluster.ListRPCURLs("gateway")
	connection := newClient(t, urls...)
	wallet, ctx := newWallet(t, connection, 0), newContext(t)
	getReceipt := func(source *rpc.Client, hash common.Hash) string {
		var receipt json.RawMessage
		require.NoError(t, source.CallContext(ctx, &receipt, "eth_getTransactionReceipt", hash))
		return string(receipt)
	}
	reader, err := rpc.Dial(urls[0])
	require.NoError(t, err)
	defer reader.Close()

	// A gateway caches the small payment, and must ask a producer for the large ones, which also fill its window.
	const memoBytes = 120 << 10
	expected := map[common.Hash]string{}
	for index := range 2 + replica.DefaultLimits.WindowBytes/memoBytes {
		transfer := client.Transfer{To: allocation.DeriveDevnetAddress(1), Value: big.NewInt(1), Memo: make([]byte, min(index, 1)*memoBytes)}
		receipt, err := wallet.Pay(ctx, transfer)
		require.NoError(t, err)
		if index < 2 {
			_, err = connection.WaitForFinal(ctx, receipt.Hash)
			require.NoError(t, err)
			expected[receipt.Hash] = getReceipt(reader, receipt.Hash)
			require.Contains(t, expected[receipt.Hash], `"final"`)
		}
	}
	_, err = connection.WaitForFinal(ctx, pay(t, wallet, allocation.DeriveDevnetAddress(1)).Hash)
	require.NoError(t, err)

	var polls sync.WaitGroup
	isDone := make(chan struct{})
	for range 8 {
		polls.Go(func() {
			poller, err := rpc.Dial(urls[0])
			if assert.NoError(t, err) {
				defer poller.Close()
				for range 3 {
					pollUnknownHashes(t, poller)
				}
			}
		})
	}
	go func() { polls.Wait(); close(isDone) }()
	defer polls.Wait()
	for isPolling := true; isPolling; {
		for hash, receipt := range expected {
			require.Equal(t, receipt, getReceipt(reader, hash))
		}
		select {
		case <-isDone:
			isPolling = false
		default:
		}
	}

	var balance string
	require.ErrorContains(t, reader.CallContext(ctx, &balance, "eth_getBalance", wallet.Address(), "earliest"), "historical state is not available")
}
