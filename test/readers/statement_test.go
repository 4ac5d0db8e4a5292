package readers

import (
	"context"
	"encoding/csv"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// testStatement compares statements with the nodes' own balances, while the accounts keep paying.
func testStatement(t *testing.T, cluster *devnettest.Devnet) {
	connection, ctx := newClient(t, cluster.ListRPCURLs("gateway")...), newContext(t)
	wallet, merchant := newWallet(t, connection, 20), allocation.DeriveDevnetAddress(2000)
	transfer := client.Transfer{To: merchant, Value: big.NewInt(5), Memo: []byte("=1+1")}
	live := record(t, connection.FollowPayments(t.Context(), []common.Address{merchant}, client.FollowOptions{}))
	receipt, err := wallet.Pay(ctx, transfer)
	require.NoError(t, err)
	loadContext, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for loadContext.Err() == nil {
			_, _ = wallet.Pay(loadContext, transfer)
		}
	})
	first, last := receipt.BlockNumber+1, receipt.BlockNumber+2
	var height hexutil.Uint64
	require.Eventually(t, func() bool {
		return connection.Call(ctx, &height, "eth_blockNumber") == nil && uint64(height) > last
	}, testTimeout, pollInterval)
	page, err := connection.ListPayments(ctx, merchant, "")
	require.NoError(t, err)
	listed := page.Payments[0]
	require.Equal(t, transfer.Memo, listed.Memo)
	require.WithinDuration(t, time.Now(), listed.Time, testTimeout)
	require.Positive(t, listed.Fee.Sign())
	listed.Fee = nil
	replayed := record(t, connection.FollowPayments(t.Context(), []common.Address{merchant}, client.FollowOptions{FromBlock: receipt.BlockNumber}))
	for _, stream := range []*recording{live, replayed} {
		require.Equal(t, &listed, getLast(stream.waitForEvent(t, matchPayment(receipt.Hash, client.StatusFinal))).Payment)
	}

	var feeAccount common.Address
	require.NoError(t, connection.Call(ctx, &feeAccount, "eth_coinbase"))

	expected := map[common.Address][]string{merchant: {"received", "'=1+1"}, wallet.Address(): {"sent", "'=1+1"}, feeAccount: {"fee_income", ""}}
	for address := range expected {
		for _, number := range []uint64{first - 1, last} {
			var balance hexutil.Big
			require.NoError(t, connection.Call(ctx, &balance, "eth_getBalance", address, hexutil.Uint64(number)))
			expected[address] = append(expected[address], balance.ToInt().String())
		}
	}
	for address, cells := range expected {
		output, err := cluster.Run("statement", address.Hex(), "--dir", cluster.Directory, "--from-block", fmt.Sprint(first), "--to-block", fmt.Sprint(last))
		require.NoError(t, err, output)
		rows, err := csv.NewReader(strings.NewReader(output)).ReadAll()
		require.NoError(t, err)
		require.Equal(t, cells, []string{rows[2][0], rows[2][10], rows[1][9], rows[len(rows)-1][9]})
	}
}
