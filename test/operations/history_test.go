package operations

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// requireRepairOfAFlippedByte corrupts the first segment of a running producer, and waits until it is intact and has
// all its original contents. A proof may arrive at any time, and then the segment is replaced and has more.
func (c *cluster) requireRepairOfAFlippedByte(name string) {
	const corruptCountMetric = "zanzibar_producer_scrub_corrupt_files_total"
	var paths []string
	require.Eventually(c.t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(c.getDataPath(name), "archive/blocks/000000000001-*.segment"))
		return len(paths) > 0
	}, waitTimeout, pollPeriod, "the first block file must become a segment")
	expected, err := archivetest.ReadSegment(paths[0])
	require.NoError(c.t, err)
	require.Zero(c.t, c.getMetric(name, corruptCountMetric), "an earlier count would skip the corruption")

	start := time.Now()
	// The copy for a late proof may have read the byte before its corruption.
	for c.getMetric(name, corruptCountMetric) == 0 {
		require.Less(c.t, time.Since(start), waitTimeout, "the corruption must be counted")
		archivetest.CorruptFile(c.t, paths[0])
		require.EventuallyWithT(c.t, func(t *assert.CollectT) {
			actual, err := archivetest.ReadSegment(paths[0])
			require.NoError(t, err)
			require.NoError(t, actual.CheckIncludes(expected))
		}, waitTimeout, pollPeriod, "%s must be repaired", paths[0])
	}
	c.t.Logf("repaired after %s", time.Since(start))
	require.Eventually(c.t, func() bool {
		return c.getMetric(name, "zanzibar_producer_scrub_age_seconds") < time.Since(start).Seconds()
	}, waitTimeout, pollPeriod)
	assert.EqualValues(c.t, 1, c.getMetric(name, corruptCountMetric))
}

type finalPayment struct {
	Hash                          common.Hash
	From                          common.Address
	BlockNumber, TransactionIndex hexutil.Uint64
	raw                           hexutil.Bytes
}

func (c *cluster) dialNode(name string) *rpc.Client {
	client, err := rpc.DialOptions(c.t.Context(), c.getRPCURL(name), rpc.WithHTTPClient(httpClient))
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) getRecentPayment(name string) finalPayment {
	client := c.dialNode(name)
	var block struct{ Transactions []finalPayment }
	require.Eventually(c.t, func() bool {
		return client.Call(&block, "eth_getBlockByNumber", "latest", true) == nil && len(block.Transactions) > 0
	}, waitTimeout, pollPeriod)
	payment := block.Transactions[0]
	require.NoError(c.t, client.Call(&payment.raw, "eth_getRawTransactionByHash", payment.Hash))
	return payment
}

// requirePrunedAnswers checks that a node reports payment as pruned in every method, and an unknown hash as absent.
func (c *cluster) requirePrunedAnswers(name string, payment finalPayment) {
	client := c.dialNode(name)
	matchText := fmt.Sprintf("pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block %d at index %d,", payment.BlockNumber, payment.TransactionIndex)
	for _, call := range []struct {
		method       string
		argument     any
		expectedText string
	}{
		{"eth_getTransactionReceipt", payment.Hash, matchText},
		{"eth_getTransactionByHash", payment.Hash, matchText},
		{"zanzibar_getTransactionStatus", payment.Hash, matchText},
		{"zanzibar_getPreconfirmation", payment.Hash, matchText},
		{"zanzibar_getPaymentProof", payment.Hash, matchText},
		{"eth_sendRawTransaction", payment.raw, matchText},
		{"eth_sendRawTransactionSync", payment.raw, matchText},
		{"zanzibar_listPayments", payment.From, "pruned: "},
	} {
		var rpcError rpc.Error
		require.ErrorAs(c.t, client.Call(new(any), call.method, call.argument), &rpcError, "%s on %s", call.method, name)
		assert.Equal(c.t, -32001, rpcError.ErrorCode(), "%s on %s", call.method, name)
		assert.ErrorContains(c.t, rpcError, call.expectedText, "%s on %s", call.method, name)
	}
	var receipt any
	require.NoError(c.t, client.Call(&receipt, "eth_getTransactionReceipt", common.Hash{1}))
	assert.Nil(c.t, receipt)
}
